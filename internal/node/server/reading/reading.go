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
// docs/reading.md gives the bytes.
package reading

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// The first byte of an answer's proof names the version of its wording, since a verifier
// must write the answer again. Every version from 1 on can be verified.
const (
	WhoisVersion = newestVersion
	RDAPVersion  = newestVersion

	newestVersion = CandidVersion
)

// insideVersion is the first wording that lists the objects inside a range rightly.
const insideVersion = 4

// edgeVersion is the first wording that leaves the routing fields out of the pieces at a list's edges.
const edgeVersion = 7

// endingVersion is the first wording that leaves out an ended AS set, and counts an edit that has no slot.
const endingVersion = 8

// AgreeingVersion is the first wording whose lists have routes, and whose answers all agree on which holdings are objects.
const AgreeingVersion = 9

// edgeZonesVersion is the first wording whose lists have the zones of a prefix that reaches over one end of their range.
const edgeZonesVersion = 10

// HeldVersion is the first wording whose lists of what a holder holds all have the objects that lookups give.
const HeldVersion = 11

// CandidVersion is the first wording that denies a name only as a handle, and dates a transfer that a notice drafted.
const CandidVersion = 12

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

// A Reading is one request's view of the registry.
type Reading struct {
	*Head
	Request string
	// Version is the wording to write: that of a saved answer, or else the present one.
	Version byte
	// AwaitTurn, if set, is called before the first query that makes a replica's reading a long one.
	AwaitTurn func() error

	state  *state.State // nil in a verifier
	root   [32]byte
	proof  []byte // so far
	unread codec.Reader
	err    error
	// verified are the answers that a verifier has had.
	verified []*state.Answer
	// proofs are those of the verified answers. A rewording takes its own from here, in any order.
	proofs      map[state.Query][]byte
	isRewording bool
	// suggested is what suggestHolder returned, which a rewording takes over.
	suggested []byte
	// atEdges are the records at the two ends of a list's range. listedAll says that one query has shown all that lie inside it.
	atEdges   []state.Record
	listedAll bool
	// routed are the answers that had routing fields, with those.
	routed []*state.Answer
	// unproven is what an old wording said in this answer without proof, if anything.
	unproven string
}

// maxPooled is the largest buffer that is used again, since its next reading may hold it while it waits for a turn.
const maxPooled = 32 << 10

var readings = sync.Pool{New: func() any { return new(Reading) }}

// Begin starts a replica's reading of s, the state at head. Call Free afterwards.
func Begin(head *Head, s *state.State, version byte, request string) *Reading {
	r := readings.Get().(*Reading)
	*r = Reading{Head: head, Request: request, Version: version, state: s, proof: r.proof[:0]}
	r.proof = codec.AppendBytes(append(r.proof, version), request)
	return r
}

// Free ends a reading from Begin.
func (r *Reading) Free() {
	if *r = (Reading{proof: r.proof}); cap(r.proof) <= maxPooled {
		readings.Put(r)
	}
}

// Open starts a verifier's reading from the two parts of a proof, in base64.
func Open(chain *trust.Chain, head, proof string) (*Reading, error) {
	r := &Reading{proofs: map[state.Query][]byte{}}
	var err error
	if r.Head, r.root, err = openHead(chain, head); err != nil {
		return nil, err
	}
	var b []byte
	r.Version, b, err = decode(proof, newestVersion)
	if err != nil {
		return nil, err
	}
	if r.Version < r.oldest {
		return nil, fmt.Errorf("its wording has version %d, which no honest replica of this epoch writes; ask another replica", r.Version)
	}
	if r.Version == 1 {
		r.Cosigned = r.cosignedInVersion1
	}
	r.unread = codec.NewReader(b)
	r.Request = string(r.unread.Bytes())
	r.proof = codec.AppendBytes([]byte{r.Version}, r.Request)
	return r, nil
}

// decode splits a part of a proof into its version and the rest.
func decode(text string, newest byte) (version byte, rest []byte, err error) {
	b, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(b) == 0 {
		return 0, nil, errors.New("its proof is missing or damaged; save the whole answer as it came")
	}
	if b[0] == 0 || b[0] > newest {
		return 0, nil, fmt.Errorf("its proof has version %d, and this program reads up to %d; use a newer cadastre", b[0], newest)
	}
	return b[0], b[1:], nil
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
	case r.isRewording:
		r.proof = append(r.proof, r.proofs[q]...)
		answer, r.err = state.Verify(r.root, q, r.proof[start:])
	default:
		r.proof = append(r.proof, r.takePart()...)
		answer, r.err = state.Verify(r.root, q, r.proof[start:])
		r.verified, r.proofs[q] = append(r.verified, answer), r.proof[start:]
	}
	binary.BigEndian.PutUint32(r.proof[start-4:], uint32(len(r.proof)-start))
	if r.err != nil {
		return &state.Answer{Query: q}
	}
	answer.Holder.ConfirmCustody(r.pool)
	return answer
}

// takePart returns the next part of a verifier's proof.
func (r *Reading) takePart() []byte {
	if size := r.unread.Take(4); len(size) == 4 {
		return r.unread.Take(uint64(binary.BigEndian.Uint32(size)))
	}
	return nil
}

func (r *Reading) putPart(part []byte) {
	r.proof = append(binary.BigEndian.AppendUint32(r.proof, uint32(len(part))), part...)
}

// Disclaim notes that an old wording says something here that the proof does not show.
func (r *Reading) Disclaim(what string) { r.unproven = cmp.Or(r.unproven, what) }

// Err reports why the answer must not be sent, or believed.
func (r *Reading) Err() error { return cmp.Or(r.err, r.unread.Finish()) }

// Proof returns the request and the proofs of all that was asked.
func (r *Reading) Proof() []byte { return r.proof }

// Cost is the work done, in lookups.
func (r *Reading) Cost() int { return 1 + (len(r.proof)+len(r.Packed)/8)/2048 }

func (r *Reading) full() bool { return len(r.proof) > pageBytes }
