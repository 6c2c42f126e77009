package dense

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

func emptyPrelude() *Prelude { return must(ReadPrelude(new(Survey).Prelude())) }

// comesBack has a second copy of the prelude decode, as a reader's would.
func comesBack(t *testing.T, prelude []byte, first uint64, entries [][]byte, piece []byte) {
	t.Helper()
	sender, reader := must(ReadPrelude(prelude)), must(ReadPrelude(prelude))
	coded, err := sender.EncodeChunk(first, entries)
	if err != nil {
		t.Fatal(err)
	}
	if back, err := reader.DecodeChunk(first, len(entries), coded); err != nil || !sameEntries(back, entries) {
		t.Fatalf("the entries do not come back: %v", err)
	}
	if coded, err = sender.EncodePiece(piece); err != nil {
		t.Fatal(err)
	}
	if back, err := reader.DecodePiece(len(piece), coded); err != nil || !bytes.Equal(back, piece) {
		t.Fatalf("the piece does not come back: %v", err)
	}
}

func TestAnyInputComesBackUnderAnyPrelude(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newSample(seed, int(seed*seed)/2)
			// Samples whose seeds are 2 apart share their holders.
			for _, prelude := range [][]byte{x.prelude, newSample(seed+1, 50).prelude, newSample(seed+2, 300).prelude, new(Survey).Prelude()} {
				comesBack(t, prelude, x.first, x.entries, x.piece)
			}
		})
	}
}

func TestTheLongestEntriesComeBack(t *testing.T) {
	s := newSampler(1)
	c := entry.Change{Op: &entry.RecordOp{Action: entry.CodeEditRecord}, Signatures: make([]entry.Signature, entry.MaxSignatures)}
	op := c.Op.(*entry.RecordOp)
	op.Name.Range = s.numbers()
	op.Addresses = op.Name.Range
	for i := range 7 {
		op.Fields = op.Fields.With(fmt.Sprint("f", i), string(bytes.Repeat([]byte("a1 "), entry.MaxFieldValue/3)))
	}
	if err := c.Check(); err != nil {
		t.Fatal(err)
	}
	entries := [][]byte{c.Bytes(), c.Bytes(), s.bytes(entry.MaxSize), nil}
	var survey Survey
	survey.AddChunk(0, entries)
	comesBack(t, survey.Prelude(), 0, entries, bytes.Join(entries, nil))
}

func FuzzAnyInputComesBack(f *testing.F) {
	x := newSample(1, 200)
	for i, b := range x.entries[:30] {
		f.Add(b, x.piece[i*400:][:1500])
	}
	known := must(ReadPrelude(x.prelude))
	f.Fuzz(func(t *testing.T, b, piece []byte) {
		entries := [][]byte{b, b, entry.Seal(entry.Hash{}), b, b}
		var s Survey
		s.AddChunk(7, entries)
		s.AddPiece(piece)
		s.AddPiece(piece)
		comesBack(t, s.Prelude(), 7, entries, piece)
		// The encoders check their own work.
		must(known.EncodeChunk(7, entries))
		must(known.EncodePiece(piece))
	})
}

// Readers take a dense form only if two mirrors made the same bytes.
func TestTheSameInputGivesTheSameBytes(t *testing.T) {
	x := newSample(3, 2000)
	if !bytes.Equal(x.prelude, newSample(3, 2000).prelude) {
		t.Fatal("two preludes differ")
	}
	p := must(ReadPrelude(x.prelude))
	var coded [4][]byte
	var all sync.WaitGroup
	for i := range coded {
		all.Go(func() { coded[i] = append(must(p.EncodeChunk(x.first, x.entries)), must(p.EncodePiece(x.piece))...) })
	}
	all.Wait()
	if len(slices.CompactFunc(coded[:], bytes.Equal)) != 1 {
		t.Error("encoders that ran at once differ")
	}
}

func TestAFullTallyKeepsWhatIsCommon(t *testing.T) {
	var tally stringTally
	for i := range 3 * maxWeight / (itemWeight + maxItem) {
		if tally.add(fmt.Appendf(nil, "%0*d", maxItem, i)); i%1000 == 0 {
			tally.add([]byte("common"))
		}
		if tally.weight > maxWeight+itemWeight+maxItem {
			t.Fatalf("it weighs %d", tally.weight)
		}
	}
	if table := tally.table(2); table.len() != 1 || string(table.at(1)) != "common" {
		t.Errorf("it lists %q", table.bytes)
	}
}

func TestWhatIsTooLargeIsRefused(t *testing.T) {
	p, junk := emptyPrelude(), make([]byte, MaxPlain+1)
	for name, err := range map[string]error{
		"bytes of a chunk":   second(p.EncodeChunk(0, slices.Collect(slices.Chunk(junk, entry.MaxSize)))),
		"entries of a chunk": second(p.EncodeChunk(0, make([][]byte, MaxEntries+1))),
		"piece":              second(p.EncodePiece(junk)),
		"count to decode":    second(p.DecodeChunk(0, MaxEntries+1, nil)),
		"length to decode":   second(p.DecodePiece(-1, nil)),
	} {
		if !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

var update = flag.Bool("update", false, "write the sample of a new Version")

// Nodes of two releases meet. Whoever changes what the bytes mean must raise Version, and write its sample.
func TestThisVersionStillMeansTheSame(t *testing.T) {
	path := fmt.Sprintf("testdata/version-%d", Version)
	if *update {
		x := newSample(5, 150)
		p := must(ReadPrelude(x.prelude))
		b := codec.AppendBytes(codec.AppendBytes(nil, x.prelude), must(p.EncodeChunk(1<<30, x.entries)))
		b = codec.AppendBytes(codec.AppendBytes(b, must(p.EncodePiece(x.piece))), x.piece)
		sum := entry.Sum("", bytes.Join(x.entries, []byte("\n")))
		if err := os.WriteFile(path, append(b, sum[:]...), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	r := codec.NewReader(must(os.ReadFile(path)))
	p, chunk, piece, plain, sum := must(ReadPrelude(r.Bytes())), r.Bytes(), r.Bytes(), r.Bytes(), r.Hash()
	if entries, err := p.DecodeChunk(1<<30, 150, chunk); err != nil || entry.Sum("", bytes.Join(entries, []byte("\n"))) != sum {
		t.Errorf("the chunk decodes otherwise: %v", err)
	}
	if back, err := p.DecodePiece(len(plain), piece); err != nil || !bytes.Equal(back, plain) {
		t.Errorf("the piece decodes otherwise: %v", err)
	}
}
