package simulation

import (
	"net/http"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// advance asks a witness to cosign a note and to vote for a round. Either may be nil.
func (w *world) advance(c *cosigner, e *epoch, escrowed *checkpoint.Signed, proposed *round) {
	var req gate.AdvanceRequest
	steps := map[*gate.Step]*round{}
	if escrowed != nil {
		req.Escrowed = &gate.Step{Note: escrowed}
		steps[req.Escrowed] = e.find(escrowed.Tree)
	}
	if proposed != nil {
		req.Vote = &gate.Step{Note: proposed.note}
		req.Term = gate.NewVoteTerm(c.gate.Term()+1, proposed.note.Checkpoint, c.Key, e.logKey)
		steps[req.Vote] = proposed
	}
	// The first call has the proofs that the witness's status asks for. Only the floor can need another.
	need := []uint64{c.gate.Last.Size, c.gate.Voted.Size}
	for tries := 0; len(need) > 0 && tries < 3; tries++ {
		for step, r := range steps {
			for _, size := range need {
				step.Proofs = append(step.Proofs, gate.Proof{From: size, Hashes: r.proofFrom(size)})
			}
		}
		outcome, err := w.apply(&c.gate, req)
		if err != nil {
			w.tell("%v refuses: %v", c, err)
			return
		}
		c.store()
		w.collect(c, e, c.gate.Reply(outcome, keyOf(c.Name), signedAt))
		need = outcome.Need
	}
}

// collect keeps the witness's lines in a reply.
func (w *world) collect(c *cosigner, e *epoch, reply gate.AdvanceReply) {
	keep := func(note *checkpoint.Signed, what string, into func(*round) map[string]checkpoint.Signature) {
		if note == nil {
			return
		}
		if line := note.Signatures[len(note.Signatures)-1]; line.Name == c.Name {
			r := e.find(note.Tree)
			into(r)[c.Name] = line
			w.tell("%v %s %v", c, what, r)
		}
	}
	keep(reply.Last, "cosigns", func(r *round) map[string]checkpoint.Signature { return r.cosigned })
	keep(reply.Voted, "votes for", func(r *round) map[string]checkpoint.Signature { return r.votes })
}

// check is add-checkpoint up to the approval, which is nil after a refusal.
func (w *world) check(c *cosigner, r *round, note *checkpoint.Signed) *gate.Approval {
	old := c.gate.Last.Size
	for range 2 { // A floor needs a proof of its own.
		approval, err := c.gate.Check(gate.Request{Old: old, Proof: r.proofFrom(old), Signed: note}, nil)
		var again bool
		if old, again = gate.AtOf(err, http.StatusConflict); !again {
			return approval
		}
	}
	return nil
}

// commit has a cosigner sign what its gate approved.
func (w *world) commit(c *cosigner, r *round, approval *gate.Approval, into map[string]checkpoint.Signature) {
	if approval == nil {
		return
	}
	if _, err := c.gate.Advance(approval); err == nil {
		c.store()
		into[c.Name] = cosignature(c.Name, r)
		w.tell("%v cosigns %v", c, r)
	}
}

// addCheckpoint is tlog-witness's call: the only one in an epoch of the old kind, and another way to the third step in the new.
func (w *world) addCheckpoint(c *cosigner, r *round) {
	w.commit(c, r, w.check(c, r, r.with(r.mirrored)), r.cosigned)
}

// askStock has a stock witness cosign a round, if that extends all that it has cosigned under the round's origin.
func (w *world) askStock(name string, r *round) {
	if r.contains(r.epoch.longest(func(other *round) bool { return other.cosigned[name].Name == name })) {
		r.cosigned[name] = cosignature(name, r)
		w.tell("%s, a stock witness, cosigns %v", name, r)
	}
}

// feed sends a mirror a round's entries, and a note of its votes, which may be nil. The log key names it as the rival of any other.
func (w *world) feed(m *cosigner, r *round, votes *checkpoint.Signed) {
	approval := w.check(m, r, r.note)
	if approval == nil {
		return
	}
	if votes != nil && r.epoch.Escrows() && w.checkVotes(r.epoch.Epoch, votes) == nil {
		m.notes.Vote(r.tree)
	}
	last := m.gate.Last
	if !m.log.contains(r.history) {
		if at := uint64(m.log.shared(r.history)); at < m.log.tree.Size && (at < m.staying() || r.epoch.Escrows() && m.notes.ToReplace(last, r.tree, true) != proof.Nothing) {
			return
		}
		m.log = r.history
	}
	_ = m.notes.Review(m.log.holds, m.keep) // keep never fails
	toCosign := w.toCosign
	if !r.epoch.Escrows() {
		toCosign = oneRoundBeyondTheWitnesses
	}
	if toCosign(&m.notes, last, r.tree, m.log.holds) != proof.Nothing {
		return
	}
	w.checkMirrorMayCosign(m, r)
	w.commit(m, r, approval, r.mirrored)
}

// oneRoundBeyondTheWitnesses is how far a mirror of an earlier release went in an epoch of the old kind.
func oneRoundBeyondTheWitnesses(notes *proof.Notes, last, next checkpoint.Tree, holds func(checkpoint.Tree) bool) proof.Need {
	if next.Size <= last.Size || notes.Witnessed == last || notes.Witnessed.Size > last.Size && holds(notes.Witnessed) {
		return proof.Nothing
	}
	return proof.Saved
}

// staying returns how many entries a mirror never lets the log key replace.
func (c *cosigner) staying() (size uint64) {
	for _, t := range []checkpoint.Tree{c.gate.Last, c.notes.Witnessed} {
		if c.log.holds(t) {
			size = max(size, t.Size)
		}
	}
	return size
}

// show gives a mirror the witnesses' note for a round, if there is one.
func (w *world) show(m *cosigner, r *round) {
	if r == nil || !r.isWitnessed() || r.epoch.Epoch != m.gate.Chain.Current() {
		return
	}
	note := proof.Note{Signed: r.with(r.cosigned)}
	if r.isSaved() && w.chance(50) {
		note = proof.Note{Signed: r.with(r.cosigned, r.mirrored), Full: true}
	}
	_ = m.notes.Show(note, m.log.holds, m.keep) // keep never fails
}
