package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// CheckBase says why a replay of the log under a draft ruling would not go on from a base, or returns nil. The records are those of the
// log's epochs, and then any draft, with the entries that it gives up. The caller must see that the base is vouched, and that its tree is part of the log's.
func CheckBase(log Log, records bases.Records, pending rules.Ruling, b *bases.Base) error {
	_, _, err := bareResult(log, records, pending, b)
	return err
}

// bareResult returns all of a base's result that its description gives, and the run that would go on from it.
func bareResult(log Log, records bases.Records, pending rules.Ruling, b *bases.Base) (*run, *Result, error) {
	r, err := newRun(job{Log: log, Options: Options{Pending: pending}})
	if err != nil {
		return nil, nil, err
	}
	size := b.Tree.Size
	result := &Result{Size: size, Origin: b.ID(), State: state.Empty(), Gaps: lostBefore(records, size), given: r.given}
	result.Opened = log.openedBefore(size)
	result.digest = r.digest(result.Opened, size, r.given)
	switch err = records.Check(b); {
	case err != nil:
	case size > log.Size:
		err = fmt.Errorf("the log has only %d entries", log.Size)
	case b.Epoch > uint64(len(log.Epochs)):
		err = fmt.Errorf("it takes in epoch %d, which has not opened", b.Epoch)
	case pending.Reach() < size:
		err = fmt.Errorf("the ruling reaches back to entry %d", pending.Reach())
	case b.Rules != 0 && b.Rules != r.version(size-1):
		err = fmt.Errorf("version %d of the rules gave its last verdicts, and version %d is to judge them", b.Rules, r.version(size-1))
	case !r.fits(result):
		err = errors.New("a ruling reaches back before a recovery whose verdicts are not at hand")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the base of %d entries is of no use: %w", size, err)
	}
	return r, result, nil
}

// openedBefore counts the epochs that begin before an index.
func (l Log) openedBefore(index uint64) int {
	n, _ := slices.BinarySearchFunc(l.Epochs, index, func(e rules.Epoch, index uint64) int { return cmp.Compare(e.Index, index) })
	return n
}

func lostBefore(records bases.Records, size uint64) (gaps Gaps) {
	for _, lost := range records.Lost(size) {
		gaps = append(gaps, Gap{First: lost.First, End: lost.End})
	}
	return gaps
}

// FromBase returns the result that a base stands for, as a Prior.From, a Fallback or a waypoint of a replay of this log. It checks all that
// CheckBase does with no ruling, the three roots, and that the verdicts are those of log.Certified as far as both go. It reads no entry.
//
// The result says nothing of the signatures before it. So a replay whose ruling reaches into it starts earlier, and checks them all.
func FromBase(ctx context.Context, log Log, records bases.Records, b *bases.Base, fetch bases.Fetch) (*Result, error) {
	r, result, err := bareResult(log, records, rules.Ruling{}, b)
	if err != nil {
		return nil, err
	}
	result.counts = &holderCounts{strays: spill.New(r.Scratch)}
	if result.counts.clean, err = b.ReadCounts(ctx, fetch); err != nil {
		return nil, err
	}
	result.Ledger, result.repairs, result.remarks = newLedger(r.Scratch), spill.New(r.Scratch), spill.New(r.Scratch)
	totals, err := b.ReadCarry(ctx, fetch, result.takeCarried)
	if err != nil {
		return nil, err
	}
	result.Changes, result.Reviewable = totals.Changes, totals.Reviewable
	if judged := min(result.Size, r.lastRecoveryBefore(math.MaxUint64)); r.earlier != nil && result.Ledger.RootBefore(judged) != r.earlier.RootBefore(judged) {
		return nil, fmt.Errorf("the base of %d entries has other verdicts than the last recovery certified", result.Size)
	}
	if result.State, err = b.ReadState(ctx, fetch); err != nil {
		return nil, err
	}
	// Only the documents of later entries are looked for.
	for m := range result.State.Marks() {
		if (m.Kind == rules.MarkErased || m.Kind == rules.MarkErasedByOrder) && m.Index >= result.Size {
			result.Erasures = append(result.Erasures, m)
		}
	}
	return result, result.setLedger(result.Ledger)
}

// lastRecoveryBefore is the head of the last one that begins before an index, or 0.
func (l Log) lastRecoveryBefore(index uint64) uint64 {
	for _, e := range slices.Backward(l.Epochs) {
		if e.IsRecovery() && e.Index < index {
			return e.Index
		}
	}
	return 0
}
