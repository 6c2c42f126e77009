package documents

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
)

const (
	// sliceEntries is the grain of tokens. Documents come in no set order, so each slice is summed apart.
	sliceEntries = 1 << 12
	// tokenBytes of documents end a token, so that a node can hash them well within the time for a reply.
	tokenBytes = 32 << 20
	// maxLacking keeps a flood of forgeries, whose documents never existed, out of the tokens' file.
	maxLacking = 1 << 12
)

// A tokenMaker sums documents as they are downloaded. It is not safe for concurrent use.
type tokenMaker struct {
	// count is how many of each token's digests are worked out.
	count  int
	empty  digests
	slices map[uint64]*summed
}

type digests [digestsPerToken]document.Digest

type summed struct {
	digests digests
	bytes   int
}

func newTokenMaker(count int) *tokenMaker {
	m := &tokenMaker{count: count, slices: map[uint64]*summed{}}
	for i := range m.empty {
		_, _ = rand.Read(m.empty[i].Nonce[:]) // it never fails
	}
	return m
}

func (m *tokenMaker) add(k document.Key, data []byte) {
	s := m.slices[k.Index/sliceEntries]
	if s == nil {
		s = &summed{digests: m.empty}
		m.slices[k.Index/sliceEntries] = s
	}
	s.bytes += len(data)
	for i := range m.count {
		s.digests[i].Add(k, data)
	}
}

// tokens returns those of the download. The keys are all that the log names in their range, and before and
// after say which of them had been found at its start and its end. A slice with any found before gets no token.
func (m *tokenMaker) tokens(keys []document.Key, before, after []bool) (made []token) {
	var start, end, bytes int
	for first := 0; first < len(keys); first = end {
		slice := keys[first].Index / sliceEntries
		end = firstFrom(keys, (slice+1)*sliceEntries)
		if slices.Contains(before[first:end], true) {
			made, start, bytes = m.appendToken(made, keys[start:first], after[start:first]), end, 0
			continue
		}
		if s := m.slices[slice]; s != nil {
			bytes += s.bytes
		}
		if bytes >= tokenBytes || end == len(keys) {
			made, start, bytes = m.appendToken(made, keys[start:end], after[start:end]), end, 0
		}
	}
	return made
}

// appendToken adds the token for the keys of some whole slices, if it is worth having.
func (m *tokenMaker) appendToken(made []token, keys []document.Key, found []bool) []token {
	var held, lacking []int
	for i := range keys {
		if found[i] {
			held = append(held, i)
		} else {
			lacking = append(lacking, i)
		}
	}
	if len(held) == 0 || len(lacking) > maxLacking {
		return made
	}
	span, total := stitch.Span{First: keys[0].Index, End: keys[len(keys)-1].Index + 1}, m.empty
	for slice := span.First / sliceEntries; slice*sliceEntries < span.End; slice++ {
		if s := m.slices[slice]; s != nil {
			for i := range total {
				subtle.XORBytes(total[i].Sum[:], total[i].Sum[:], s.digests[i].Sum[:])
			}
		}
	}
	return append(made, token{Span: span, Lacking: lacking, Keys: hashKeys(keys, held), Digests: total[:m.count]})
}
