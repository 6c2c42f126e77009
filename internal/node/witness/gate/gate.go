// Package gate holds the decisions that a witness and a mirror share: whether to
// cosign a checkpoint, accept a fence, or open an epoch, and what to believe
// after a start. It has no disk, socket or clock.
//
// A Gate is a small value. Its owner copies it, applies a decision to the copy,
// makes the result durable, and only then keeps the copy and replies.
//
// No node can tell by itself that its disk is old, so a new Gate is shut. It
// opens once a [Survey] has heard from a quorum of witnesses. From then on it
// cosigns only what extends both its own last checkpoint and the survey's floor.
package gate

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Gate is what one cosigner knows about one registry.
type Gate struct {
	Key   sig.PublicKey
	Chain *trust.Chain
	Fence *trust.Fence // the order that closed the chain's newest epoch, or nil

	// Last is the newest tree cosigned in that epoch, with the log's signature.
	// Until there is one, it is the head in the epoch's record.
	Last         checkpoint.Tree
	LogSignature sig.Signature

	// Only a witness uses these, in an epoch that escrows. Escrow is Last's escrowed note, or
	// nil. Voted is the last tree voted for, with the log's signature, and is never smaller than Last.
	Escrow         *checkpoint.Signed
	Voted          checkpoint.Tree
	VotedSignature sig.Signature

	ready bool
	term  Term            // the latest heard in this epoch; one that was recalled has no signature
	floor checkpoint.Tree // must be extended too, if its size is not 0

	// heldAtStart is the last tree of a witness in the survey, however few held it, or zero. splitAtStart says that another's differed.
	heldAtStart  checkpoint.Tree
	splitAtStart bool

	// Each of these is proven to extend Last, but not yet the floor. Anyone can
	// send a checkpoint with no term, so the leader's has a place of its own.
	leaderHalfway, otherHalfway checkpoint.Tree
}

// New returns the shut gate of a node that has cosigned nothing in chain's
// newest epoch. A node that has sets Last and LogSignature from its disk.
func New(key sig.PublicKey, chain *trust.Chain) Gate {
	head := chain.Current().Record.Head
	return Gate{Key: key, Chain: chain, Last: head, Voted: head}
}

// Ready reports whether the gate has been opened since the node started.
func (g *Gate) Ready() bool { return g.ready }

// Open lets the gate cosign. The floor is a complete survey's, or the zero Tree.
func (g *Gate) Open(floor checkpoint.Tree) {
	g.ready = true
	if floor != g.Last {
		g.floor = floor
	}
}

// NoteSurvey keeps what a complete survey shows besides its floor: whether anything has been cosigned in the epoch.
func (g *Gate) NoteSurvey(heard Survey) {
	for _, status := range heard.under(g.Chain.Current()) {
		last := status.Recent[len(status.Recent)-1]
		g.heldAtStart = cmp.Or(g.heldAtStart, last)
		g.splitAtStart = g.splitAtStart || last != g.heldAtStart
	}
}

// HasFloor reports whether the gate has yet to cosign anything that extends its floor.
func (g *Gate) HasFloor() bool { return g.floor.Size > 0 }

// RaiseFloor takes as the floor a tree at least as large that a quorum of witnesses holds.
// Either that tree extends the old floor, or no quorum can ever have signed the old one.
func (g *Gate) RaiseFloor(heard Survey) {
	e := g.Chain.Current()
	if tree := heard.largestHeldBy(e, e.Config.Witnesses.Quorum); g.HasFloor() && tree.Size >= g.floor.Size {
		g.floor = tree
	}
}

// Learn accepts records and a fence order, and reports whether any was new.
// A record moves the gate to its head, even off a branch that the gate cosigned:
// that branch is dead, and the record's fence answers account for it.
func (g *Gate) Learn(b trust.Bundle) (changed bool, err error) {
	have := g.Chain.Current().Number
	if len(b.Records) > 0 && b.Records[0].Epoch > have+1 {
		return false, conflict(have)
	}
	chain, err := g.rivalLine(b)
	if err != nil {
		return false, err
	}
	if chain == nil || chain.Current().Number == have { // a rival is taken only with the record after it
		if chain, err = g.Chain.Extend(b.Records...); err != nil {
			return false, Refuse(http.StatusForbidden, "%v", err)
		}
	}
	var fence *trust.Fence
	if f := b.Fence; f != nil {
		e := chain.Epoch(f.Epoch)
		if e == nil {
			return false, conflict(have)
		}
		if err := e.CheckFence(f); err != nil {
			return false, Refuse(http.StatusForbidden, "%v", err)
		}
		if e == chain.Current() {
			fence = f
		}
	}
	return g.Adopt(chain, fence), nil
}

// Adopt is the second half of Learn, for what a copy of g has already verified:
// a chain that is or extends g's, and the order that closes it, or nil.
func (g *Gate) Adopt(chain *trust.Chain, fence *trust.Fence) (changed bool) {
	changed = chain != g.Chain
	if changed {
		ready := g.ready
		*g = New(g.Key, chain)
		g.ready = ready
	}
	if g.Fence == nil && fence != nil {
		g.Fence, changed = fence, true
	}
	return changed
}

// Answer returns the unsigned answer to an order that Learn has accepted.
func (g *Gate) Answer(f *trust.Fence) (trust.Answer, error) {
	e := g.Chain.Current()
	if f.Epoch != e.Number || g.Fence == nil {
		return trust.Answer{}, Refuse(http.StatusGone, "the order is for epoch %d, and the record of epoch %d is already accepted", f.Epoch, e.Number)
	}
	self, err := g.self()
	return trust.Answer{Cosigner: self.Name, Tree: g.Last, LogSignature: g.LogSignature, Escrow: g.Escrow}, err
}

func (g *Gate) self() (trust.Cosigner, error) {
	e := g.Chain.Current()
	self, role := e.CosignerByKey(g.Key)
	if role == trust.NoRole {
		return self, Refuse(http.StatusForbidden, "key %s is not a witness or mirror in epoch %d", g.Key, e.Number)
	}
	return self, nil
}

// maxPending bounds how many approved checkpoints a mirror may be ahead of its
// last cosignature and still cosign the older ones.
const maxPending = 64

// An Approval says that a checkpoint passed Check.
type Approval struct {
	Signed       *checkpoint.Signed // with the log's signature only
	LogSignature sig.Signature

	escrow  *checkpoint.Signed // for a witness of an epoch that escrows
	extends []checkpoint.Tree  // what it was proven to extend, oldest first
	term    uint64
}

// Check judges an add-checkpoint request, by the rules of tlog-witness. A witness
// passes a nil pending, and advances at once. A mirror first needs the entries,
// so it passes its previous approval, which the request must then extend.
func (g *Gate) Check(req Request, pending *Approval) (*Approval, error) {
	e, err := g.cosigningEpoch(req.Signed.Origin)
	if err == nil {
		err = g.heed(req.Term)
	}
	if err != nil {
		return nil, err
	}
	logSignature, err := e.CheckLog(req.Signed)
	if err != nil {
		return nil, refuseNote(err)
	}
	tree := req.Signed.Tree
	a := &Approval{Signed: e.Signed(tree, logSignature), LogSignature: logSignature, term: req.Term.Number}
	if g.Votes() {
		a.escrow = e.EscrowOf(tree, req.Signed)
	}
	if err := g.checkSender(a); err != nil {
		return nil, err
	}
	if pending != nil && pending.Signed.Origin == e.Origin && g.checkTerm(pending.term) == nil && slices.Contains(pending.extends, g.Last) {
		a.extends = slices.Clone(pending.extends[slices.Index(pending.extends, g.Last):])
		err = req.Extends(pending.Signed.Tree)
	} else {
		a.extends = []checkpoint.Tree{g.Last}
		err = g.checkLastAndFloor(req)
	}
	if err != nil {
		return nil, err
	}
	a.extends = slices.Compact(append(a.extends, tree))
	if len(a.extends) > maxPending {
		a.extends = slices.Delete(a.extends, 1, 2)
	}
	return a, nil
}

// checkSender refuses a checkpoint that its sender has no standing to move the gate to.
// Anyone may relay an escrowed note, and a witness that votes moves on nothing else.
func (g *Gate) checkSender(a *Approval) error {
	switch {
	case !g.Votes():
		return g.checkTermless(a.term, a.Signed.Tree)
	case a.escrow == nil && a.Signed.Tree != g.Last:
		return Refuse(http.StatusPreconditionRequired, "in this epoch a witness cosigns only a note that a quorum of mirrors has cosigned")
	}
	return nil
}

// CheckGrowth is a witness's check before [Gate.Check]. In an epoch that does not escrow, a stolen log key could have
// a tree cosigned that no mirror holds, and so force a recovery to cut the log. There a witness goes no further than
// it or its floor has gone. An epoch whose record an earlier release drafted may still get its opening.
func (g *Gate) CheckGrowth(c checkpoint.Checkpoint) error {
	e, err := g.cosigningEpoch(c.Origin)
	if err != nil || e.Escrows() {
		return err
	}
	if g.mayOpenWith(c.Tree) || c.Size <= g.Last.Size || c.Tree == g.floor {
		return nil
	}
	return Refuse(http.StatusPreconditionRequired, "%v", e.Record.CheckWritable())
}

// mayOpenWith tells an epoch's opening from a later tree. A witness that has lost its disk, or missed the opening, must take
// no other: with the liars it would make that tree the floor of each witness that restarts.
func (g *Gate) mayOpenWith(t checkpoint.Tree) bool {
	r := g.Chain.Current().Record
	switch {
	case g.Last != r.Head || g.HasFloor():
		return false
	case r.Kind == trust.Founding: // Its import may be of any size.
		return !g.splitAtStart && cmp.Or(g.heldAtStart, t) == t
	}
	// The log may have the record with more signatures than this copy, and so in one part more.
	signed := *r
	signed.Signatures = make(trust.Approvals, max(len(r.Signatures), len(g.Chain.Epoch(r.Epoch-1).Config.Trustees)))
	return t.Size <= openingSize(&signed)
}

// openingSize is that of the log once an epoch has started, with its record and a seal.
func openingSize(r *trust.Record) uint64 {
	return r.Head.Size + uint64(len(entry.EpochParts(r.Marshal()))) + 1
}

// refuseNote returns the refusal of a note that failed one of its epoch's checks.
func refuseNote(err error) error {
	if errors.Is(err, trust.ErrLogSignature) || errors.Is(err, trust.ErrNotEscrowed) {
		return Refuse(http.StatusForbidden, "%v", err)
	}
	return Refuse(http.StatusUnprocessableEntity, "%v", err)
}

// checkLastAndFloor needs two proofs from a protocol that carries one. So it
// takes the first, and answers 409 with the floor's size. Any tlog-witness client
// then sends the same checkpoint again with the second.
func (g *Gate) checkLastAndFloor(req Request) error {
	tree := req.Signed.Tree
	halfway := &g.otherHalfway
	if req.Term.Number != 0 {
		halfway = &g.leaderHalfway
	}
	if g.floor.Size > 0 && tree == *halfway {
		return req.Extends(g.floor)
	}
	if err := req.Extends(g.Last); err != nil {
		return err
	}
	if g.floor.Size == 0 || tree == g.floor {
		return nil
	}
	if tree.Size >= g.floor.Size {
		*halfway = tree
	}
	return conflict(g.floor.Size)
}

// Advance makes an approved checkpoint the last, and returns the name to cosign
// it under. It refuses if a fence, another checkpoint or a later leader came first.
func (g *Gate) Advance(a *Approval) (name string, err error) {
	if _, err := g.cosigningEpoch(a.Signed.Origin); err != nil {
		return "", err
	}
	self, err := g.self()
	if err == nil {
		err = cmp.Or(g.checkTerm(a.term), g.checkSender(a))
	}
	if err != nil {
		return "", err
	}
	if !slices.Contains(a.extends, g.Last) {
		return "", conflict(g.Last.Size)
	}
	g.moveLast(a.Signed.Tree, a.LogSignature, a.escrow)
	return self.Name, nil
}

// moveLast takes a tree that is proven to extend Last and the floor.
func (g *Gate) moveLast(tree checkpoint.Tree, logSignature sig.Signature, escrow *checkpoint.Signed) {
	if tree != g.Last || g.Escrow == nil { // a second note for one tree is not worth a write
		g.Escrow = escrow
	}
	g.Last, g.LogSignature = tree, logSignature
	g.floor = checkpoint.Tree{}
	g.leaderHalfway, g.otherHalfway = checkpoint.Tree{}, checkpoint.Tree{}
	g.Release()
}

func (g *Gate) cosigningEpoch(origin string) (*trust.Epoch, error) {
	e, err := g.Chain.EpochOf(origin)
	switch {
	case err != nil:
		return nil, Refuse(http.StatusNotFound, "%v", err)
	case e != g.Chain.Current() || g.Fence != nil:
		return nil, Refuse(http.StatusGone, "epoch %d is fenced", e.Number)
	case !g.ready:
		return nil, Refuse(http.StatusServiceUnavailable, "just started, and still asking the witnesses what it may have missed")
	}
	return e, nil
}
