package documents

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Whoever downloads documents also works out their digests under secret nonces. A later check discloses one
// nonce, and a node that answers with its digest has every byte at that moment. So the documents are checked
// again, but are neither downloaded again nor kept here. See journal/document-tokens.md.

// A token has the digests of the documents of some entries of one segment. It is a fact of the log, and of no source.
type token struct {
	stitch.Span
	// Lacking are the positions, among the span's sorted keys, of the documents that no node gave.
	Lacking []int `json:"lacking,omitempty"`
	// Keys is the hash of the other keys, which ties the token to one branch of the log.
	Keys entry.Hash `json:"keys"`
	// Digests are those whose nonces no node has seen.
	Digests []document.Digest `json:"digests"`
}

// covers returns the positions of the token's documents in the sorted keys, or nil if it is of other keys.
func (t *token) covers(keys []document.Key) (positions []int) {
	first, end := firstFrom(keys, t.First), firstFrom(keys, t.End)
	for i := first; i < end; i++ {
		if _, lacking := slices.BinarySearch(t.Lacking, i-first); !lacking {
			positions = append(positions, i)
		}
	}
	if hashKeys(keys, positions) != t.Keys {
		return nil
	}
	return positions
}

// next returns the digest that a check may disclose. A sum of zero comes of a damaged file, and is that of a node with no documents.
func (t *token) next(reserve Reserve) (d document.Digest, ok bool) {
	if len(t.Digests) > int(reserve) {
		d = t.Digests[len(t.Digests)-1]
	}
	return d, d.Sum != entry.Hash{}
}

// firstFrom returns the position of the first of the sorted keys that is of this entry or a later one.
func firstFrom(keys []document.Key, index uint64) int {
	i, _ := slices.BinarySearchFunc(keys, index, func(k document.Key, index uint64) int { return cmp.Compare(k.Index, index) })
	return i
}

func hashKeys(keys []document.Key, positions []int) entry.Hash {
	h := sha256.New()
	var buf []byte
	for _, i := range positions {
		buf = append(binary.BigEndian.AppendUint64(buf[:0], keys[i].Index), keys[i].Hash[:]...)
		h.Write(buf)
	}
	return entry.Hash(h.Sum(nil))
}

// A Reserve is how many of each token's digests a check leaves unused. At that number it downloads the documents, for a new token.
type Reserve int

// The reserves.
const (
	KeepNone        Reserve = 0
	KeepForRecovery Reserve = 3
	KeepAll         Reserve = digestsPerToken
)

const (
	digestsPerToken = 8
	tokensVersion   = 1
)

// Tokens are those in an audit's directory. With nil Tokens, a check downloads what it wants of nodes.
type Tokens struct {
	Dir     string
	Reserve Reserve

	mu        sync.Mutex
	bySegment map[uint64][]token
	hasNew    bool
}

type tokensFile struct {
	Version  int                `json:"version"`
	Segments map[uint64][]token `json:"segments"`
}

// spend gives each piece of work the tokens in its span, with one digest each. Those digests are gone from the
// directory before it returns, since a node that has seen a nonce can keep the answer in place of the documents.
func (s *Tokens) spend(work []*wanted) map[*wanted][]token {
	if s == nil {
		return nil
	}
	var file tokensFile
	if err := workdir.ReadJSON(s.Dir, workdir.TokensFile, &file); err != nil || file.Version != tokensVersion || file.Segments == nil || !isOriginal(s.Dir) {
		file.Segments = map[uint64][]token{} // which costs one download
	}
	s.bySegment, s.hasNew = file.Segments, false
	spent, disclosed := map[*wanted][]token{}, map[entry.Hash]bool{}
	for _, w := range work {
		for _, t := range s.bySegment[w.span.First/segment.Size] {
			if next, ok := t.next(s.Reserve); ok && w.span.First <= t.First && t.End <= w.span.End {
				t.Digests, disclosed[next.Nonce] = []document.Digest{next}, true
				spent[w] = append(spent[w], t)
			}
		}
	}
	// The tokens of one download share their nonces, and this work may have only some of those tokens.
	for _, tokens := range s.bySegment {
		for i, t := range tokens {
			tokens[i].Digests = slices.DeleteFunc(t.Digests, func(d document.Digest) bool { return disclosed[d.Nonce] })
		}
	}
	if len(spent) == 0 || s.write() != nil {
		return nil
	}
	return spent
}

// add puts new tokens in place of any that they overlap.
func (s *Tokens) add(fresh []token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range fresh {
		n := t.First / segment.Size
		others := slices.DeleteFunc(s.bySegment[n], func(old token) bool { return old.First < t.End && t.First < old.End })
		s.bySegment[n], s.hasNew = append(others, t), true
	}
}

// keepNew saves the tokens that were added.
func (s *Tokens) keepNew() {
	if s != nil && s.hasNew {
		_ = s.write() // without them, the next check downloads those documents again
	}
}

func (s *Tokens) write() error {
	if err := workdir.WriteJSON(s.Dir, workdir.TokensFile, tokensFile{tokensVersion, s.bySegment}, 0o600); err != nil {
		return err
	}
	return noteOriginal(s.Dir)
}
