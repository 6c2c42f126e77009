package simulation

import "meridian.example/cadastre/checkpoint"

// step is one move of whoever has the log keys, and the network.
func (w *world) step() {
	e := w.current()
	if len(w.epochs) > 1 && w.chance(15) {
		e = w.epochs[w.rng.IntN(len(w.epochs)-1)]
	}
	switch move := w.rng.IntN(20); {
	case move < 6: // a round that goes on from what a quorum signed
		w.push(w.sign(e, e.longest((*round).isVoted), 0, 1+w.rng.IntN(3)))
	case move < 10: // a fork, perhaps from inside a batch
		w.push(w.sign(e, w.any(e).history, w.rng.IntN(4)/2, 1+w.rng.IntN(3)))
	case move < 13: // an old round, taken further
		w.push(w.any(e))
	case move < 14:
		w.split(e)
	case move < 16:
		w.supplant(e)
	case move < 17:
		c := w.some(w.cosigners(), 1)[0]
		w.restart(c, c.disk)
	default:
		for _, c := range w.some(w.forgetful, 1+w.rng.IntN(len(w.forgetful)+1)) {
			w.reached["old disks"]++
			w.restart(c, c.snapshots[w.rng.IntN(len(c.snapshots))])
		}
	}
	w.checkRounds()
}

// restart leaves some cosigners shut for a while. They still answer a fence.
func (w *world) restart(c *cosigner, d disk) {
	c.restart(d)
	w.tell("%v restarts in epoch %d at size %d", c, d.gate.Chain.Current().Number, d.gate.Last.Size)
	if w.chance(75) {
		w.survey(c)
	}
}

// audience picks honest witnesses. The numbers that matter are those at and next to a threshold.
func (w *world) audience(e *epoch) []*cosigner {
	all, bare := len(w.witnesses), e.quorum()-len(w.lyingWitnesses)
	sizes := [...]int{all, all, all, e.quorum(), bare, bare, bare - len(w.stock), bare - 1, 1, w.rng.IntN(all)}
	return w.reach(e, w.some(w.witnesses, sizes[w.rng.IntN(len(sizes))]))
}

// reach gives cosigners an epoch's record, as a sender does for one that does not know its origin.
func (w *world) reach(e *epoch, cosigners []*cosigner) []*cosigner {
	for _, c := range cosigners {
		c.learn(e, nil)
	}
	return cosigners
}

// push takes a round through each step, with some of the cosigners, whether or not the step before has ended.
// Each note has whatever lines there are, and its receiver must count them.
func (w *world) push(r *round) {
	e := r.epoch
	w.propose(r, w.audience(e))
	for _, name := range w.stock {
		if w.chance(70) {
			w.askStock(name, r)
		}
	}
	for _, m := range w.reach(e, w.mirrors) {
		if !w.chance(70) {
			continue
		}
		w.show(m, w.any(e))
		if w.chance(70) {
			w.show(m, e.find(m.gate.Last))
		}
		if w.chance(10) {
			w.feed(m, r, nil)
		} else {
			w.feed(m, r, r.with(r.votes, r.cosigned, r.mirrored))
		}
		if w.chance(30) {
			w.show(m, r)
		}
	}
	if !e.Escrows() || w.chance(15) {
		return
	}
	for _, c := range w.audience(e) {
		if w.chance(80) {
			w.advance(c, e, r.with(r.mirrored), nil)
		} else {
			w.addCheckpoint(c, r)
		}
	}
}

// propose is a round's first step. A vote may come with any escrowed note.
func (w *world) propose(r *round, witnesses []*cosigner) {
	var escrowed *checkpoint.Signed
	if other := w.any(r.epoch); other.isEscrowed() {
		escrowed = other.with(other.mirrored)
	}
	for _, c := range witnesses {
		if r.epoch.Escrows() {
			w.advance(c, r.epoch, escrowed, r)
		} else {
			w.addCheckpoint(c, r)
		}
	}
}

// split leads the honest witnesses down two branches.
func (w *world) split(e *epoch) {
	from, witnesses := e.longest((*round).isVoted), w.reach(e, w.some(w.witnesses, len(w.witnesses)))
	half := 1 + w.rng.IntN(len(witnesses)-1)
	w.propose(w.sign(e, from, 0, 1+w.rng.IntN(3)), witnesses[:half])
	w.propose(w.sign(e, from, 0, 1+w.rng.IntN(3)), witnesses[half:])
}

// supplant takes one round to one mirror, and then tries a rival of it everywhere.
func (w *world) supplant(e *epoch) {
	from := e.longest((*round).isEscrowed)
	first := w.sign(e, from, 0, 1+w.rng.IntN(3))
	w.propose(first, w.audience(e))
	m := w.reach(e, w.some(w.mirrors, 1))[0]
	w.show(m, e.find(m.gate.Last))
	w.feed(m, first, first.with(first.votes, first.cosigned))
	w.push(w.sign(e, from, 0, 1+w.rng.IntN(3)))
}
