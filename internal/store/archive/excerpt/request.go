// Package excerpt is the format in which a node gives all of a tree's entries that concern some holders or numbers.
//
// A reply is a stream of parts, in no order. So a node can serve all who wait from one pass over its log, and
// whoever joins late, or cannot keep up, gets the rest from a later pass. docs/spec/answers.md specifies it.
package excerpt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// MaxWants is the most that one request has.
	MaxWants = 1 << 14
	// MaxRequestBytes is room for those, and for a span in each chunk of a log of ten billion entries.
	MaxRequestBytes = 2 << 20
	// RootParameter has the root of a request's tree, in hex, and IndexesParameter stands for Request.OnlyIndexes.
	RootParameter, IndexesParameter = "root", "indexes"
)

// A Span is the entries from First to before End.
type Span struct{ First, End uint64 }

// Within returns the part of s that is in t. It is empty if there is none.
func (s Span) Within(t Span) Span { return Span{max(s.First, t.First), min(s.End, t.End)} }

// IsEmpty reports whether it has no entry.
func (s Span) IsEmpty() bool { return s.First >= s.End }

// Chunk returns the span of the nth.
func Chunk(n uint64) Span { return Span{n * segment.ChunkSize, (n + 1) * segment.ChunkSize} }

// Left is what has yet to be searched: spans in order, of which no two share a chunk.
type Left []Span

func (l Left) after(index uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].End > index })
}

// From returns what is left of the first chunk that has anything left, from the nth on. It is empty if there is none.
func (l Left) From(chunk uint64) Span {
	i := l.after(Chunk(chunk).First)
	if i == len(l) {
		return Span{}
	}
	return l[i].Within(Chunk(max(chunk, l[i].First/segment.ChunkSize)))
}

// Remove takes out the start of what is left of one chunk, and reports whether done is that.
func (l *Left) Remove(done Span) bool {
	if left := l.From(done.First / segment.ChunkSize); done.IsEmpty() || done.First != left.First || done.End > left.End {
		return false
	}
	i := l.after(done.First)
	rest := slices.DeleteFunc([]Span{{(*l)[i].First, done.First}, {done.End, (*l)[i].End}}, Span.IsEmpty)
	*l = slices.Replace(*l, i, i+1, rest...)
	return true
}

// A Want is the entries of a span that are in the history of a holder's id, or of some numbers.
type Want struct {
	Subject history.Subject
	Span
}

// A Request is for the wanted entries among those left, with proofs in the tree of Size entries.
type Request struct {
	Size  uint64
	Left  Left
	Wants []Want
	// OnlyIndexes asks where the entries are, to check what another node gave. It goes in the query, which earlier releases ignore.
	OnlyIndexes bool
}

func (s Span) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, s.First), s.End-s.First)
}

func readSpan(r *codec.Reader, size uint64) Span {
	first, count := r.Uint(), r.Uint()
	if count == 0 || first >= size || count > size-first {
		r.Fail(fmt.Errorf("%d entries from %d are no part of a tree of %d", count, first, size))
	}
	return Span{first, first + count}
}

// Bytes encodes it.
func (q *Request) Bytes() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(nil, q.Size), uint64(len(q.Left)))
	for _, s := range q.Left {
		b = s.append(b)
	}
	b = binary.AppendUvarint(b, uint64(len(q.Wants)))
	for _, w := range q.Wants {
		if b = codec.AppendBool(w.append(b), w.Subject.Range.Valid()); w.Subject.Range.Valid() {
			b = w.Subject.Range.Append(b)
		} else {
			b = append(b, w.Subject.Holder[:]...)
		}
	}
	return b
}

// ParseRequest reads what Bytes writes.
func ParseRequest(b []byte) (*Request, error) {
	r := codec.NewReader(b)
	q := &Request{Size: r.Uint()}
	if q.Size > checkpoint.MaxSize {
		return nil, fmt.Errorf("no tree has %d entries", q.Size)
	}
	for i := range r.Count(2) {
		s := readSpan(&r, q.Size)
		if i > 0 && s.First/segment.ChunkSize <= (q.Left[i-1].End-1)/segment.ChunkSize {
			r.Fail(errors.New("two spans to search are out of order, or share a chunk"))
			break
		}
		q.Left = append(q.Left, s)
	}
	count := r.Count(4)
	if count > MaxWants {
		return nil, fmt.Errorf("the request for an excerpt has %d subjects: send at most %d at once", count, MaxWants)
	}
	for range count {
		w := Want{Span: readSpan(&r, q.Size)}
		if r.Bool() {
			w.Subject.Range = r.Range()
		} else {
			w.Subject.Holder = r.Hash()
		}
		q.Wants = append(q.Wants, w)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("reading a request for an excerpt: %w", err)
	}
	return q, nil
}
