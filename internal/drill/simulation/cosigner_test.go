package simulation

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// A cosigner is a witness or a mirror that runs the product.
type cosigner struct {
	trust.Cosigner
	disk
	// snapshots are what its disk has been, from the empty one on.
	snapshots []disk
	notes     proof.Notes // a mirror's
}

// A disk is what survives a restart. Of the gate, that is the exported fields and the term.
type disk struct {
	gate gate.Gate
	// recent are the trees cosigned in the gate's epoch.
	recent []checkpoint.Tree
	// A mirror's log may go beyond what it cosigned. It keeps two notes.
	log       *history
	keptNotes []proof.Note
}

func newCosigner(member trust.Cosigner, chain *trust.Chain) *cosigner {
	c := &cosigner{Cosigner: member, disk: disk{gate: gate.New(member.Key, chain), log: newHistory(nil)}}
	c.snapshots = []disk{c.disk}
	c.gate.Open(checkpoint.Tree{})
	c.loadNotes()
	return c
}

func (c *cosigner) String() string { return c.Name }

// learn gives the cosigner an epoch's record, and perhaps the order that fences it, unless it is further on.
func (c *cosigner) learn(e *epoch, order *trust.Fence) {
	was := c.gate.Chain.Current().Number
	if was > e.Number {
		return
	}
	c.gate.Adopt(e.chain, order)
	if was < e.Number {
		c.recent, c.keptNotes = nil, nil
		c.loadNotes()
	}
}

// store notes what the gate has cosigned.
func (c *cosigner) store() {
	if last := c.gate.Last; last != c.gate.Chain.Current().Record.Head && !slices.Contains(c.recent, last) {
		c.recent = append(slices.Clip(c.recent[max(0, len(c.recent)+1-gate.MaxRecent):]), last)
	}
	c.snapshots = append(c.snapshots, c.disk)
}

func (c *cosigner) status() gate.Status {
	g := &c.gate
	return gate.Status{Epoch: g.Chain.Current().Number, Fenced: g.Fence != nil, Recent: c.recent, LogSignature: g.LogSignature}
}

// restart starts the cosigner on a disk. Its gate is shut.
func (c *cosigner) restart(d disk) {
	was := d.gate
	d.gate = gate.New(was.Key, was.Chain)
	d.gate.Fence, d.gate.Last, d.gate.LogSignature, d.gate.Escrow = was.Fence, was.Last, was.LogSignature, was.Escrow
	d.gate.Voted, d.gate.VotedSignature = was.Voted, was.VotedSignature
	d.gate.Recall(was.Term())
	c.disk = d
	c.loadNotes()
}

func (c *cosigner) loadNotes() {
	for _, r := range c.gate.Chain.Records(0) {
		if r.Kind == trust.Upkeep {
			c.notes.Upkeep(r.Head)
		} else {
			c.notes = proof.New(r.Head)
		}
	}
	for _, n := range c.keptNotes {
		_ = c.notes.Show(n, c.log.holds, func(proof.Note) error { return nil }) // It is kept already.
	}
}

func (c *cosigner) keep(n proof.Note) error {
	c.keptNotes = append(slices.DeleteFunc(slices.Clone(c.keptNotes), func(old proof.Note) bool { return old.Full == n.Full }), n)
	return nil
}

// survey opens a shut gate, on as few answers as will do. The liars' come first, and claim any round.
func (w *world) survey(c *cosigner) {
	heard := gate.Survey{}
	if slices.Contains(w.witnesses, c) {
		heard[c.Key] = c.status()
	}
	for _, name := range w.lyingWitnesses {
		claim := w.any(w.epochs[c.gate.Chain.Current().Number-1])
		heard[keyOf(name).Public()] = gate.Status{Epoch: claim.epoch.Number, Recent: []checkpoint.Tree{claim.tree}, LogSignature: claim.logSignature()}
	}
	for _, other := range w.some(w.witnesses, len(w.witnesses)) {
		if heard.Short(c.gate.Chain.Current()) == 0 {
			break
		}
		status := other.status()
		if !c.gate.Covers(status) {
			c.learn(w.epochs[status.Epoch-1], other.gate.Fence)
		}
		heard[other.Key] = status
	}
	c.gate.Open(heard.Floor(c.gate.Chain.Current()))
	w.tell("%v has surveyed, and has a floor: %t", c, c.gate.HasFloor())
}
