package replica

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/node/server"
)

const (
	// parcelPath takes an attempt and any number of batches. The reply's header comes once they
	// are admitted, and then an [answer] for each, on a line of its own.
	parcelPath = "/replica/parcel/v2"
	// plainParcelPath is the same call, at which release 0.14.0 sends a parcel that has no group.
	plainParcelPath = "/replica/parcel/v1"
	closedPath      = "/replica/closed"
)

// A parcel is several clients' batches, which reach the leader together and are each decided by itself.
type parcel struct {
	attempt
	batches [][]server.Submission
	// memory is about how many bytes the parcel takes once parsed. It is 0 for a leader's own.
	memory int64
	// admitted is called once no batch is in the queue for admission any more.
	admitted func()
	// decided is called once for each batch, in any order.
	decided func(batch int, _ []decision)
}

type answer struct {
	Request   uint       `json:"request"`
	Decisions []decision `json:"decisions"`
}

// An attempt labels a request to the leader. One that lingers in the network
// should not take effect long after its sender has moved on. So it is void in any other
// term, and once the leader has heard that its sender gave up on a request since.
type attempt struct {
	term   uint64
	sender uint64 // random for each start of a replica
	lost   uint64 // how many of the sender's requests have had no answer
}

// senders holds the highest count of lost requests that each sender gave in one term.
type senders struct {
	mu   sync.Mutex
	lost map[uint64]uint64
}

// note voids the attempts that a's sender made before its last loss, and reports whether a stands.
func (s *senders) note(a attempt) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lost[a.sender] = max(s.lost[a.sender], a.lost)
	return a.lost == s.lost[a.sender]
}

func appendRequests(a attempt, requests ...*request) (b []byte) {
	for _, n := range []uint64{a.term, a.sender, a.lost} {
		b = binary.AppendUvarint(b, n)
	}
	for _, q := range requests {
		b = append(b, q.wire...)
	}
	return b
}

func appendBatch(b []byte, batch []server.Submission) []byte {
	b = binary.AppendUvarint(b, uint64(len(batch)))
	for _, s := range batch {
		b = appendList(codec.AppendBytes(b, s.Change.Bytes()), s.Documents)
	}
	return b
}

// parcelDocuments bounds a parcel's documents.
// The API lets fewer into one batch, and a parcel of several batches has no more bytes.
const parcelDocuments = parcelBytes

// readParcel parses what appendRequests made, of at most so many batches.
func readParcel(from io.Reader, most int) (p parcel, _ error) {
	body, err := io.ReadAll(from)
	in := codec.NewReader(body)
	in.Fail(err)
	p.attempt = attempt{term: in.Uint(), sender: in.Uint(), lost: in.Uint()}
	changes, documents := 0, 0
	for len(p.batches) == 0 || len(p.batches) < most && in.Len() > 0 {
		count := in.Count(2)
		if changes += count; changes > api.MaxBulkChanges {
			return parcel{}, fmt.Errorf("a parcel takes at most %d changes", api.MaxBulkChanges)
		}
		var batch []server.Submission
		for range count {
			change, err := entry.ParseChange(in.Bytes())
			in.Fail(err)
			ahead := in
			if documents += ahead.Count(1); documents > parcelDocuments {
				return parcel{}, fmt.Errorf("a parcel takes at most %d documents", parcelDocuments)
			}
			batch = append(batch, server.Submission{Change: change, Documents: readDocuments(&in)})
		}
		p.batches = append(p.batches, batch)
	}
	const perChange, perDocument = 512, 24
	p.memory = int64(len(body) + changes*perChange + documents*perDocument)
	return p, in.Finish()
}

// readDocuments keeps none after the first that is too short, for which the change is refused. An empty one is sent as
// one byte, and would be parsed to 24. The parcel is not refused, since an honest replica passes on what its clients send.
func readDocuments(in *codec.Reader) (documents [][]byte) {
	refused := false
	for range in.Count(1) {
		if d := in.Bytes(); !refused {
			documents, refused = append(documents, d), len(d) < entry.SaltSize
		}
	}
	return documents
}

// asSeenArgument has a digit for each of a parcel's submissions: 1 for AsSeen, plus 2 for NoAssignments, plus 4 if it
// continues a group.
const asSeenArgument = "as-seen"

func asSeenQuery(requests []*request) string {
	var digits []byte
	for _, q := range requests {
		for i, s := range q.batch {
			digit := byte('0')
			if s.AsSeen {
				digit |= 1
			}
			if s.NoAssignments {
				digit |= 2
			}
			if i > 0 && s.Continues(q.batch[i-1]) {
				digit |= 4
			}
			digits = append(digits, digit)
		}
	}
	if !slices.ContainsFunc(digits, func(digit byte) bool { return digit != '0' }) {
		return ""
	}
	return "?" + asSeenArgument + "=" + string(digits)
}

func (p parcel) markAsSeen(digits string) {
	n := 0
	for _, batch := range p.batches {
		for i := range batch {
			if n < len(digits) {
				batch[i].AsSeen, batch[i].NoAssignments = digits[n]&1 != 0, digits[n]&2 != 0
				if batch[i].Group = uint32(i + 1); i > 0 && digits[n]&4 != 0 {
					batch[i].Group = batch[i-1].Group
				}
			}
			n++
		}
	}
}
