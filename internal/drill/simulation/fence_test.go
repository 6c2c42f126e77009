package simulation

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A fence is what the trustees can learn once they have closed an epoch.
type fence struct {
	*world
	// The answers are nil for those that are down.
	witnesses [witnesses]*history
	mirrors   [mirrors]*history
	slow      [witnesses]bool
	retained  [witnesses][]*history
	// read says which honest mirrors' copies were read. The operator skipped the others.
	read   [honestMirrors]bool
	copies []span
	notes  []cosigned
	pool   *stitch.Pool
	// forUpkeep says which kind of head is looked for.
	forUpkeep bool
}

type cosigned struct {
	*history
	full bool
}

func (w *world) fence() *fence {
	f := &fence{world: w}
	if w.chance(50) {
		w.sign(w.any(), w.rng.IntN(2)) // for the liars to claim
	}
	f.gatherCopies()
	f.gatherAnswers()
	var sources []stitch.Source
	for _, c := range f.copies {
		source := stitch.NewSparse("copy")
		source.AddEntries(c.first, c.entries[c.first:]...)
		sources = append(sources, source)
	}
	f.pool = stitch.NewPool(context.Background(), sources...)
	w.tell("fenced: witnesses %v, mirrors %v, read %v, copies %v, notes %v, retained %v", f.witnesses, f.mirrors, f.read, f.copies, f.notes, f.retained)
	return f
}

func (f *fence) gatherCopies() {
	f.copies = append(slices.Clone(f.tails), span{history: f.seed})
	for i, m := range f.world.mirrors {
		// Upkeep relies on the mirrors for what is saved, so one of those stays in reach.
		f.read[i] = f.chance(90) || len(f.tails) > 0
		if !f.read[i] {
			continue
		}
		f.copies = append(f.copies, span{history: m.log})
		for _, n := range m.kept {
			at := slices.IndexFunc(f.signed, func(h *history) bool { return h.tree == n.Tree })
			f.notes = append(f.notes, cosigned{f.signed[at], n.Full})
		}
	}
	for range f.rng.IntN(4) { // the replicas and the lying mirror
		f.copies = append(f.copies, span{history: f.any()})
	}
	if h := f.any(); h.isWitnessed() && f.chance(30) { // a replica's note, or a receipt
		f.notes = append(f.notes, cosigned{h, h.isSaved()})
	}
}

func (f *fence) gatherAnswers() {
	down, slow := f.rng.IntN(2)*f.rng.IntN(12), f.rng.IntN(2)*f.rng.IntN(12)
	flooded, first := f.chance(25), f.rng.IntN(honestWitnesses)
	for k := down; k < honestWitnesses; k++ {
		i := (first + k) % honestWitnesses
		f.witnesses[i], f.slow[i] = f.last(i), k < down+slow
		if flooded {
			continue // So many rounds followed that it retains none of these.
		}
		// The search finds its last checkpoint that the sources hold, and the next.
		own := f.cosigned[i][1:]
		held := 0
		for held < len(own) && f.held(own[held]) {
			held++
		}
		f.retained[i] = own[max(held-1, 0):min(held+1, len(own))]
	}
	claim, past, scattered, silent := f.any(), f.any(), f.chance(20), f.chance(15)
	for i := honestWitnesses; i < witnesses && !silent; i++ {
		if scattered {
			claim = f.any()
		}
		f.witnesses[i], f.retained[i] = claim, []*history{past}
	}
	for i, m := range f.world.mirrors {
		if f.read[i] || f.chance(50) {
			f.mirrors[i] = m.last
		}
	}
	if f.chance(85) {
		f.mirrors[honestMirrors] = f.any()
	}
}

// held reports whether the copies have every entry of h between them.
func (f *fence) held(h *history) bool {
	for i, entry := range h.entries {
		has := func(c span) bool { return int(c.first) <= i && i < len(c.entries) && slices.Equal(c.entries[i], entry) }
		if !slices.ContainsFunc(f.copies, has) {
			return false
		}
	}
	return true
}

func (f *fence) name(witness int) string { return f.epoch.Config.Witnesses.Members[witness].Name }

// signers returns the witnesses on a note.
func signers(h *history) (all []int) {
	for i := range witnesses {
		if i >= honestWitnesses || h.witnessed[i] {
			all = append(all, i)
		}
	}
	return all
}

// evidence is what came promptly, or all that there is.
func (f *fence) evidence(all bool) head.Evidence {
	ev := head.EvidenceOf(&f.epoch)
	ev.Floor = f.floor.tree
	if f.forUpkeep {
		ev.Purpose = head.ForUpkeep
	}
	for i, read := range f.read {
		if !read {
			ev.Unread = append(ev.Unread, f.epoch.Config.Mirrors.Members[i].Name)
		}
	}
	for i, h := range f.witnesses {
		if h == nil || f.slow[i] && !all {
			continue
		}
		ev.Witnesses = append(ev.Witnesses, head.Answer{Name: f.name(i), Tree: h.tree})
	}
	for i, h := range f.mirrors {
		if h != nil {
			ev.Mirrors = append(ev.Mirrors, head.Answer{Name: f.epoch.Config.Mirrors.Members[i].Name, Tree: h.tree})
		}
	}
	for _, n := range f.notes {
		c := head.Cosigned{Note: n.note(), Full: n.full}
		for _, i := range signers(n.history) {
			c.Witnesses = append(c.Witnesses, f.name(i))
		}
		ev.Cosigned = append(ev.Cosigned, c)
	}
	return ev
}

// withSignatures makes one of the notes real, for a record that must show it.
func (f *fence) withSignatures(tree checkpoint.Tree) *checkpoint.Signed {
	at := slices.IndexFunc(f.notes, func(n cosigned) bool { return n.tree == tree })
	f.require(at >= 0, unsaved, "no quorum cosigned %v, which the record shows", tree)
	var members []trust.Cosigner
	for _, i := range signers(f.notes[at].history)[:quorum] {
		members = append(members, f.epoch.Config.Witnesses.Members[i])
	}
	// The epochs here all keep the first one's log key.
	note := checkpoint.NewSigner(f.epoch.Origin, trusttest.Key("log-1")).Sign(tree)
	return trusttest.Cosign(note, time.Unix(1, 0), members...)
}

// settle hears the slow witnesses only when it must, as an audit does.
func (f *fence) settle() (*head.Head, error) {
	h, err := f.findHead(false, stitch.Quick)
	if err == nil && h.Unproven == 0 {
		prompt := f.withoutSlow()
		if h.InDoubt == 0 || f.forUpkeep {
			*f = *prompt
			return h, nil
		}
		// A recovery waits for the slow. Should they never answer, this head must do.
		prompt.certify(h, nil, false)
	}
	return f.findHead(true, stitch.Exhaustive)
}

func (f *fence) findHead(all bool, effort stitch.Effort) (*head.Head, error) {
	h, err := head.Find(f.evidence(all), f.pool, effort)
	if h != nil && h.Unproven == 0 {
		f.require(f.honestWitnessSaw(f.find(treeOf(h.Tree))), unsaved, "only liars saw the head %v, which passes for proven", treeOf(h.Tree))
	}
	return h, err
}

func (f *fence) withoutSlow() *fence {
	prompt := *f
	for i, slow := range f.slow {
		if slow {
			prompt.witnesses[i] = nil
		}
	}
	prompt.retained = [witnesses][]*history{}
	return &prompt
}

func treeOf(t *stitch.Tree) checkpoint.Tree { return checkpoint.Tree{Size: t.Size(), Root: t.Root()} }

// draft starts the next epoch's record.
func (f *fence) draft(kind trust.Kind, head checkpoint.Tree) *trust.Record {
	r := &trust.Record{Epoch: f.epoch.Number + 1, Kind: kind, Head: head}
	ev := f.evidence(true)
	for _, a := range slices.Concat(ev.Witnesses, ev.Mirrors) {
		r.Answers = append(r.Answers, trust.Answer{Cosigner: a.Name, Tree: a.Tree})
	}
	return r
}
