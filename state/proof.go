package state

import (
	"fmt"
	"sync"

	"meridian.example/cadastre/trie"
)

// Lookup answers q without a proof.
func (s *State) Lookup(q Query) (*Answer, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	w, answer := s.walker(), &Answer{Query: q}
	defer w.free()
	evaluate(w, q, answer)
	if w.err != nil {
		return nil, fmt.Errorf("the state is malformed: %w", w.err)
	}
	return answer, nil
}

var tracers = sync.Pool{New: func() any { return new(trie.Reader) }}

// AppendProof appends the proof from which Verify answers q. It allocates
// nothing. A query that fails Check gets no proof.
func (s *State) AppendProof(dst []byte, q Query) []byte {
	if q.Check() != nil {
		return dst
	}
	r := tracers.Get().(*trie.Reader)
	w := s.walker()
	r.Trace(s.tree)
	w.Reader = r
	evaluate(w, q, nil)
	dst = r.AppendProof(dst)
	w.free()
	r.Trace(trie.Tree{})
	tracers.Put(r)
	return dst
}

// Verify returns the answer to q in the state with this root. It needs to trust
// nothing but the root. An error about the proof wraps trie.ErrProof.
func Verify(root [32]byte, q Query, proof []byte) (*Answer, error) {
	if err := q.Check(); err != nil {
		return nil, err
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
	evaluate(w, q, answer)
	if w.err != nil {
		return nil, fmt.Errorf("%w: %w", trie.ErrProof, w.err)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return answer, nil
}
