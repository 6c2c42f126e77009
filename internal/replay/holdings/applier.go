package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An applier applies items to a state, on one goroutine.
type applier struct {
	plan  *stage.Plan
	state State
	// view is the state, if that is what it is.
	view    *view
	earlier verdict.Finder
	// warmed only keeps the compiler from dropping the reads that warm the cache.
	warmed uint32
}

// A result is what applying an item gave.
type result struct {
	// effects and skips are where the part's lists end after it.
	effects, skips int32
	why            stage.Reasons
	renamed        *renaming
	// applied and order are as in its outcome. routine says that it was applied, and is
	// of a kind that matters no further unless something is in dispute.
	applied, order, routine bool
}

// apply applies a change, and adds to p what comes of it.
func (ap *applier) apply(it *item, p *part) {
	a, signers := &it.Act, it.Signers
	held := ap.plan.Settle(a, ap.earlier)
	why := examine(ap.plan, ap.state, a)
	out := ap.state.Apply(a)
	if len(a.Discounted) > 0 {
		a.Signers = signers
	}
	if held || !out.Clean() {
		skip := stage.Skip{Act: a, Outcome: out}
		if out.Fault == rules.Voided && !why.Voided {
			skip.Unruled = new(rules.Try(ap.state, stage.Unruled(a)))
		}
		p.skips = append(p.skips, skip)
	}
	r := result{skips: int32(len(p.skips)), why: why, applied: out.Effect, order: out.Order}
	if out.Effect {
		applied(ap.plan, &r.why, a)
		_, erases := a.Op.(*entry.Erase)
		r.routine = r.why == stage.Reasons{} && !erases && !isForPool(a.Op) && !namesHandle(a.Op)
	}
	if v := ap.view; v != nil {
		r.effects, r.renamed, v.renamed = int32(len(v.effects)), v.renamed, nil
	}
	p.results = append(p.results, r)
}

// isForPool reports whether op acts for the pool, and not on a record.
func isForPool(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp, *entry.Enrol:
		return false
	case *entry.Transfer:
		return op.From == entry.Pool
	case *entry.AddContact: // these are common, and Parties allocates
		return op.Holder == entry.Pool
	case *entry.RemoveContact:
		return op.Holder == entry.Pool
	}
	return op.Parties()[0] == entry.Pool
}

// groupSize is how many tasks fetch their memory at once.
const groupSize = 32

// doHolders does a holder shard's part.
func (ap *applier) doHolders(s *holderShard, p *part) {
	ap.view.effects = p.effects
	for group := range slices.Chunk(p.tasks, groupSize) {
		ap.warmed += warmItems(group) + s.warm(group)
		for i := range group {
			if t := &group[i]; t.party != nil {
				p.consents = append(p.consents, ap.view.consent(t.party, &t.item.Act))
			} else {
				ap.apply(t.item, p)
			}
		}
	}
	p.effects, ap.view.effects = ap.view.effects, nil
}

// doFamily does a family's part, once every holder shard has done its own.
func (ap *applier) doFamily(w *Work, held *spans.Map[rules.Holding], p *part) {
	v := ap.view
	v.effects = p.effects
	for group := range slices.Chunk(p.tasks, groupSize) {
		ap.warmed += warmItems(group) + warmHoldings(held, group)
		for i := range group {
			for n := range group[i].count {
				ap.warmed += w.parts[group[i].shards[n]].consents[group[i].places[n]].number
			}
		}
		for i := range group {
			t := &group[i]
			v.consents, v.signers = v.consents[:0], t.item.Signers
			for n := range t.count {
				v.consents = append(v.consents, &w.parts[t.shards[n]].consents[t.places[n]])
			}
			ap.apply(t.item, p)
		}
	}
	p.effects, v.effects = v.effects, nil
}

// warmItems reads what another core wrote for these tasks, so that the misses overlap.
func warmItems(group []task) uint32 {
	var sum byte
	for i := range group {
		it := group[i].item
		sum += it.ID[0] + it.Context[31] + byte(len(it.Barred))
	}
	for i := range group {
		it := group[i].item
		if n := len(it.Signers); n > 0 {
			sum += it.Signers[0][0] + it.Signers[n-1][31]
		}
		switch op := it.Op.(type) {
		case *entry.AddContact:
			sum += op.Holder[0] + op.Contact.Details[31]
		case *entry.RemoveContact:
			sum += op.Holder[0]
		case *entry.SetRole:
			sum += op.Holder[0] + byte(op.Role)
		case *entry.Transfer:
			sum += op.From[0] + byte(op.Range.Family) + byte(len(op.Evidence))
		}
	}
	return uint32(sum)
}

// warmHoldings fetches the holdings that these tasks transfer.
func warmHoldings(held *spans.Map[rules.Holding], group []task) uint32 {
	ranges := make([]number.Range, 0, groupSize)
	for i := range group {
		if op, ok := group[i].item.Op.(*entry.Transfer); ok {
			ranges = append(ranges, op.Range)
		}
	}
	return uint32(held.Warm(ranges))
}

// warm fetches what these tasks will read of the shard.
func (s *holderShard) warm(group []task) (sum uint32) {
	for i := range group {
		t := &group[i]
		sum += s.holders.Warm(t.holder)
		for _, hash := range t.contacts[:t.count] {
			sum += s.contacts.Warm(hash)
		}
		if t.party == nil {
			sum += s.removed.Warm(t.contacts[0])
		}
	}
	for i := range group {
		t := &group[i]
		if h := s.holders.Guess(t.holder); h != nil {
			sum += uint32(h.Key[0]+h.Value.Transfer.Need) + h.Value.Last.Signer
		}
		for _, hash := range t.contacts[:t.count] {
			if c := s.contacts.Guess(hash); c != nil {
				sum += uint32(c.Key.holder[0]) + uint32(c.Value.Roles)
			}
		}
	}
	return sum
}
