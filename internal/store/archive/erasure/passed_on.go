package erasure

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// ErrUnread means that the node cannot yet tell which erasures in its log stand.
var ErrUnread = errors.New("the log and the last recovery's verdicts have not all been read since the start or that recovery")

// passed maps each trust.Erasure that the trustees have passed on to the latest epoch in which they did.
type passed struct {
	mu     sync.Mutex
	epochs map[trust.Erasure]uint64
}

func (p *passed) add(s *trust.Erasures) (news []trust.Erasure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.epochs == nil {
		p.epochs = map[trust.Erasure]uint64{}
	}
	for _, e := range s.List {
		if p.epochs[e] < s.Epoch {
			p.epochs[e], news = s.Epoch, append(news, e)
		}
	}
	return news
}

// has reports whether the trustees passed on r itself. A statement names only its
// index, where another entry can be once a recovery has cut the log short of it.
func (p *passed) has(chain *trust.Chain, k document.Key, r request) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	epoch, ok := p.epochs[trust.Erasure{By: r.index, Index: k.Index, Document: k.Hash}]
	p.mu.Unlock()
	return ok && !slices.ContainsFunc(chain.Epochs(), func(e *trust.Epoch) bool { return e.Number > epoch && e.Record.Head.Size <= r.index })
}

// PassOn has a node with no state act on a statement's erasures as on orders, if its saved log holds them.
// The caller has checked the trustees' signatures, and tells it again after each start.
func (r *Reconciler) PassOn(s *trust.Erasures) {
	r.passed.add(s)
	r.askAbout(s.List)
}

// Allege is PassOn for a statement whose signers may have been retired when they signed. Its documents are withheld and kept,
// and still count as Waiting. Such keys can sign any number, so only erasures that were read are remembered: call it again and again.
// It returns those that are new, which the caller gives to RecallAlleged after each start.
func (r *Reconciler) Allege(s *trust.Erasures) (news []trust.Erasure) {
	g, _ := r.begin()
	g.ledger.mu.Lock()
	read := slices.DeleteFunc(slices.Clone(s.List), func(e trust.Erasure) bool {
		return !slices.ContainsFunc(g.ledger.requests[document.Key{Index: e.Index, Hash: e.Document}], func(r request) bool { return r.index == e.By })
	})
	g.ledger.mu.Unlock()
	news = r.alleged.add(&trust.Erasures{Epoch: s.Epoch, List: read})
	r.askAbout(read)
	return news
}

// RecallAlleged takes what Allege returned before the start, without waiting for the log to be read.
func (r *Reconciler) RecallAlleged(s *trust.Erasures) {
	r.alleged.add(s)
	r.askAbout(s.List)
}

func (r *Reconciler) askAbout(list []trust.Erasure) {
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
	if unread || r.InDoubt() { // A withheld document is still on the disk.
		return nil, ErrUnread
	}
	g.ledger.mu.Lock()
	requests := maps.Clone(g.ledger.requests)
	g.ledger.mu.Unlock()
	var waiting []trust.Erasure
	var buf segment.Buffer
	for k, asked := range requests {
		if !r.config.Documents.OnDisk(k) || k.Index >= saved.Size {
			continue
		}
		entries, err := r.config.Log.Read(k.Index, 1, &buf)
		if err != nil {
			return nil, err
		}
		marks := Marks(saved.Chain, k, document.ParseUnlessRecord(entries[0]))
		g.ledger.mu.Lock()
		var first standing
		i := slices.IndexFunc(asked, func(r request) bool {
			first = g.ledger.standingOf(r, marks)
			return r.mark.Kind == rules.MarkErased && first != falls
		})
		g.ledger.mu.Unlock()
		if i >= 0 && first == mayStand {
			return nil, ErrUnread
		}
		if i >= 0 {
			waiting = append(waiting, trust.Erasure{By: asked[i].index, Index: k.Index, Document: k.Hash})
		}
	}
	slices.SortFunc(waiting, func(a, b trust.Erasure) int { return cmp.Compare(a.By, b.By) })
	return waiting, nil
}
