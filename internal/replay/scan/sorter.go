package scan

import (
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// A sorter puts each entry of a chunk where it belongs, and queues its signatures.
// Both ways to scan go through it.
type sorter struct {
	plan    *stage.Plan
	checked stage.Checked
	chunk   *stage.Chunk
	// mayVoid says that a ruling could name a change of the chunk.
	mayVoid bool
	// names is as in Scanner, and holders is memory for that.
	names   bool
	holders []entry.HolderID
	sizes   sizes

	verifier *batch.Verifier
	// words is the start of the dictionary whose places, plus one, are the verifier's names for keys.
	words *byte
	// queued says where each signature in the verifier is from.
	queued    []queued
	decoder   entry.Decoder
	change    entry.Change
	documents []entry.Attachment
	// These are memory for an import chunk, and for each shard's part of it.
	items    []entry.Imported
	imported []stage.ImportedRecords
}

// queued is the nth signature of the change at a place.
type queued struct{ place, n uint16 }

// begin empties c, and makes it the chunk in hand.
func (s *sorter) begin(of *Scanner, c *stage.Chunk) {
	plan, checked := of.Plan, of.Checked
	if s.verifier == nil {
		s.verifier = of.Verifiers.New()
		s.decoder.Reuse = true
	}
	c.Reset(plan, c.First, c.End)
	s.sizes.reserve(c)
	c.Bad = append(c.Bad, checked.Within(c.First, c.End)...)
	s.plan, s.checked, s.chunk, s.mayVoid = plan, checked, c, plan.MayVoid(c.End-1)
	s.names = of.Names
}

// isFresh reports whether the signatures at a place have yet to be checked.
func (s *sorter) isFresh(place uint16) bool { return s.chunk.Index(place) >= s.checked.Size }

// parse makes b the change in hand, and returns its body. If b is no well-formed
// change, it adds the entry and returns nil.
func (s *sorter) parse(place uint16, b []byte) (body []byte) {
	if entry.TypeOf(b) == entry.TypeChange && s.plan.Knows(s.chunk.Index(place), entry.CodeOf(b)) { // or else the error would cost more than the rest
		if body, err := s.decoder.Decode(b, &s.change); err == nil {
			return body
		}
	}
	_, _, part := entry.ParseEpochPart(b)
	root, seal := entry.ParseSeal(b)
	if seal && s.plan.Seals && s.plan.Shards > 0 {
		s.chunk.Seals = append(s.chunk.Seals, stage.Seal{Index: s.chunk.Index(place), Root: root})
	} else if !part && (!seal || s.plan.Seals) {
		if s.plan.Shards == 0 || entry.TypeOf(b) != entry.TypeImport || !s.addImport(place, b) {
			s.chunk.Ordered = s.roomFor(s.chunk.Ordered, place, len(b), 1).AddOther(place, b)
			s.nameImported(place, b)
		}
		if s.chunk.Changes == 0 {
			s.chunk.Leading++
		}
	}
	return nil
}

// addWhole adds the change in hand, and queues its signatures.
func (s *sorter) addWhole(place uint16, body []byte) {
	c, id := s.chunk, entry.BodyID(body)
	c.NoteChange(c.Index(place))
	s.nameParties(place, &id)
	isRoutine := s.plan.Shards > 0 && (!s.mayVoid || !s.plan.Voids(id)) && c.AddRoutine(s.plan, place, &s.change)
	if !isRoutine {
		s.list(place, &id, body)
	}
	if !s.isFresh(place) {
		return
	}
	for n := range s.change.Signatures {
		signature := &s.change.Signatures[n]
		*s.queue(place, n, 0, &signature.Key, &signature.Value) = id
	}
	s.documents = s.change.AppendDocuments(s.documents[:0])
	for _, document := range s.documents {
		c.Documents = append(c.Documents, stage.Document{Index: c.Index(place), Attachment: document})
	}
}

// list adds the change in hand to the entries of the stage that applies it.
func (s *sorter) list(place uint16, id *entry.ID, body []byte) {
	list := &s.chunk.Ordered
	if op, isRecord := s.change.Op.(*entry.RecordOp); isRecord && s.plan.Shards > 0 {
		shard := &s.chunk.Records[s.plan.ShardOfRange(op.Name.Range)]
		shard.Tuples = append(shard.Tuples, stage.Tuple{Place: place})
		list = &shard.Whole
	}
	*list = list.AddChange(place, id, body, len(s.change.Signatures))
	for i := range s.change.Signatures {
		*list = append(*list, s.change.Signatures[i].Key[:]...)
	}
}

// addTuple adds a change to all of a record with one signature, if a tuple can stand
// for it. It needs the id only if s.mayVoid, and leaves the signature to the caller.
func (s *sorter) addTuple(place uint16, r *segment.Record, body []byte, id *entry.ID) bool {
	c := s.chunk
	index := c.Index(place)
	shape, name := stage.ShapeOf(&r.Range)
	age := index - r.Stamp.Seen
	if shape == stage.NoShape || r.Stamp.Seen > index || age > math.MaxUint32 || !codec.Equal32(body[2:], c.Context[:]) {
		return false
	}
	if s.mayVoid && s.plan.MayVoid(index) && s.plan.Voids(*id) {
		return false
	}
	c.NoteChange(index)
	shard := &c.Records[s.plan.ShardOf(shape, name)]
	shard.Fields = append(shard.Fields, body[len(body)-int(r.FieldsLength):]...)
	shard.Tuples = append(shard.Tuples, stage.Tuple{})
	// Field by field: a processor stalls when it copies a struct that it has just written.
	t := &shard.Tuples[len(shard.Tuples)-1]
	t.Name = name
	t.Seq = r.Stamp.Seq
	t.Age = uint32(age)
	t.Word = r.Word
	t.Place = place
	t.Length = r.FieldsLength
	t.Shape = shape
	t.Kind = r.Kind
	t.Action = r.Action
	return true
}

// useWords takes the dictionary of the chunk in hand. Words never change, so those that start at one address are the same.
func (s *sorter) useWords(words []byte) {
	if len(words) > 0 && s.words != &words[0] {
		s.words = &words[0]
		s.verifier.ForgetNames()
	}
}

// queue gives the verifier a signature, and returns the place for its digest. name is as in batch.Verifier.NextNamed.
func (s *sorter) queue(place uint16, n int, name uint32, key *sig.PublicKey, value *sig.Signature) *[32]byte {
	s.queued = append(s.queued, queued{place, uint16(n)})
	return s.verifier.NextNamed(name, key, value)
}

// noteBad takes the positions that the verifier returned as it ended a batch.
func (s *sorter) noteBad(positions []int) {
	c := s.chunk
	for _, position := range positions {
		q := s.queued[position]
		c.Bad = append(c.Bad, stage.BadSignature{Index: c.Index(q.place), N: int(q.n)})
	}
	s.queued = s.queued[:0]
}
