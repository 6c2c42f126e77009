package state

import (
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/trie"
)

// A page of inside: passes every holding on its way, and there may be any number with no
// record among them. So it has two forms. A whole page ends only by its records, and every
// release verifies it. If that would be too large, the page is cut by its holdings.
const (
	// mostWholePage is the largest proof of a whole page. With its header, it fits in the 8 MiB that clients read.
	mostWholePage = 8<<20 - 1024
	// cutPageBytes is the bytes of holdings past which a cut page ends.
	cutPageBytes = 1 << 20
	// cutPage precedes the proof of a cut page. It is no version of a trie's proof.
	cutPage = 0x80
)

// Lookup answers q without a proof.
func (s *State) Lookup(q Query) (*Answer, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	w, answer := s.walker(), &Answer{Query: q}
	defer w.free()
	cut := evaluate(w, q, cutPageBytes, answer)
	if w.err != nil {
		return nil, fmt.Errorf("the state is malformed: %w", w.err)
	}
	if cut { // only the size of its proof tells which form the page has
		return Verify(s.Root(), q, s.AppendProof(nil, q))
	}
	s.confirmCustody(answer.Holder)
	return answer, nil
}

var tracers = sync.Pool{New: func() any { return new(trie.Reader) }}

// AppendProof appends the proof from which Verify answers q. It allocates
// nothing, unless a page passes a great many holdings. A query that fails Check gets no proof.
func (s *State) AppendProof(dst []byte, q Query) []byte {
	if q.Check() != nil {
		return dst
	}
	start := len(dst)
	dst, cut := s.appendPage(dst, q, cutPageBytes)
	if !cut {
		return dst
	}
	whole, cut := s.appendPage(nil, q, mostWholePage)
	if !cut && len(whole) <= mostWholePage {
		return append(dst[:start], whole...)
	}
	return slices.Insert(dst, start, cutPage)
}

// appendPage appends the part of the trie that q reads, and reports whether its holdings cut it short.
func (s *State) appendPage(dst []byte, q Query, holdingBytes int) (_ []byte, cut bool) {
	r := tracers.Get().(*trie.Reader)
	w := s.walker()
	r.Trace(s.tree)
	w.Reader = r
	cut = evaluate(w, q, holdingBytes, nil)
	dst = r.AppendProof(dst)
	w.free()
	r.Trace(trie.Tree{})
	tracers.Put(r)
	return dst, cut
}

// Verify returns the answer to q in the state with this root. It needs to trust
// nothing but the root. An error about the proof wraps trie.ErrProof.
func Verify(root [32]byte, q Query, proof []byte) (*Answer, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	holdingBytes := 0
	if len(proof) > 0 && proof[0] == cutPage {
		holdingBytes, proof = cutPageBytes, proof[1:]
	}
	r := tracers.Get().(*trie.Reader)
	defer tracers.Put(r)
	if err := r.Open(root, proof); err != nil {
		return nil, err
	}
	w := walkers.Get().(*walker)
	answer := &Answer{Query: q}
	defer w.free()
	w.Reader = r
	cut := evaluate(w, q, holdingBytes, answer)
	if w.err != nil {
		return nil, fmt.Errorf("%w: %w", trie.ErrProof, w.err)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if holdingBytes > 0 && !cut {
		return nil, fmt.Errorf("%w: it is marked as a cut page, and is whole", trie.ErrProof)
	}
	return answer, nil
}
