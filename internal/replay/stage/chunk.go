package stage

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// ChunkSize is how many entries pass between stages at once.
const ChunkSize = segment.ChunkSize

// A Chunk is the scan of the entries from First up to End, which lie in one chunk
// of the log. Of its source's memory it shares only Words.
type Chunk struct {
	First, End uint64
	// Changes counts the well-formed changes, and LastChange is the index of the last.
	Changes, LastChange uint64
	// FirstChange is the index of the first.
	FirstChange uint64
	Seals       []Seal
	// Leading counts the Ordered entries that come before every well-formed change.
	Leading int
	// Bad is the signatures that do not hold, in order.
	Bad []BadSignature
	// Gaps are the entries that the scan went without.
	Gaps Gaps
	// Documents are those that changes name, valid or not, unless their signatures were known.
	Documents []Document
	// Named has, in order, the holders for which each entry counts, as in bases.Names, but for those of
	// the tuples with a Shape. It is empty unless the scan was asked for it, and never crosses a network.
	Named []Named

	// Ordered and Routines are, between them, every entry but holes, epoch parts, seals and
	// record changes (see Plan). A plan with no shards has no Routines.
	Ordered  Entries
	Routines Routines
	// Records has the record changes of each shard.
	Records []Batch
	// Context is that of every routine, and of every tuple with a Shape.
	Context entry.Hash
	// Words is a holder and a key, of WordSize together, for each Tuple.Word. They are
	// never written again, so a shard remembers its lookups while they start at one address.
	Words []byte
}

// A Seal is the root that the entry at Index states.
type Seal struct {
	Index uint64
	Root  [32]byte
}

// Named is a holder that the entry at a place names.
type Named struct {
	Place  uint16
	Holder entry.HolderID
}

const namedSize = 34

// NamedAt returns the part of Named for the entry at index.
func (c *Chunk) NamedAt(index uint64) []Named {
	from := func(index uint64) int {
		return sort.Search(len(c.Named), func(i int) bool { return c.Index(c.Named[i].Place) >= index })
	}
	return c.Named[from(index):from(index+1)]
}

// NoteChange counts the next well-formed change.
func (c *Chunk) NoteChange(index uint64) {
	if c.Changes == 0 {
		c.FirstChange = index
	}
	c.Changes, c.LastChange = c.Changes+1, index
}

// WordSize is the length of one of a Chunk's words.
const WordSize = len(entry.HolderID{}) + len(sig.PublicKey{})

// Reset empties c for the entries from first up to end, and keeps its memory.
func (c *Chunk) Reset(p *Plan, first, end uint64) {
	*c = Chunk{
		First: first, End: end, Context: p.ContextAt(end - 1),
		Seals: c.Seals[:0], Bad: c.Bad[:0], Documents: c.Documents[:0], Named: c.Named[:0], Ordered: c.Ordered[:0], Records: slices.Grow(c.Records[:0], p.Shards)[:p.Shards],
		Routines: Routines{c.Routines.List[:0], c.Routines.Names[:0]},
	}
	for i, b := range c.Records {
		c.Records[i] = Batch{Tuples: b.Tuples[:0], Fields: b.Fields[:0], Whole: b.Whole[:0]}
	}
}

// Memory is about how many bytes c holds.
func (c *Chunk) Memory() int {
	size := cap(c.Ordered) + namedSize*cap(c.Named) + c.Routines.Memory()
	for i := range c.Records {
		b := &c.Records[i]
		size += tupleSize*cap(b.Tuples) + cap(b.Fields) + cap(b.Whole)
	}
	return size
}

// MemoryInFlight is Memory with what the later stages add. The holdings parse the
// ordered entries, and make tasks and effects of the routines.
func (c *Chunk) MemoryInFlight() int {
	const parsed, eachRoutine = 3, 160
	return c.Memory() + parsed*len(c.Ordered) + eachRoutine*len(c.Routines.List)
}

// A Batch is one shard's record changes in a chunk.
type Batch struct {
	// Tuples has one for each change, in order.
	Tuples []Tuple
	// Fields has, in turn, the entry.Fields of each tuple with a Shape.
	Fields []byte
	// Whole has, in turn, each other change, and the ImportedRecords of each import chunk.
	Whole Entries
}

// A Tuple with a Shape is a change to all of a record, with one signature and the
// chunk's Context, whose Age fits, and which no ruling Voids. Of any other record
// change it has only the Place.
type Tuple struct {
	Name uint64
	Seq  uint64
	// Age is its index less its stamp's Seen.
	Age uint32
	// Word is the number of its holder and signer.
	Word uint32
	// Place is its index less that of the first entry in its chunk of the log.
	Place uint16
	// Length is that of its fields.
	Length uint16
	Shape  Shape
	Kind   entry.Kind
	Action entry.Code
}

const tupleSize = 32

// Entries is a list of Entry.
type Entries []byte

// An Entry is an entry of the log, less any signatures' values.
type Entry struct {
	// Place is as in a Tuple.
	Place                  uint16
	IsChange, IsImportLink bool
	// ID is that of either.
	ID entry.ID
	// Bytes is all of an entry that is no well-formed change. Otherwise it is the
	// change as if it had no signatures.
	Bytes []byte
	// Keys has the key of each signature, good or bad.
	Keys []byte
}

// importLink is in the place of a change's count of signatures, plus one.
const importLink = 255

// AddOther adds an entry that is no well-formed change.
func (list Entries) AddOther(place uint16, b []byte) Entries {
	return codec.AppendBytes(append(binary.LittleEndian.AppendUint16(list, place), 0), b)
}

// AddChange adds a change with so many signatures. The caller then appends the key of each.
func (list Entries) AddChange(place uint16, id *entry.ID, body []byte, signatures int) Entries {
	list = append(binary.LittleEndian.AppendUint16(list, place), byte(1+signatures))
	list = binary.AppendUvarint(append(list, id[:]...), uint64(len(body)+1))
	return append(append(list, body...), 0)
}

// Cut reads the first entry into e, which aliases the list, and returns the rest.
func (list Entries) Cut(e *Entry) Entries {
	e.Place, e.IsImportLink = binary.LittleEndian.Uint16(list), list[2] == importLink
	e.IsChange = list[2] > 0 && !e.IsImportLink
	at, keys := 3, 0
	if e.IsChange {
		keys = int(list[2]-1) * len(sig.PublicKey{})
	}
	if list[2] > 0 {
		at += copy(e.ID[:], list[at:])
	}
	start, end := codec.BytesAt(list, at)
	e.Bytes, e.Keys = list[start:end:end], list[end:end+keys]
	return list[end+keys:]
}

// Index is that of the entry at a place in c.
func (c *Chunk) Index(place uint16) uint64 { return c.First&^(ChunkSize-1) + uint64(place) }

// AppendSigners appends to an empty list the distinct ones among keys whose
// signatures of the change at index hold.
func (c *Chunk) AppendSigners(signers []sig.PublicKey, index uint64, keys []byte) []sig.PublicKey {
	for n := 0; len(keys) > 0; n, keys = n+1, keys[len(sig.PublicKey{}):] {
		if !c.isBad(index, n) {
			signers = rules.AddSigner(signers, sig.PublicKey(keys))
		}
	}
	return signers
}

func (c *Chunk) isBad(index uint64, n int) bool {
	if len(c.Bad) == 0 {
		return false
	}
	_, bad := slices.BinarySearchFunc(c.Bad, BadSignature{index, n}, BadSignature.Compare)
	return bad
}

// HasBad reports whether the change at index has a bad signature.
func (c *Chunk) HasBad(index uint64) bool {
	return len(c.Bad) > 0 && len(Checked{c.End, c.Bad}.Within(index, index+1)) > 0
}

// Document is a document that the change at Index names.
type Document struct {
	Index uint64
	entry.Attachment
}

// BadSignature is the Nth signature, from 0, of the change at Index.
type BadSignature struct {
	Index uint64
	N     int
}

// Compare orders signatures as the log does.
func (a BadSignature) Compare(b BadSignature) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.N, b.N))
}

// Checked is what an earlier replay found: all the bad signatures of the first Size entries.
type Checked struct {
	Size uint64
	Bad  []BadSignature
}

// Within returns those from index first up to end.
func (c Checked) Within(first, end uint64) []BadSignature {
	from, _ := slices.BinarySearchFunc(c.Bad, BadSignature{Index: first}, BadSignature.Compare)
	to, _ := slices.BinarySearchFunc(c.Bad, BadSignature{Index: max(first, min(end, c.Size))}, BadSignature.Compare)
	return c.Bad[from:to:to]
}

// Cut yields the stretches into which the multiples of size divide the entries from first up to end.
func Cut(first, end, size uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(first, end uint64) bool) {
		for at := first; at < end; at += size - at%size {
			if !yield(at, min(end, at+size-at%size)) {
				return
			}
		}
	}
}
