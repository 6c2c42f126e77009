package recovery

import (
	"context"
	"fmt"
	"sync"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/trust"
)

// A view is what a pass knows of the registry. The steps share one, since any of them may learn more.
type view struct {
	dir    directory
	log    *progress.Log
	client *cosign.Client
	// given is the operator's setup. chain and sources replace its own.
	given audit.Setup
	// chain ends with the newest epoch that is known, or once a fence is signed with the epoch that it closes.
	chain   *trust.Chain
	sources provenlog.Sources
	// trusted is the trust file's newest epoch, for which its addresses were written.
	trusted uint64
	// fencedHere and isClosed are as FencedHere and Closed in audit.Request.
	fencedHere uint64
	isClosed   bool
	// shown is what the cosigners last showed of a fence that is not known to be this recovery's. See writes.
	shown cosigners.Writes
}

func newView(given audit.Setup) *view {
	given.Sources.Searches = new(stitch.Searches)
	return &view{
		dir: directory(given.Dir), log: given.Log, client: given.Client, given: given, chain: given.Chain, sources: given.Sources,
		trusted: given.Chain.Current().Number, fencedHere: FencedEpoch(given.Dir),
	}
}

func (v *view) workers() *worker.Pool { return v.given.Pool }

func (v *view) drafts() drafts { return drafts{v.dir, v.log} }

// auditor returns one for a single purpose, with the chain and the sources as they are now.
func (v *view) auditor(purpose audit.Purpose) *audit.Auditor {
	setup := v.given
	setup.Chain, setup.Sources = v.chain, v.sources
	return &audit.Auditor{Setup: setup, Request: audit.Request{Purpose: purpose, FencedHere: v.fencedHere, Closed: v.isClosed}}
}

func (v *view) search() *settle.Search { return v.auditor(audit.ForRecovery).Search() }

// learn brings the chain up to date. It reports whether enough cosigners replied to show that no newer epoch has opened.
func (v *view) learn(ctx context.Context) (newest bool) {
	a := v.auditor(audit.ForRecovery)
	newest = a.Learn(ctx)
	v.chain, v.isClosed, v.shown = a.Chain, a.Closed, a.Writes
	if a.Closed && v.dir.sentFence() == v.chain.Current().Number { // by a run that saved no answer
		v.fencedHere, v.isClosed = v.chain.Current().Number, false
	}
	return newest
}

// approved reports whether a quorum of the trustees has signed a record.
func (v *view) approved(record *trust.Record) bool {
	closed := v.chain.Epoch(record.Epoch - 1)
	return closed != nil && closed.Digest == record.Previous && closed.Config.Approved(record) == nil
}

// checkNoRival fails if the chain goes on from an epoch by another record than own, which may be nil.
func (v *view) checkNoRival(fenced uint64, own *trust.Record) error {
	next := v.chain.Epoch(fenced + 1)
	if next == nil || own != nil && next.Digest == own.Digest() {
		return nil
	}
	newest := v.chain.Current().Number
	return fmt.Errorf("the recovery in %s is of epoch %d, which is closed: another record has opened epoch %d, and the registry is in epoch %d. "+
		"Or that record is only signed, and no quorum of witnesses says that it holds this one instead. "+
		"This run has stopped nothing. If epoch %d needs a recovery too, give a new --dir; copy %s into it to keep the audit's progress",
		string(v.dir), fenced, next.Number, newest, newest, v.dir.path(workdir.ProgressFile))
}

// passOverRival puts own, which may be nil, at the end of the chain, if the record there is a rival
// that cannot open. One cosigner or source is enough for a run to learn of such a record.
func (v *view) passOverRival(ctx context.Context, own *trust.Record) {
	rival := v.chain.Current()
	if own == nil || rival.Number != own.Epoch || rival.Number <= v.trusted || rival.Digest == own.Digest() {
		return
	}
	chain, err := v.chain.UpTo(own.Epoch - 1).Extend(own)
	if err != nil {
		return // The trustees have not approved it, so no witness holds it.
	}
	if held := cosigners.HeldInstead(ctx, v.client, chain, rival); held != nil {
		v.log.Printf("another record was signed for epoch %d, but a quorum of witnesses holds this one", own.Epoch)
		v.chain = held
	}
}

// addressesUnder returns those of the trust file's addresses that no later record has replaced,
// up to and including this one. A trust file that has the record keeps its cosigners' addresses,
// so that the epoch can be opened even if a signed URL is wrong.
func (v *view) addressesUnder(record *trust.Record) trust.Addresses {
	closed := v.chain.Epoch(record.Epoch - 1)
	if closed == nil {
		return v.chain.Addresses()
	}
	addresses := v.chain.Addresses()
	addresses.Replicas = v.chain.UpTo(closed.Number).AddressesSince(v.trusted).Replicas
	kept := addresses.Outlasting(&closed.Record.Config, &record.Config)
	if v.trusted >= record.Epoch {
		kept.Cosigners = addresses.Cosigners
	}
	return kept
}

func (v *view) publish(f *findings.Findings) error {
	var reported sync.WaitGroup
	defer reported.Wait()
	reported.Go(func() { v.writeReport(f) })
	return f.Write(string(v.dir))
}

func (v *view) writeReport(f *findings.Findings) {
	if err := report.Write(string(v.dir), f); err != nil {
		v.log.Printf("going on without the report, since writes are stopped: %v", err)
	}
}

// atNewAddresses returns chain with the addresses at which the nodes of a record's epoch are called.
func (v *view) atNewAddresses(record *trust.Record, chain *trust.Chain) *trust.Chain {
	return chain.WithAddresses(v.addressesUnder(record))
}
