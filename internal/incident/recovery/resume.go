package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

func recordOf(c *certificate.Certificate) *trust.Record { return c.Records[len(c.Records)-1] }

// readPartial returns the certificate that an earlier run left to be cosigned. It
// returns nil if there is none, or if it or the seed must be made again.
func (r *recovery) readPartial() (*certificate.Certificate, error) {
	if !r.dir.has(unsignedFile) {
		return nil, nil
	}
	c, err := durable.Load(r.dir.path(unsignedFile), certificate.Parse)
	if err == nil {
		err = r.dir.checkPartialSum()
	}
	if err == nil {
		err = r.dir.checkSeed(r.dir.path(partialSeed), recordOf(c))
	}
	if err == nil {
		return c, nil
	}
	r.Log.Printf("making the seed and the certificate again: %v", err)
	return nil, durable.Remove(r.dir.path(unsignedFile))
}

// resumeOpening offers a record to the cosigners again.
func (r *recovery) resumeOpening(ctx context.Context, c *certificate.Certificate) error {
	if err := r.resumeFrom(c); err != nil {
		return err
	}
	if r.isOutvoted(ctx, c) {
		r.Log.Printf("making the seed and the certificate again, since the cosigners have voted for the record with other signatures")
		if err := durable.Remove(r.dir.path(unsignedFile)); err != nil {
			return err
		}
		return r.run(ctx)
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
	return r.dir.writeChanged(finalFile, r.Record.Marshal())
}

func (r *recovery) damagedCertificate(err error) error {
	return fmt.Errorf("%s is damaged: put back a copy of it, or delete it and run again: %w", r.dir.path(CertificateFile), err)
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
	if err := durable.Remove(r.dir.path(seedOwnerFile)); err != nil {
		return err
	}
	damage := r.dir.checkComplete(c)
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
	if err := archive.PutCheckpoint(r.dir.path(partialSeed), c.Checkpoint.Bytes()); err != nil {
		return err
	}
	if c.Unlisted > 0 {
		if err := durable.Link(archive.QuarantinePath(r.dir.path(partialSeed)), r.dir.path(CertificateFile+certificate.VerdictsSuffix)); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(r.dir.path(workdir.SeedDir)); err != nil {
		return err
	}
	return r.finish(c, verified)
}
