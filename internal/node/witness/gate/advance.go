package gate

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Votes reports whether the gate is a witness's in an epoch that escrows. Such a gate
// votes for rounds, and cosigns only escrowed notes.
func (g *Gate) Votes() bool {
	e := g.Chain.Current()
	if !e.Escrows() {
		return false
	}
	_, role := e.CosignerByKey(g.Key)
	return role == trust.Witness
}

// Release gives up a vote for Last, if Last is at least as large. The voted round is then
// either in Last or can never be escrowed. Without the test of size, an old escrowed note that
// is sent again would wipe a newer vote, and two conflicting rounds could both get a quorum.
func (g *Gate) Release() {
	if g.Last.Size >= g.Voted.Size {
		g.Voted, g.VotedSignature = g.Last, g.LogSignature
	}
}

// An Outcome is what an advance call did, beyond what the gate now shows.
type Outcome struct {
	Voted   bool     // for the tree that was asked for
	Need    []uint64 // sizes from which a proof was missing
	Refused error    // why a step was not taken, or nil
}

// Apply judges an advance call. It takes the escrowed note first, since that may release the
// vote that stands in the way of the next. With an error it has taken neither step.
func (g *Gate) Apply(req AdvanceRequest) (Outcome, error) {
	e, err := g.cosigningEpoch(req.origin())
	if err != nil {
		return Outcome{}, err
	}
	if !e.Escrows() {
		return Outcome{}, Refuse(http.StatusBadRequest, "epoch %d has no votes: use add-checkpoint", e.Number)
	}
	if !g.Votes() {
		return Outcome{}, Refuse(http.StatusForbidden, "key %s is not a witness in epoch %d", g.Key, e.Number)
	}
	escrow, err := g.checkEscrowed(req.Escrowed)
	if err != nil {
		return Outcome{}, refuseNote(err)
	}
	var logSignature sig.Signature
	if req.Vote != nil {
		if logSignature, err = e.CheckLog(req.Vote.Note); err != nil {
			return Outcome{}, refuseNote(err)
		}
		if err := g.heedVote(req.Term, req.Vote.Note.Checkpoint); err != nil {
			return Outcome{}, err
		}
	}
	var out Outcome
	if escrow != nil && out.extends("cosign", req.Escrowed, g.Last, g.floor) {
		g.moveLast(escrow.Tree, sig.Signature(escrow.Signatures[0].Data), escrow)
	}
	// The floor is a tree to extend, not one to reach first: its escrowed note may
	// be lost to all but a few, and the leader then needs votes to make it again.
	if req.Vote != nil && out.extends("vote for", req.Vote, g.Voted, g.floor) {
		g.Voted, g.VotedSignature, out.Voted = req.Vote.Note.Tree, logSignature, true
	}
	return out, nil
}

// checkEscrowed returns the step's escrowed note, or nil if there is no step.
func (g *Gate) checkEscrowed(s *Step) (*checkpoint.Signed, error) {
	switch {
	case s == nil:
		return nil, nil
	case g.Escrow != nil && s.Note.Checkpoint == g.Escrow.Checkpoint: // most votes come with the note that the gate has
		return g.Escrow, nil
	}
	return g.Chain.Current().CheckEscrow(s.Note)
}

// extends reports whether the step's tree is proven to extend the gate's own tree, and its floor if it has one.
func (out *Outcome) extends(verb string, s *Step, own, floor checkpoint.Tree) bool {
	olds := []checkpoint.Tree{own}
	if floor.Size > 0 {
		olds = append(olds, floor)
	}
	var missing []uint64
	for _, old := range olds {
		proof, found := s.proofFrom(old.Size)
		if !found {
			missing = append(missing, old.Size)
		} else if err := s.Note.Extends(old, proof); err != nil {
			out.Refused = errors.Join(out.Refused, fmt.Errorf("cannot %s it: %w", verb, err))
			return false
		}
	}
	out.Need = append(out.Need, missing...)
	slices.Sort(out.Need)
	out.Need = slices.Compact(out.Need)
	return len(missing) == 0
}

// Reply signs the reply to a call that Apply took. The gate must be on the disk first.
func (g *Gate) Reply(out Outcome, key *sig.PrivateKey, now time.Time) AdvanceReply {
	e := g.Chain.Current()
	self, _ := e.CosignerByKey(g.Key)
	reply := AdvanceReply{Voted: g.VotedNote(), Need: out.Need}
	if out.Refused != nil {
		reply.Refused = out.Refused.Error()
	}
	if out.Voted {
		reply.Voted = reply.Voted.With(trust.SignVote(reply.Voted.Checkpoint, self.Name, key))
	}
	if g.Last == e.Record.Head {
		return reply
	}
	if reply.Last = g.Escrow; reply.Last == nil {
		reply.Last = e.Signed(g.Last, g.LogSignature)
	}
	if !g.HasFloor() { // or an old disk would vouch that an old checkpoint is still the newest
		reply.Last = reply.Last.With(checkpoint.NewSigner(self.Name, key).Cosign(reply.Last.Checkpoint, now))
	}
	return reply
}

// VotedNote returns Voted with the log's signature, or nil if the gate has cast no vote in its epoch.
func (g *Gate) VotedNote() *checkpoint.Signed {
	if e := g.Chain.Current(); g.Votes() && g.Voted != e.Record.Head {
		return e.Signed(g.Voted, g.VotedSignature)
	}
	return nil
}
