package dense

import (
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/entry"
)

// signers has, for each holder, the keys that sign for it, the busiest first. All are ranks among the ids.
type signers struct {
	keys []int32
	// ends[h-1] is where the keys of holder h end.
	ends []int32
}

// maxSigners bounds an encoder's search of one holder's keys.
const maxSigners = 255

// of returns the keys of a holder, which may be 0.
func (s *signers) of(holder int) []int32 {
	switch holder {
	case 0:
		return nil
	case 1:
		return s.keys[:s.ends[0]]
	}
	return s.keys[s.ends[holder-2]:s.ends[holder-1]]
}

func (s *Survey) addSigners(holder entry.HolderID, signatures []entry.Signature) {
	for i := range signatures {
		key := signatures[i].Key[:]
		s.ids.add(key)
		s.scratch = append(append(s.scratch[:0], holder[:]...), key...)
		s.signers.add(s.scratch)
	}
}

// newSigners takes what addSigners counted.
func newSigners(found []*counted[struct{}], ids *table) (s signers) {
	lists := make([][]int32, ids.len())
	for _, item := range found {
		holder, key := ids.ranks[item.key[:idLength]], ids.ranks[item.key[idLength:]]
		if holder > 0 && key > 0 && len(lists[holder-1]) < maxSigners {
			lists[holder-1] = append(lists[holder-1], int32(key))
		}
	}
	for _, keys := range lists {
		s.keys = append(s.keys, keys...)
		s.ends = append(s.ends, int32(len(s.keys)))
	}
	return s
}

// signerLists writes them into a prelude.
func (w *writer) signerLists(s signers) {
	for i := range s.ends {
		keys := s.of(i + 1)
		w.number(partSigner, 0, uint64(len(keys)))
		for _, key := range keys {
			w.number(partSigner, 1, uint64(key-1))
		}
	}
}

func (r *reader) signerLists(ids int) (s signers) {
	for range ids {
		for range r.upTo(partSigner, 0, min(maxSigners, maxItems-len(s.keys))) {
			s.keys = append(s.keys, int32(r.rank(partSigner, 1, ids)))
		}
		s.ends = append(s.ends, int32(len(s.keys)))
	}
	return s
}

// Only the last byte of a signature compresses: it ends a number of 253 bits.
const randomBytes = 63

// The contexts of partRandom.
const (
	randomValue = iota
	randomLast
)

// A key's context in partSigner is how many keys its holder has, up to manyKeys. That of the count of signatures is the opcode.
const (
	manyKeys   = 8
	firstCount = manyKeys + 1
)

// signatures writes each key as one of the holder's, or else as any id.
func (e *encoder) signatures(code entry.Code, holder int, signatures []entry.Signature) {
	e.number(partSigner, firstCount+int(code), uint64(len(signatures)))
	keys := e.signers.of(holder)
	for i := range signatures {
		s := &signatures[i]
		own := slices.Index(keys, int32(e.ids.rank(s.Key[:]))) + 1
		if e.number(partSigner, min(len(keys), manyKeys), uint64(own)); own == 0 {
			e.pick(partID, 0, &e.ids, s.Key[:])
		}
		e.put(partRandom, randomValue, s.Value[:randomBytes])
		e.symbol(partRandom, randomLast, s.Value[randomBytes])
	}
}

func (d *decoder) signatures(b []byte, code entry.Code, holder int) []byte {
	const ed25519 = 1
	count := d.upTo(partSigner, firstCount+int(code), entry.MaxSignatures)
	b = binary.AppendUvarint(b, uint64(count))
	keys := d.signers.of(holder)
	for range count {
		var key []byte
		if own := d.upTo(partSigner, min(len(keys), manyKeys), len(keys)); own > 0 {
			key = d.ids.at(int(keys[own-1]))
		} else {
			key, _ = d.pick(partID, 0, &d.ids)
		}
		b = append(append(append(b, ed25519), key...), d.take(partRandom, randomValue, randomBytes)...)
		b = append(b, d.symbol(partRandom, randomLast))
	}
	return b
}
