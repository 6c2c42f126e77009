package replay

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// The epoch that adopts rules.SetsVersion converts every stored AS set, whose pages may lie in any shard. So the
// tables stop at its index, the rules convert the state that they give, and new tables go on from that.

// nextAdoption returns the index of the first such epoch that base has not opened.
func (l Log) nextAdoption(base *Result) (index uint64, found bool) {
	for i := max(1, base.Opened); i < len(l.Epochs); i++ {
		if l.Epochs[i-1].Version < rules.SetsVersion && l.Epochs[i].Version >= rules.SetsVersion {
			return l.Epochs[i].Index, true
		}
	}
	return 0, false
}

// stoppingAt is the run for the entries before index. Unlike with Log.EndingAt, every later ruling still holds for them.
func (r *run) stoppingAt(index uint64) *run {
	first := *r
	first.Size, first.Second, first.Building, first.ForLookups = index, nil, nil, false
	return &first
}

// adopt replays in tables up to the run's end, where the next adoption is, and converts the state.
func (r *run) adopt(ctx context.Context, base *Result) (*Result, error) {
	result, err := r.inOneLoad(ctx, base)
	if err != nil {
		return nil, err
	}
	if result.State == nil {
		return nil, ErrTooWide
	}
	txn := result.State.Begin()
	rules.ConvertSets(txn, r.Size)
	result.State, result.bulky = txn.Commit(), nil
	return result, nil
}

// aroundAdoption is inTables for a run that passes the adoption at index. Both parts draw on one allowance.
func (r *run) aroundAdoption(ctx context.Context, base *Result, index uint64) (*Result, error) {
	first, rest := r.stoppingAt(index), *r
	first.Documents, rest.Documents = r.documentsAround(index)
	adopted, err := first.adopt(ctx, base)
	if err != nil {
		return nil, err
	}
	spent, sealed := adopted.cost, adopted.Sealed
	if r.allowance != nil {
		rest.allowance = new(r.allowance.Minus(spent))
	}
	rest.SealsOnTheWay = stretchesFrom(index, r.SealsOnTheWay, sealed)
	result, err := rest.inTables(ctx, adopted)
	if err != nil {
		return nil, err
	}
	result.cost, result.judgingCost = result.cost.Plus(spent), result.judgingCost.Plus(spent)
	result.Sealed = joinSealed(sealed, result.Sealed, r.SealsOnTheWay)
	return result, nil
}

// documentsAround returns a Observers.Documents for the entries before index, and one for the rest. Between them
// they report each chunk once, although index may cut one in two.
func (r *run) documentsAround(index uint64) (before, after func(uint64, []Document)) {
	report := r.Documents
	if report == nil || index == r.Size {
		return report, report
	}
	var held []Document
	before = func(first uint64, needed []Document) {
		if first == forkSize(index) {
			held = slices.Clone(needed)
		} else {
			report(first, needed)
		}
	}
	after = func(first uint64, needed []Document) {
		if first == forkSize(index) {
			needed = slices.Concat(held, needed)
		}
		report(first, needed)
	}
	return before, after
}

// stretchesFrom returns the stretches that begin at index or later, after the rest of any that was checked up to there.
func stretchesFrom(index uint64, all []rules.Stretch, checked []CheckedSeals) (rest []rules.Stretch) {
	reached := len(checked) > 0 && checked[len(checked)-1].End == index
	for _, s := range all {
		if s.First >= index || s.End > index && reached {
			s.First = max(s.First, index)
			rest = append(rest, s)
		}
	}
	return rest
}

// joinSealed makes one again of the stretch that stretchesFrom cut.
func joinSealed(before, after []CheckedSeals, all []rules.Stretch) []CheckedSeals {
	if len(after) > 0 && !slices.ContainsFunc(all, func(s rules.Stretch) bool { return s.First == after[0].First }) {
		last := &before[len(before)-1]
		last.End = after[0].End
		last.False.Join(after[0].False)
		after = after[1:]
	}
	return append(before, after...)
}

// BeforeAdoption returns the state that the adoption of rules.SetsVersion converted, in the replay that gave prior.From.
func BeforeAdoption(ctx context.Context, log Log, pending rules.Ruling, prior Prior) (*state.State, error) {
	index, adopts := log.nextAdoption(nothingYet())
	if !adopts {
		return nil, errors.New("no epoch converts the registry's AS sets")
	}
	part := log.upTo(log.Size)
	part.Pending, part.Rules, part.Waypoints, part.From = pending, log.Rules, prior.Waypoints, prior.From.signaturesUpTo(index)
	r, err := newRun(part)
	if err != nil {
		return nil, err
	}
	base := r.base()
	if base == nil || base.Size == index { // such a waypoint is converted already
		base = nothingYet()
		if err := r.recallQuarantine(ctx); err != nil {
			return nil, err
		}
	}
	if !r.From.knowsBad() {
		r.startOver()
	}
	result, err := r.stoppingAt(index).inOneLoad(ctx, base)
	if err != nil {
		return nil, err
	}
	return result.State, nil
}
