package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

// DefaultPatience is long enough for a mirror to leave a dead branch.
const DefaultPatience = 30 * time.Second

// open has the witnesses and mirrors cosign the certificate's checkpoint, which
// completes the recovery, once saved has returned.
func (r *recovery) open(ctx context.Context, c *certificate.Certificate, saved func() error) error {
	chain, err := r.Chain.Extend(c.Records...)
	if err != nil {
		return err
	}
	if chain.Current().Number != r.Record.Epoch {
		return fmt.Errorf("the trust file is already at epoch %d, so the recovery in %s is out of date: give a new --dir", chain.Current().Number, r.Dir)
	}
	o := &opener{
		dir: r.dir, record: r.Record, logKey: r.LogKey, addresses: r.addressesUnder(r.Record),
		skipMirrors: r.Sources.SkipMirrors, patience: r.patience(), client: r.Client, log: r.Log,
	}
	if c.Checkpoint, err = o.cosignOpening(ctx, chain, c); err != nil {
		return err
	}
	// Each of these is slow if the verdicts are many.
	var verified *certificate.Verified
	var file []byte
	var group errgroup.Group
	group.Go(saved)
	group.Go(func() error { return archive.PutCheckpoint(r.dir.path(partialSeed), c.Checkpoint.Bytes()) })
	group.Go(func() (err error) {
		verified, err = c.VerifyApart(r.Chain, nil)
		return err
	})
	group.Go(func() (err error) {
		file, err = c.Marshal()
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if c.Unlisted > 0 {
		verdicts := r.dir.path(CertificateFile + certificate.VerdictsSuffix)
		if err := cmp.Or(durable.Remove(verdicts), durable.Link(archive.QuarantinePath(r.dir.path(partialSeed)), verdicts)); err != nil {
			return err
		}
	}
	if err := r.retireTriedRuling(); err != nil {
		return err
	}
	if err := r.dir.write(CertificateFile, file); err != nil {
		return err
	}
	// After the loss of its certificate, this recovery has a seed already.
	if delivery.Opened(r.dir.path(workdir.SeedDir), r.LogKey.Public()) {
		if err := os.RemoveAll(r.dir.path(workdir.SeedDir)); err != nil {
			return err
		}
	}
	return r.finish(c, verified)
}

// finish gives the seed its name. It comes last, since replicas that ran ahead
// would leave the witnesses unable to cosign the certificate's checkpoint.
func (r *recovery) finish(c *certificate.Certificate, verified *certificate.Verified) error {
	r.certificate, r.Verified = c, verified
	if err := r.dir.writeChanged(PublicTrustFile, r.atNewAddresses(verified.Chain).Marshal()); err != nil {
		return err
	}
	if _, err := os.Stat(r.dir.path(partialSeed)); errors.Is(err, fs.ErrNotExist) {
		r.seedCertificates(r.dir.path(workdir.SeedDir))
	} else {
		r.seedCertificates(r.dir.path(partialSeed))
		if err := durable.Rename(r.dir.path(partialSeed), r.dir.path(workdir.SeedDir)); err != nil {
			return err
		}
	}
	r.Log.Printf("checkpoint %s is fully cosigned: the recovery is complete", r.Verified.Opening.Number)
	return durable.Remove(r.dir.path(unsignedFile))
}

func (r *recovery) hasMirrors() bool { return len(r.Record.Config.Mirrors.Members) > 0 }

// seedCertificates puts the certificate in the seed, if there is no mirror from which the replicas could fetch it.
// The recovery stands without.
func (r *recovery) seedCertificates(seed string) {
	if r.hasMirrors() {
		return
	}
	file, err := certificates.Apart(r.certificate)
	if err == nil {
		err = certificates.Put(seed, r.Verified.Chain, file)
	}
	if err != nil {
		r.Log.Printf("the seed lacks the certificate, so the public cannot fetch it yet: %s. %v", certificates.HowToPublish(r.Verified.Chain), err)
	}
}

// dismiss tells every witness and mirror that a complete recovery drops.
func (r *recovery) dismiss(ctx context.Context) error {
	chain, err := r.Chain.Extend(r.certificate.Records...)
	if err != nil {
		return err
	}
	r.dismissed = cosigners.Dismiss(ctx, r.Client, chain.UpTo(r.Record.Epoch), r.Log.Printf)
	return nil
}

// shareCertificate gives the mirrors the certificate of a complete recovery, which stands even if none takes it.
func (r *recovery) shareCertificate(ctx context.Context) {
	if !r.hasMirrors() {
		return // the seed has it
	}
	took, err := certificates.Publish(ctx, r.atNewAddresses(r.Chain), r.certificate, r.LogKey)
	if len(took) == 0 {
		r.Log.Printf("no mirror took the certificate, so the public cannot fetch it yet: run cadastre certificate publish. %v", err)
	}
}
