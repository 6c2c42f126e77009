package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

func recordOf(c *certificate.Certificate) *trust.Record { return c.Records[len(c.Records)-1] }

// writePartial saves the certificate that lacks only its cosignatures, and then the sums by
// which a later run checks it and the seed. A run that finds them does no audit, so they
// wait for the findings.
func (r *recovery) writePartial(c *certificate.Certificate, seedSums string, published func() error) error {
	file, err := c.Marshal()
	if err = cmp.Or(published(), err); err != nil {
		return err
	}
	if err := r.write(unsignedFile, file); err != nil {
		return err
	}
	first, err := sumLine(r.Dir, unsignedFile)
	if err != nil {
		return err
	}
	return r.write(sumsFile, []byte(first+seedSums))
}

// readPartial returns the certificate that an earlier run left to be cosigned. It
// returns nil if there is none, or if it or the seed must be made again.
func (r *recovery) readPartial() (*certificate.Certificate, error) {
	if !r.has(unsignedFile) {
		return nil, nil
	}
	c, err := durable.Load(r.path(unsignedFile), certificate.Parse)
	if err == nil {
		err = r.checkPartialSum()
	}
	if err == nil {
		err = r.checkSeed(r.path(partialSeed), recordOf(c))
	}
	if err == nil {
		return c, nil
	}
	r.Log.Printf("making the seed and the certificate again: %v", err)
	return nil, durable.Remove(r.path(unsignedFile))
}

// resumeOpening offers a record to the cosigners again.
func (r *recovery) resumeOpening(ctx context.Context, c *certificate.Certificate) error {
	if err := r.resumeFrom(c); err != nil {
		return err
	}
	err := r.open(ctx, c, func() error { return nil })
	if _, refused := errors.AsType[*findings.Refusal](err); refused {
		r.learn(ctx)
		if rival := r.checkNoRival(r.Record.Epoch-1, r.Record); rival != nil {
			return rival
		}
	}
	return err
}

// resumeFrom sets Record from a certificate, and mends the files that led to it.
func (r *recovery) resumeFrom(c *certificate.Certificate) (err error) {
	r.Record = recordOf(c)
	if err := r.checkNoRival(r.Record.Epoch-1, r.Record); err != nil {
		return err
	}
	if r.Chain, err = r.Chain.Extend(c.Records[:len(c.Records)-1]...); err != nil {
		return fmt.Errorf("the recovery in %s does not follow from the trust file: %w", r.Dir, err)
	}
	if err := r.checkUnchanged(r.Record); err != nil {
		return err
	}
	if err := r.install(r.Record); err != nil {
		return err
	}
	return r.writeChanged(finalFile, r.Record.Marshal())
}

func (r *recovery) damagedCertificate(err error) error {
	return fmt.Errorf("%s is damaged: put back a copy of it, or delete it and run again: %w", r.path(CertificateFile), err)
}

// resumeComplete makes sure that a recovery with a certificate also has its seed.
func (r *recovery) resumeComplete(ctx context.Context, c *certificate.Certificate) error {
	verified, err := c.VerifyApart(r.Chain, nil)
	if err != nil {
		return r.damagedCertificate(err)
	}
	if err := r.resumeFrom(c); err != nil {
		return err
	}
	// The next recovery may have been killed as it began, and the seed is still this one's.
	if err := durable.Remove(r.path(seedOwnerFile)); err != nil {
		return err
	}
	damage := r.checkComplete(c)
	if damage == nil {
		r.Earlier = true
		return r.finish(c, verified)
	}
	r.Log.Printf("the recovery is certified, but its seed must be written again: %v", damage)
	if err := keep(r.Dir, c); err != nil {
		return err
	}
	_, saved, err := r.prepare(ctx)
	if err == nil {
		err = saved()
	}
	if err != nil {
		return err
	}
	if err := archive.PutCheckpoint(r.path(partialSeed), c.Checkpoint.Bytes()); err != nil {
		return err
	}
	if c.Unlisted > 0 {
		if err := durable.Link(archive.QuarantinePath(r.path(partialSeed)), r.path(CertificateFile+certificate.VerdictsSuffix)); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(r.path(workdir.SeedDir)); err != nil {
		return err
	}
	return r.finish(c, verified)
}

// checkComplete says what is wrong with the seed of a certified recovery.
func (r *recovery) checkComplete(c *certificate.Certificate) error {
	dir := r.path(workdir.SeedDir)
	if r.has(partialSeed) {
		if r.has(workdir.SeedDir) {
			return errors.New("an earlier run was writing it")
		}
		dir = r.path(partialSeed)
	}
	return r.checkCertifiedSeed(dir, c)
}

// checkCertifiedSeed says why dir is not the seed that goes with a certificate.
func (r *recovery) checkCertifiedSeed(dir string, c *certificate.Certificate) error {
	if !bytes.Equal(archive.ReadCheckpoint(dir), c.Checkpoint.Bytes()) {
		return fmt.Errorf("%s is gone, or lacks the certificate's checkpoint", dir)
	}
	if !r.has(sumsFile) {
		return checkRoots(dir, r.Record) // releases up to 0.3.0 wrote no sums
	}
	return r.checkSeed(dir, r.Record)
}
