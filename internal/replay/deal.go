package replay

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
)

// Survey is what dealing a chunk learned of it.
type Survey struct {
	Bad        []BadSignature
	Needed     []Document
	Changes    uint64
	LastChange uint64
}

// Hand is some of a chunk's entries: each is its place in the chunk and its
// length, as varints, and its bytes.
type Hand []byte

// Add appends the entry at place.
func (h Hand) Add(place int, b []byte) Hand {
	return codec.AppendBytes(binary.AppendUvarint(h, uint64(place)), b)
}

// Spread puts the hand's entries in their places, and nil in the others.
func (h Hand) Spread(entries [][]byte) error {
	clear(entries)
	r := codec.NewReader(h)
	for r.Len() > 0 {
		if place, b := r.Uint(), r.Bytes(); place < uint64(len(entries)) {
			entries[place] = b
		} else {
			r.Fail(errors.New("an entry lies beyond its chunk"))
		}
	}
	return r.Finish()
}

// shareOf is which of n shares has the records of a covering prefix, the same on every machine.
func shareOf(prefix *recordKey, n int) int {
	var h uint64
	for _, word := range prefix {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return int(h >> 32 * uint64(n) >> 32)
}

// Dealer checks chunks and deals them out. Keep one for each goroutine. The zero value is ready.
type Dealer struct {
	checker
	cards []card
}

type card struct {
	place int32
	// share is everyShare for what all must see.
	share      int16
	signatures int16
}

const everyShare = -1

// Deal appends each record change to the hand of its share, and whatever else
// can matter to every hand. A change is dealt without its bad signatures and
// with its good ones zeroed, so a hand is checked already, and compresses well.
// If checked is set, bad is the chunk's bad signatures.
func (d *Dealer) Deal(first uint64, entries [][]byte, checked bool, bad []BadSignature, hands []Hand) Survey {
	s := Survey{Bad: bad}
	d.cards = d.cards[:0]
	for place, b := range entries {
		index, c := first+uint64(place), card{place: int32(place), share: everyShare}
		if _, ok := d.decode(index, b, !checked, false); ok {
			s.Changes, s.LastChange, c.signatures = s.Changes+1, index, int16(len(d.change.Signatures))
			if op, ok := d.change.Op.(*entry.RecordOp); ok {
				c.share = int16(shareOf(new(prefixOf(&op.Name)), len(hands)))
			}
			s.Needed = appendNeeded(s.Needed, index, &d.change)
		} else if _, seal := entry.ParseSeal(b); seal || b == nil {
			continue
		}
		d.cards = append(d.cards, c)
	}
	s.Bad = d.finish(s.Bad)
	bad = s.Bad
	for _, c := range d.cards {
		b, signatures := entries[c.place], int(c.signatures)
		if n := leading(bad, first+uint64(c.place)); n > 0 {
			b, signatures, bad = without(b, bad[:n]), signatures-n, bad[n:]
		}
		for share := range hands {
			if c.share == everyShare || int(c.share) == share {
				hands[share] = hands[share].Add(int(c.place), b)
				entry.ZeroSignatures(hands[share], signatures)
			}
		}
	}
	return s
}

// leading counts the bad signatures at the front of the list that belong to index.
func leading(bad []BadSignature, index uint64) (n int) {
	for n < len(bad) && bad[n].Index == index {
		n++
	}
	return n
}

// without is the well-formed change b, less some signatures.
func without(b []byte, bad []BadSignature) []byte {
	c, _ := entry.ParseChange(b)
	for _, s := range slices.Backward(bad) {
		c.Signatures = slices.Delete(c.Signatures, s.N, s.N+1)
	}
	return c.Bytes()
}
