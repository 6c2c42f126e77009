package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// An opener gets the first checkpoint of a record's epoch cosigned. Cosigners sign one opening, and only until
// the log moves on. So what they were offered is offered again, and what they signed is found again.
type opener struct {
	dir    directory
	record *trust.Record
	logKey *sig.PrivateKey
	// addresses are those at which the new epoch's nodes are called.
	addresses trust.Addresses
	// skipMirrors are not read for entries that another mirror lacks.
	skipMirrors []string
	patience    time.Duration
	client      *cosign.Client
	log         *progress.Log
}

// cosignOpening returns the opening checkpoint, fully cosigned by an earlier run or else now.
func (o *opener) cosignOpening(ctx context.Context, chain *trust.Chain, c *certificate.Certificate) (*checkpoint.Signed, error) {
	isOpening := func(s *checkpoint.Signed) bool {
		v, err := chain.Verify(s)
		return err == nil && v.Number.Epoch == o.record.Epoch && s.Tree == c.Checkpoint.Tree
	}
	for _, dir := range []string{string(o.dir), keptDir(string(o.dir), c)} {
		if s, err := checkpoint.Parse(archive.ReadCheckpoint(filepath.Join(dir, workdir.SeedDir))); err == nil && isOpening(s) {
			return s, nil
		}
	}
	o.log.Printf("opening epoch %d at the witnesses and mirrors", o.record.Epoch)
	cosigned, failure := o.collect(ctx, chain, c.Checkpoint)
	if failure == nil {
		return cosigned, nil
	}
	fetching, cancel := context.WithTimeout(ctx, o.patience)
	defer cancel()
	published, _, err := certificates.Fetch(fetching, chain, o.record.Epoch, archive.Nodes(chain.WithAddresses(o.addresses)))
	if err == nil && isOpening(published.Checkpoint) {
		return published.Checkpoint, nil
	}
	if _, refused := errors.AsType[*findings.Refusal](failure); refused {
		if refusal := o.refuseIfMovedOn(ctx, chain, c.Checkpoint.Size); refusal != nil {
			return nil, refusal
		}
	}
	return nil, failure
}

func (o *opener) collect(ctx context.Context, chain *trust.Chain, opening *checkpoint.Signed) (*checkpoint.Signed, error) {
	dir := o.dir.path(partialSeed)
	if !archive.Exists(dir) {
		return nil, fmt.Errorf("%s is gone: delete %s and run again to write it anew", dir, o.dir.path(unsignedFile))
	}
	replaced := o.handingOver(ctx, chain) // at their old addresses
	chain = chain.WithAddresses(o.addresses)
	var mirrors []string
	for _, m := range slices.Concat(chain.Current().Config.Mirrors.Members, replaced) {
		if !slices.Contains(o.skipMirrors, m.Name) {
			mirrors = append(mirrors, m.URL)
		}
	}
	seed, err := archive.Open(dir, archive.Options{Peers: mirrors, Roster: chain, Key: o.logKey, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	defer seed.Close()
	if root, err := seed.Log.Root(opening.Size); err != nil || root != opening.Root {
		return nil, fmt.Errorf("%s is damaged: delete %s and run again to write it anew", dir, o.dir.path(unsignedFile))
	}
	// An intruder chooses how much a mirror must be fed, so the wait starts again with each step of that.
	waiting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idle := time.AfterFunc(o.patience, func() { cancel(context.DeadlineExceeded) })
	defer idle.Stop()
	round := mirror.Round{Log: seed.Log, Gather: seed.GatherDocuments, Records: seed.Records(), Verdicts: archive.QuarantinePath(seed.Dir)}
	round.Fed = func() { idle.Reset(o.patience) }
	feed := mirror.Feed(o.logKey, nil, func() mirror.Round { return round })
	// unfed has the error of each mirror that is waiting for entries which no source gives.
	var unfed sync.Map
	collector := cosign.NewCollector(chain, cosign.Options{
		Prove: seed.Log.ProveConsistency, Client: o.client,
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
		return nil, fmt.Errorf("the trustees have since fenced epoch %d, so this recovery cannot be finished: start another in a new --dir, with %s among its sources", o.record.Epoch, dir)
	}
	for name, lack := range unfed.Range {
		return nil, &findings.Refusal{
			Cause: findings.MissingEntries, Reason: fmt.Sprintf("%s cannot cosign until it is sent entries that no source gives: %v", name, lack),
			WayOn: fmt.Sprintf("A source has been damaged or removed since it was read. Restore it and run again, or delete %s and run again with another --source.", o.dir.path(unsignedFile)),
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

// handingOver returns the old mirrors from which the new ones can be fed their documents.
// Writes are stopped meanwhile, so it asks none if any mirror stays.
func (o *opener) handingOver(ctx context.Context, chain *trust.Chain) []trust.Cosigner {
	old := chain.Epoch(o.record.Epoch - 1).Config.Mirrors.Members
	replaced := cosigners.Dropped(chain, old)
	if len(replaced) < len(old) {
		return nil
	}
	return cosigners.Tell(ctx, o.client, chain, replaced)
}

// refuseIfMovedOn returns a refusal if so many witnesses have gone past the opening that
// one of them is honest, and that the rest could not cosign it.
func (o *opener) refuseIfMovedOn(ctx context.Context, chain *trust.Chain, opening uint64) *findings.Refusal {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses := chain.Current().Config.Witnesses
	heard := cosigners.AskLive(ctx, o.client, chain.WithAddresses(o.addresses)).Hear(true)
	past := 0
	for _, w := range witnesses.Members {
		if heard.Last[w.Name].Size > opening {
			past++
		}
	}
	if past < witnesses.Credible() || len(witnesses.Members)-past >= witnesses.Quorum {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.EpochOpen,
		Reason: fmt.Sprintf("epoch %d is open already, and %d witnesses have cosigned entries after its opening, so they cannot cosign that again. "+
			"No node that answers serves the certificate, and no seed here has the cosigned opening", o.record.Epoch, past),
		WayOn: fmt.Sprintf("Put a copy of the certificate at %s, or a copy of the seed at %s, and run again. Replicas need neither if they start from a backup of this epoch, "+
			"which cadastre backup can take from a mirror. If every copy is lost and a certificate is needed, recover again with a new --dir and new keys.",
			o.dir.path(CertificateFile), o.dir.path(workdir.SeedDir)),
	}
}
