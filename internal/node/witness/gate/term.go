package gate

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/url"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// A Term tells a cosigner which leader is asking. A request can be held up in
// the network until its leader has been replaced, by replicas that lost its
// round. If some cosigners then signed it, they could never sign again. So a
// cosigner that has heard from a later leader refuses it.
//
// The zero Term names no leader. See [Gate.checkTermless] for when it is refused.
type Term struct {
	Number uint64 `json:"number"`
	// Signature is the log's. It names one cosigner, so that a liar who has
	// talked the leader into a huge number cannot pass that on.
	Signature sig.Signature `json:"signature"`
}

// NewTerm signs a term for the cosigner with key to.
func NewTerm(number uint64, origin string, to sig.PublicKey, logKey *sig.PrivateKey) Term {
	return Term{number, logKey.Sign(termDigest(number, origin, to))}
}

func termDigest(number uint64, origin string, to sig.PublicKey) entry.Hash {
	return entry.Sum("cadastre term v1\n", fmt.Appendf(nil, "%s\n%x\n%d\n", origin, to[:], number))
}

// NewVoteTerm signs a term for asking the witness with key to for its vote on c. It covers
// c, so whoever overhears a term cannot pass a lost round on under it.
func NewVoteTerm(number uint64, c checkpoint.Checkpoint, to sig.PublicKey, logKey *sig.PrivateKey) Term {
	return Term{number, logKey.Sign(voteTermDigest(number, c, to))}
}

func voteTermDigest(number uint64, c checkpoint.Checkpoint, to sig.PublicKey) entry.Hash {
	return entry.Sum("cadastre vote term v1\n", fmt.Appendf(nil, "%s%x\n%d\n", c.Text(), to[:], number))
}

// Query returns what to add to the path of an add-checkpoint call.
func (t Term) Query() string {
	if t.Number == 0 {
		return ""
	}
	return fmt.Sprintf("?term=%d&signature=%x", t.Number, t.Signature[:])
}

// ParseTerm reads the query of an add-checkpoint call. Its errors are Refusals.
func ParseTerm(query url.Values) (t Term, err error) {
	if !query.Has("term") {
		return t, nil
	}
	if t.Number, err = checkpoint.ParseSize(query.Get("term")); err == nil {
		err = t.Signature.UnmarshalText([]byte(query.Get("signature")))
	}
	if err != nil {
		return Term{}, Refuse(http.StatusBadRequest, "malformed term: %v", err)
	}
	return t, nil
}

// heed notes a later term, even if its checkpoint is then refused, and refuses an
// earlier one. A request that passes with a term is the leader's.
func (g *Gate) heed(t Term) error {
	if t.Number == 0 || t.Number < g.term.Number {
		return g.checkTerm(t.Number)
	}
	// The signature is all that a stranger lacks, so its bytes must not leak by timing.
	verified := g.term.Signature != sig.Signature{} && t.Number == g.term.Number &&
		subtle.ConstantTimeCompare(t.Signature[:], g.term.Signature[:]) == 1
	e := g.Chain.Current()
	if !verified && !sig.Verify(e.Config.LogKey, termDigest(t.Number, e.Origin, g.Key), t.Signature) {
		return Refuse(http.StatusForbidden, "term %d is not signed by the log for this cosigner", t.Number)
	}
	g.term = t
	return nil
}

func (g *Gate) checkTerm(number uint64) error {
	latest := g.term.Number
	if number == 0 || number >= latest {
		return nil
	}
	return &Refusal{Status: http.StatusPreconditionFailed, Reason: fmt.Sprintf("the leader of term %d has asked since", latest), At: latest}
}

// checkTermless refuses to let a request with no term move a cosigner that has heard
// one. Anyone who was shown a lost round could pass it on that way. A recovery
// opens an epoch with no term, so a cosigner that has signed nothing in it is exempt.
func (g *Gate) checkTermless(number uint64, tree checkpoint.Tree) error {
	latest := g.term.Number
	if number != 0 || latest == 0 || tree == g.Last || g.Last == g.Chain.Current().Record.Head {
		return nil
	}
	return &Refusal{Status: http.StatusPreconditionFailed, Reason: fmt.Sprintf("the request has no term, and the leader of term %d has asked", latest), At: latest}
}

// heedVote is heed for a request to vote for c. A vote without a term could strand the witness
// on a lost round, so it is given only where it moves nothing, or where a recovery opens the epoch.
func (g *Gate) heedVote(t Term, c checkpoint.Checkpoint) error {
	e := g.Chain.Current()
	if t.Number == 0 {
		if c.Tree == g.Voted || g.Last == e.Record.Head {
			return nil
		}
		return &Refusal{Status: http.StatusPreconditionFailed, Reason: "a request for a vote needs a term", At: g.term.Number}
	}
	if err := g.checkTerm(t.Number); err != nil {
		return err
	}
	if !sig.Verify(e.Config.LogKey, voteTermDigest(t.Number, c, g.Key), t.Signature) {
		return Refuse(http.StatusForbidden, "term %d is not signed by the log for this witness and checkpoint", t.Number)
	}
	g.Recall(t.Number)
	return nil
}

// Term returns the latest term that the gate has heard in its epoch.
func (g *Gate) Term() uint64 { return g.term.Number }

// Recall takes a term that the node heard in this epoch before it started.
func (g *Gate) Recall(term uint64) {
	if term > g.term.Number {
		g.term = Term{Number: term}
	}
}
