package dense

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A record's holder and name go as a place, a span and a start. The place gives the holder and
// a neighbourhood of its numbers, the span gives the kind and the size, and the start is any
// of the numbers there at which a range of that size may begin.

// startOf returns the 64 bits in which a range's first number nearly always lies.
func startOf(r number.Range) (start uint64, ok bool) {
	if r.Family == number.IPv6 {
		return r.First.Hi, r.First.Lo == 0
	}
	return r.First.Lo, true
}

// A span is the kind of a name, how many low bits of its start are 0 because it is a prefix, and its last number less its first.
type span [2 + 16]byte

func spanOf(name entry.Name) (s span) {
	size := name.Range.Span()
	s[0] = byte(name.Kind)
	if name.Range.IsPrefix() {
		s[1] = byte(bits.Len64(size.Lo))
		if name.Range.Family == number.IPv6 {
			s[1] = byte(bits.Len64(size.Hi))
		}
	}
	binary.BigEndian.PutUint64(s[2:], size.Hi)
	binary.BigEndian.PutUint64(s[10:], size.Lo)
	return s
}

func (s *span) zeros() int { return int(s[1]) }

// name undoes spanOf and startOf. The start is so round that adding the size carries nothing between the halves.
func (s *span) name(family number.Family, start uint64) entry.Name {
	first := number.Number{Lo: start}
	if family == number.IPv6 {
		first = number.Number{Hi: start}
	}
	last := number.Number{Hi: first.Hi + binary.BigEndian.Uint64(s[2:]), Lo: first.Lo + binary.BigEndian.Uint64(s[10:])}
	return entry.Name{Kind: entry.Kind(s[0]), Range: number.Range{Family: family, First: first, Last: last}}
}

func (e *encoder) span(context int, s span) (rank int) {
	return e.pick(partSpan, context, &e.spans, s[:])
}

func (d *decoder) span(context int) (s span, rank int) {
	b, rank := d.pick(partSpan, context, &d.spans)
	if copy(s[:], b); len(b) != len(s) {
		d.fail(errors.New("a span has the wrong length"))
	}
	return s, rank
}

// A spread is some starts: from low to high, with at least so many low bits 0.
type spread struct {
	low, high uint64
	zeros     uint8
}

func (s spread) with(start uint64) spread {
	return spread{min(s.low, start), max(s.high, start), min(s.zeros, uint8(bits.TrailingZeros64(start)))}
}

// A place is where one holder has records.
type place struct {
	spread
	family number.Family
	holder int32 // a rank among the ids
}

// spanContext sets apart the places of one record, which is mostly a holding's own.
func (p *place) spanContext() int {
	if p.low == p.high {
		return int(p.family&7)<<7 | int(p.zeros)
	}
	return int(p.family&7)<<7 | 127
}

// neighbourhood has room for a thousand small assignments: it is a /18 of IPv4, or a /38 of IPv6.
func neighbourhood(family number.Family, start uint64) uint64 {
	if family == number.IPv6 {
		return start >> 26
	}
	return start >> 14
}

// A placeKey finds a place among those that a prelude lists.
type placeKey struct {
	neighbourhood uint64
	holder        int32
	family        number.Family
}

// places are a prelude's, the busiest first. Their ranks count from 1, as a table's do.
type places struct {
	list  []place
	ranks map[placeKey]int
}

func (p *places) index() {
	p.ranks = make(map[placeKey]int, len(p.list))
	for i, at := range p.list {
		p.ranks[placeKey{neighbourhood(at.family, at.low), at.holder, at.family}] = i + 1
	}
}

// find returns the rank of the place that has a holder's range, or 0.
func (p *places) find(holder int, r number.Range) int {
	start, ok := startOf(r)
	rank := p.ranks[placeKey{neighbourhood(r.Family, start), int32(holder), r.Family}]
	if !ok || rank == 0 || p.list[rank-1].with(start) != p.list[rank-1].spread {
		return 0
	}
	return rank
}

func (s *Survey) addPlace(op *entry.RecordOp) {
	family := op.Name.Range.Family
	start, ok := startOf(op.Name.Range)
	if !ok || op.Addresses != op.Name.Range {
		return
	}
	span := spanOf(op.Name)
	s.spans.add(span[:])
	s.scratch = append(binary.BigEndian.AppendUint64(append(s.scratch[:0], byte(family)), neighbourhood(family, start)), op.Holder[:]...)
	item := s.places.add(s.scratch)
	if item.count == 1 {
		item.about = spread{start, start, 64}
	}
	item.about = item.about.with(start)
}

// newPlaces takes what addPlace counted.
func newPlaces(found []*counted[spread], ids *table) (p places) {
	for _, item := range sortPeers(found) {
		if holder := ids.ranks[item.key[len(item.key)-idLength:]]; holder > 0 {
			p.list = append(p.list, place{item.about, number.Family(item.key[0]), int32(holder)})
		}
	}
	return p
}

// placeList writes them into a prelude. Each is mostly near the one before.
func (w *writer) placeList(p places) {
	w.number(partHeader, 0, uint64(len(p.list)))
	var last uint64
	for _, at := range p.list {
		w.symbol(partPlace, 0, byte(at.family))
		w.number(partPlace, 1, uint64(at.holder-1))
		w.number(partPlace, 2, uint64(at.zeros))
		w.near(partPlace, 3, at.low>>at.zeros, last>>at.zeros)
		w.number(partPlace, 4, (at.high-at.low)>>at.zeros)
		last = at.low
	}
}

func (r *reader) placeList(ids int) (p places) {
	var at place
	for n := r.upTo(partHeader, 0, maxItems); n > 0 && r.err == nil; n-- {
		at.family = number.Family(r.symbol(partPlace, 0))
		at.holder = int32(r.rank(partPlace, 1, ids))
		at.zeros = uint8(r.upTo(partPlace, 2, 64))
		at.low = r.near(partPlace, 3, at.low>>at.zeros) << at.zeros
		at.high = at.low + r.number(partPlace, 4)<<at.zeros
		p.list = append(p.list, at)
	}
	return p
}

// rank reads one from 1 to most that was written less 1.
func (r *reader) rank(p part, context, most int) int {
	rank := r.upTo(p, context, most) + 1
	if rank > most {
		r.fail(errNumber)
	}
	return rank
}

// address writes a record's holder, name and addresses, and returns the holder's rank among the ids, or 0.
func (e *chunkEncoder) address(op *entry.RecordOp) (holder int) {
	holder = e.ids.rank(op.Holder[:])
	rank := e.places.find(holder, op.Name.Range)
	if op.Addresses != op.Name.Range {
		rank = 0
	}
	// A member's changes come in bursts.
	if rank == e.lastPlace {
		e.symbol(partPlace, 0, 1)
	} else {
		e.symbol(partPlace, 0, 0)
		e.number(partPlace, 1, uint64(rank))
	}
	if e.lastPlace = rank; rank == 0 {
		b := codec.AppendBool(op.Name.Append(append(e.scratch[:0], op.Holder[:]...)), op.Addresses != op.Name.Range)
		if op.Addresses != op.Name.Range {
			b = op.Addresses.Append(b)
		}
		e.scratch = b
		return e.blob(blobName, b, 0)
	}
	at, span := &e.places.list[rank-1], spanOf(op.Name)
	e.span(at.spanContext(), span)
	start, _ := startOf(op.Name.Range)
	zeros := max(int(at.zeros), span.zeros())
	e.even(partStart, start>>zeros-at.low>>zeros, at.high>>zeros-at.low>>zeros)
	return holder
}

func (d *chunkDecoder) address(b []byte) (_ []byte, holder int) {
	if d.symbol(partPlace, 0) == 0 {
		d.lastPlace = d.upTo(partPlace, 1, len(d.places.list))
	}
	if d.lastPlace == 0 {
		return d.blob(blobName, b, len(b))
	}
	at := &d.places.list[d.lastPlace-1]
	span, _ := d.span(at.spanContext())
	zeros := max(int(at.zeros), span.zeros())
	start := (at.low>>zeros + d.even(partStart, at.high>>zeros-at.low>>zeros)) << zeros
	b = append(b, d.ids.at(int(at.holder))...)
	return codec.AppendBool(span.name(at.family, start).Append(b), false), int(at.holder)
}
