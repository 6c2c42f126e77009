package simulation

import (
	"meridian.example/cadastre/internal/mirror/proof"
)

// step is one move of whoever has the log key.
func (w *world) step() {
	switch move := w.rng.IntN(10); {
	case move < 4: // a round that goes on from what is witnessed
		w.round(w.sign(w.newest(), 0))
	case move < 7: // a fork, perhaps from inside a batch
		w.round(w.sign(w.any(), w.rng.IntN(4)/2))
	case move < 8: // an old checkpoint, shown to more
		w.round(w.any())
	case move < 9:
		w.split()
	default:
		w.restart(w.mirrors[w.rng.IntN(honestMirrors)])
	}
}

// sign makes a history that drops the last few entries of from, and adds others.
func (w *world) sign(from *history, drop int) *history {
	h := w.grow(from, max(len(from.entries)-drop, len(w.floor.entries)), 1+w.rng.IntN(3))
	w.signed = append(w.signed, h)
	w.tell("signed %v on %v less %d", h, from, drop)
	return h
}

func (w *world) round(h *history) {
	if h == w.floor {
		return
	}
	// The numbers that matter are those at and next to a threshold.
	audiences := [...]int{honestWitnesses, honestWitnesses, quorum, quorum - liars, quorum - liars, quorum - liars - 1, 0, w.rng.IntN(honestWitnesses)}
	w.witness(h, w.rng.IntN(2)*w.rng.IntN(honestWitnesses), audiences[w.rng.IntN(len(audiences))])
	for i := range w.mirrors {
		if w.chance(65) {
			w.push(i, h)
		}
	}
}

// split leads the honest witnesses down two branches.
func (w *world) split() {
	from, first := w.newest(), 8+w.rng.IntN(16)
	w.witness(w.sign(from, 0), 0, first)
	w.witness(w.sign(from, 0), first, honestWitnesses-first)
}

// witness shows h to n honest witnesses. The others are starved.
func (w *world) witness(h *history, first, n int) {
	follows := map[*history]bool{}
	for k := range n {
		i := (first + k) % honestWitnesses
		last := w.last(i)
		if _, asked := follows[last]; !asked {
			follows[last] = last != h && h.follows(last)
		}
		if follows[last] {
			w.cosigned[i], h.witnessed[i] = append(w.cosigned[i], h), true
		}
	}
	w.tell("%d honest witnesses have cosigned %v", count(h.witnessed[:]), h)
}

// push feeds a mirror, with any cosignatures before and after.
func (w *world) push(i int, h *history) {
	m := w.mirrors[i]
	w.show(m, w.any())
	if w.chance(70) {
		w.show(m, m.last)
	}
	if !h.follows(m.last) {
		return
	}
	if !m.log.contains(h) {
		// The log key may have it set aside only what is neither cosigned nor witnessed.
		if kept := m.notes.Witnessed; m.holds(kept) && !(&mirror{log: h}).holds(kept) {
			return
		}
		m.log = h
	}
	_ = m.notes.Review(m.holds, m.keep) // keep never fails
	if w.chance(30) {
		w.show(m, h)
	}
	if !w.allow(&m.notes, m.last.tree, h.tree, m.holds) {
		return
	}
	w.require(h == m.last || w.newest().contains(m.last), ahead, "mirror %d went on from %v, which no quorum witnessed", i, m.last)
	m.last, h.mirrored[i] = h, true
	w.tell("mirror %d cosigned %v", i, h)
}

func (w *world) show(m *mirror, h *history) {
	if h.isWitnessed() {
		_ = m.notes.Show(proof.Note{Signed: h.note(), Full: h.isSaved() && w.chance(50)}, m.holds, m.keep) // keep never fails
	}
}

// restart costs a mirror the notes that were waiting in its memory.
func (w *world) restart(m *mirror) {
	m.notes = proof.New(w.floor.tree)
	for _, n := range m.kept {
		_ = m.notes.Show(n, m.holds, func(proof.Note) error { return nil })
	}
}
