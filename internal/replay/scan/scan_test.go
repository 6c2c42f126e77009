package scan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

const logChunks = 3

// A testLog has changes of many shapes, thinly among tiny entries so that signing is quick.
type testLog struct {
	entries [][]byte
	bad     []stage.BadSignature
	changes []rules.Void
}

var someLog = sync.OnceValue(func() (l testLog) {
	l.entries = logtest.Tiny(0, 0, logChunks*stage.ChunkSize+100)
	random := rand.New(rand.NewPCG(1, 2))
	var keys [20]*sig.PrivateKey
	for i := range keys {
		keys[i] = sig.KeyFromSeed([32]byte{byte(i)})
	}
	index := 0
	for _, b := range logtest.Mixed(1, 6000) {
		index += 1 + random.IntN(2)*random.IntN(120)
		l.entries[index] = b
		c, err := entry.ParseChange(b)
		if err != nil {
			continue
		}
		c.Context = entry.Hash{byte(random.IntN(40) / 39)}
		c.Stamp.Seen = uint64(index) + 5 - uint64(random.IntN(200))
		for n := range c.Signatures {
			key := keys[random.IntN(len(keys))]
			c.Signatures[n] = entry.Signature{Key: key.Public(), Value: key.Sign(c.ID())}
			// After a clean first chunk the verifier defers, so a bad signature shows only as the span settles.
			if index >= stage.ChunkSize && random.IntN(400) == 0 {
				c.Signatures[n].Value = key.Sign(entry.ID{})
				l.bad = append(l.bad, stage.BadSignature{Index: uint64(index), N: n})
			}
		}
		l.entries[index], l.changes = c.Bytes(), append(l.changes, rules.Void{Index: uint64(index), ID: c.ID()})
	}
	return l
})

// copies is a stage.Stored. It offers each chunk's copies in turn.
type copies struct {
	packed [][]*segment.Packed
	roots  []merkle.Hash
	// once withdraws a chunk when it has been accepted.
	once bool
}

func store(t testing.TB, entries [][]byte) *copies {
	dir, s := t.TempDir(), new(copies)
	w, err := segment.NewWriter(dir, 0)
	logtest.Must(t, err)
	for chunk := range len(entries) / stage.ChunkSize {
		part := entries[chunk*stage.ChunkSize:][:stage.ChunkSize]
		_, err := w.Add(uint64(chunk), part, nil)
		logtest.Must(t, err)
		s.roots = append(s.roots, logtest.Root(part))
	}
	logtest.Must(t, w.Commit())
	for chunk, root := range s.roots {
		p := new(segment.Packed)
		logtest.Must(t, segment.NewDir(dir).Pack(uint64(chunk), root, p))
		s.packed = append(s.packed, []*segment.Packed{p})
	}
	return s
}

func (*copies) Expect(context.Context, uint64, uint64) {}

func (s *copies) Offer(_ context.Context, chunk uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	proven := slices.ContainsFunc(s.packed[chunk], func(p *segment.Packed) bool { return prove(p, entry.Hash(s.roots[chunk])) })
	if proven && s.once {
		s.packed[chunk] = nil
	}
	return proven
}

// collector is a Sink that has room for so many chunks at once.
type collector struct {
	t          testing.TB
	room, held int
	chunks     []*stage.Chunk
}

func (c *collector) HasRoom(uint64) bool { return c.held < c.room }
func (*collector) Filled(*stage.Chunk)   {}

func (c *collector) Take(context.Context, uint64) (*stage.Chunk, error) {
	if c.held == c.room {
		c.t.Fatal("the scanner waits for room that only it can make")
	}
	c.held++
	return new(stage.Chunk), nil
}

func (c *collector) AwaitTurn(_ context.Context, chunk *stage.Chunk) {
	if n := len(c.chunks); n > 0 && c.chunks[n-1].End != chunk.First || n == 0 && chunk.First >= stage.ChunkSize {
		c.t.Fatal("the scanner waits for a chunk that it holds")
	}
}

func (c *collector) Put(chunk *stage.Chunk) { c.held, c.chunks = c.held-1, append(c.chunks, chunk) }

// A result is a chunk with its record changes spelled out, since words' numbers are arbitrary.
type result struct {
	stage.Chunk
	shards [][]spelled
}

type spelled struct {
	stage.Entry
	isTuple bool
}

func spell(c *stage.Chunk, b stage.Batch) (list []spelled) {
	for _, tuple := range b.Tuples {
		e := spelled{isTuple: tuple.Shape != stage.NoShape}
		if e.isTuple {
			word := c.Words[int(tuple.Word)*stage.WordSize:][:stage.WordSize]
			op := &entry.RecordOp{Action: tuple.Action, Holder: entry.HolderID(word), Fields: b.Fields[:tuple.Length]}
			tuple.Shape.Restore(tuple.Name, &op.Addresses)
			op.Name, b.Fields = entry.Name{Kind: tuple.Kind, Range: op.Addresses}, b.Fields[tuple.Length:]
			change := entry.Change{Context: c.Context, Stamp: entry.Stamp{Seen: c.Index(tuple.Place) - uint64(tuple.Age), Seq: tuple.Seq}, Op: op}
			e.Entry = stage.Entry{Place: tuple.Place, IsChange: true, ID: change.ID(), Bytes: change.Bytes(), Keys: word[32:]}
			// A segment gives no form, and so no word, to a change with so many fields. It stays whole.
			e.isTuple = len(op.Fields.Map()) <= 16
		} else {
			b.Whole = b.Whole.Cut(&e.Entry)
		}
		list = append(list, e)
	}
	return list
}

// scanAll also returns the chunks that it took from the Reader.
func scanAll(t *testing.T, s Scanner, entries [][]byte, from uint64, room int) (results []result, read []uint64) {
	t.Helper()
	s.NewReader = func() stage.Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			stage.AwaitTurn(ctx)
			read = append(read, first/stage.ChunkSize)
			return entries[first : first+count], nil
		}
	}
	sink := &collector{t: t, room: room}
	logtest.Must(t, s.Span(t.Context(), from, uint64(len(entries)), sink))
	for _, c := range sink.chunks {
		r := result{Chunk: *c}
		for _, b := range c.Records {
			r.shards = append(r.shards, spell(c, b))
		}
		r.Records, r.Words, r.Bad = nil, nil, append([]stage.BadSignature{}, c.Bad...)
		// Whether an empty list is nil depends on the chunk before.
		r.Ordered = append(stage.Entries{}, c.Ordered...)
		r.Documents = append([]stage.Document{}, c.Documents...)
		r.Routines = stage.Routines{List: append([]stage.Routine{}, c.Routines.List...), Names: append([]sig.PublicKey{}, c.Routines.Names...)}
		results = append(results, r)
	}
	return results, read
}

func newPlan(shards int) *stage.Plan {
	return (&stage.Plan{Size: 1 << 40, Ruled: make([]rules.Epoch, 1), Shards: shards, Seed: [2]uint64{3, 5}}).Prepare()
}

// checkAgainstPlain returns the chunks that s took from the Reader.
func checkAgainstPlain(t *testing.T, s Scanner, l testLog, from uint64, room int) (read []uint64) {
	t.Helper()
	got, read := scanAll(t, s, l.entries, from, room)
	want, _ := scanAll(t, Scanner{Plan: s.Plan, Checked: s.Checked}, l.entries, from, room)
	if !reflect.DeepEqual(got, want) {
		t.Error("the chunks differ from those of the plain scan")
	}
	var bad []stage.BadSignature
	for _, c := range got {
		bad = append(bad, c.Bad...)
		for _, e := range slices.Concat(c.shards...) {
			change, err := entry.ParseChange(l.entries[c.Index(e.Place)])
			logtest.Must(t, err)
			if e.ID != change.ID() || e.isTuple && s.Plan.Voids(e.ID) {
				t.Fatalf("entry %d became another change, or lost the ID that a ruling names", c.Index(e.Place))
			}
		}
	}
	size := uint64(len(l.entries))
	if want := (stage.Checked{Size: size, Bad: l.bad}).Within(from, size); !slices.Equal(bad, want) {
		t.Errorf("the bad signatures are %v, not %v", bad, want)
	}
	return read
}

func TestStoredChunksScanAsParsedOnesDo(t *testing.T) {
	testenv.Slow(t)
	l := someLog()
	stored := store(t, l.entries)
	withSeals, voiding := newPlan(2), newPlan(3)
	withSeals.Seals = true
	voiding.Ruled[0].Index = voiding.Size
	voiding.Ruled[0].Ruling.Void = l.changes[1000:3000]
	voiding.Prepare()
	for name, plan := range map[string]*stage.Plan{"shards": newPlan(5), "no shards": newPlan(0), "seals": withSeals, "voiding": voiding} {
		for _, size := range []uint64{0, stage.ChunkSize*2 + 30000} {
			t.Run(fmt.Sprint(name, " checked to ", size), func(t *testing.T) {
				s := Scanner{Plan: plan, Stored: stored, Checked: stage.Checked{Size: size, Bad: l.bad}}
				if read := checkAgainstPlain(t, s, l, 0, 16); !slices.Equal(read, []uint64{logChunks}) {
					t.Errorf("chunks %v were read, and not only the partial one", read)
				}
			})
		}
	}
	t.Run("from a source that is gone when a chunk is needed again", func(t *testing.T) {
		stored.once = true
		defer func(all [][]*segment.Packed) { stored.packed, stored.once = all, false }(slices.Clone(stored.packed))
		if read := checkAgainstPlain(t, Scanner{Plan: newPlan(2), Stored: stored}, l, 0, 16); len(read) < 2 {
			t.Errorf("only chunks %v were read", read)
		}
	})
	t.Run("from inside a chunk, with little room", func(t *testing.T) {
		checkAgainstPlain(t, Scanner{Plan: newPlan(2), Stored: stored}, l, 777, 1)
	})
}

func TestAFalseCopyLeavesNoTrace(t *testing.T) {
	l := someLog()
	// The forgery decodes to the end, with other changes and bad signatures of its own.
	forged := slices.Clone(l.entries)
	for i, b := range logtest.Mixed(2, 600) {
		forged[i*300] = b
	}
	stored, other := store(t, l.entries), store(t, forged)
	for chunk, list := range stored.packed {
		p := list[0]
		p.Hints = p.Blocks
		short := &segment.Packed{Words: p.Words, Blocks: p.Blocks[:len(p.Blocks)/2]}
		stored.packed[chunk] = []*segment.Packed{other.packed[chunk][0], short, {Blocks: p.Blocks}, {}, p}
	}
	stored.packed[1] = stored.packed[1][:4]
	read := checkAgainstPlain(t, Scanner{Plan: newPlan(3), Stored: stored}, l, 0, 16)
	if !slices.Equal(read, []uint64{1, logChunks}) {
		t.Errorf("chunks %v were read", read)
	}
}

func TestAStampTooOldForATupleIsKeptWhole(t *testing.T) {
	const index = 1 << 33
	op := &entry.RecordOp{Action: entry.CodeDeleteRecord, Name: entry.Name{Range: number.IPv4.All()}, Addresses: number.IPv4.All()}
	for seen, fits := range map[uint64]bool{index - 1<<32: false, index - 1<<32 + 1: true, index: true, index + 1: false} {
		change := entry.Change{Stamp: entry.Stamp{Seen: seen}, Op: op, Signatures: make([]entry.Signature, 1)}
		var s sorter
		c := &stage.Chunk{First: index, End: index + 1}
		s.begin(&Scanner{Plan: newPlan(1)}, c)
		new(plain).scan(&s, [][]byte{change.Bytes()})
		if got := spell(c, c.Records[0])[0]; got.ID != change.ID() || got.isTuple != fits {
			t.Errorf("a change that saw %d became %+v", seen, got)
		}
	}
}

func TestAFloodIsLeftToTheReaderWhichTakesItsTurn(t *testing.T) {
	key := sig.KeyFromSeed([32]byte{})
	crowded := entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: entry.Hash{1}}}
	crowded.Sign(key)
	crowded.Signatures = slices.Repeat(crowded.Signatures, entry.MaxSignatures)
	random := rand.NewChaCha8([32]byte{})
	long := func() []byte { // stored in a sixteenth of its size
		b := make([]byte, entry.MaxSize)
		_, _ = random.Read(b[1:4096])
		return b
	}
	for name, flood := range map[string]struct {
		entry func() []byte
		every int
	}{"bytes": {long, 60}, "signatures": {crowded.Bytes, 30}} {
		entries := logtest.Tiny(0, 0, stage.ChunkSize)
		for i := 0; i < len(entries); i += flood.every {
			entries[i] = flood.entry()
		}
		if _, read := scanAll(t, Scanner{Plan: newPlan(2), Stored: store(t, entries)}, entries, 0, 16); len(read) != 1 {
			t.Errorf("a flood of %s was held in memory before it was proven", name)
		}
	}
}
