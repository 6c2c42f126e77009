package simulation

import (
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// A fence is what the trustees have learnt since they closed an epoch.
type fence struct {
	*world
	*epoch
	answers []trust.Answer
	// read are the honest mirrors whose copies were read.
	read   []*cosigner
	copies []span
	notes  []*checkpoint.Signed
	pool   *stitch.Pool
}

// fence closes the epoch, and hears those that answer promptly.
func (w *world) fence() *fence {
	f := &fence{world: w, epoch: w.current(), copies: slices.Clone(w.kept)}
	f.order = approve(f.Fence("a schedule"))
	w.tell("epoch %d is fenced", f.Number)
	f.hearLiars()
	f.hear(w.some(w.witnesses, max(f.quorum()-len(f.answers), len(w.witnesses)-w.rng.IntN(2)*w.rng.IntN(len(w.witnesses)))))
	if w.chance(15) {
		f.hear(w.some(w.mirrors, w.rng.IntN(len(w.mirrors))))
	} else {
		f.hear(w.mirrors)
	}
	for range w.rng.IntN(4) { // the replicas and the lying mirror
		f.copies = append(f.copies, span{history: w.any(f.epoch).history})
	}
	if r := w.any(f.epoch); w.chance(30) { // a replica's note, or a receipt
		f.notes = append(f.notes, r.with(r.cosigned, r.mirrored))
	}
	f.readMirrors(w.some(w.mirrors, len(w.mirrors)-w.rng.IntN(5)/4))
	return f
}

// hearAll waits for every honest cosigner, and reads every honest mirror.
func (f *fence) hearAll() {
	f.hear(f.cosigners())
	f.readMirrors(f.mirrors)
}

// hear takes the order to cosigners one by one, while the adversary goes on with the others.
func (f *fence) hear(cosigners []*cosigner) {
	for _, c := range cosigners {
		if f.answerOf(c.Name) != nil {
			continue
		}
		if f.rng.IntN(3*len(f.cosigners())) == 0 {
			f.step()
		}
		c.learn(f.epoch, f.order)
		c.store()
		answer, err := c.gate.Answer(f.order)
		f.require(err == nil, stopped, "%v does not answer: %v", c, err)
		f.add(answer)
	}
}

// hearLiars has them claim any round, or none, with whatever escrowed note there is.
func (f *fence) hearLiars() {
	if f.chance(50) {
		f.sign(f.epoch, f.any(f.epoch).history, f.rng.IntN(2), 1+f.rng.IntN(3))
	}
	claim, scattered, silent := f.any(f.epoch), f.chance(20), f.chance(15)
	for i, name := range slices.Concat(f.lyingWitnesses, f.lyingMirrors) {
		if scattered || i == len(f.lyingWitnesses) {
			claim, silent = f.any(f.epoch), f.chance(15)
		}
		switch {
		case silent:
		case f.chance(15):
			f.add(trust.Answer{Cosigner: name, Tree: f.floor.tree})
		default:
			f.add(trust.Answer{Cosigner: name, Tree: claim.tree, LogSignature: claim.logSignature(), Escrow: claim.with(claim.mirrored)})
		}
	}
}

func (f *fence) add(a trust.Answer) {
	a.Sign(f.order, keyOf(a.Cosigner))
	f.answers = append(f.answers, a)
	f.tell("%s answers %v", a.Cosigner, f.historyOf(a.Tree))
}

func (f *fence) answerOf(name string) *trust.Answer {
	if i := slices.IndexFunc(f.answers, func(a trust.Answer) bool { return a.Cosigner == name }); i >= 0 {
		return &f.answers[i]
	}
	return nil
}

// readMirrors adds their copies as they are now. A mirror's notes count as read only if it had answered by then.
func (f *fence) readMirrors(mirrors []*cosigner) {
	for _, m := range mirrors {
		f.copies = append(f.copies, span{history: m.log})
		for _, n := range m.keptNotes {
			f.notes = append(f.notes, n.Signed)
		}
		if f.answerOf(m.Name) != nil {
			f.read = append(f.read, m)
		}
	}
	var sources []stitch.Source
	for _, c := range f.copies {
		source := stitch.NewSparse("copy")
		source.AddEntries(c.first, c.entries[c.first:]...)
		sources = append(sources, source)
	}
	f.pool = stitch.NewPool(context.Background(), sources...)
	f.tell("read %v; the copies are %v", f.read, f.copies)
}

// evidence verifies what was heard and read, as an audit does.
func (f *fence) evidence(purpose head.Purpose) head.Evidence {
	ev := head.EvidenceOf(f.Epoch)
	ev.Purpose = purpose
	notes := slices.Clone(f.notes)
	for _, a := range f.answers {
		answer := head.Answer{Name: a.Cosigner, Tree: a.Tree}
		if _, role := f.Cosigner(a.Cosigner); role == trust.Witness {
			ev.Witnesses, notes = append(ev.Witnesses, answer), append(notes, a.Escrow)
			continue
		}
		ev.Mirrors = append(ev.Mirrors, answer)
		if !slices.Contains(f.lyingMirrors, a.Cosigner) && !slices.ContainsFunc(f.read, func(m *cosigner) bool { return m.Name == a.Cosigner }) {
			ev.Unread = append(ev.Unread, a.Cosigner)
		}
	}
	for _, note := range f.notes {
		if tally, err := f.Tally(note); err == nil && tally.Witnessed {
			ev.Cosigned = append(ev.Cosigned, head.Cosigned{Note: tally.Note, Witnesses: tally.Witnesses, Full: tally.Full})
		}
	}
	for _, note := range notes {
		if note == nil || !f.Escrows() || slices.ContainsFunc(ev.Escrowed, func(e head.Escrowed) bool { return e.Note.Tree == note.Tree }) {
			continue
		}
		if escrowed, err := f.CheckEscrow(note); err == nil {
			ev.Escrowed = append(ev.Escrowed, head.Escrowed{Note: escrowed})
		}
	}
	return ev
}

// historyOf returns the floor, or one of the rounds.
func (f *fence) historyOf(t checkpoint.Tree) *history {
	if t == f.floor.tree {
		return f.floor
	}
	r := f.find(t)
	f.require(r != nil, unwitnessed, "nobody signed %v", t)
	return r.history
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

func treeOf(h *head.Head) checkpoint.Tree {
	return checkpoint.Tree{Size: h.Tree.Size(), Root: h.Tree.Root()}
}
