package document

import (
	"context"
	"crypto/sha256"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A node sends only the documents that its log names, and to learn those it decodes the log, which can be many times
// their size. A reader that has read the log knows them already. So it sends the hash of its list, and a node whose
// pack has just those keys need not look. The documents themselves still cross, and are still hashed.

// largestListed is the largest pack that is read twice for that. Beside a larger one the log costs little, and the first byte would be late.
const largestListed = 16 << 20

type listKey struct{}

// WithList tells the Sources that are given this ctx all the Sorted keys that the log names in their range.
func WithList(ctx context.Context, keys []Key) context.Context {
	return context.WithValue(ctx, listKey{}, keys)
}

// ListIn returns the hash of that list's keys for the entries [first, end), if ctx has one.
func ListIn(ctx context.Context, first, end uint64) (hash entry.Hash, ok bool) {
	keys, ok := ctx.Value(listKey{}).([]Key)
	return hashList(within(keys, first, end)), ok
}

func within(sorted []Key, first, end uint64) []Key {
	from, _ := slices.BinarySearchFunc(sorted, Key{Index: first}, Compare)
	to, _ := slices.BinarySearchFunc(sorted[from:], Key{Index: end}, Compare)
	return sorted[from:][:to]
}

func hashList(keys []Key) entry.Hash {
	list := make([]byte, 0, len(keys)*keyLen)
	for _, k := range keys {
		list = appendKey(list, k)
	}
	return sha256.Sum256(list)
}

// KeysIfListed returns the Sorted keys that are held or were erased for the entries [first, end), if they lie in one
// small pack and have that hash. Otherwise it returns nil.
func (s *Store) KeysIfListed(first, end uint64, hash entry.Hash) []Key {
	n := first / segment.Size
	if pack := s.dir.Stat(n); pack == nil || pack.Size() > largestListed || end > (n+1)*segment.Size {
		return nil
	}
	keys, err := s.Keys(n)
	s.mu.RLock()
	for k := range s.erased {
		if k.Index/segment.Size == n {
			keys = append(keys, k)
		}
	}
	s.mu.RUnlock()
	if keys = within(Sorted(keys), first, end); err != nil || hashList(keys) != hash {
		return nil
	}
	return keys
}
