package board

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Board is the letters of one look at the mailbox, read against a chain.
type Board struct {
	Chain *trust.Chain
	// Writes is what the witnesses show of the chain's newest epoch, and Fence is the order that any holds, if the caller has it.
	// No letter shows either: a fence that a quorum has signed stops nothing until it is sent.
	Writes cosigners.Writes
	Fence  *trust.Fence
	// Witnessed, if the caller has set it, is the time of the newest fully cosigned checkpoint that the caller knows.
	Witnessed time.Time
	// Calls have passed Call.Check. There may be several, of which only people can tell the right one.
	Calls []PostedCall
	// Replies are by the key of a trustee of the chain's newest epoch.
	Replies map[sig.PublicKey]PostedReply
	// Problems say which letters were passed over, and why.
	Problems []string

	parsed map[sig.PublicKey]parsedCall
}

type parsedCall struct {
	body []byte
	call *Call
	err  error
}

// A PostedCall is a Call with its envelope.
type PostedCall struct {
	*Call
	From sig.PublicKey
	Sent time.Time
}

// A PostedReply is a Reply with the times of its mailbox.Letter.
type PostedReply struct {
	*Reply
	Sent, Arrived time.Time
}

// New returns a board with no letters.
func New(chain *trust.Chain) *Board {
	return &Board{Chain: chain, Replies: map[sig.PublicKey]PostedReply{}, parsed: map[sig.PublicKey]parsedCall{}}
}

// Read returns the board of some letters.
func Read(chain *trust.Chain, letters []mailbox.Letter) *Board { return New(chain).Next(letters) }

// Next returns the board of a later look, and leaves b as it is. A commander's letter that has not changed gives the very
// same Call, since each colleague's note of progress would otherwise have every record parsed again, and every thief's letter.
func (b *Board) Next(letters []mailbox.Letter) *Board {
	next := New(b.Chain)
	next.Writes, next.Fence = b.Writes, b.Fence
	for _, l := range letters {
		if l.Role == mailbox.Commander {
			next.parsed[l.From] = b.parsed[l.From]
			next.AddCall(l.From, l.Sent, l.Body)
		} else {
			next.addReply(l)
		}
	}
	return next
}

// AddCall takes a commander's letter. An empty one has withdrawn its call.
func (b *Board) AddCall(from sig.PublicKey, sent time.Time, body []byte) {
	if len(body) == 0 {
		return
	}
	p := b.parsed[from]
	if !bytes.Equal(p.body, body) {
		p.body = body
		if p.call, p.err = ParseCall(body); p.err == nil {
			p.err = p.call.Check(b.Chain)
		}
		b.parsed[from] = p
	}
	if p.err != nil {
		b.Problems = append(b.Problems, fmt.Sprintf("the letter of the commander %s is passed over: %.500q", from, p.err.Error()))
		return
	}
	b.Calls = append(b.Calls, PostedCall{p.call, from, sent})
}

// AddReply takes a trustee's letter.
func (b *Board) AddReply(from sig.PublicKey, sent time.Time, body []byte) {
	b.addReply(mailbox.Letter{From: from, Sent: sent, Body: body})
}

func (b *Board) addReply(l mailbox.Letter) {
	trustees := b.Chain.Current().Config.Trustees
	i := slices.IndexFunc(trustees, func(t trust.Trustee) bool { return t.Key == l.From })
	if i < 0 {
		return
	}
	reply, err := ParseReply(l.Body)
	if err != nil {
		b.Problems = append(b.Problems, fmt.Sprintf("the letter of the trustee %s is passed over: %.500q", trustees[i].Name, err.Error()))
		return
	}
	b.Replies[l.From] = PostedReply{reply, l.Sent, l.Arrived}
}

// Signed returns a copy of a fence or a record, with the good signatures that the replies have for it and for its order.
// Only the trustee who made a signature can post it, so this is what a file from each of them would give.
func (b *Board) Signed(s trust.Statement) trust.Statement {
	var signed trust.Statement
	switch s := s.(type) {
	case *trust.Fence:
		signed = new(*s)
	case *trust.Record:
		signed = new(*s)
	}
	*approvalsOf(signed) = slices.Clone(*approvalsOf(s))
	order, isAdded := ceremony.Enclosed(s), false
	for _, t := range b.Chain.Current().Config.Trustees {
		if reply, ok := b.Replies[t.Key]; ok && reply.addTo(signed, order, t.Key) {
			isAdded = true
		}
	}
	if order != nil && isAdded {
		_ = ceremony.Enclose(signed.(*trust.Record), order, nil) // the order has just been read from that briefing
	}
	return signed
}
