package erasure

import (
	"errors"
	"maps"
	"slices"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// decisions are what to do about open questions.
type decisions struct {
	erase, withhold, release []document.Key
	// unnamed are not documents of the saved entries at their indexes.
	unnamed []document.Key
	// closed need nothing more.
	closed []document.Key
}

// Settle reads the entries that were saved since it last ran, and acts on all that can be decided.
func (r *Reconciler) Settle() error {
	r.settling.Lock()
	defer r.settling.Unlock()
	g, saved := r.begin()
	r.follow(g, saved)
	for {
		d := r.decide(g, saved)
		ordered := slices.Concat(d.erase, d.withhold)
		near := r.packsNear(ordered, saved)
		err := errors.Join(r.withhold(g, ordered), r.erase(g, d.erase), r.removeCopies(g, d.unnamed), r.release(g, d.release, saved))
		if err == nil {
			r.close(g, d.closed)
		}
		for n := range near {
			err = errors.Join(err, r.askAboutCopies(g, n))
		}
		if err != nil || len(near) == 0 {
			return err
		}
	}
}

// EraseAhead erases documents for which StandsIn holds. Settle then leaves them listed, though the node's own state has no such erasure.
func (r *Reconciler) EraseAhead(keys []document.Key) error {
	r.settling.Lock()
	defer r.settling.Unlock()
	g, _ := r.begin()
	_ = r.withhold(g, keys) // There may be no room for the list, which holds in memory all the same.
	return r.erase(g, keys)
}

func (r *Reconciler) decide(g *reading, saved Saved) (d decisions) {
	logSize := r.config.Log.Size()
	g.mu.Lock()
	open, cursor, allRead := maps.Clone(g.open), g.cursor, len(g.unread) == 0
	g.mu.Unlock()
	// A state knows every erasure. A ledger may lack an order, or the enrolment that makes it none.
	informed := saved.Marked != nil || allRead
	// A node that was cut off may have listed a document for an erasure that it does not yet know to be saved.
	current := cursor >= min(g.horizon, logSize)
	for k, q := range open {
		listed := r.config.Documents.Erased(k)
		if k.Index >= saved.Size {
			// Mirrors will ask a replica for the documents of its open round.
			if listed && (saved.Marked != nil || k.Index >= logSize) {
				d.release = append(d.release, k)
			}
			continue
		}
		if !q.read {
			q = r.readEntry(g, saved, k, q, listed)
		}
		erasure := g.standingOf(saved, k, q.marks, cursor)
		switch {
		case !q.read:
		case erasure == stands && informed:
			d.erase = append(d.erase, k)
		case erasure != falls:
			d.withhold = append(d.withhold, k)
		case listed && informed && current:
			d.release = append(d.release, k)
		case listed:
		case len(q.marks) == 0 && !q.givenUp:
			d.unnamed = append(d.unnamed, k)
			if allRead {
				d.closed = append(d.closed, k)
			}
		default:
			d.closed = append(d.closed, k)
		}
	}
	return d
}

// readEntry reads the entry at k's index, unless k can wait for the pass that is due there.
func (r *Reconciler) readEntry(g *reading, saved Saved, k document.Key, q question, listed bool) question {
	n := k.Index / segment.Size
	g.mu.Lock()
	_, due := g.unread[n]
	g.mu.Unlock()
	if due && (listed || q.failed) {
		return q
	}
	entries, err := r.config.Log.Read(k.Index, 1, new(segment.Buffer))
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		q.failed = true
		g.unread[n] = max(g.unread[n], k.Index+1)
		r.config.Recheck(n)
	} else {
		q = question{read: true, givenUp: entries[0] == nil, marks: Marks(saved.Chain, k, document.ParseUnlessRecord(entries[0]))}
	}
	if !g.open[k].read {
		g.open[k] = q
	}
	return q
}

// packsNear returns the packs that most likely have other copies of those keys that are
// news. The next pass finds any in other packs.
func (r *Reconciler) packsNear(keys []document.Key, saved Saved) map[uint64]bool {
	packs := map[uint64]bool{}
	for _, k := range keys {
		if !r.config.Documents.Erased(k) {
			n := k.Index / segment.Size
			packs[max(n, 1)-1], packs[n], packs[n+1], packs[saved.Size/segment.Size] = true, true, true, true
		}
	}
	return packs
}

func (r *Reconciler) withhold(g *reading, keys []document.Key) error {
	g.mu.Lock()
	for _, k := range keys {
		if !g.hashes[k.Hash] {
			g.hashes[k.Hash] = false
		}
	}
	g.mu.Unlock()
	return r.config.Documents.Withhold(keys...)
}

// erase removes documents that are withheld.
func (r *Reconciler) erase(g *reading, keys []document.Key) (failures error) {
	// One pack that cannot be written must not keep the others' documents in doubt.
	packs := map[uint64][]document.Key{}
	for _, k := range keys {
		packs[k.Index/segment.Size] = append(packs[k.Index/segment.Size], k)
	}
	for _, keys := range packs {
		if err := r.config.Documents.Remove(keys...); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		g.mu.Lock()
		for _, k := range keys {
			g.erased[k], g.hashes[k.Hash] = true, true
			delete(g.open, k)
		}
		g.mu.Unlock()
	}
	return failures
}

// removeCopies removes those frames that no entry names and that hold an erased document.
// Others may be the evidence of a branch that was set aside.
func (r *Reconciler) removeCopies(g *reading, unnamed []document.Key) error {
	var copies []document.Key
	g.mu.Lock()
	for _, k := range unnamed {
		if g.hashes[k.Hash] {
			copies = append(copies, k)
		}
	}
	g.mu.Unlock()
	err := r.config.Documents.Remove(copies...)
	if err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, k := range copies {
			delete(g.open, k)
		}
	}
	return err
}

// release takes documents off the list, and has them fetched.
func (r *Reconciler) release(g *reading, keys []document.Key, saved Saved) error {
	// InDoubt must not say no before the checks are asked for.
	g.mu.Lock()
	defer g.mu.Unlock()
	err := r.config.Documents.Release(keys...)
	for _, k := range keys {
		if k.Index < r.config.Log.Size() {
			r.config.Recheck(k.Index / segment.Size)
		}
		if k.Index >= saved.Size {
			delete(g.open, k) // Its entry opens the question again, if there is one.
		}
	}
	return err
}

// close forgets questions, but for those on which a pass has meanwhile read an erasure.
func (r *Reconciler) close(g *reading, keys []document.Key) {
	saved := r.config.Saved()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, k := range keys {
		if g.standingOf(saved, k, g.open[k].marks, saved.Size) == falls {
			delete(g.open, k)
		}
	}
}
