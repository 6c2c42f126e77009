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
// Under a draft ruling, the same scan feeds a second replay without it (second_replay.go).
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/holdings"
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

// Job is a log to replay.
type Job struct {
	// Size is how many entries to replay.
	Size uint64
	// Epochs are the effects of the trustees' records, the founding first. Each
	// is applied before the entry at its Index, which is at most Size.
	Epochs []rules.Epoch
	// Pending is a draft ruling, applied like those of Epochs. It opens no epoch.
	Pending rules.Ruling
	// Rules is the version of the rules for entries that no recovery in Epochs
	// has judged, or 0 for the newest.
	Rules uint64
	// Earlier, if not nil, is the quarantine of the latest recovery in Epochs.
	// Without it, that is recomputed where it matters, which goes wrong if the
	// log has gained a hole before that recovery's head.
	Earlier verdict.List
	// Certified is the same as a store, which may be of any length. Set at most one.
	Certified *verdict.Store
	// SeenBy, as in stage.Plan, spares the remarks on transfers that cannot have lapsed.
	// Nearly every transfer has an expiry, and there are millions.
	// IgnoreExpiries spares them all, for a caller who will not ask what has lapsed, nor what swells answers.
	SeenBy         func() []int64
	IgnoreExpiries bool
	// Scratch is the directory for long lists, or "" for the system's.
	Scratch string
	// ForLookups builds all of the state in memory. Otherwise a reader builds each part when it gets there.
	ForLookups bool
	// Stored, if set, is asked first for each whole chunk. NewReader is called by
	// each scanner that needs any other.
	Stored    stage.Stored
	NewReader func() Reader
	// Workers is the number of cores to use, or 0 for all.
	Workers int
	// Shards is how many ways to split the records, or 0 for what suits the cores. If it is
	// set, even a short tail is replayed in shards, and by any Fleet.
	Shards int
	// Fleet, if set, scans the log and applies its record changes, unless few entries are added for the size of the state.
	Fleet Fleet

	// From is an earlier result for a prefix of the same log, or nil. Its
	// signatures are not checked again, and unless a new ruling reaches into
	// it, the replay goes on from its state. From is not modified. If the log
	// turns out to have an entry that From went without, Run fails with ErrFilled.
	From *Result
	// Other, if set, is a result for a prefix of From's entries, which stands in for From's state if only it fits the ruling.
	Other *Result
	// Waypoints, if set, stand in for From's state where a ruling does reach into it.
	Waypoints Waypoints
	// KeepWaypoint, if set, is given new ones as the replay passes them, and with Second the one where Pending begins.
	KeepWaypoint func(*Result)
	// CheckSeals compares each seal after From with the replayed state. It
	// costs a trie update for each batch, on one core.
	CheckSeals bool
	// LeavesCostlySeals has a check end in a chunk whose seals take too long. Otherwise only a false one ends it there.
	LeavesCostlySeals bool
	// SealsOnTheWay are ascending stretches whose seals a replay compares as it passes them, if that is
	// the quickest way. No ruling that the replicas did not know then may reach into one. See Result.Sealed.
	SealsOnTheWay []rules.Stretch

	// CountFrom is the first entry whose cost RunWithin counts.
	CountFrom uint64
	// Second, if set, is an allowance within which Run also replays without Pending, if it passes the place
	// where that begins. Fork, if set, is such an outcome, which spares RunWithin its own replay.
	Second *Cost
	Fork   *Fork
	// Counted, if set, is what RunWithin gave for a prefix of the same log. RunWithin goes on from it if it can.
	Counted *Result

	// Documents, if set, is told the documents that a chunk's changes name,
	// valid or not. Scanners call it, once for each chunk, in any order. It
	// does not hear of entries in From. The list lasts only during the call.
	Documents func(first uint64, needed []Document)
	// Scanned, if set, is shown each chunk that has entries after From's, unless a Fleet
	// scanned it. Scanners call it, in any order, and it must keep nothing of the chunk.
	// Of a huge chunk it sees only the last piece.
	Scanned func(*stage.Chunk)
	// pieceBytes, unless 0, replaces usualPiece, and room replaces what heapRoom gives.
	pieceBytes int
	room       int64
	// chunkWork, unless 0, replaces what costlyChunk gives.
	chunkWork int64
	// Progress, if set, is told how many entries are done.
	Progress func(done uint64)
	// Building, if set, is shown each state that is built from scratch, as in state.Builder.ShowTo.
	Building func(*state.Preview)

	// onlySeals, if set, knows the bad signatures, and says that nothing of the
	// result but its FalseSeals will be used.
	onlySeals *Result
	// allowance is that of RunWithin, or nil.
	allowance *Cost
	// loadsAtCount has the counted entries start from a state that is loaded where their first chunk begins.
	loadsAtCount bool
	// sealsFrom, if it is past From, is the first index at which CheckSeals compares.
	sealsFrom uint64
	// sealsInBulk lets a job with onlySeals check them in tables, which may stop short of its Size.
	sealsInBulk bool
	// storesTail leaves none of a long tail's trie in memory, for a state that tables will lie over.
	storesTail bool
	// onlyAuthority is as in stage.Plan.
	onlyAuthority bool
}

// Result is the outcome of a replay. It depends only on the log, its Gaps and the epochs.
type Result struct {
	Size  uint64
	State *state.State
	// Gaps are the entries that it went without, with those of the result that it went on from.
	Gaps Gaps
	// Ledger is the verdicts. Quarantine is a copy of them, or nil if there are
	// more than verdict.MaxListed.
	Ledger     *Ledger
	Quarantine verdict.List
	// Changes counts the well-formed changes, applied or not.
	Changes uint64
	holdings.Tally
	// FalseSeals are those that this run's CheckSeals found. They are not saved.
	FalseSeals FalseSeals
	// Sealed has the start of each of this run's SealsOnTheWay that it got to. It is not saved.
	Sealed []CheckedSeals

	// bad is every bad signature, unless forgot is set.
	bad    []BadSignature
	forgot bool
	// repairs has the action of each applied change that may have made a claim lapse.
	repairs *spill.List
	// remarks has each Remark.
	remarks *spill.List
	// bulky is nil, or has every bucket of State with a record that is rules.IsBulky. It is not saved.
	bulky buckets
	// weighed says that no such record has been written since the state of the result that this one went on from.
	weighed bool
	// exposed is for ExposedClaim. It is not saved, since the audit that saves a result lists all its false claims.
	exposed claims.Exposure
	// review is as in Review.
	review reviewList
	// outdated is as in Outdated, and judgedAlike as in ForVerdicts.
	outdated, judgedAlike bool
	// digest is as in run.digest.
	digest entry.Hash
	// given is the root of the earlier quarantine that digest covers. It is not saved.
	given entry.Hash
	// cost is what RunWithin counted, and judgingCost the part before it built the state.
	cost, judgingCost Cost
	// count is nil unless RunWithin gave the result. With it, judgingCost is saved.
	count *count
	// trieRoom is that of the tails that State has had. It is not saved.
	trieRoom trieRoom
	// sharing says where the bulk of a large State lies.
	sharing sharing
	// fork is as in TakeFork, and rulingStart as in TakeRulingStart. Only such a one has scans. They are not saved.
	fork        *Fork
	rulingStart *Result
	scans       *keptScans
}

// Outdated reports whether r was saved under another Logic. Any of it may be wrong, so no replay builds on r.
func (r *Result) Outdated() bool { return r.outdated }

// ForVerdicts returns r for a replay that is neither saved nor asked what to review.
// That may go on from an outdated result, if its Logic judged every change as this one does.
func (r *Result) ForVerdicts() *Result {
	same := *r
	same.outdated = r.outdated && !r.judgedAlike
	return &same
}

// maxBad is the most bad signatures that a result remembers.
const maxBad = 1 << 22

// knowsBad reports whether r lists every bad signature of the entries that it saw.
func (r *Result) knowsBad() bool { return !r.forgot && !r.outdated }

func (r *Result) noteBad(bad []BadSignature) {
	r.forgot = r.forgot || len(r.bad)+len(bad) > maxBad
	if r.forgot {
		r.bad = nil
	} else {
		r.bad = append(r.bad, bad...)
	}
}

// Run replays the job's log.
func Run(ctx context.Context, job Job) (*Result, error) {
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
	if index, adopts := r.nextAdoption(base); adopts && !r.onlyAuthority { // which depends on no set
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
func nothingYet() *Result { return &Result{State: state.Empty()} }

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

func newRun(job Job) (*run, error) {
	job.Workers = cmp.Or(job.Workers, runtime.GOMAXPROCS(0))
	r := &run{Job: job, ruled: job.withDraft(), earlier: job.Certified, earlierFor: len(job.Epochs)}
	if job.Earlier != nil {
		r.earlier = job.Earlier.Store()
	}
	if r.earlier != nil && r.earlier.Len() > 0 {
		r.given = r.earlier.Root()
	} else if r.earlier == nil && job.From != nil && job.From.Opened == len(job.Epochs) {
		r.given = job.From.given // a tail goes on from the list that From kept
	}
	return r, job.check()
}

// withDraft is as run.ruled.
func (job *Job) withDraft() []rules.Epoch {
	return append(slices.Clip(job.Epochs), rules.Epoch{Index: job.Size, Version: cmp.Or(job.Rules, rules.Version), Ruling: job.Pending})
}

func (job *Job) check() error {
	if len(job.Epochs) == 0 || job.Epochs[0].Index != 0 {
		return errors.New("replay needs the founding epoch")
	}
	for i, e := range job.Epochs {
		if e.Version == 0 || e.Version > rules.Version {
			return fmt.Errorf("an epoch uses version %d of the rules, and this program knows up to version %d: upgrade it", e.Version, rules.Version)
		}
		if e.Index > job.Size || i > 0 && e.Index < job.Epochs[i-1].Index {
			return fmt.Errorf("an epoch begins at entry %d, out of order or beyond the %d to replay", e.Index, job.Size)
		}
	}
	if job.From != nil && job.From.Size > job.Size {
		return fmt.Errorf("the saved replay has %d entries, more than the %d to replay", job.From.Size, job.Size)
	}
	return nil
}

// run is a job in progress.
type run struct {
	Job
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
	// ceiling is set if the run extends Counted.
	ceiling *ceiling
}

// isShortTail reports whether the entries after base are quicker added to its trie, on one
// core, than its whole state is taken apart and built again, on all.
func (r *run) isShortTail(base *Result) bool {
	forks := r.Second != nil && r.forksAfter(base.Size)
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
	job := Job{IgnoreExpiries: true, Size: r.ruled[i].Index, Epochs: r.Epochs[:i+1], NewReader: r.NewReader, Workers: r.Workers, Stored: r.Stored, Fleet: r.Fleet, Scratch: r.Scratch}
	if r.From != nil {
		job.From = r.From.signaturesUpTo(job.Size)
	}
	result, err := Run(ctx, job)
	if err == nil {
		r.earlier, r.earlierFor, r.recalled = result.Ledger.Store, len(job.Epochs), true
	}
	return err
}
