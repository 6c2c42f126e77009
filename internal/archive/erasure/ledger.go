package erasure

import (
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Verdicts returns the list of verdicts with this root, or nil if it is not at hand.
type Verdicts func(root entry.Hash) *verdict.Store

// A Ledger is what the saved entries say of erasure to a reader that has no state. It
// takes them in any order, and holds until the next recovery. It is safe for concurrent use.
type Ledger struct {
	chain    *trust.Chain
	rulings  *rules.Rulings
	recovery *trust.Record // the latest, or nil
	load     Verdicts
	passed   *passed // or nil

	mu       sync.Mutex
	requests map[document.Key][]request
	// refusers enrolled without the trustees as their last resort. A holder's ID is the
	// hash of its enrolment, so no other entry can say otherwise.
	refusers map[entry.HolderID]bool
	verdicts *verdict.Store
	sought   time.Time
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
		chain:    chain,
		rulings:  rules.NewRulings(epochs),
		recovery: history.LatestRecovery(chain, chain.Current().Number),
		load:     verdicts,
		requests: map[document.Key][]request{},
		refusers: map[entry.HolderID]bool{},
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

// stands reports whether r would leave one of the marks. The caller holds l.mu.
func (l *Ledger) stands(r request, marks []rules.Mark) bool {
	refused := r.mark.Kind == rules.MarkErasedByOrder && l.refusers[r.mark.Holder]
	return slices.Contains(marks, r.mark) && !refused && !l.quarantined(r.index)
}

// ordered reports whether an order among the first size entries, or an erasure there that the trustees
// passed on, leaves one of the Marks of k. A yes is final only once all those entries were added, the holder's enrolment among them.
func (l *Ledger) ordered(k document.Key, marks []rules.Mark, size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.requests[k], func(r request) bool {
		return (r.mark.Kind == rules.MarkErasedByOrder || l.passed.has(k, r)) && r.index < size && l.stands(r, marks)
	})
}

// Excuses reports whether a copy of log is whole without document k. It is if a recovery
// quarantined the entry, whose document may never have existed, or if the document is Erased.
func (l *Ledger) Excuses(k document.Key, log logstore.Source) bool {
	l.mu.Lock()
	quarantined := l.quarantined(k.Index)
	l.mu.Unlock()
	return quarantined || l.Erased(k, log)
}

// Erased reports whether an erasure of document k stands. A holder's own counts here, although
// only a replay could check its signers' authority, so it is no reason for a mirror to delete.
func (l *Ledger) Erased(k document.Key, log logstore.Source) bool {
	l.mu.Lock()
	requests := l.requests[k]
	l.mu.Unlock()
	if len(requests) == 0 {
		return false
	}
	entries, err := log.Read(k.Index, 1, new(segment.Buffer))
	if err != nil {
		return false
	}
	marks := Marks(l.chain, k, document.ParseUnlessRecord(entries[0]))
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(requests, func(r request) bool { return l.stands(r, marks) })
}

// quarantined reports whether a recovery is known to have skipped all of the entry at index.
// The caller holds l.mu.
func (l *Ledger) quarantined(index uint64) bool {
	if l.recovery == nil || index >= l.recovery.Head.Size {
		return false
	}
	if l.verdicts == nil && time.Since(l.sought) > time.Second { // A node may still be fetching them.
		l.verdicts = l.load(l.recovery.QuarantineRoot)
		l.sought = time.Now()
	}
	if l.verdicts == nil {
		return false
	}
	v := l.verdicts.Find(index)
	return v != nil && !v.Partly()
}
