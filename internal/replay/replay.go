// Package replay rebuilds the state from a log, checking every signature and
// skipping what the rules refuse.
//
// Workers take chunks of the log in any order, and parse them and check their
// signatures, which needs no state (chunk.go). The chunks then pass in order to
// an engine. The bulk engine applies holders and holdings on one goroutine
// (upper.go) and records in lanes chosen by name (lane.go), in hash maps, and
// builds the Merkle trie once at the end. The incremental engine applies a
// short tail to the trie of an earlier result, and can check seals (tail.go).
// What either skips is judged meanwhile, chunk by chunk (court.go).
// A long replay can also be cut into shares for other machines (table.go).
package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// ChunkSize is how many entries a worker takes at once.
const ChunkSize = 1 << 16

// MaxReview is how many of the registrar's newest actions a Result lists.
const MaxReview = 100_000

// Reader returns count entries of the true log from first, a multiple of
// ChunkSize. A nil entry is a hole. The entries must last until the next call.
type Reader func(ctx context.Context, first, count uint64) ([][]byte, error)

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
	// Scratch is the directory for long lists, or "" for the system's.
	Scratch string
	// NewReader is called once for each worker.
	NewReader func() Reader
	// Workers is the number of cores to use, or 0 for all.
	Workers int

	// From is an earlier result for a prefix of the same log, or nil. Its
	// signatures are not checked again, and unless a new ruling reaches into
	// it, a short tail is simply added to its state. From is not modified.
	From *Result
	// CheckSeals compares each seal after From with the replayed state. It
	// costs a trie update for each batch, on one core.
	CheckSeals bool

	// Spread, if set, is offered each long replay, to run on other machines. If
	// it returns no result and no error, the replay runs here.
	Spread func(context.Context, *Table) (*Result, error)
	// Documents, if set, is told the documents that a chunk's changes name,
	// valid or not. Workers call it, once for each chunk, in any order. It
	// does not hear of entries in From.
	Documents func(first uint64, needed []Document)
	// Progress, if set, is told how many entries are done.
	Progress func(done uint64)
}

// Document is a document that the change at Index names.
type Document struct {
	Index uint64
	entry.Attachment
}

// BadSignature is the Nth signature, from 0, of the change at Index.
type BadSignature struct {
	Index uint64
	N     int
}

// Action is a change as a report shows it.
type Action struct {
	Index uint64
	// Change has no Signatures. It is nil for an entry that is not a change, or is lost.
	Change *entry.Change
	// Signers are the keys whose signatures hold.
	Signers []sig.PublicKey
}

// Result is the outcome of a replay. It depends only on the log and the epochs.
type Result struct {
	Size  uint64
	State *state.State
	// Ledger is the verdicts. Quarantine is a copy of them, or nil if there are
	// more than verdict.MaxListed.
	Ledger     *Ledger
	Quarantine verdict.List
	// Changes counts the well-formed changes, applied or not.
	Changes uint64
	// Review is the newest MaxReview of the Reviewable changes that were
	// applied on the authority of the pool's contacts, in order. Transfers to
	// the pool and the pool's records are not among them.
	Review     []Action
	Reviewable uint64
	// Erasures are the marks of the valid Erase changes, in order.
	Erasures []rules.Mark
	// FalseSeals are those that this run's CheckSeals found. They are not saved.
	FalseSeals FalseSeals

	// bad is every bad signature, unless forgot is set.
	bad    []BadSignature
	forgot bool
	// repairs has the action of each applied change that may have made a claim lapse.
	repairs  *spill.Tape
	disputes disputes
	// remarks has each Remark. unremarked says that an earlier release, which made none, saved the result.
	remarks    *spill.Tape
	unremarked bool
	// epochs counts the epochs that were opened; see run.digest.
	epochs int
	digest entry.Hash
	// given is the root of the earlier quarantine that digest covers. It is not saved.
	given entry.Hash
}

// maxBad is the most bad signatures that a result remembers.
const maxBad = 1 << 22

func (r *Result) noteBad(bad []BadSignature) {
	if r.forgot = r.forgot || len(r.bad)+len(bad) > maxBad; r.forgot {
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
	if r.extends() {
		return r.play(ctx, job.From.Size, newTail(job.From, job.From.Size))
	}
	var checked uint64
	if job.From != nil {
		checked = job.From.Size
	}
	if r.From != nil && r.From.forgot {
		r.startOver()
	}
	if err := r.recallQuarantine(ctx); err != nil {
		return nil, err
	}
	if job.CheckSeals {
		return r.play(ctx, 0, newTail(&Result{State: state.Empty()}, checked))
	}
	if job.Spread != nil {
		if result, err := r.spread(ctx); result != nil || err != nil {
			return result, err
		}
	}
	return r.play(ctx, 0, newBulk(r))
}

// startOver goes on without From, but for leaving out the documents that it knew of.
func (r *run) startOver() {
	known, documents := r.From.Size, r.Documents
	if r.From = nil; documents != nil {
		r.Documents = func(first uint64, needed []Document) {
			if min(first+ChunkSize, r.Size) > known {
				documents(first, slices.DeleteFunc(needed, func(d Document) bool { return d.Index < known }))
			}
		}
	}
}

func newRun(job Job) (*run, error) {
	job.Workers = cmp.Or(job.Workers, runtime.GOMAXPROCS(0))
	ruled := append(slices.Clip(job.Epochs), rules.Epoch{Index: job.Size, Version: cmp.Or(job.Rules, rules.Version), Ruling: job.Pending})
	r := &run{Job: job, ruled: ruled, rulings: rules.NewRulings(ruled), earlier: job.Certified, earlierFor: len(job.Epochs)}
	if job.Earlier != nil {
		r.earlier = job.Earlier.Store()
	}
	if r.earlier != nil && r.earlier.Len() > 0 {
		r.given = r.earlier.Root()
	} else if r.earlier == nil && job.From != nil && job.From.epochs == len(job.Epochs) {
		r.given = job.From.given // a tail goes on from the list that From kept
	}
	return r, job.check()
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
	ruled   []rules.Epoch
	rulings *rules.Rulings
	// earlier is the quarantine that the run keeps, or nil. It stands for that of
	// each recovery among the first earlierFor epochs.
	earlier    *verdict.Store
	earlierFor int
	// given is the root of the job's earlier quarantine, or zero if that is empty.
	given entry.Hash
	// shares is not 0 if the run is of one share, whose signatures were checked.
	share, shares int
}

// extends reports whether From can be extended, and whether that is quicker.
func (r *run) extends() bool {
	from := r.From
	if from == nil || from.unremarked || from.epochs > len(r.Epochs) || !r.shapedLike(from) {
		return false
	}
	if i := r.overruled(); i >= 0 && r.earlier == nil && r.Size > from.Size && r.rebuilt(from.Size) <= i {
		return false // the new entries need to know what that recovery quarantined
	}
	// One core on the trie does an entry in the time that one core in bulk does two.
	return r.CheckSeals || r.Size-from.Size <= max(4*ChunkSize, from.Size/uint64(2*r.Workers))
}

// shapedLike reports whether from was replayed as this run would replay it.
func (r *run) shapedLike(from *Result) bool {
	if r.digest(from.epochs, from.Size, r.given) == from.digest {
		return true
	}
	// A result from before the recovery, or of a release up to 0.3.0, names no
	// quarantine. It will do if it came to the very same verdicts by itself.
	if r.earlier == nil || r.digest(from.epochs, from.Size, entry.Hash{}) != from.digest {
		return false
	}
	var judged uint64
	for _, e := range r.Epochs {
		if e.IsRecovery() {
			judged = min(e.Index, from.Size)
		}
	}
	return from.Ledger.RootBefore(judged) == r.earlier.RootBefore(judged)
}

// digest identifies all that shapes a replay of size entries which opened so
// many epochs: those epochs, the root of the earlier quarantine that it kept, and
// whatever else reaches into it.
func (r *run) digest(opened int, size uint64, quarantine entry.Hash) entry.Hash {
	shape := []any{r.ruled[:opened]}
	if !quarantine.IsZero() {
		shape = append(shape, quarantine)
	}
	for _, e := range r.ruled[opened:] {
		if min(e.Index, e.Ruling.Reach()) < size {
			shape = append(shape, e.Ruling)
		}
	}
	if first, last := r.version(r.ruled[max(opened, 1)-1].Index), r.version(max(size, 1)-1); first+last > 2 {
		shape = append(shape, first, last) // results of version 1 were saved without
	}
	b, _ := json.Marshal(shape) // plain data, which cannot fail
	return sha256.Sum256(b)
}

// version is that of the rules by which the entry at index is judged: those of
// the first recovery to judge it, so that what it certified does not change.
func (r *run) version(index uint64) uint64 {
	// Later versions explain skips alike, so results saved under version 2 still fit.
	const lastToDiffer = 2
	for _, e := range r.Epochs {
		if e.IsRecovery() && index < e.Index {
			return min(e.Version, lastToDiffer)
		}
	}
	return min(r.ruled[len(r.Epochs)].Version, lastToDiffer)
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
	job := Job{Size: r.ruled[i].Index, Epochs: r.Epochs[:i+1], NewReader: r.NewReader, Workers: r.Workers, Spread: r.Spread, Scratch: r.Scratch}
	if r.From != nil {
		job.From = r.From.signaturesUpTo(job.Size)
	}
	result, err := Run(ctx, job)
	if err == nil {
		r.earlier, r.earlierFor = result.Ledger.Store, len(job.Epochs)
	}
	return err
}

// settle applies to a the rulings and the verdict of an earlier recovery. It
// reports whether there is such a verdict, so that a is skipped in any case.
func (r *run) settle(a *rules.Act, earlier verdict.Finder) (held bool) {
	r.rulings.Discount(a)
	v := earlier.Find(a.Index)
	if v == nil {
		return false
	}
	a.Barred, a.Voided = v.Skipped, a.Voided || !v.Partly()
	return true
}
