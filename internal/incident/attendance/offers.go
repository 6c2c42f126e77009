package attendance

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// An Offer is something that a trustee is asked to sign. It has passed every check that needs no log.
type Offer struct {
	// Call's Proposal is nil for a file that came without one.
	board.Call
	// ID is what its words spell: the record's digest with that of any order, or else that of the proposal's fence.
	ID trust.Hash
	// From are the keys that posted it. ByHand says that it is among the trustee's files.
	From   []sig.PublicKey
	ByHand bool
	// Fault, unless nil, is why no trustee may sign its record.
	Fault error

	// evidence checks the receipts of each copy, once they are wanted. A rival's never are, and it may have thousands.
	evidence []func() []*receipt.Receipt
}

func newOffer(chain *trust.Chain, call board.Call) *Offer {
	o := &Offer{Call: call, ID: ceremony.Digest(call.Statement())}
	o.evidence = append(o.evidence, sync.OnceValue(func() []*receipt.Receipt { return goodReceipts(chain, call.Receipts) }))
	if call.Record == nil {
		if call.Proposal != nil {
			o.ID = call.Proposal.Fence().Digest() // The two differ once a proposal is amended after its fence.
		}
		return o
	}
	o.Fence = call.Record.Fence
	review, err := ceremony.NewReview(call.Record, chain)
	if o.Fault = err; err == nil && ceremony.Enclosed(call.Record) != nil {
		o.Fault = review.CheckOrder()
	}
	return o
}

func goodReceipts(chain *trust.Chain, files [][]byte) (good []*receipt.Receipt) {
	for _, file := range files {
		if r, err := receipt.Parse(file); err == nil { // If it was needed, the check says so.
			if _, err := r.Verify(chain); err == nil {
				good = append(good, r)
			}
		}
	}
	return good
}

// Evidence returns those of the offer's receipts that are the registry's. It may be called concurrently.
func (o *Offer) Evidence() (all []*receipt.Receipt) {
	for _, good := range o.evidence {
		all = append(all, good()...)
	}
	return all
}

// Words are what the commander reads aloud.
func (o *Offer) Words() string { return ceremony.Words(o.ID) }

// Drafter is zero for a file that came without a proposal.
func (o *Offer) Drafter() (key sig.PublicKey) {
	if o.Proposal != nil {
		key = o.Proposal.Drafter
	}
	return key
}

// Kind is "" for a fence that came without its proposal.
func (o *Offer) Kind() trust.Kind {
	switch {
	case o.Record != nil:
		return o.Record.Kind
	case o.Proposal != nil:
		return o.Proposal.Kind
	}
	return ""
}

// Offers collects them from the mailbox and from files.
type Offers struct {
	// Witnessed is as in board.Board.
	Witnessed time.Time

	chain *trust.Chain
	board *board.Board
	// posted has an offer for each of the board's calls, which lasts as long as that does.
	posted map[*board.Call]*Offer
	file   *Offer
}

// NewOffers starts with none.
func NewOffers(chain *trust.Chain) *Offers {
	return &Offers{chain: chain, board: board.New(chain)}
}

// SetLetters takes a look at the mailbox in place of the last. It says what is wrong with any of them.
func (s *Offers) SetLetters(letters []mailbox.Letter) (problems []string) {
	before := s.posted
	s.board, s.posted = s.board.Next(letters), map[*board.Call]*Offer{}
	for _, c := range s.board.Calls {
		o := before[c.Call]
		if o == nil {
			o = newOffer(s.chain, *c.Call)
			o.From = []sig.PublicKey{c.From}
		}
		s.posted[c.Call] = o
	}
	return s.board.Problems
}

// SetFiles takes what the trustee has put in the directory. Either may be nil.
func (s *Offers) SetFiles(fence *trust.Fence, record *trust.Record) (problem error) {
	s.file = nil
	call := board.Call{Fence: fence, Record: record}
	if fence != nil {
		call.Proposal, problem = board.ProposalIn(fence)
		if call.Proposal != nil {
			problem = call.Proposal.Check(s.chain)
		}
		if _, err := ceremony.NewReview(fence, s.chain); problem != nil || err != nil {
			call, problem = board.Call{Record: record}, fmt.Errorf("the fence that came by hand is passed over: %w", cmp.Or(problem, err))
		}
	}
	if record != nil { // No drafter has signed this copy, so it must not pass for the proposal's.
		call = board.Call{Fence: record.Fence, Record: record}
	}
	if call.Fence != nil {
		s.file = newOffer(s.chain, call)
		s.file.ByHand = true
	}
	return problem
}

// overtakes reports whether o is a later stage of what another asks for.
func (o *Offer) overtakes(other *Offer) bool {
	return other.Record == nil && o.ID != other.ID && o.Fault == nil && o.Fence.Digest() == other.Fence.Digest()
}

// All returns each offer once, however many have posted it, in the order of their IDs. It prefers the copies of one drafter.
func (s *Offers) All(drafter sig.PublicKey) (all []*Offer) {
	copies := slices.SortedFunc(maps.Values(s.posted), func(a, b *Offer) int { return bytes.Compare(a.From[0][:], b.From[0][:]) })
	// Files and letters may be mixed, and an earlier stage by one way is no rival of a later by the other.
	switch file := s.file; {
	case file == nil:
	case file.Record != nil:
		copies = append(slices.DeleteFunc(copies, file.overtakes), file)
	case !slices.ContainsFunc(copies, func(o *Offer) bool {
		return o.overtakes(file) && (file.Proposal == nil || o.Drafter() == file.Drafter())
	}):
		copies = append(copies, file)
	}
	for _, o := range copies {
		if i := slices.IndexFunc(all, func(have *Offer) bool { return have.ID == o.ID }); i >= 0 {
			all[i] = merged(all[i], o, drafter)
		} else {
			all = append(all, o)
		}
	}
	slices.SortFunc(all, func(a, b *Offer) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return all
}

// merged keeps the best of two copies. No digest covers a record's proofs, receipts or drafter, so a thief can post it with others.
func merged(a, b *Offer, drafter sig.PublicKey) *Offer {
	if a.Fault != nil || b.Fault == nil && b.Proposal != nil && b.Drafter() == drafter {
		a, b = b, a
	}
	both := *a
	both.From, both.ByHand = slices.Concat(a.From, b.From), a.ByHand || b.ByHand
	if a.Proposal == nil || a.Drafter() != drafter || b.Drafter() == drafter { // The drafter's own receipts are all that a check needs.
		both.evidence = slices.Concat(a.evidence, b.evidence)
	}
	return &both
}

// Status says who is ready for an offer, and who has signed it. Nobody is known to be ready for a bare file.
func (s *Offers) Status(o *Offer, now time.Time) *board.Status {
	call := o.Call
	if call.Proposal == nil {
		call.Proposal = new(board.Proposal)
	}
	s.board.Witnessed = s.Witnessed
	return s.board.Status(&call, now)
}
