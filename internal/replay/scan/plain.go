package scan

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// plain scans entries that are proven already, by parsing each.
type plain struct {
	hashes  multihash.Queue // owes the verifier some digests
	words   []byte
	numbers map[[stage.WordSize]byte]uint32
}

// scan completes the sorter's chunk, given its entries.
func (p *plain) scan(s *sorter, entries [][]byte) {
	if p.numbers == nil || len(p.numbers) > stage.ChunkSize {
		p.words = nil
		p.numbers = map[[stage.WordSize]byte]uint32{}
	}
	start := int(s.chunk.First % stage.ChunkSize)
	s.chunk.Gaps = stage.GapsIn(entries, s.chunk.First)
	for i, e := range entries {
		if e == nil {
			continue
		}
		place := start + i
		body := s.parse(uint16(place), e)
		if body != nil && !p.addTuple(s, uint16(place), body) {
			s.addWhole(uint16(place), body)
		}
		// A larger batch would be hardly quicker, and every scanner would keep the memory for it.
		if len(s.queued) >= stage.ChunkSize {
			p.verify(s)
		}
	}
	p.verify(s)
	s.chunk.Words = p.words
}

// addTuple adds the change in hand, if a tuple can stand for it.
func (p *plain) addTuple(s *sorter, place uint16, body []byte) bool {
	op, isRecord := s.change.Op.(*entry.RecordOp)
	if !isRecord || s.plan.Shards == 0 || op.Addresses != op.Name.Range || len(s.change.Signatures) != 1 {
		return false
	}
	signature := &s.change.Signatures[0]
	var word [stage.WordSize]byte
	copy(word[copy(word[:], op.Holder[:]):], signature.Key[:])
	record := segment.Record{
		Range: op.Name.Range, Stamp: s.change.Stamp, Word: p.numberOf(&word),
		FieldsLength: uint16(len(op.Fields)), Kind: op.Name.Kind, Action: op.Action,
	}
	var id entry.ID
	if s.mayVoid {
		id = entry.BodyID(body)
	}
	if !s.addTuple(place, &record, body, &id) {
		return false
	}
	if s.isFresh(place) {
		p.hashes.Add(s.queue(place, 0, 0, &signature.Key, &signature.Value), entry.ChangeDomain, body)
	}
	return true
}

func (p *plain) numberOf(word *[stage.WordSize]byte) uint32 {
	number, known := p.numbers[*word]
	if !known {
		number = uint32(len(p.numbers))
		p.numbers[*word] = number
		p.words = append(p.words, word[:]...)
	}
	return number
}

func (p *plain) verify(s *sorter) {
	p.hashes.Flush()
	if len(s.queued) > 0 {
		s.noteBad(s.verifier.Verify())
	}
}
