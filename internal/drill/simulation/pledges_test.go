package simulation

import (
	"math/rand/v2"
	"testing"
)

// A mirror may pledge that all it cosigns from now on contains a round which it has stored, and so that it will
// never escrow a rival. Enough pledges stand in for the round's votes, and its escrowed note then releases the
// witnesses. So a lost round stops no write, and no round waits for a copy.

// keepsPledge reports whether a mirror may take r. An escrowed note that is as large releases it, as it does a vote.
func (c *cosigner) keepsPledge(r *round) bool {
	p := c.pledged
	return p == nil || p.epoch != r.epoch || r.contains(p.history) || r.isEscrowed() && r.tree.Size >= p.tree.Size
}

// askPledges has some honest mirrors pledge themselves to r.
func (w *world) askPledges(r *round, mirrors []*cosigner, liars int) {
	for _, m := range w.reach(r.epoch, mirrors) {
		if w.feed(m, r, nil); m.keepsPledge(r) && m.log.contains(r.history) && w.check(m, r, r.note) != nil {
			m.pledged = r
			m.store()
			liars++
		}
	}
	r.overrides = r.overrides || liars >= w.pledges
}

// resumes loses a round that has all the votes and no copy, and reports whether an honest leader gets a rival saved.
func (w *world) resumes(liars int) bool {
	e := w.current()
	from := e.longest((*round).isSaved)
	w.propose(w.sign(e, from, 0, 2), w.witnesses)
	rival := w.sign(e, from, 0, 2) // It must be as long as the lost round.
	w.askPledges(rival, w.mirrors, liars)
	for _, m := range w.mirrors {
		w.feed(m, rival, nil)
	}
	for _, c := range w.witnesses {
		w.advance(c, e, rival.with(rival.mirrored), nil)
	}
	return rival.isSaved()
}

func (w *world) playPledges() {
	defer func() {
		if p := recover(); p != nil {
			w.reached[p.(violation).promise]++
		}
	}()
	if w.found(); !w.current().Escrows() {
		return
	}
	w.checkOpening()
	w.reached["schedules"]++
	if len(w.lyingMirrors) > 0 && w.chance(20) {
		w.reached["losses with a silent mirror"]++
		if w.resumes(0) {
			w.reached["resumed with a silent mirror"]++
		}
	} else if w.chance(25) {
		w.reached["losses with all mirrors"]++
		if w.resumes(len(w.lyingMirrors)) {
			w.reached["resumed with all mirrors"]++
		}
	}
	for range 2 + w.rng.IntN(8) {
		if e := w.current(); w.chance(40) {
			r := w.sign(e, w.any(e).history, w.rng.IntN(3), 1+w.rng.IntN(3))
			w.askPledges(r, w.some(w.mirrors, 1+w.rng.IntN(3)), len(w.lyingMirrors))
			w.push(r)
		}
		w.step()
	}
	w.fence().recover()
	w.checkRounds()
}

func TestPledgesInPlaceOfCopies(t *testing.T) {
	for _, pledges := range []int{2, 3} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			rules, sum := product, counts{}
			rules.pledges = pledges
			for seed := range *schedules {
				(&world{rules: rules, rng: rand.New(rand.NewPCG(seed, 0)), reached: sum}).playPledges()
			}
			t.Log(pledges, sum)
			if (sum[forked] > 0) != (pledges < 3) {
				t.Errorf("with %d pledges, %d schedules fork", pledges, sum[forked])
			}
		})
	}
}
