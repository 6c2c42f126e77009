package watch

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"meridian.example/cadastre/verdict"
)

// maxTold is the bytes of verdicts in a position, which must fit in an argument of a command.
const maxTold = 24 << 10

// told is the verdicts that a watch and its earlier runs have reported, by entry. A verdict does
// not say which recovery first gave it, so nothing else shows which ones are news after a later ruling.
type told map[uint64]extent

// An extent stands for how much of a change was set aside: zero for all of it, or else a digest of the numbers.
type extent uint64

func extentOf(v *verdict.Verdict) extent {
	if !v.Partly() {
		return 0
	}
	var ranges []byte
	for _, r := range v.Skipped {
		ranges = r.Append(ranges)
	}
	digest := sha256.Sum256(ranges)
	return extent(binary.BigEndian.Uint64(digest[:]) | 1)
}

func (t told) note(e Event) {
	if e.Verdict != nil {
		t[e.Index] = extentOf(e.Verdict)
	}
}

func (t told) has(v *verdict.Verdict) bool {
	was, ok := t[v.Index]
	return ok && was == extentOf(v)
}

// format writes the entries newest first, each as its distance from the one before, with
// a bit that says whether an extent follows. It stops at about most bytes.
func (t told) format(most int) string {
	var b []byte
	var previous uint64
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(t))) {
		if len(b) >= most {
			break
		}
		distance := index
		if len(b) > 0 {
			distance = previous - index
		}
		if t[index] == 0 {
			b = binary.AppendUvarint(b, distance<<1)
		} else {
			b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, distance<<1|1), uint64(t[index]))
		}
		previous = index
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

var errBadTold = errors.New("what follows the position's @ cannot be read, so give it as the last watch printed it")

func parseTold(text string) (told, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errBadTold
	}
	t := told{}
	var index uint64
	for len(b) > 0 {
		word, n := binary.Uvarint(b)
		distance, partly := word>>1, word&1 == 1
		if n <= 0 || partly && len(b) < n+8 || len(t) > 0 && distance > index {
			return nil, errBadTold
		}
		if len(t) == 0 {
			index = distance
		} else {
			index -= distance
		}
		t[index], b = 0, b[n:]
		if partly {
			t[index], b = extent(binary.BigEndian.Uint64(b)), b[8:]
		}
	}
	return t, nil
}
