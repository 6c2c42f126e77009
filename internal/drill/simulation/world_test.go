package simulation

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A world is one schedule's registry.
type world struct {
	rules
	rng     *rand.Rand
	reached counts
	logf    func(string, ...any) // nil unless the schedule is being told
	serial  uint32

	fullRoster bool
	epochs     []*epoch
	// witnesses and mirrors run the product. The liars are only names.
	witnesses, mirrors           []*cosigner
	lyingWitnesses, lyingMirrors []string
	// stock witnesses know only tlog-witness: no votes, and no fence.
	stock []string
	// forgetful are those whose disks may go back in this epoch. They count among the liars.
	forgetful []*cosigner
	// kept is what the trustees have of earlier heads.
	kept []span

	quarantine
}

// A span is the entries of a history from first on.
type span struct {
	*history
	first uint64
}

// rosters are the witnesses, and their quorum. The small ones reach a threshold far more often.
var rosters = [][2]int{{4, 3}, {4, 3}, {6, 4}, {6, 4}, {7, 5}, {7, 5}, {8, 5}, {11, 7}}

// found starts the registry.
func (w *world) found() {
	roster := rosters[w.rng.IntN(len(rosters))]
	if w.chance(1) || w.fullRoster {
		roster = [2]int{40, 25}
	}
	record := trusttest.Founding(roster[0], roster[1], 3)
	record.V2 = w.chance(50)
	if group := record.Config.Witnesses; w.chance(30) {
		for i := range len(group.Members) - group.Quorum - group.Liars() {
			member := &group.Members[len(group.Members)-1-i]
			member.Stock, w.stock = true, append(w.stock, member.Name)
		}
	}
	chain, err := trust.NewChain(approve(record))
	w.require(err == nil, stopped, "the founding: %v", err)

	config := chain.Current().Config
	liars := config.Witnesses.Liars()
	if w.chance(40) {
		liars = w.rng.IntN(liars)
	}
	w.lyingWitnesses, w.witnesses = cast(chain, config.Witnesses, liars)
	w.lyingMirrors, w.mirrors = cast(chain, config.Mirrors, min(1, w.rng.IntN(4)))
	w.tell("%d witnesses with a quorum of %d; lying: %v %v; stock: %v", roster[0], roster[1], w.lyingWitnesses, w.lyingMirrors, w.stock)
	w.open(chain, newHistory(nil))
}

func cast(chain *trust.Chain, group trust.Group, liars int) (lying []string, honest []*cosigner) {
	for i, member := range group.Members {
		if i < liars {
			lying = append(lying, member.Name)
		} else if !member.Stock {
			honest = append(honest, newCosigner(member, chain))
		}
	}
	return lying, honest
}

func approve[S trust.Statement](s S) S {
	for i := range 3 {
		s.Sign(keyOf(fmt.Sprint("trustee-", i)))
	}
	return s
}

// open starts the chain's last epoch. No cosigner has heard of it yet.
func (w *world) open(chain *trust.Chain, head *history) {
	e := &epoch{Epoch: chain.Current(), chain: chain, floor: head, logKey: keyOf(fmt.Sprint("log-", chain.Current().Number))}
	w.epochs = append(w.epochs, e)
	w.forgetful = slices.Concat(w.some(w.witnesses, e.Config.Witnesses.Liars()-len(w.lyingWitnesses)), w.some(w.mirrors, 1-len(w.lyingMirrors)))
	w.tell("epoch %d opens at %v; escrows: %t; forgetful: %v", e.Number, head, e.Escrows(), w.forgetful)
}

func (w *world) current() *epoch { return w.epochs[len(w.epochs)-1] }

func (w *world) cosigners() []*cosigner { return slices.Concat(w.witnesses, w.mirrors) }

// A violation ends a schedule, by a panic.
type violation struct{ promise, detail string }

func (w *world) require(ok bool, promise, format string, args ...any) {
	if !ok {
		panic(violation{promise, fmt.Sprintf(format, args...)})
	}
}

func (w *world) tell(format string, args ...any) {
	if w.logf != nil {
		w.logf(format, args...)
	}
}

func (w *world) chance(percent int) bool { return w.rng.IntN(100) < percent }

// some picks up to n, in any order.
func (w *world) some(from []*cosigner, n int) (picked []*cosigner) {
	for _, i := range w.rng.Perm(len(from))[:max(0, min(n, len(from)))] {
		picked = append(picked, from[i])
	}
	return picked
}

// sign makes a round that drops the last few entries of from, and adds others.
func (w *world) sign(e *epoch, from *history, drop, add int) *round {
	entries := slices.Clip(from.entries[:max(len(from.entries)-drop, len(e.floor.entries))])
	for range add {
		w.serial++
		entries = append(entries, binary.BigEndian.AppendUint32(nil, w.serial))
	}
	r := &round{
		history: newHistory(entries), epoch: e,
		votes: map[string]checkpoint.Signature{}, cosigned: map[string]checkpoint.Signature{}, mirrored: map[string]checkpoint.Signature{},
	}
	r.note = checkpoint.NewSigner(e.Origin, e.logKey).Sign(r.tree)
	for _, name := range w.lyingWitnesses {
		r.cosigned[name] = cosignature(name, r)
	}
	for _, name := range w.lyingMirrors {
		r.mirrored[name] = cosignature(name, r)
	}
	e.rounds = append(e.rounds, r)
	w.tell("epoch %d: signed %v on %v less %d", e.Number, r, from, drop)
	return r
}

// any picks one of an epoch's rounds, most often a late one.
func (w *world) any(e *epoch) *round {
	if len(e.rounds) == 0 {
		w.sign(e, e.floor, 0, 1)
	}
	n := len(e.rounds)
	return e.rounds[max(w.rng.IntN(n), w.rng.IntN(n))]
}
