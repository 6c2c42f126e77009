package state

import (
	"fmt"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trie"
)

// mostNeighbourhood is the bytes of values past which a neighbourhood's proof leaves the rest out.
const mostNeighbourhood = 64 << 10

// Neighbourhood returns the query for the /24 or /48 around q, if there is one.
func (q Query) Neighbourhood() (Query, bool) {
	length := map[number.Family]int{number.IPv4: 24, number.IPv6: 48}[q.Range.Family]
	if q.Kind != QueryNumbers || length == 0 || q.Range.CommonBits() < length {
		return q, false
	}
	return Query{Kind: QueryNumbers, Range: number.Prefix(q.Range.Family, q.Range.First, length)}, true
}

// AppendNeighbourhood appends a proof that answers any query for numbers within a prefix.
func (s *State) AppendNeighbourhood(dst []byte, prefix number.Range) []byte {
	var buf keyBuffer
	r, w, size := tracers.Get().(*trie.Reader), s.walker(), 0
	defer tracers.Put(r)
	defer r.Trace(trie.Tree{})
	defer w.free()
	r.Trace(s.tree)
	w.Reader = r
	fits := func(_ trie.Key, value []byte) bool { size += len(value); return size < mostNeighbourhood }
	r.Path(buf.numbers(prefix), fits)
	r.Scan(buf.numbers(prefix), trie.Key{}, fits)
	w.holdings(prefix, func(it item) bool { return fits(trie.Key{}, w.holder(holderOf(it))) })
	return r.AppendProof(dst)
}

// VerifyWithin is Verify for the proof of q's neighbourhood.
func VerifyWithin(root [32]byte, q Query, proof []byte) (*Answer, error) {
	r, w, answer := tracers.Get().(*trie.Reader), walkers.Get().(*walker), &Answer{Query: q}
	defer tracers.Put(r)
	defer w.free()
	if err := r.Open(root, proof); err != nil {
		return nil, err
	}
	w.Reader = r
	if evaluate(w, q, 0, answer); w.err != nil || r.Incomplete() {
		return nil, fmt.Errorf("%w: it does not answer %s", trie.ErrProof, q)
	}
	return answer, nil
}
