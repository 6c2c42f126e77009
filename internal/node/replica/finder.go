package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A change that is sent again must get its receipt, however old it is. An index
// of every change would be a tenth as large as the log, and slow to build after
// a recovery. But the rules refuse a change that is already logged, and its
// stamp says where to start looking. So only refusals cost a search, and only
// those whose stamp is older than the recent changes kept in memory. A record
// change is within rules.Window of its stamp. Package logindex lists the others.
// The few changes that the rules can accept twice are searched for first: see findRepeat.

// A changeFinder finds the changes that are in the log already.
type changeFinder struct {
	*progress
	log      *logstore.Log
	index    *logindex.Index
	recent   *recentChanges
	searches *searches
	// surveyCosigners says how long a log may have been saved.
	surveyCosigners func(context.Context, ...trust.Cosigner) (*shown, error)
}

// locate finds a change that is open or recently saved. A round enters recent
// before it leaves the line, so looking in this order cannot miss it.
func (f *changeFinder) locate(id entry.ID) (uint64, bool) {
	if index, ok := f.line.Load().open(id); ok {
		return index, true
	}
	return f.recent.find(id)
}

// isOpen reports whether an open round holds the change.
func (f *changeFinder) isOpen(s server.Submission) bool {
	l, id := f.line.Load(), s.Change.ID()
	_, plain := l.open(id)
	_, ordered := l.open(orderKey(id))
	return plain || ordered
}

// isSurelyNew reports whether memory alone shows that no copy of c is in the log.
func (f *changeFinder) isSurelyNew(c *entry.Change) bool {
	id := c.ID()
	_, plain := f.locate(id)
	_, ordered := f.locate(orderKey(id))
	_, _, from := f.recent.search(id)
	return !plain && !ordered && c.Stamp.Seen >= from
}

// unlessSaved returns refusal, unless an earlier submission put c in the log.
func (f *changeFinder) unlessSaved(ctx context.Context, c logged, refusal decision) decision {
	if f.line.Load() == nil || refusal.Again {
		return refusal
	}
	if d := f.findSaved(ctx, c, refusal.Reason); d.Outcome != "" {
		return d
	}
	if c.order && refusal.Outcome == api.Refused && !refusal.Retry { // a contact's copy may be why, and unlessLoggedAsLess then says so
		c.order = false
		return f.unlessSaved(ctx, c, refusal)
	}
	return refusal
}

// findSaved looks in this replica's log for a change that is about to be refused for a reason.
// The decision has no outcome if the change is not there.
func (f *changeFinder) findSaved(ctx context.Context, c logged, reason string) decision {
	l := f.line.Load()
	for key := range c.keys {
		if _, ok := l.open(key); ok {
			return inDoubt(fmt.Errorf("the change is in the log, but not yet saved: %s", reason))
		}
	}
	// An older copy comes before a recent one that the trustees signed.
	ordered, isOrdered := f.recent.find(orderKey(c.id))
	index, found, end := f.recent.search(c.firstKey())
	if !found {
		var err error
		if index, found, err = f.findOld(ctx, l.tip().chain, c, end); err != nil {
			return inDoubt(fmt.Errorf("it is refused (%s) unless it was saved long ago, and the search for it is unfinished: %w", reason, err))
		}
	}
	if found {
		return decision{Outcome: api.Saved, Index: index}
	}
	if isOrdered {
		return decision{Outcome: api.Saved, Index: ordered}
	}
	return decision{}
}

// findOld returns the first copy of c, below the saved size end, that no recovery
// set aside; or failing that, one that was. An intruder can log a change twice.
func (f *changeFinder) findOld(ctx context.Context, chain *trust.Chain, c logged, end uint64) (index uint64, found bool, err error) {
	first, last := span(chain, c.Change)
	aside := verdict.NewStore("")
	if recovery := history.LatestRecovery(chain, chain.Current().Number); recovery != nil && first < recovery.Head.Size {
		q := f.index.Verdicts(recovery)
		if q == nil {
			return 0, false, errors.New("this replica lacks the recovery's verdicts")
		}
		aside = q.Store
	}
	if index, found, err = f.searchLog(ctx, c, first, min(last, end), aside); found || err != nil {
		return index, found, err
	}
	return f.findAside(ctx, aside, c)
}

// findAside looks for c among the entries that a recovery set aside. They may be as
// many as the log's, so the walks have a slot of their own and hold up no other search.
func (f *changeFinder) findAside(ctx context.Context, aside *verdict.Store, c logged) (index uint64, found bool, err error) {
	if aside.Len() == 0 {
		return 0, false, nil
	}
	select {
	case f.searches.asideSlot <- struct{}{}:
		defer func() { <-f.searches.asideSlot }()
	case <-ctx.Done():
		return 0, false, context.Cause(ctx)
	}
	for v := range aside.All() {
		if ctx.Err() != nil {
			return 0, false, context.Cause(ctx)
		}
		if v.ID != c.id || found && !v.Partly() {
			continue
		}
		same, err := f.isSame(c, v.Index)
		if err != nil {
			return 0, false, err
		}
		if same {
			index, found = v.Index, true
		}
	}
	return index, found, nil
}

// span returns the indexes [first, end) at which c can have been saved.
func span(chain *trust.Chain, c *entry.Change) (first, end uint64) {
	first = ^uint64(0)
	for _, e := range chain.Epochs() {
		if e.Context == c.Context && rules.CheckRetired(uint64(e.Config.Rules), c.Op) == nil {
			first = min(first, e.Record.Head.Size)
			end = ^uint64(0)
		} else if end != 0 {
			end = min(end, e.Record.Head.Size)
		}
	}
	first = max(first, c.Stamp.Seen)
	if _, ok := c.Op.(*entry.RecordOp); ok && c.Stamp.Seen < end {
		end = c.Stamp.Seen + min(end-c.Stamp.Seen, rules.Window+1)
	}
	return first, end
}

// tooLate returns a final refusal if every index at which c could be saved is
// already taken by saved history. It holds unless c is there, and needs no leader.
func (f *changeFinder) tooLate(c *entry.Change) (refusal decision, late bool) {
	l := f.line.Load()
	if l == nil {
		return decision{}, false
	}
	saved := l.base()
	// A context that is not in the chain may be that of a recovery which this replica has missed.
	known := slices.ContainsFunc(saved.chain.Epochs(), func(e *trust.Epoch) bool { return e.Context == c.Context })
	if _, end := span(saved.chain, c); !known || end > saved.size() {
		return decision{}, false
	}
	why := rules.Expired
	if c.Context != saved.epoch().Context {
		why = rules.WrongContext
	}
	outcome := rules.Outcome{Fault: why}
	refusal = undone(cmp.Or(rules.CheckRetired(uint64(saved.epoch().Config.Rules), c.Op), outcome.Err()))
	refusal.Final = true
	return refusal, true
}

// refuseAll gives the refusal to each change that is not in the log already.
func (f *changeFinder) refuseAll(ctx context.Context, batch []server.Submission, refusal decision) []decision {
	decisions := make([]decision, len(batch))
	for i, s := range batch {
		decisions[i] = f.unlessSaved(ctx, f.submitted(s.Change), refusal)
	}
	return decisions
}
