package recovery

import (
	"context"
	"fmt"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// A surveyor finds out how far earlier runs have come. It checks their certificate and seed, and mends the files that led to those.
type surveyor struct {
	dir     directory
	log     *progress.Log
	view    *view
	asked   *request
	outcome *Outcome
}

// A survey is what a surveyor found.
type survey struct {
	stage stage
	// earlier is the certificate of an earlier incident, whose files are still in place, or nil.
	earlier *certificate.Certificate
	// record is that of offered or of opened, or nil.
	record *trust.Record
	// offered is the certificate that is to be offered to the cosigners again, or nil.
	offered *certificate.Certificate
	// opened is set if the recovery is certified.
	opened *opened
}

func (s surveyor) run(ctx context.Context) (*survey, error) {
	c, err := durable.Load(s.dir.path(CertificateFile), certificate.Parse)
	switch {
	case err != nil:
		return nil, s.damagedCertificate(err)
	case c == nil:
		return s.uncertified(ctx)
	case recordOf(c).Config.LogKey != s.asked.logKey: // every recovery has a log key of its own
		return &survey{earlier: c}, nil
	}
	return s.certified(c)
}

func (s surveyor) certified(c *certificate.Certificate) (*survey, error) {
	verified, err := c.VerifyApart(s.view.chain, nil)
	if err != nil {
		return nil, s.damagedCertificate(err)
	}
	if err := s.resumeFrom(c); err != nil {
		return nil, err
	}
	// The next recovery may have been killed as it began, and the seed is still this one's.
	if err := durable.Remove(s.dir.path(seedOwnerFile)); err != nil {
		return nil, err
	}
	damage := s.dir.checkComplete(c)
	found := &survey{
		stage: stage{isCertified: true, seedIsWhole: damage == nil}, record: recordOf(c),
		opened: &opened{record: recordOf(c), certificate: c, verified: verified},
	}
	if s.outcome.Earlier = damage == nil; s.outcome.Earlier {
		return found, nil
	}
	s.log.Printf("the recovery is certified, but its seed must be written again: %v", damage)
	return found, keep(string(s.dir), c)
}

func (s surveyor) uncertified(ctx context.Context) (*survey, error) {
	c, err := s.readPartial()
	if c == nil {
		return new(survey), err
	}
	if err := s.resumeFrom(c); err != nil {
		return nil, err
	}
	found := &survey{stage: stage{isOffered: true, seedIsWhole: true, isOutvoted: s.isOutvoted(ctx, c)}, record: recordOf(c)}
	if !found.stage.isOutvoted {
		found.offered = c
		return found, nil
	}
	s.log.Printf("making the seed and the certificate again, since the cosigners have voted for the record with other signatures")
	return found, durable.Remove(s.dir.path(unsignedFile))
}

// readPartial returns the certificate that an earlier run left to be cosigned. It
// returns nil if there is none, or if it or the seed must be made again.
func (s surveyor) readPartial() (*certificate.Certificate, error) {
	if !s.dir.has(unsignedFile) {
		return nil, nil
	}
	c, err := durable.Load(s.dir.path(unsignedFile), certificate.Parse)
	if err == nil {
		err = s.dir.checkPartialSum()
	}
	if err == nil {
		err = s.dir.checkSeed(s.dir.path(partialSeed), recordOf(c))
	}
	if err == nil {
		return c, nil
	}
	s.log.Printf("making the seed and the certificate again: %v", err)
	return nil, durable.Remove(s.dir.path(unsignedFile))
}

// resumeFrom checks a certificate against the request, and mends the files that led to it.
func (s surveyor) resumeFrom(c *certificate.Certificate) (err error) {
	record := recordOf(c)
	s.outcome.Record = record
	if err := s.view.checkNoRival(record.Epoch-1, record); err != nil {
		return err
	}
	if s.view.chain, err = s.view.chain.Extend(c.Records[:len(c.Records)-1]...); err != nil {
		return fmt.Errorf("the recovery in %s does not follow from the trust file: %w", s.dir, err)
	}
	if err := s.asked.checkUnchanged(record); err != nil {
		return err
	}
	if err := s.view.drafts().install(s.view.chain, record); err != nil {
		return err
	}
	return s.dir.writeChanged(finalFile, record.Marshal())
}

// isOutvoted reports whether the cosigners have voted for another opening than that of a certificate.
func (s surveyor) isOutvoted(ctx context.Context, c *certificate.Certificate) bool {
	record := recordOf(c)
	chain, err := s.view.chain.Extend(c.Records...)
	if err != nil || chain.Current().Number != record.Epoch {
		return false // the opening says what is wrong
	}
	voted := mostVoted(record, cosigners.Offers(ctx, s.view.client, s.view.atNewAddresses(record, chain)), c.Edge)
	return voted != nil && voted != record
}

func (s surveyor) damagedCertificate(err error) error {
	return fmt.Errorf("%s is damaged: put back a copy of it, or delete it and run again: %w", s.dir.path(CertificateFile), err)
}

func recordOf(c *certificate.Certificate) *trust.Record { return c.Records[len(c.Records)-1] }
