package erasure

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// ErrUnread means that the node cannot yet tell which erasures its log holds.
var ErrUnread = errors.New("the log has not all been read since the start or the last recovery")

// passed holds the members' erasures that the trustees have passed on, as keys of type trust.Erasure.
type passed struct{ sync.Map }

func (p *passed) has(k document.Key, r request) bool {
	if p == nil {
		return false
	}
	_, ok := p.Load(trust.Erasure{By: r.index, Index: k.Index, Document: k.Hash})
	return ok
}

// PassOn has a node with no state act on these erasures as on orders, if its saved log holds them.
// The caller has checked the trustees' signatures, and tells it again after each start.
func (r *Reconciler) PassOn(list []trust.Erasure) {
	for _, e := range list {
		r.passed.Store(e, nil)
	}
	g, saved := r.begin()
	for _, e := range list {
		if e.Index < saved.Size { // Otherwise the erasure opens the question, once it is read.
			g.ask(document.Key{Index: e.Index, Hash: e.Document})
		}
	}
}

// Waiting returns the members' own erasures whose documents a node with no state still holds, oldest first.
func (r *Reconciler) Waiting() ([]trust.Erasure, error) {
	if err := r.Settle(); err != nil {
		return nil, err
	}
	g, saved := r.begin()
	g.mu.Lock()
	unread := len(g.unread) > 0
	g.mu.Unlock()
	if unread {
		return nil, ErrUnread
	}
	g.ledger.mu.Lock()
	requests := maps.Clone(g.ledger.requests)
	g.ledger.mu.Unlock()
	var waiting []trust.Erasure
	var buf segment.Buffer
	for k, asked := range requests {
		if _, err := r.config.Documents.Get(k); errors.Is(err, document.ErrNotHeld) || k.Index >= saved.Size {
			continue
		}
		entries, err := r.config.Log.Read(k.Index, 1, &buf)
		if err != nil {
			return nil, err
		}
		marks := Marks(saved.Chain, k, document.ParseUnlessRecord(entries[0]))
		g.ledger.mu.Lock()
		i := slices.IndexFunc(asked, func(r request) bool { return r.mark.Kind == rules.MarkErased && g.ledger.stands(r, marks) })
		g.ledger.mu.Unlock()
		if i >= 0 {
			waiting = append(waiting, trust.Erasure{By: asked[i].index, Index: k.Index, Document: k.Hash})
		}
	}
	slices.SortFunc(waiting, func(a, b trust.Erasure) int { return cmp.Compare(a.By, b.By) })
	return waiting, nil
}
