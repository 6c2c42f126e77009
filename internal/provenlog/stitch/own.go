package stitch

import "meridian.example/cadastre/internal/merkle"

// OwnRoot returns the root that one source claims for all that it holds. It proves nothing.
// It reads entries only in the last chunk, and goes by stored hashes before that.
func OwnRoot(src Source) (Hash, bool) {
	size := src.Size()
	if size == 0 || size > maxSize {
		return Hash{}, false
	}
	read, lastChunk := src.NewReader(), (size-1)/ChunkSize*ChunkSize
	var hashOf func(s Span) Hash
	hashOf = func(s Span) Hash {
		if h := stored(src, s); h != (Hash{}) {
			return h
		}
		if s.Len() > ChunkSize || s.Len() > 1<<tileLevel && s.First >= lastChunk {
			leftSpan, rightSpan := s.children()
			left := hashOf(leftSpan)
			if left == (Hash{}) {
				return left // which ends the walk over a tree of absurd size
			}
			return parent(left, hashOf(rightSpan))
		}
		if s.First < lastChunk {
			return Hash{}
		}
		entries, _ := read(s.First, int(s.Len()))
		if uint64(len(entries)) != s.Len() || !lacksOnly(nil, entries, s.First) {
			return Hash{}
		}
		return merkle.RootOf(entries, s.First, nil)
	}
	root := hashOf(Span{0, size})
	return root, root != Hash{}
}
