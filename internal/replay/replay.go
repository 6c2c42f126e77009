// Package replay rebuilds the state from a log, checking every signature and
// skipping what the rules refuse.
//
// The log passes through stages, a chunk at a time (pipeline.go; package stage draws
// them). Scanners prove chunks and check their signatures, on all cores and in any
// order. Package holdings applies what must be applied in order, and package records
// the rest, in shards. What either skips is judged meanwhile (judge.go).
//
// A whole log is replayed in hash tables (bulk.go). A short tail is added to the
// Merkle trie of an earlier result instead, which can also check seals (tail.go).
//
// Replay gives the state and the verdicts. WithoutRuling and JudgeAuthority (without_ruling.go) show what a
// draft ruling changes, within an allowance. CheckSeals (seals.go) compares the sealed states with the true ones.
// Under a draft ruling, the same scan feeds a second replay without it (second_replay.go).
package replay

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// ChunkSize is how many entries a Reader gives at once.
const ChunkSize = stage.ChunkSize

type (
	// Reader gives proven entries.
	Reader = stage.Reader
	// Document is a document that a change names.
	Document = stage.Document
	// BadSignature is a signature that does not hold.
	BadSignature = stage.BadSignature
	// Gap is some consecutive entries that a replay went without.
	Gap = stage.Gap
	// Gaps lists them.
	Gaps = stage.Gaps
)

// AwaitTurn is for a Reader to call, with its context, before it reads a chunk that may be huge.
func AwaitTurn(ctx context.Context) { stage.AwaitTurn(ctx) }

// Options are those of Replay. The zero value replays the whole log from its first entry.
type Options struct {
	// Pending is a draft ruling, applied like those of the log's epochs. It opens no epoch.
	Pending rules.Ruling
	// Second, if set, is an allowance within which the log is also replayed without Pending, if
	// the replay passes the place where that begins. See Result.TakeFork.
	Second *Cost
	// SeenBy, as in stage.Plan, spares the remarks on transfers that cannot have lapsed.
	// Nearly every transfer has an expiry, and there are millions.
	// IgnoreExpiries spares them all, for a caller who will not ask what has lapsed, nor what swells answers.
	SeenBy         func() []int64
	IgnoreExpiries bool
	// ForLookups builds all of the state in memory. Otherwise a reader builds each part when it gets there.
	ForLookups bool
	// CheckSeals compares each seal after From with the replayed state. It
	// costs a trie update for each batch, on one core.
	CheckSeals bool
	// SealsOnTheWay are ascending stretches whose seals a replay compares as it passes them, if that is
	// the quickest way. No ruling that the replicas did not know then may reach into one. See Result.Sealed.
	SealsOnTheWay []rules.Stretch
	// Bases, if set, are made as the replay passes them. Any that it cannot make so cost another replay, as in MakeBases.
	Bases *Bases
	// Stopovers may be nil.
	Stopovers *Stopovers

	Prior
	Observers
}

// Prior is what earlier replays of the same log have worked out. It only saves time, and is not modified.
type Prior struct {
	// From is a result for a prefix of the log, or nil. Its signatures are not checked again, and
	// unless a new ruling reaches into it, the replay goes on from its state. If the log
	// turns out to have an entry that From went without, the replay fails with ErrFilled.
	From *Result
	// Fallback and Waypoints, if set, are results for prefixes of From's entries. A ruling that voids an entry
	// inside From makes From's state unusable, so the replay starts at one of these instead.
	Fallback  *Result
	Waypoints Waypoints
	// Stopover, unless zero, has From or a result for a prefix of its entries. It serves unless a later waypoint does.
	Stopover Stopover
	// Unruled, if set, returns nil or a result for From's entries without a draft ruling. It spares a replay with
	// Options.Second the building of any state, as From itself does if it is such a one.
	Unruled func() *Result
}

// Observers hear of a replay as it goes. Any may be nil.
type Observers struct {
	// Progress is told how many entries are done.
	Progress func(done uint64)
	// Documents is told the documents that a chunk's changes name,
	// valid or not. Scanners call it, once for each chunk, in any order. It
	// does not hear of entries in From. The list lasts only during the call.
	Documents func(first uint64, needed []Document)
	// Scanned is shown each chunk that has entries after From's, unless a Fleet
	// scanned it. Scanners call it, in any order, and it must keep nothing of the chunk.
	// Of a huge chunk it sees only the last piece.
	Scanned func(*stage.Chunk)
	// KeepWaypoint is given new waypoints as the replay passes them, and with Second the one where Pending begins.
	KeepWaypoint func(*Result)
	// Building is shown each state that is built from scratch, as in state.Builder.ShowTo.
	Building func(*state.Preview)
}

// Replay returns the legitimate state at the end of the log, and the verdicts on the way there.
func Replay(ctx context.Context, log Log, options Options) (*Result, error) {
	if options.Bases != nil {
		return replayMakingBases(ctx, log, options)
	}
	return job{Log: log, Options: options}.play(ctx)
}

// A job is one pass over a log. Each exported function of this package makes one or more.
type job struct {
	Log
	Options
	counting
	sealing
	// maker, if set, has the bases that are yet to be made.
	maker *baseMaker
	// leavesClosed is as in stage.Plan.
	leavesClosed bool
	// storesTail leaves none of a long tail's trie in memory, for a state that tables will lie over.
	storesTail bool
}

func (job job) play(ctx context.Context) (*Result, error) {
	r, err := newRun(job)
	if err != nil {
		return nil, err
	}
	base, checked := r.base(), max(cmp.Or(r.From, nothingYet()).Size, r.sealsFrom)
	if r.From != nil && !r.From.knowsBad() {
		r.startOver()
	}
	onTrie := r.CheckSeals || base != nil && r.isShortTail(base)
	if base == nil {
		base = nothingYet()
		if err := r.recallQuarantine(ctx); err != nil {
			return nil, err
		}
	}
	if r.checksSealsInBulk(base) {
		return r.checkSealsInBulk(ctx, base, checked)
	}
	var result *Result
	if onTrie {
		if err := r.makeBasesIf(base, func(size uint64) bool { return size < r.Size || r.openedBefore(size) < len(r.Epochs) }); err != nil {
			return nil, err
		}
		result, err = r.extend(ctx, base, checked)
	} else {
		result, err = r.inTables(ctx, base)
	}
	if err != nil {
		return nil, err
	}
	return result, r.remarkOnSwelling(ctx, base, result)
}

// inTables replays the log after base in bulk, here or on the fleet.
func (r *run) inTables(ctx context.Context, base *Result) (*Result, error) {
	if r.Size >= 1<<20 {
		growHeap()
	}
	if r.loadsAtCount {
		var err error
		if base, err = r.replayUncounted(ctx, base); err != nil {
			return nil, err
		}
	}
	if index, adopts := r.nextAdoption(base); adopts && index <= r.Size && !r.onlyAuthority { // which depends on no set
		return r.aroundAdoption(ctx, base, index)
	}
	return r.inOneLoad(ctx, base)
}

// inOneLoad is inTables for tables that are loaded from base, and last to the end.
func (r *run) inOneLoad(ctx context.Context, base *Result) (*Result, error) {
	if r.Second != nil && r.forksAfter(base.Size) && r.canSpreadUpTo(base, forkSize(r.Pending.Reach())) {
		return r.spreadAroundFork(ctx, base)
	}
	if r.fleetPays(base, r.Size) {
		return r.spread(ctx, base)
	}
	return r.bulk(ctx, base)
}

// nothingYet is the result of replaying no entries, before the founding.
func nothingYet() *Result { return &Result{State: state.Empty(), counts: noCounts()} }

// startOver goes on without From, but for leaving out the documents that it knew of.
func (r *run) startOver() {
	known, documents := r.From.Size, r.Documents
	r.From = nil
	if documents != nil {
		r.Documents = func(first uint64, needed []Document) {
			if min(first+ChunkSize, r.Size) > known {
				documents(first, slices.DeleteFunc(needed, func(d Document) bool { return d.Index < known }))
			}
		}
	}
}

func newRun(job job) (*run, error) {
	job.Workers = cmp.Or(job.Workers, runtime.GOMAXPROCS(0))
	r := &run{job: job, ruled: job.withDraft(), earlier: job.Certified, earlierFor: len(job.Epochs)}
	if r.earlier != nil && r.earlier.Len() > 0 {
		r.given = r.earlier.Root()
	} else if r.earlier == nil && job.From != nil && job.From.Opened == len(job.Epochs) {
		r.given = job.From.given // a tail goes on from the list that From kept
	}
	if job.From != nil && job.From.Size > job.Size {
		return r, fmt.Errorf("the saved replay has %d entries, more than the %d to replay", job.From.Size, job.Size)
	}
	return r, job.check()
}

// withDraft is as run.ruled.
func (job *job) withDraft() []rules.Epoch {
	return append(slices.Clip(job.Epochs), rules.Epoch{Index: job.Size, Version: cmp.Or(job.Rules, rules.Version), Ruling: job.Pending})
}

// run is a job in progress.
type run struct {
	job
	// ruled is Epochs, and then one that only carries Pending and Rules.
	ruled []rules.Epoch
	// earlier is the quarantine that the run keeps, or nil. It stands for that of
	// each recovery among the first earlierFor epochs.
	earlier    *verdict.Store
	earlierFor int
	// recalled says that the run worked earlier out, since the job had none.
	recalled bool
	// given is the root of the job's earlier quarantine, or zero if that is empty.
	given entry.Hash
	// costUpperBound is set if the run extends Counted.
	costUpperBound *costUpperBound
	// longestSpan, unless 0, bounds scanLimits.longest.
	longestSpan int
}

// isShortTail reports whether the entries after base are quicker added to its trie, on one
// core, than its whole state is taken apart and built again, on all.
func (r *run) isShortTail(base *Result) bool {
	forks := r.Second != nil && r.forksAfter(base.Size) || r.pausedSecond(base) != nil
	return r.Shards == 0 && r.allowance == nil && !forks && r.Size-base.Size <= max(ChunkSize, base.Size/uint64(64*r.Workers))
}

// version is that of the rules by which the entry at index is judged: those of
// the first recovery to judge it, so that what it certified does not change.
func (r *run) version(index uint64) uint64 {
	for _, e := range r.Epochs {
		if e.IsRecovery() && index < e.Index {
			return e.Version
		}
	}
	return r.ruled[len(r.Epochs)].Version
}

// overruled is the latest recovery that a later ruling reaches back before, or -1.
func (r *run) overruled() int {
	reach := r.Size
	for i, e := range slices.Backward(r.ruled) {
		if e.IsRecovery() && reach < e.Index {
			return i
		}
		reach = min(reach, e.Ruling.Reach())
	}
	return -1
}

// recallQuarantine keeps quarantined what an earlier recovery quarantined. A
// replay would skip it again by itself, unless that recovery is overruled. Only
// then is the recovery's own replay repeated.
func (r *run) recallQuarantine(ctx context.Context) error {
	i := r.overruled()
	if i < 0 || r.earlier != nil {
		return nil
	}
	recall := r.upTo(r.ruled[i].Index)
	recall.Epochs, recall.Certified = r.Epochs[:i+1], nil
	if r.From != nil {
		recall.From = r.From.signaturesUpTo(recall.Size)
	}
	result, err := recall.play(ctx)
	if err == nil {
		r.earlier, r.earlierFor, r.recalled = result.Ledger.Store, len(recall.Epochs), true
	}
	return err
}
