package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A trial tries a recovery on the running registry, before the fence. Prepare begins it, and
// Fence takes it up again once the order is signed, which may be days later.
type trial struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	asked   *request
	held    *standby
	outcome *Outcome

	// hasTried says that tryAll has been called.
	hasTried bool
	// hasRead says that this pass has audited the running registry, and found no reason not to fence it.
	hasRead bool
	// cannotOpen is why the roll call allows no record, or nil.
	cannotOpen *findings.Refusal
	// latePlan, unless nil, is to give the plan of bases that the fence did not wait for.
	latePlan <-chan baselist.Plan
}

// tryAll tries what could stop the record, or keep its epoch from opening. A fence cannot be lifted, and
// trustees sign one record for an epoch. So each run calls it before it drafts either, or sends the fence.
// FenceAnyway lets the fence go first, and spares the record nothing.
func (t *trial) tryAll(ctx context.Context) error {
	if t.hasTried {
		return nil
	}
	next, _, err := t.asked.checkNewKeys(nil)
	if err != nil {
		return err
	}
	if err := t.tryRoom(); err != nil {
		return err
	}
	if err := checkAddresses(t.view.chain.Addresses(), &next); err != nil {
		return err
	}
	if t.view.fencedHere == 0 {
		if err := t.tryRuling(ctx); err != nil {
			return err
		}
		if err := t.checkDisk(); err != nil {
			return err
		}
	}
	t.hasTried = true
	if err := t.planBases(ctx, &next); err != nil {
		return err
	}
	return t.callRoll(ctx, &next)
}

// tryRoom goes by the largest record that could follow. Once writes are stopped, only the record itself may be refused.
func (t *trial) tryRoom() error {
	if t.view.fencedHere != 0 || t.view.writes() == cosigners.Stopped {
		return nil
	}
	p, err := t.asked.proposal(t.options, t.options.Reason)
	if err == nil {
		err = preflight.Try(t.view.chain, p, t.log)
	}
	if err != nil {
		return fmt.Errorf("nothing was fenced, since %w", err)
	}
	return nil
}

const orFenceAnyway = "To stop an intruder's writes first, add --fence-anyway."

// tryRuling audits the running registry, if there is a ruling, a member's key or a known irregular change, so that the trustees
// hear of any refusal before they sign. Whatever it finds, getReady audits again if a later pass sends the fence.
func (t *trial) tryRuling(ctx context.Context) error {
	if t.asked.ruling != nil {
		if err := t.liveAuditor().FixDates(ctx, t.asked.ruling); err != nil {
			return fmt.Errorf("nothing was fenced, since %w", err)
		}
	}
	hasRuling := t.asked.ruling != nil && (t.asked.ruling.RulesOnChanges() || !t.asked.ruling.AdoptQuarantine.IsZero())
	// Keep covers only what an audit here has listed. Trustees at hand lose nothing by hearing that from getReady.
	keeps := t.asked.intent.Ruling.Irregular == findings.Keep && !t.options.isQuorumAtHand(t.view.chain)
	if t.options.FenceAnyway || t.held.live != nil || !hasRuling && !keeps && len(t.options.Members) == 0 && !findings.KnowsOfIrregular(string(t.dir), t.view.chain) {
		return nil
	}
	t.log.Printf("checking, before the fence, that the ruling is usable and decides on every irregular change")
	// With the trustees at hand, no later run will need the progress.
	err := t.auditLive(ctx, !t.options.isQuorumAtHand(t.view.chain))
	refusal, refused := errors.AsType[*findings.Refusal](err)
	switch {
	case refused && !refusal.IsOfRuling():
		refusal.WayOn += " Nothing has been fenced. " + orFenceAnyway
	case err != nil && !refused:
		return fmt.Errorf("nothing was fenced: %w", err)
	}
	return err
}

// getReady reads the log, and gives the waiting replicas its state, before a signed fence is first sent. Only the ruling, or a machine
// too small to draft the record, can refuse here: whatever else goes wrong is a reason to stop writes, and the fence's answers decide on it.
func (t *trial) getReady(ctx context.Context) error {
	if t.options.FenceAnyway || t.view.fencedHere != 0 {
		return nil
	}
	if t.held.dropDamagedLive(); t.held.live == nil {
		t.hasTried = false // the roll call will be old by the end of this
		t.log.Printf("reading the log before the fence, so that writes stop only briefly. %s", orFenceAnyway)
	}
	t.held.seed.sender.CallAbsent(ctx) // a replica needs the new log key, which this run may have made
	if t.held.live == nil || !t.hasRead {
		if err := t.readBeforeFence(ctx); err != nil {
			return err
		}
	}
	// Over a narrow link the registry moves on meanwhile, and the difference would cross with writes stopped.
	for range lastCatchUps {
		began := time.Now()
		if t.held.seed.sender.WaitForMost(); time.Since(began) < followEvery || t.held.live == nil {
			break
		}
		if err := t.readBeforeFence(ctx); err != nil {
			return err
		}
	}
	t.held.seed.sender.WaitForMost()
	if err := t.held.seed.written(); err != nil {
		return fmt.Errorf("nothing was fenced, since the seed's state cannot be written: %w", err)
	}
	return cmp.Or(t.trySeed(ctx), ctx.Err())
}

// trySeed writes the seed as it would be now. The audit's progress, the copy of the log's unsaved end and the verdicts'
// other forms can be written only after the fence, and take about as much again. So that much must be free too.
func (t *trial) trySeed(ctx context.Context) error {
	live := t.held.live
	if live == nil {
		return nil
	}
	size, err := t.held.seed.tryFiles(ctx, t.view.chain, live)
	if durable.IsFull(err) {
		return fmt.Errorf("nothing was fenced, since the seed cannot be written: %w", err)
	}
	if err != nil { // The answers to the fence may yet give what a source did not.
		t.held.seed.dropEarly()
	}
	return t.needFree(leastRoom + size + roomForVerdicts(uint64(live.Replay.Ledger.Len())))
}

// lastCatchUps bounds how often getReady reads again, since an intruder may write faster than the link carries.
const lastCatchUps = 2

// readBeforeFence is auditLive, but fails only for a reason not to fence.
func (t *trial) readBeforeFence(ctx context.Context) error {
	err := t.auditLive(ctx, false)
	if refusal, _ := errors.AsType[*findings.Refusal](err); refusal.IsOfRuling() || errors.Is(err, errNewKeys) {
		return err
	}
	if errors.Is(err, audit.ErrMemory) {
		return fmt.Errorf("nothing was fenced: %w. %s", err, orFenceAnyway)
	}
	if err != nil && ctx.Err() == nil {
		t.log.Printf("the log could not be read before the fence: %v", err)
	} else if live := t.held.live; live != nil && live.Findings.Refusal != nil {
		t.log.Printf("WARNING: the recovery will be refused, unless the answers to the fence settle this: %s", live.Findings.Refusal.Reason)
	}
	return nil
}

// liveAuditor returns one for the running registry, under the ruling, that goes on from the audit that is held.
func (t *trial) liveAuditor() *audit.Auditor {
	a := t.asked.auditor(audit.BeforeFence)
	a.From, a.Fingerprints, a.Draft = t.held.live, t.held.fingerprints, *cmp.Or(t.asked.ruling, new(ruling.Draft))
	a.Sources.CopyLocal = provenlog.CopyAll
	// With the trustees at hand, waiting for the disk would take longer than the second reading that it saves.
	if t.options.isQuorumAtHand(t.view.chain) {
		a.Sources.CopyLocal = provenlog.CopyIfIdle
	}
	return a
}

var errNewKeys = errors.New("the log rules out the new keys")

// auditLive audits the running registry and holds the result. If keep is set, it also writes the findings and the progress.
func (t *trial) auditLive(ctx context.Context, keep bool) (err error) {
	a, isFirst := t.liveAuditor(), t.held.live == nil
	if isFirst {
		hinting, stop := context.WithCancel(ctx)
		defer stop() // or a fence would wait for the hint, after an audit that failed
		t.held.seed.sender.Hint(hinting, t.view.sources.Locations, t.view.workers().NewestState())
		if t.options.isQuorumAtHand(t.view.chain) { // Only the state's file then stands between this audit and the fence.
			a.Building = t.held.seed.state.Preview
		}
	}
	var result *audit.Result
	if keep {
		result, err = a.Run(ctx)
	} else {
		result, err = examineLive(ctx, a)
	}
	if err != nil || result.Replay == nil {
		return err
	}
	t.held.holdLive(ctx, result)
	if isFirst && a.Sources.CopyLocal == provenlog.CopyAll {
		if err := t.copyDirectories(ctx, result); err != nil {
			return err
		}
	}
	if isFirst {
		if err := t.noteOnlyKept(ctx, result.Log); err != nil {
			return err
		}
	}
	f := result.Findings
	if !f.Refusal.IsOfRuling() {
		t.held.seed.prepareFiles(ctx, a.Chain, result)
		if _, _, err := t.asked.checkNewKeys(result.Replay); err != nil {
			return fmt.Errorf("%w: %w", errNewKeys, err)
		}
		if err := ceremony.CheckMemberKeys(t.options.Members, result.Replay.State, f.Ruling); err != nil {
			return fmt.Errorf("%w: --member-key: %w", errNewKeys, err)
		}
		if !keep {
			result.KeepAdoptedPages(ctx)
		}
		t.hasRead = true
		return nil
	}
	if !keep { // whoever corrects the ruling needs both
		return t.auditLive(ctx, true)
	}
	t.outcome.Findings = f
	f.Refusal.WayOn += " Nothing has been fenced."
	if err := report.Write(string(t.dir), f); err != nil {
		t.log.Printf("no report: %v", err)
	}
	return f.Refusal
}

// examineLive is a.Run, but writes nothing.
func examineLive(ctx context.Context, a *audit.Auditor) (*audit.Result, error) {
	a.Unreported = true
	a.Prepare()
	search := a.Search()
	s, err := search.Settle(ctx, search.AskLive(ctx))
	if err != nil || !s.HasHistory() {
		return new(audit.Result), err
	}
	return a.Examine(ctx, s, nil)
}

// followEvery is how often the log is read while the fence waits for signatures.
const followEvery = 5 * time.Second

// unsavedEntries is how far following may get ahead of the progress on disk.
const unsavedEntries = 1 << 20

// follow brings the audit, the seed's state and the waiting replicas up to date with the running registry.
func (t *trial) follow(ctx context.Context) error {
	if time.Since(t.held.followed) < followEvery {
		return nil
	}
	defer func() { t.held.followed = time.Now() }()
	// Following need not fail after an upkeep: a mirror that it dropped goes on serving the closed epoch.
	if t.outcome.Superseded = t.outcome.Superseded || t.hasEpochEnded(ctx); t.outcome.Superseded || t.options.FenceAnyway {
		return nil
	}
	if size := saved.Size(string(t.dir)); t.held.live == nil || t.held.live.Tree().Size > size+unsavedEntries {
		return t.auditLive(ctx, t.held.live != nil || size == 0)
	}
	turn, cancel := context.WithCancel(ctx) // which ends the questions to cosigners that are down
	defer cancel()
	a := t.liveAuditor()
	a.Log = nil
	head, err := a.SavedHead(turn)
	if err != nil || head.Tree().Size <= t.held.live.Tree().Size {
		return err
	}
	result, err := a.CatchUpTo(turn, head)
	if err != nil {
		return err
	}
	t.held.holdLive(ctx, result)
	if refusal := result.Findings.Refusal; refusal.IsOfRuling() {
		return refusal
	}
	t.held.seed.prepareFiles(ctx, a.Chain, result)
	return t.held.seed.written()
}

func (t *trial) hasEpochEnded(ctx context.Context) bool {
	a := t.liveAuditor()
	a.Log = nil
	a.Learn(ctx)
	return a.Chain.Current().Number > t.view.chain.Current().Number
}

// copyDirectories adds to the own copy what only directories have given, so that the fence need not wait for those.
func (t *trial) copyDirectories(ctx context.Context, live *audit.Result) error {
	isDirectory := func(src *provenlog.Source) bool { return !src.Remote && !src.IsAttached() }
	if !slices.ContainsFunc(live.Copies.Opened, isDirectory) {
		return nil
	}
	t.log.Printf("copying the log into %s, as far as there is room", t.dir.path(workdir.CopyDir))
	return live.Log.Again().ProveUnkept(ctx)
}

func (t *trial) noteOnlyKept(ctx context.Context, log *provenlog.Log) error {
	a := t.liveAuditor()
	chunks, err := pinnedLog{a.Search(), *t.held.live.Standing, log}.onlyKept(ctx, (*provenlog.Log).SomeOnlyKept, a.ChunksInDoubt(log))
	if len(chunks) == 0 || err != nil {
		return err
	}
	t.log.Printf("WARNING: only %s still holds %s whole, so the seed will carry them", t.dir.path(workdir.CopyDir), describeChunks(log, chunks))
	return workdir.WriteJSON(string(t.dir), onlyKeptFile, chunkList{1, chunks[:min(len(chunks), mostCarried)]}, 0o644)
}

// leastRoom is for the findings, the record and the seed of a small registry.
const leastRoom = 1 << 20

// roomForVerdicts is what so many take after the fence. The findings, the report, the briefing and the certificate
// list only some. Each of the rest still has its place in the file of verdicts, the progress and the index.
func roomForVerdicts(count uint64) uint64 {
	const perListed, perUnlisted = 2 << 10, 512
	listed := min(count, verdict.MaxListed)
	return perListed*listed + perUnlisted*(count-listed)
}

// checkDisk wants room for a seed before the trustees are asked. Its state is about as large as the progress of an audit, if there has been one.
func (t *trial) checkDisk() error { return t.needFree(leastRoom + saved.Bytes(string(t.dir))) }

func (t *trial) needFree(need uint64) error {
	if free, err := durable.Free(string(t.dir)); err == nil && free < need && !t.options.FenceAnyway { // some file systems do not say
		return fmt.Errorf("nothing was fenced, since the seed needs about %d MiB, and %d are free: %w", need>>20, free>>20, syscall.ENOSPC)
	}
	return nil
}

// callRoll refuses a next epoch whose cosigners could not open it.
func (t *trial) callRoll(ctx context.Context, next *trust.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	now := t.view.chain.Current()
	roll := cosigners.CallRoll(ctx, t.view.client, t.view.chain, next, t.verdictRules())
	short := roll.Witnesses.AwaitQuorum(0)
	sameKey := func(a, b trust.Cosigner) bool { return a.Key == b.Key }
	// The same witnesses' answers to the fence add up over runs, and no record is drafted without a quorum of those.
	// While too few of them are up, a fence stops no writes.
	writesAreStopped := short != nil && slices.EqualFunc(next.Witnesses.Members, now.Config.Witnesses.Members, sameKey)
	if short == nil || writesAreStopped {
		short = roll.Mirrors.AwaitQuorum(0)
	}
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	if short != nil {
		t.cannotOpen = &findings.Refusal{
			Cause: findings.NoQuorum, Reason: "no record was drafted, since " + short.Error(),
			WayOn: "Start those that are down, or replace them with --roster, and run again.",
		}
		if !t.options.FenceAnyway && !writesAreStopped {
			t.cannotOpen.WayOn += " " + orFenceAnyway
			return t.cannotOpen
		}
		t.log.Printf("WARNING: no record can be drafted until more are up, since %v", short)
	}
	return nil
}

// verdictRules is the version of the rules that a reader of the verdicts so far must know, or 0 if any will do.
// Asking for the newest always would let a mirror that is slow to upgrade hold up a recovery that it could serve.
func (t *trial) verdictRules() uint64 {
	if live := t.held.live; live != nil && live.Findings.Classes[verdict.Inapplicable] > 0 {
		return rules.PutVersion
	}
	return 0
}

// checkAddresses makes sure that quorums of the next epoch's cosigners can be called.
// A source's URL will not do for a mirror's: it may be anyone's, and mirrors are sent documents.
func checkAddresses(addresses trust.Addresses, next *trust.Config) error {
	for _, group := range []trust.Group{next.Witnesses, next.Mirrors} {
		var lacking []string
		for _, c := range group.Members {
			if cmp.Or(addresses.Cosigners[c.Name], c.URL) == "" {
				lacking = append(lacking, c.Name)
			}
		}
		if len(group.Members)-len(lacking) < group.Quorum {
			return fmt.Errorf("nothing was fenced, since the next epoch could not be opened: the trust file gives no URL for %s. "+
				"Add lines such as \"cosigner %s URL\" to the addresses at its end. A --source is only read", strings.Join(lacking, ", "), lacking[0])
		}
	}
	return nil
}
