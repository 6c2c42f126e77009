package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/mirror"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// DefaultPatience is long enough for a mirror to leave a dead branch.
const DefaultPatience = 30 * time.Second

func (r *recovery) patience() time.Duration { return cmp.Or(r.Patience, DefaultPatience) }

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
	if c.Checkpoint, err = r.cosignOpening(ctx, chain, c); err != nil {
		return err
	}
	// Each of these is slow if the verdicts are many.
	var verified *certificate.Verified
	var file []byte
	var group errgroup.Group
	group.Go(saved)
	group.Go(func() error { return archive.PutCheckpoint(r.path(partialSeed), c.Checkpoint.Bytes()) })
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
		verdicts := r.path(CertificateFile + certificate.VerdictsSuffix)
		if err := cmp.Or(durable.Remove(verdicts), durable.Link(archive.QuarantinePath(r.path(partialSeed)), verdicts)); err != nil {
			return err
		}
	}
	if err := r.write(CertificateFile, file); err != nil {
		return err
	}
	// After the loss of its certificate, this recovery has a seed already.
	if delivery.Opened(r.path(workdir.SeedDir), r.LogKey.Public()) {
		if err := os.RemoveAll(r.path(workdir.SeedDir)); err != nil {
			return err
		}
	}
	return r.finish(c, verified)
}

func (r *recovery) collect(ctx context.Context, chain *trust.Chain, opening *checkpoint.Signed) (*checkpoint.Signed, error) {
	dir := r.path(partialSeed)
	if !archive.Exists(dir) {
		return nil, fmt.Errorf("%s is gone: delete %s and run again to write it anew", dir, r.path(unsignedFile))
	}
	replaced := r.handingOver(ctx, chain) // at their old addresses
	chain = r.atNewAddresses(chain)
	var mirrors []string
	for _, m := range slices.Concat(chain.Current().Config.Mirrors.Members, replaced) {
		if !slices.Contains(r.Sources.SkipMirrors, m.Name) {
			mirrors = append(mirrors, m.URL)
		}
	}
	seed, err := archive.Open(dir, archive.Options{Peers: mirrors, Key: r.LogKey, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	defer seed.Close()
	if root, err := seed.Log.Root(opening.Size); err != nil || root != opening.Root {
		return nil, fmt.Errorf("%s is damaged: delete %s and run again to write it anew", dir, r.path(unsignedFile))
	}
	// An intruder chooses how much a mirror must be fed, so the wait starts again with each step of that.
	waiting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idle := time.AfterFunc(r.patience(), func() { cancel(context.DeadlineExceeded) })
	defer idle.Stop()
	round := mirror.Round{Log: seed.Log, Gather: seed.GatherDocuments, Records: seed.Records(), Verdicts: archive.QuarantinePath(seed.Dir)}
	round.Fed = func() { idle.Reset(r.patience()) }
	feed := mirror.Feed(r.LogKey, nil, func() mirror.Round { return round })
	// unfed has the error of each mirror that is waiting for entries which no source gives.
	var unfed sync.Map
	collector := cosign.NewCollector(chain, cosign.Options{
		Prove: seed.Log.ProveConsistency, Client: r.Client,
		Push: func(ctx context.Context, to trust.Cosigner, term gate.Term, round *cosign.Round) ([]byte, error) {
			lines, err := feed(ctx, to, term, round)
			if errors.Is(err, logstore.ErrUnavailable) {
				unfed.Store(to.Name, err)
			} else if err == nil {
				unfed.Delete(to.Name)
			}
			return lines, err
		},
	})
	defer collector.Close()
	cosigned, err := collector.Collect(waiting, opening)
	if err == nil || ctx.Err() != nil {
		return cosigned, err
	}
	if errors.Is(err, cosign.ErrFenced) {
		return nil, fmt.Errorf("the trustees have since fenced epoch %d, so this recovery cannot be finished: start another in a new --dir, with %s among its sources", r.Record.Epoch, dir)
	}
	for name, lack := range unfed.Range {
		return nil, &findings.Refusal{
			Cause: findings.MissingEntries, Reason: fmt.Sprintf("%s cannot cosign until it is sent entries that no source gives: %v", name, lack),
			WayOn: fmt.Sprintf("A source has been damaged or removed since it was read. Restore it and run again, or delete %s and run again with another --source.", r.path(unsignedFile)),
		}
	}
	return nil, &findings.Refusal{
		Cause: findings.NoQuorum, Reason: fmt.Sprintf("%v%s", err, failures(collector.Signers())),
		WayOn: "Bring more witnesses and mirrors online and run again: the same record is offered, and the audit is not repeated.",
	}
}

// failures quotes the first few cosigners that failed, mirrors first.
func failures(signers []cosign.Signer) string {
	const shown = 4
	var lines []string
	for i := len(signers) - 1; i >= 0 && len(lines) < shown; i-- {
		if s := signers[i]; s.Error != "" {
			lines = append(lines, fmt.Sprintf("; %s: %s", s.Name, s.Error))
		}
	}
	return strings.Join(lines, "")
}

// finish gives the seed its name. It comes last, since replicas that ran ahead
// would leave the witnesses unable to cosign the certificate's checkpoint.
func (r *recovery) finish(c *certificate.Certificate, verified *certificate.Verified) error {
	r.certificate, r.Verified = c, verified
	if err := r.writeChanged(PublicTrustFile, r.atNewAddresses(verified.Chain).Marshal()); err != nil {
		return err
	}
	if _, err := os.Stat(r.path(partialSeed)); !errors.Is(err, fs.ErrNotExist) {
		if err := durable.Rename(r.path(partialSeed), r.path(workdir.SeedDir)); err != nil {
			return err
		}
	}
	r.Log.Printf("checkpoint %s is fully cosigned: the recovery is complete", r.Verified.Opening.Number)
	return durable.Remove(r.path(unsignedFile))
}
