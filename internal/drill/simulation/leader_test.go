package simulation

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
)

// lead is an honest leader's round, with every cosigner in reach. It goes on from the longest round that a
// quorum has signed, and is longer than every vote. It returns nil if the votes are split, which stops writes.
func (w *world) lead() *round {
	e := w.current()
	for _, c := range w.reach(e, w.cosigners()) {
		if !c.gate.Ready() {
			w.survey(c)
		}
	}
	from, longest := e.longest((*round).isVoted), e.longest(func(*round) bool { return true })
	r := w.sign(e, from, 0, 1+len(longest.entries)-len(from.entries))
	if !e.Escrows() {
		return w.leadInOneStep(r)
	}
	config := &e.Config
	t := tally.New(r.note, tally.Plan{
		CopyFirst: true, Began: signedAt,
		Witnesses: tally.Group{Members: len(config.Witnesses.Members), Quorum: config.Witnesses.Quorum},
		Mirrors:   tally.Group{Members: len(config.Mirrors.Members), Quorum: config.Mirrors.Quorum},
	})
	w.checkVotesAwaitACopy(r, *t)
	for _, liar := range w.lyingMirrors {
		w.fed(t, liar)
	}
	for range 5 { // Each pass takes at least one of the steps, or waits for the stock witnesses.
		for _, c := range w.some(w.cosigners(), len(w.cosigners())) {
			w.ask(c, r, t)
			w.report(r, t)
		}
		t.Elapsed(tally.StockPatience)
		for _, name := range w.stock {
			if t.Reached(tally.StockAsked) {
				w.askStock(name, r)
			}
		}
		w.report(r, t)
	}
	w.checkRounds()
	if !r.isVoted() {
		return nil
	}
	w.require(t.Reached(tally.Saved), stranded, "the leader has only %s for %v", t.Shortfall(), r)
	_, err := e.chain.Verify(t.SavedNote())
	w.require(err == nil, unwitnessed, "the leader acknowledges %v: %v", r, err)
	return r
}

// leadInOneStep is a round of an earlier release in an epoch of the old kind, which every cosigner signs at once.
func (w *world) leadInOneStep(r *round) *round {
	for range 4 {
		for _, c := range w.some(w.cosigners(), len(w.cosigners())) {
			if slices.Contains(w.mirrors, c) {
				w.feed(c, r, nil)
			} else {
				w.addCheckpoint(c, r)
			}
		}
		for _, name := range w.stock {
			w.askStock(name, r)
		}
	}
	if w.checkRounds(); !r.isVoted() {
		return nil
	}
	return r
}

// checkVotesAwaitACopy leaves a new round with no copy for as long as even stock witnesses are held back.
func (w *world) checkVotesAwaitACopy(r *round, t tally.Tally) {
	t.Elapsed(tally.StockPatience)
	shown := t.Reached(tally.StockAsked) || slices.ContainsFunc(w.witnesses, func(c *cosigner) bool { return t.Wants(c.Name) != tally.Wants{} })
	w.require(!shown, stranded, "witnesses are shown %v, which has no copy", r)
}

// ask makes the call that the leader's tally wants, if any.
func (w *world) ask(c *cosigner, r *round, t *tally.Tally) {
	switch wants := t.Wants(c.Name); {
	case slices.Contains(w.mirrors, c):
		if !t.Cosigned(c.Name) {
			w.feed(c, r, t.Votes())
		}
		if c.log.contains(r.history) {
			w.fed(t, c.Name)
		}
	case wants.Vote:
		// Now all replicas may lose their disks.
		stored := slices.ContainsFunc(w.mirrors, func(m *cosigner) bool { return m.log.contains(r.history) })
		w.require(stored, uncopied, "%v is asked to vote for %v, which no honest mirror has", c, r)
		w.advance(c, r.epoch, t.EscrowedNote(), r)
	case wants.Cosignature:
		w.advance(c, r.epoch, t.EscrowedNote(), nil)
	}
}

// report gives the tally every line so far. The liars help, so that as many rounds as can be get their votes.
func (w *world) report(r *round, t *tally.Tally) {
	for _, c := range r.epoch.Config.Cosigners() {
		if line, voted := r.votes[c.Name]; voted {
			t.Vote(line)
		}
		if line, cosigned := r.cosigned[c.Name]; cosigned {
			t.Cosign(line, c.Stock || slices.Contains(w.lyingWitnesses, c.Name))
		}
		if line, cosigned := r.mirrored[c.Name]; cosigned {
			t.Mirror(line)
		}
	}
	w.require(!t.Reached(tally.Saved) || r.isSaved(), unwitnessed, "the leader acknowledges %v, which is not saved", r)
}

// checkOpening has an epoch's first round signed. Whatever they signed before, all cosigners must take part.
func (w *world) checkOpening() {
	r := w.lead()
	w.require(r != nil, stranded, "no quorum signs the opening of epoch %d", w.current().Number)
	w.checkAllCosigned(r)
}

// checkNobodyIsStranded holds an epoch that escrows to more: as long as any round gets its votes,
// every cosigner signs it, and every witness votes for the next.
func (w *world) checkNobodyIsStranded() {
	var votes []checkpoint.Tree
	for _, c := range w.reach(w.current(), w.witnesses) {
		votes = append(votes, c.gate.Voted)
	}
	r := w.lead()
	if r == nil {
		w.reached["split votes"]++
		return
	}
	w.checkAllCosigned(r)
	if slices.ContainsFunc(votes, func(voted checkpoint.Tree) bool { return !r.holds(voted) }) {
		w.reached["released votes"]++
	}
	next := w.lead()
	w.require(next != nil && len(next.votes) == len(w.witnesses), stranded, "not every witness votes for the round after %v", r)
}

func (w *world) checkAllCosigned(r *round) {
	for _, c := range w.cosigners() {
		_, witnessed := r.cosigned[c.Name]
		_, mirrored := r.mirrored[c.Name]
		w.require(witnessed || mirrored, stranded, "%v does not cosign %v, which a quorum signed", c, r)
	}
}
