// Package reading is what RDAP and WHOIS share: a way to prove an answer that
// is written for people and for clients that check nothing.
//
// An answer is a pure function of its request and of a [Reading], from which it
// takes everything it says. A replica's Reading looks in the state and keeps a
// proof of each query. A verifier's Reading answers the same queries from those
// proofs, so the verifier writes the answer again and compares. No visible byte
// is then taken on trust, and there is no second parser to disagree with a client.
//
// The proof has two parts. The [Head] is the same for every answer at one
// checkpoint, and is packed once. The rest is the request and its state proofs.
// docs/spec/answers.md gives the bytes.
package reading

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/state"
)

// Wording is the first byte of an answer's proof. It must rise whenever a request gets other
// text or takes other queries, since a verifier writes the answer again. Only the newest is written.
const Wording = 14

// headVersion is the first byte of a packed [Head].
// With alarmedHeadVersion, an index of 8 bytes and then such a head follow.
const headVersion, alarmedHeadVersion = 1, 2

// pageBytes is the size of proof past which a long answer takes no more items.
const pageBytes = 1 << 20

// shortBytes is the size of proof past which a reading is a long one.
const shortBytes = 32 << 10

// mostBytes bounds the proof of a page whose objects each take a query of their own.
const mostBytes = 16 << 20

// ErrTooLong means that a replica gave up an answer whose proof passed mostBytes.
var ErrTooLong = fmt.Errorf("the answer's proof would pass %d MiB: ask for a smaller range, or with limit=1", mostBytes>>20)

var errMissingPart = errors.New("a part is missing")

// A Reading is one request's view of the registry.
type Reading struct {
	*Head
	Request string
	// AwaitTurn, if set, is called before the first query that makes a replica's reading a long one.
	AwaitTurn func() error

	state *state.State // nil in a verifier
	root  [32]byte
	proof []byte      // so far
	saved *savedProof // nil in a replica
	err   error
	// verified are the answers that a verifier has had.
	verified []*state.Answer
	// atEdges are the records at the two ends of a list's range. listedAll says that one query has shown all that lie inside it.
	atEdges   []state.Record
	listedAll bool
	// routed are the answers that had routing fields, with those.
	routed []*state.Answer
}

// maxPooled is the largest buffer that is used again, since its next reading may hold it while it waits for a turn.
const maxPooled = 32 << 10

var readings = sync.Pool{New: func() any { return new(Reading) }}

// Begin starts a replica's reading of s, the state at head. Call Free afterwards.
func Begin(head *Head, s *state.State, request string) *Reading {
	r := readings.Get().(*Reading)
	*r = Reading{Head: head, Request: request, state: s, proof: r.proof[:0]}
	r.proof = codec.AppendBytes(append(r.proof, Wording), request)
	return r
}

// Free ends a reading from Begin.
func (r *Reading) Free() {
	if *r = (Reading{proof: r.proof}); cap(r.proof) <= maxPooled {
		readings.Put(r)
	}
}

// Ask answers a query. After a failure, which Err reports, answers are empty.
func (r *Reading) Ask(q state.Query) *state.Answer { return r.describing(r.askStored(q)) }

// askStored is Ask with the routing fields left in.
func (r *Reading) askStored(q state.Query) *state.Answer {
	if r.AwaitTurn != nil && r.err == nil && (q.Limit > state.DefaultLimit || len(r.proof) > shortBytes) {
		r.err, r.AwaitTurn = r.AwaitTurn(), nil
	}
	var answer *state.Answer
	start := len(r.proof) + 4
	r.proof = append(r.proof, 0, 0, 0, 0)
	switch {
	case r.err != nil:
	case r.state != nil && start > mostBytes:
		r.err = ErrTooLong
	case r.state != nil:
		answer, r.err = r.state.Lookup(q)
		r.proof = r.state.AppendProof(r.proof, q)
	default:
		r.err = errMissingPart
		r.proof = append(r.proof, r.saved.take(func(part []byte) bool {
			answer, r.err = state.Verify(r.root, q, part)
			return r.err == nil
		})...)
		if r.err == nil {
			r.verified = append(r.verified, answer)
		}
	}
	binary.BigEndian.PutUint32(r.proof[start-4:], uint32(len(r.proof)-start))
	if r.err != nil {
		return &state.Answer{Query: q}
	}
	answer.Holder.ConfirmCustody(r.pool)
	return answer
}

func (r *Reading) putPart(part []byte) {
	r.proof = append(binary.BigEndian.AppendUint32(r.proof, uint32(len(part))), part...)
}

// Err reports why the answer must not be sent, or believed.
func (r *Reading) Err() error { return r.err }

// Proof returns the request and the proofs of all that was asked.
// An answer in an old wording keeps the proof that it was saved with.
func (r *Reading) Proof() []byte {
	if r.IsOld() {
		return r.saved.whole
	}
	return r.proof
}

// Cost is the work done, in lookups.
func (r *Reading) Cost() int { return 1 + (len(r.proof)+len(r.Packed)/8)/2048 }

func (r *Reading) full() bool { return len(r.proof) > pageBytes }
