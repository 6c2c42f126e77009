package erasure

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Ledger is what the saved entries say of erasure to a reader that has no state. It
// takes them in any order, and holds until the next recovery. It is safe for concurrent use.
type Ledger struct {
	chain   *trust.Chain
	rulings *rules.Rulings
	// Each of these may be nil.
	passed, alleged *passed

	mu       sync.Mutex
	requests map[document.Key][]request
	// refusers enrolled without the trustees as their last resort. A holder's ID is the
	// hash of its enrolment, so no other entry can say otherwise.
	refusers   map[entry.HolderID]bool
	quarantine quarantine
}

// A request is a signed erasure, and a mark that it leaves if its signers had authority.
type request struct {
	index uint64
	mark  rules.Mark
}

// NewLedger returns an empty ledger for the log that chain continues.
func NewLedger(chain *trust.Chain, verdicts Verdicts) *Ledger {
	var epochs []rules.Epoch
	for _, r := range chain.Records(0) {
		epochs = append(epochs, r.Effect())
	}
	return &Ledger{
		chain:      chain,
		rulings:    rules.NewRulings(epochs),
		quarantine: newQuarantine(chain, verdicts),
		requests:   map[document.Key][]request{},
		refusers:   map[entry.HolderID]bool{},
	}
}

// Add takes the saved entries from index first on. The chain must have their epochs.
func (l *Ledger) Add(chain *trust.Chain, first uint64, entries [][]byte) {
	for i, e := range entries {
		if c := document.ParseUnlessRecord(e); c != nil {
			l.add(chain, first+uint64(i), c)
		}
	}
}

func (l *Ledger) add(chain *trust.Chain, index uint64, c *entry.Change) {
	switch op := c.Op.(type) {
	case *entry.Enrol:
		if !op.LastResort {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.refusers[c.ID()] = true
		}
	case *entry.Erase:
		if l.isSetAside(index) {
			return
		}
		epoch := signers.EpochAt(chain, index)
		act := &rules.Act{Index: index, ID: c.ID(), Context: c.Context, Stamp: c.Stamp, Op: op, Signers: signers.Of(c)}
		l.rulings.Discount(act)
		if !act.Counts(epoch.Context) {
			return
		}
		l.addRequest(Named(op), request{index, rules.Erasure(op, false)})
		if signers.Quorum(epoch, act.Signers) {
			l.addRequest(Named(op), request{index, rules.Erasure(op, true)})
		}
	}
}

func (l *Ledger) addRequest(k document.Key, r request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.requests[k], r) {
		l.requests[k] = append(l.requests[k], r)
	}
}

// A standing says whether an erasure counts.
type standing int

const (
	falls standing = iota
	// mayStand lacks only the verdicts of the latest recovery. It is reason to withhold a document, and none to delete it.
	mayStand
	// alleged lacks only proof that the trustees passed it on while in office. It too only withholds.
	alleged
	stands
)

// reach says whether m erases the document that has these Marks. The caller holds l.mu.
func (l *Ledger) reach(m rules.Mark, marks []rules.Mark) standing {
	if slices.Contains(marks, m) {
		return stands
	}
	if len(marks) == 0 || m != PoolsOrder(document.Key{Index: m.Index, Hash: m.Hash}) {
		return falls
	}
	switch skipped, certain := l.quarantine.has(m.Index); {
	case !certain:
		return mayStand
	case skipped:
		return stands
	}
	return falls
}

// marked says whether a state erases document k, which has these Marks.
func (l *Ledger) marked(inState func(rules.Mark) bool, k document.Key, marks []rules.Mark) standing {
	if slices.ContainsFunc(marks, inState) {
		return stands
	}
	if !inState(PoolsOrder(k)) {
		return falls
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reach(PoolsOrder(k), marks)
}

// standingOf says whether r erases the document that has these Marks. The caller holds l.mu.
func (l *Ledger) standingOf(r request, marks []rules.Mark) standing {
	reach := l.reach(r.mark, marks)
	if reach == falls || r.mark.Kind == rules.MarkErasedByOrder && l.refusers[r.mark.Holder] {
		return falls
	}
	switch skipped, certain := l.quarantine.has(r.index); {
	case skipped:
		return falls
	case !certain:
		return mayStand
	}
	return reach
}

// ordered says whether an order among the first size entries, or an erasure there that the trustees passed on,
// leaves one of the Marks of k. That is final only once all those entries were added, the holder's enrolment among them.
func (l *Ledger) ordered(k document.Key, marks []rules.Mark, size uint64) (best standing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.requests[k] {
		switch {
		case r.index >= size:
		case r.mark.Kind == rules.MarkErasedByOrder || l.passed.has(l.chain, k, r):
			best = max(best, l.standingOf(r, marks))
		case l.alleged.has(l.chain, k, r):
			best = max(best, min(alleged, l.standingOf(r, marks)))
		}
	}
	return best
}

// Excuses reports whether a copy of log is whole without document k. It is if a recovery
// quarantined the entry, whose document may never have existed, or if an erasure of it may stand.
func (l *Ledger) Excuses(k document.Key, log logstore.Source) bool {
	return l.isSetAside(k.Index) || l.erasure(k, log) != falls
}

func (l *Ledger) isSetAside(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	skipped, certain := l.quarantine.has(index)
	return skipped && certain
}

// Erased reports whether an erasure of document k stands. A holder's own counts here, although
// only a replay could check its signers' authority, so it is no reason for a mirror to delete.
func (l *Ledger) Erased(k document.Key, log logstore.Source) bool { return l.erasure(k, log) == stands }

func (l *Ledger) erasure(k document.Key, log logstore.Source) (best standing) {
	l.mu.Lock()
	requests := l.requests[k]
	l.mu.Unlock()
	if len(requests) == 0 {
		return falls
	}
	entries, err := log.Read(k.Index, 1, new(segment.Buffer))
	if err != nil {
		return falls
	}
	marks := Marks(l.chain, k, document.ParseUnlessRecord(entries[0]))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range requests {
		best = max(best, l.standingOf(r, marks))
	}
	return best
}
