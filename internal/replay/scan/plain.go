package scan

import (
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/batch"
	"meridian.example/cadastre/internal/replay/stage"
)

// plain scans entries that are proven already, by parsing each.
type plain struct {
	verifier *batch.Verifier
	// queued are the signatures in the verifier.
	queued  []stage.BadSignature
	decoder entry.Decoder
	change  entry.Change

	words   []byte
	numbers map[[stage.WordSize]byte]uint32
}

// scan completes c, given all the entries of its chunk of the log.
func (p *plain) scan(plan *stage.Plan, checked stage.Checked, c *stage.Chunk, entries [][]byte) {
	if p.numbers == nil || len(p.numbers) > stage.ChunkSize {
		p.words, p.numbers = nil, map[[stage.WordSize]byte]uint32{}
	}
	c.Bad = append(c.Bad, checked.Within(c.First, c.End)...)
	for place := c.First % stage.ChunkSize; place < uint64(len(entries)); place++ {
		if b := entries[place]; b != nil {
			p.add(plan, c, uint16(place), b, c.Index(uint16(place)) >= checked.Size)
		}
	}
	p.verify(c)
	c.Words = p.words
}

func (p *plain) add(plan *stage.Plan, c *stage.Chunk, place uint16, b []byte, fresh bool) {
	body, ok := p.decode(b)
	if !ok {
		_, _, part := entry.ParseEpochPart(b)
		_, seal := entry.ParseSeal(b)
		if !part && (!seal || plan.Seals) {
			c.Ordered = c.Ordered.AddOther(place, b)
		}
		return
	}
	index := c.Index(place)
	c.Changes, c.LastChange = c.Changes+1, index
	op, isRecord := p.change.Op.(*entry.RecordOp)
	if isRecord && plan.Shards > 0 && p.addTuple(plan, c, place, op, body) {
		if fresh {
			p.queue(c, index, nil, body)
		}
		return
	}
	id, list := entry.BodyID(body), &c.Ordered
	if isRecord && plan.Shards > 0 {
		shard := &c.Records[plan.ShardOfRange(op.Name.Range)]
		shard.Tuples, list = append(shard.Tuples, stage.Tuple{Place: place}), &shard.Whole
	}
	*list = list.AddChange(place, &id, body, len(p.change.Signatures))
	for i := range p.change.Signatures {
		*list = append(*list, p.change.Signatures[i].Key[:]...)
	}
	if fresh {
		p.queue(c, index, &id, body)
		for _, document := range p.change.Documents() {
			c.Documents = append(c.Documents, stage.Document{Index: index, Attachment: document})
		}
	}
}

func (p *plain) decode(b []byte) (body []byte, ok bool) {
	if entry.TypeOf(b) != entry.TypeChange {
		return nil, false // without the cost of an error
	}
	body, err := p.decoder.Decode(b, &p.change)
	return body, err == nil
}

// addTuple adds the record change in hand, if a tuple can stand for it.
func (p *plain) addTuple(plan *stage.Plan, c *stage.Chunk, place uint16, op *entry.RecordOp, body []byte) bool {
	change, index := &p.change, c.Index(place)
	shape, name := stage.ShapeOf(&op.Name.Range)
	if shape == stage.NoShape || op.Addresses != op.Name.Range || len(change.Signatures) != 1 || change.Context != c.Context {
		return false
	}
	age := index - change.Stamp.Seen
	if change.Stamp.Seen > index || age > math.MaxUint32 || plan.MayVoid(index) && plan.Voids(entry.BodyID(body)) {
		return false
	}
	var word [stage.WordSize]byte
	copy(word[copy(word[:], op.Holder[:]):], change.Signatures[0].Key[:])
	number, known := p.numbers[word]
	if !known {
		number = uint32(len(p.numbers))
		p.numbers[word], p.words = number, append(p.words, word[:]...)
	}
	shard := &c.Records[plan.ShardOf(shape, name)]
	shard.Fields = append(shard.Fields, op.Fields...)
	shard.Tuples = append(shard.Tuples, stage.Tuple{
		Name: name, Seq: change.Stamp.Seq, Age: uint32(age), Word: number, Place: place,
		Length: uint16(len(op.Fields)), Shape: shape, Kind: op.Name.Kind, Action: op.Action,
	})
	return true
}

// queue gives the verifier the signatures of the change in hand. Without an id, the
// verifier hashes the body together with many others.
func (p *plain) queue(c *stage.Chunk, index uint64, id *entry.ID, body []byte) {
	if p.verifier == nil {
		p.verifier = batch.New()
	}
	// A larger batch would be hardly quicker, and every scanner would keep the memory for it.
	if len(p.queued)+len(p.change.Signatures) > stage.ChunkSize {
		p.verify(c)
	}
	for n := range p.change.Signatures {
		if s := &p.change.Signatures[n]; id != nil {
			p.verifier.Add(&s.Key, (*[32]byte)(id), &s.Value)
		} else {
			p.verifier.AddMessage(&s.Key, entry.ChangeDomain, body, &s.Value)
		}
		p.queued = append(p.queued, stage.BadSignature{Index: index, N: n})
	}
}

// verify notes the bad ones among the signatures queued since it was last called.
func (p *plain) verify(c *stage.Chunk) {
	if len(p.queued) == 0 {
		return
	}
	for _, position := range p.verifier.Verify() {
		c.Bad = append(c.Bad, p.queued[position])
	}
	p.queued = p.queued[:0]
}
