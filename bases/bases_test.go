package bases

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sample(name string) []byte { return must(os.ReadFile(filepath.Join("testdata/v1", name))) }

func fetchSample(_ context.Context, p Piece) ([]byte, error) { return sample(string(p.Kind)), nil }

func readItems(b *Base, fetch Fetch) (items []*Item, _ Totals, _ error) {
	totals, err := b.ReadCarry(context.Background(), fetch, func(it *Item) error {
		items = append(items, it)
		return nil
	})
	return items, totals, err
}

func TestTheSampleIsReadAndWrittenAgain(t *testing.T) {
	b, ctx := must(Parse(sample("description"))), t.Context()
	if b.ID().Digest != sha256.Sum256(sample("description")) {
		t.Error("its digest is not that of its text")
	}
	items, totals, err := readItems(b, fetchSample)
	must(0, err)
	for part, has := range map[string]func(*Item) bool{
		"verdict with links": func(it *Item) bool { return it.Verdict != nil && len(it.Verdict.ReliedOn) > 0 && len(it.Signers) == 2 },
		"junk":               func(it *Item) bool { return it.Change == nil && it.Names == nil },
		"names":              func(it *Item) bool { return len(it.Names) == 1 },
		"repair":             func(it *Item) bool { return it.Repairs },
		"rival":              func(it *Item) bool { return !it.Remark.Rival.IsZero() },
		"country":            func(it *Item) bool { return it.Remark.Flags == ChoseCountry },
		"order":              func(it *Item) bool { return it.Remark.Flags == RecordOrder },
	} {
		if !slices.ContainsFunc(items, has) {
			t.Errorf("its carry has no %s", part)
		}
	}
	again := &Base{Registry: b.Registry, Epoch: b.Epoch, Tree: b.Tree, Rules: b.Rules}
	must(0, again.WriteState(ctx, must(b.ReadState(ctx, fetchSample)), nil))
	must(0, again.WriteCarry(ctx, totals, slices.Values(items), nil))
	must(0, again.WriteCounts(ctx, must(b.ReadCounts(ctx, fetchSample)), nil))
	if again.ID() != b.ID() {
		t.Errorf("it becomes\n%s", again.Text())
	}
}

func TestADescriptionHasOneSpelling(t *testing.T) {
	text := string(sample("description"))
	lines := slices.Collect(strings.Lines(text))
	for i := range lines {
		for _, edited := range [][]string{slices.Delete(slices.Clone(lines), i, i+1), slices.Insert(slices.Clone(lines), i, lines[i])} {
			if _, err := Parse([]byte(strings.Join(edited, ""))); err == nil {
				t.Errorf("line %d can be left out or repeated", i+1)
			}
		}
	}
	if got := must(Parse([]byte("\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")))); string(got.Text()) != text {
		t.Error("an editor's marks change it")
	}
	if _, err := Parse([]byte(strings.Replace(text, " v1\n", " v2\n", 1))); !errors.Is(err, ErrVersion) {
		t.Errorf("a later version gives %v", err)
	}
}

// A piece can be true to its hash, and still not to the root above it.
func TestAStreamThatLacksItsLastItemIsRefused(t *testing.T) {
	ctx := t.Context()
	for kind, read := range map[Kind]func(*Base, Fetch) error{
		State: func(b *Base, f Fetch) error { _, err := b.ReadState(ctx, f); return err },
		Carry: func(b *Base, f Fetch) error { _, _, err := readItems(b, f); return err },
		Count: func(b *Base, f Fetch) error { _, err := b.ReadCounts(ctx, f); return err },
	} {
		whole := sample(string(kind))
		for length := 1; length < len(whole); length++ {
			b, short := must(Parse(sample("description"))), whole[:length]
			fetch := func(context.Context, Piece) ([]byte, error) { return short, nil }
			if read(b, fetch) == nil {
				t.Fatalf("%d bytes pass for the piece of the %s", length, kind)
			}
			if b.Pieces = []Piece{{kind, length, sha256.Sum256(short)}}; read(b, fetch) == nil {
				t.Fatalf("%d bytes pass for the %s", length, kind)
			}
		}
	}
}

func TestALongStreamIsCutAndJoinedAgain(t *testing.T) {
	for _, length := range []int{1, MaxPieceBytes, 2*MaxPieceBytes + 1} {
		stream, b := make([]byte, length), new(Base)
		must(rand.NewChaCha8([32]byte{}).Read(stream))
		var kept sync.Map
		keep := func(p Piece, plain []byte) error { kept.Store(p, bytes.Clone(plain)); return nil }
		write := func(w io.Writer) error {
			for part := range slices.Chunk(stream, 1_000_003) {
				if _, err := w.Write(part); err != nil {
					return err
				}
			}
			return nil
		}
		must(0, b.write(t.Context(), State, keep, write))
		fetch := func(_ context.Context, p Piece) ([]byte, error) { plain, _ := kept.Load(p); return plain.([]byte), nil }
		var got []byte
		must(0, b.join(t.Context(), State, fetch, func(r io.Reader) (err error) { got, err = io.ReadAll(r); return err }))
		if len(b.Pieces) != (length+MaxPieceBytes-1)/MaxPieceBytes || !bytes.Equal(got, stream) {
			t.Errorf("%d bytes came back as %d, from %d pieces", length, len(got), len(b.Pieces))
		}
		full := errors.New("the disk is full")
		if err := b.write(t.Context(), Carry, func(Piece, []byte) error { return full }, write); !errors.Is(err, full) {
			t.Errorf("a piece that is not kept gives %v", err)
		}
		if _, err := b.ReadState(t.Context(), func(context.Context, Piece) ([]byte, error) { return nil, full }); !errors.Is(err, full) {
			t.Errorf("a piece that is not fetched gives %v", err)
		}
	}
}

func TestABaseTakesInOnlyTheRecordsThatBearOnIt(t *testing.T) {
	const none = math.MaxUint64
	r := Records{Epochs: []Bearing{
		{Reach: none},
		{Head: 100, Reach: 60, IsRecovery: true, Lost: []trust.Hole{{First: 64, End: 72}}},
		{Head: 200, Reach: none},
		{Head: 300, Reach: 250, IsRecovery: true, Lost: []trust.Hole{{First: 72, End: 80}, {First: 66, End: 68}}},
	}}
	for size, want := range map[uint64][2]uint64{60: {1, 0}, 61: {2, 100}, 200: {2, 100}, 201: {3, 100}, 250: {3, 100}, 251: {4, 300}} {
		if got := [2]uint64{r.LastTakenIn(size), r.Decided(size)}; got != want {
			t.Errorf("the base of %d entries takes in epoch %d, and all is decided up to %d", size, got[0], got[1])
		}
	}
	if got := r.Lost(75); len(got) != 1 || got[0].First != 64 || got[0].End != 75 || len(r.Lost(64)) > 0 {
		t.Errorf("the lost entries are %v", got)
	}
}

func TestAnOperationThatItsEpochLacksNamesNobody(t *testing.T) {
	put := (&entry.Change{Op: &entry.AddContact{Holder: entry.HolderID{1}, Contact: entry.Contact{Roles: entry.AllRoles}, Put: true}}).Bytes()
	if before, since := Names(put, rules.PutVersion-1), Names(put, rules.PutVersion); len(before) != 0 || len(since) != 1 {
		t.Errorf("it names %v, and then %v", before, since)
	}
}

func FuzzDescription(f *testing.F) {
	f.Add(sample("description"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if b, err := Parse(text); err == nil && must(Parse(b.Text())).ID() != b.ID() {
			t.Error("it does not come back")
		}
	})
}

// Whatever a reader takes is the only spelling of what it read.
func FuzzStreams(f *testing.F) {
	for _, kind := range kinds {
		f.Add(sample(string(kind)))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		if counts, err := ParseCounts(stream); err == nil && !bytes.Equal(counts.Append(nil), stream) {
			t.Error("the count does not come back")
		}
		var items []*Item
		totals, err := readCarry(bytes.NewReader(stream), math.MaxUint64, func(it *Item) error { items = append(items, it); return nil })
		if b := new(Base); err == nil && (b.WriteCarry(t.Context(), totals, slices.Values(items), nil) != nil || b.CarryHash != sha256.Sum256(stream)) {
			t.Error("the carry does not come back")
		}
		if s, err := state.ReadPairs(bytes.NewReader(stream)); err == nil {
			var again bytes.Buffer
			if s.WritePairs(&again) != nil || !bytes.Equal(again.Bytes(), stream) {
				t.Error("the state does not come back")
			}
		}
	})
}
