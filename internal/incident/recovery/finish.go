package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

// finishStep lets the new replicas start, and then does what writes need not wait for.
type finishStep struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	held    *standby
	outcome *Outcome
	opened  *opened
	nodes   *newNodes
}

func (p *pass) finishStep(open *opened) *finishStep {
	return &finishStep{
		options: p.options, dir: p.view.dir, log: p.view.log, view: p.view, held: p.held, outcome: p.outcome, opened: open,
		nodes: &newNodes{dir: p.view.dir, view: p.view, opened: open, delivers: len(p.options.Deliver) > 0},
	}
}

func (f *finishStep) run(ctx context.Context) error {
	defer f.opened.awaitReport()
	defer f.held.awaitSaved() //nolint:errcheck // conclude logs that, unless something worse has failed
	f.outcome.Verified, f.outcome.Addresses = f.opened.verified, f.view.addressesUnder(f.opened.record)
	if err := f.releaseSeed(); err != nil {
		return err
	}
	unnoted := f.startDelivery(ctx)
	if f.dir.has(documentsOwed) { // Operations wait for these words, so no silent mirror may hold them up.
		f.log.Printf("replicas can start from %s now", f.dir.path(workdir.SeedDir))
	}
	// Writes resume with a majority of the replicas, so what their clients need does not wait for a slow one.
	f.held.seed.sender.WaitForMost()
	f.shareCertificate(ctx)
	undismissed := f.dismiss(ctx)
	f.outcome.Undelivered = f.finishDelivery(ctx)
	if undismissed != nil {
		return undismissed
	}
	return cmp.Or(f.conclude(ctx), unnoted)
}

// finishDelivery returns the replicas that lack the seed. Once most serve, the others catch up from those.
func (f *finishStep) finishDelivery(ctx context.Context) (missed []string) {
	for began, pauses := time.Now(), retry.Doubling(time.Second, 5*time.Second); ; {
		missed = f.held.seed.sender.Finish(ctx, f.dir.path(workdir.SeedDir), f.opened.record.StateRoot)
		if len(missed) == 0 || 2*len(missed) < len(f.options.Deliver) || !f.options.AwaitsReplicas || time.Since(began) > ReplicasPatience {
			return missed
		}
		if f.log.Printf("writes resume once most replicas have the seed: waiting for %s", strings.Join(missed, ", ")); !pauses.Wait(ctx) {
			return missed
		}
	}
}

// conclude does what is left once writes can resume.
func (f *finishStep) conclude(ctx context.Context) error {
	if err := f.held.awaitSaved(); err != nil {
		f.log.Printf("the next audit here will take longer, since the progress could not be kept: %v", err)
	}
	documents := &documentsLeft{options: f.options, dir: f.dir, log: f.log, view: f.view, sender: f.held.seed.sender, outcome: f.outcome, opened: f.opened, nodes: f.nodes}
	unfinished := documents.finish(ctx)
	if unfinished != nil && !errors.As(unfinished, new(*Unfinished)) {
		return fmt.Errorf("the seed is ready, but the report on documents is not final, so run the same command again: %w", unfinished)
	}
	if err := f.dir.past().keepFinalSeed(f.opened.certificate); err != nil {
		return fmt.Errorf("the seed is ready, but notices need its copy too, so run the same command again: %w", err)
	}
	if f.dir.has(copyOwed) {
		if f.outcome.Earlier = false; f.options.Opened != nil {
			f.options.Opened(f.outcome)
		}
		own := &ownCopy{dir: f.dir, log: f.log, view: f.view, opened: f.opened, nodes: f.nodes, fingerprints: f.held.fingerprints}
		if err := own.rehash(ctx); err != nil {
			return err
		}
	}
	// A quorum of mirrors has those entries now, but this run may have read them from there up to here.
	return errors.Join(unfinished, f.dir.unsaved().remove())
}

// releaseSeed gives the seed its name. That comes after the certificate, since replicas that ran ahead
// would leave the witnesses unable to cosign the certificate's checkpoint.
func (f *finishStep) releaseSeed() error {
	if err := f.dir.writeChanged(PublicTrustFile, f.nodes.chain().Marshal()); err != nil {
		return err
	}
	if _, err := os.Stat(f.dir.path(partialSeed)); errors.Is(err, fs.ErrNotExist) {
		f.seedCertificates(f.dir.path(workdir.SeedDir))
	} else {
		f.seedCertificates(f.dir.path(partialSeed))
		if err := durable.Rename(f.dir.path(partialSeed), f.dir.path(workdir.SeedDir)); err != nil {
			return err
		}
	}
	f.log.Printf("checkpoint %s is fully cosigned: the recovery is complete", f.opened.verified.Opening.Number)
	return durable.Remove(f.dir.path(unsignedFile))
}

// seedSent is an empty file that is there from before the seed is first delivered. A later run may not name those replicas.
const seedSent = "seed.sent"

// startDelivery starts to give the finished seed to the replicas that wait for it.
func (f *finishStep) startDelivery(ctx context.Context) error {
	var unnoted error
	if len(f.options.Deliver) > 0 && !f.dir.has(seedSent) {
		// An earlier run may have left documents to the directories. A failure must not keep writes stopped.
		if !f.dir.has(documentsOwed) {
			unnoted = f.dir.write(documentsOwed, nil)
		}
		if unnoted == nil {
			unnoted = f.dir.write(seedSent, nil)
		}
	}
	f.held.seed.sender.StartSeed(ctx, f.dir.path(workdir.SeedDir), f.opened.record.StateRoot)
	return unnoted
}

func (f *finishStep) hasMirrors() bool { return len(f.opened.record.Config.Mirrors.Members) > 0 }

// seedCertificates puts the certificate in the seed, if there is no mirror from which the replicas could fetch it.
// The recovery stands without.
func (f *finishStep) seedCertificates(seed string) {
	if f.hasMirrors() {
		return
	}
	file, err := certificates.Apart(f.opened.certificate)
	if err == nil {
		err = certificates.Put(seed, f.opened.verified.Chain, file)
	}
	if err != nil {
		f.log.Printf("the seed lacks the certificate, so the public cannot fetch it yet: %s. %v", certificates.HowToPublish(f.opened.verified.Chain), err)
	}
}

// dismiss tells every witness and mirror that a complete recovery drops.
func (f *finishStep) dismiss(ctx context.Context) error {
	chain, err := f.view.chain.Extend(f.opened.certificate.Records...)
	if err != nil {
		return err
	}
	f.nodes.dismissed = cosigners.Dismiss(ctx, f.view.client, chain.UpTo(f.opened.record.Epoch), f.log.Printf)
	return nil
}

// shareCertificate gives the mirrors the certificate of a complete recovery, which stands even if none takes it.
func (f *finishStep) shareCertificate(ctx context.Context) {
	if !f.hasMirrors() {
		return // the seed has it
	}
	took, err := certificates.Publish(ctx, f.view.atNewAddresses(f.opened.record, f.view.chain), f.opened.certificate, f.options.LogKey)
	if len(took) == 0 {
		f.log.Printf("no mirror took the certificate, so the public cannot fetch it yet: run cadastre certificate publish. %v", err)
	}
}

const (
	// launchTime is how long a replica gets to open its port, and firstWrites how long
	// the first updates get once all are ready.
	launchTime   = 400 * time.Millisecond
	firstWrites  = 150 * time.Millisecond
	longestYield = 5 * time.Second
)

// yieldToReplicas waits while the new replicas are starting. They may share this machine's
// disk, and their flushes would wait for seconds behind the reading of large packs.
func yieldToReplicas(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	client := direct.New(direct.Options{Connect: firstWrites, Reply: longestYield})
	defer client.CloseIdleConnections()
	sleep.For(ctx, launchTime)
	var replicas sync.WaitGroup
	for _, url := range urls {
		replicas.Go(func() {
			for isStarting(ctx, archive.NewRemote(url, nil, client)) && sleep.For(ctx, 20*time.Millisecond) {
			}
		})
	}
	replicas.Wait()
	sleep.For(ctx, firstWrites)
}

// isStarting is false for a replica that is ready, and for one that is not there.
func isStarting(ctx context.Context, replica *archive.Remote) bool {
	_, err := replica.Get(ctx, "/healthz", 1<<12)
	reply, answered := errors.AsType[*fetch.StatusError](err)
	return answered && reply.Code == http.StatusServiceUnavailable
}
