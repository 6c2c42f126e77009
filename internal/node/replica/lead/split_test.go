package lead_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/replica/lead"
)

// The simulation plays one lost round. Its leader has sent requests that the
// network delivers late and in any order, while a leader that lacks the round
// goes on, and cosigners restart. All are honest.

const (
	witnesses, witnessQuorum = 8, 5
	mirrors, mirrorQuorum    = 3, 2
	baseSize                 = 100
)

// A branch is what a cosigner has signed last.
type branch int

const (
	base branch = iota
	lost
	rival
)

type cosigner struct {
	mirror, stock bool
	at            branch
	term          uint64
}

func (c *cosigner) sign(term uint64, b branch) bool {
	if !c.stock {
		if term < c.term {
			return false
		}
		c.term = term
	}
	if c.at != base && c.at != b {
		return false
	}
	c.at = b
	return true
}

// A flaw leaves one rule out, to show that the simulation can see its loss.
type flaw int

const (
	noFlaw flaw = iota
	restartForgetsTerm
	stockAskedAtOnce
	noFirstQuorum
)

type world struct {
	random    *rand.Rand
	flaw      flaw
	cosigners []*cosigner
	network   []func()
}

// ask shows a branch to every cosigner, in a round's order, and calls full at a quorum.
func (w *world) ask(term uint64, b branch, full func()) {
	signed := map[bool]int{} // by whether they are mirrors
	sent := map[*cosigner]bool{}
	var send func()
	send = func() {
		for _, c := range w.cosigners {
			held := c.mirror && signed[false] < witnessQuorum ||
				c.stock && signed[true] < mirrorQuorum && w.flaw != stockAskedAtOnce
			if held || sent[c] {
				continue
			}
			sent[c] = true
			w.network = append(w.network, func() {
				if !c.sign(term, b) {
					return
				}
				signed[c.mirror]++
				send()
				if full != nil && signed[false] >= witnessQuorum && signed[true] >= mirrorQuorum {
					full()
					full = nil
				}
			})
		}
	}
	send()
}

// splits runs one history, and reports whether both branches were signed and neither can have a quorum.
func splits(seed uint64, f flaw) bool {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), flaw: f}
	stock := w.random.IntN(witnesses - witnessQuorum + 1)
	for i := range witnesses + mirrors {
		w.cosigners = append(w.cosigners, &cosigner{mirror: i >= witnesses, stock: i < stock, term: 2})
	}
	old, next := lead.Moment{Term: 2}, lead.Moment{Term: 2 + lead.TermLeap, Starts: 1}
	w.ask(old.Term, lost, nil)
	held := w.network // until the network lets them go
	w.network = nil

	outlook := lead.NewOutlook(baseSize, old, next)
	seal := func() {
		if outlook.OwesRound(baseSize) {
			w.ask(next.Term, rival, nil)
		}
	}
	if f == noFirstQuorum {
		seal()
	} else {
		w.ask(next.Term, base, seal)
	}
	for step, release := 0, w.random.IntN(20); len(w.network)+len(held) > 0; step++ {
		if step == release {
			w.network, held = append(w.network, held...), nil
		}
		restarted := w.cosigners[w.random.IntN(len(w.cosigners))]
		if f == restartForgetsTerm {
			restarted.term = 0
		}
		if len(w.network) > 0 {
			i := w.random.IntN(len(w.network))
			deliver := w.network[i]
			w.network = slices.Delete(w.network, i, i+1)
			deliver()
		}
	}
	// Once the rival is sealed the lost round may be gone for good, so only the rival's quorum, or the mirrors' copy, will do.
	return w.signed(rival, false) > 0 && !w.canWin(rival) && (!w.canWin(lost) || w.signed(lost, true) == 0)
}

func (w *world) signed(b branch, mirror bool) (n int) {
	for _, c := range w.cosigners {
		if c.mirror == mirror && c.at == b {
			n++
		}
	}
	return n
}

func (w *world) canWin(b branch) bool {
	return w.signed(b, false)+w.signed(base, false) >= witnessQuorum && w.signed(b, true)+w.signed(base, true) >= mirrorQuorum
}

const histories = 20_000

func TestLostRoundNeverSplitsHonestCosigners(t *testing.T) {
	for seed := range uint64(histories) {
		if splits(seed, noFlaw) {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestEachRuleOnLostRoundsIsNeeded(t *testing.T) {
	for name, f := range map[string]flaw{
		"a restart forgets the term": restartForgetsTerm, "stock witnesses are asked at once": stockAskedAtOnce, "the new leader seals at once": noFirstQuorum,
	} {
		found := 0
		for seed := range uint64(histories) {
			if splits(seed, f) {
				found++
			}
		}
		t.Logf("%s: %d splits in %d histories", name, found, histories)
		if found == 0 {
			t.Errorf("no split if %s, so the simulation does not test that rule", name)
		}
	}
}
