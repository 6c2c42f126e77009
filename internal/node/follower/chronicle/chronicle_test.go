package chronicle

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

var quiet = slog.New(slog.DiscardHandler)

func noteAt(index uint64, id entry.ID, seen int64) Note {
	return Note{Index: index, ID: id.Short(), Seen: seen, Values: []Value{{What: "netname", After: fmt.Sprint(index)}}}
}

func TestNotesOutlastARestartAndKeepTheirFirstTime(t *testing.T) {
	dir, id := t.TempDir(), entry.ID{1}
	for run := range int64(2) {
		n := openNotes(dir, quiet)
		for index := uint64(10); index < 3*blockSize; index += 7 {
			n.add(noteAt(index, id, 100+run))
		}
		n.flush()
	}
	r := openNotes(dir, quiet).NewReader()
	for index := range uint64(3 * blockSize) {
		if got, found := r.Note(index, id); found != (index >= 10 && index%7 == 3) || found && !reflect.DeepEqual(got, noteAt(index, id, 100)) {
			t.Fatalf("entry %d has %+v", index, got)
		}
	}
}

func TestNoChangeGetsTheNoteOfAnotherBranch(t *testing.T) {
	n, cut, kept := openNotes(t.TempDir(), quiet), entry.ID{1}, entry.ID{2}
	n.add(noteAt(5, cut, 100))
	n.add(noteAt(6, cut, 100))
	if note, found := n.NewReader().Note(5, kept); found {
		t.Errorf("%+v", note)
	}
	n.add(noteAt(5, kept, 200))
	if note, _ := n.NewReader().Note(5, kept); note.Seen != 200 {
		t.Errorf("%+v", note)
	}
}

func TestADamagedBlockCostsOnlyItsNotes(t *testing.T) {
	dir, id := t.TempDir(), entry.ID{1}
	n := openNotes(dir, quiet)
	n.add(noteAt(5, id, 100))
	n.add(noteAt(blockSize, id, 100))
	n.flush()
	if err := os.Truncate(filepath.Join(dir, blockName(0)), 20); err != nil {
		t.Fatal(err)
	}
	r := openNotes(dir, quiet).NewReader()
	_, damaged := r.Note(5, id)
	if _, whole := r.Note(blockSize, id); damaged || !whole {
		t.Errorf("found the damaged note: %t, and the whole one: %t", damaged, whole)
	}
}

func TestANoteIsBoundedAndCountsWhatItLeavesOut(t *testing.T) {
	var o observer
	for range 1000 {
		o.changed("remarks", strings.Repeat("é", 4096), "")
	}
	if o.bytes > mostBytes+2*longestValue || len(o.note.Values)+o.note.Omitted != 1000 {
		t.Errorf("%d values of %d bytes, and %d left out", len(o.note.Values), o.bytes, o.note.Omitted)
	}
}

func FuzzParseFile(f *testing.F) {
	text, err := json.Marshal(file{Format: format, Notes: []Note{noteAt(5, entry.ID{1}, 100)}, Skips: []skip{{1, 2, 3}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if read := parseFile(packing.Pack(nil, text)); read.Format != format && len(read.Notes)+len(read.Skips) > 0 {
			t.Errorf("%+v", read)
		}
	})
}

func TestTheNotesOfRelease0170AreRead(t *testing.T) {
	r, id := openNotes("testdata/v0.17.0", quiet).NewReader(), entry.ID{1}
	want := Note{5, id.Short(), 100, []string{"ALPHA"}, true, []Value{{"netname", "OLD", "NEW", "0102"}}, 2}
	got, _ := r.Note(5, id)
	if by, _ := r.LoggedBy(0, 2); !reflect.DeepEqual(got, want) || by.Unix() != 50 {
		t.Errorf("%+v, and the entries before it by %v", got, by)
	}
}

func TestNoFlippedBitGivesAFalseNote(t *testing.T) {
	dir := t.TempDir()
	n := openNotes(dir, quiet)
	for index := range uint64(5) {
		n.add(noteAt(index, entry.ID{byte(index)}, 100))
	}
	n.flush()
	n.skipTo(Position{Number: checkpoint.Number{Epoch: 1, Size: 77}, Seen: time.Unix(1234567, 0)})
	for _, name := range []string{blockName(0), skipsFile} {
		packed, err := os.ReadFile(filepath.Join(dir, name))
		want := parseFile(packed)
		if err != nil || want.Format != format {
			t.Fatal(want, err)
		}
		for bit := range 8 * len(packed) {
			damaged := slices.Clone(packed)
			damaged[bit/8] ^= 1 << (bit % 8)
			if got := parseFile(damaged); !reflect.DeepEqual(got, file{}) && !reflect.DeepEqual(got, want) {
				t.Fatalf("with bit %d flipped, %s reads as %+v", bit, name, got)
			}
		}
	}
}

// A slowLog takes a second for each block of seals.
type slowLog struct{}

func (slowLog) Entries(_ int64, n int) ([][]byte, error) {
	time.Sleep(time.Second)
	return slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, n), nil
}

func TestSlowNotesHoldNoFeedUpForLong(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	synctest.Test(t, func(t *testing.T) {
		c := Open(t.TempDir(), slowLog{}, quiet)
		end := checkpoint.Number{Epoch: 1, Size: 100 * blockSize}
		c.Reach(Position{Number: checkpoint.Number{Epoch: 1, Size: 1}, Chain: chain, State: state.Empty()})
		c.Reach(Position{Number: end, Chain: chain, State: state.Empty()})
		go c.Run(t.Context())
		if time.Sleep(2 * leastPatience); c.Through() != end {
			t.Errorf("the feeds are at %s", c.Through())
		}
	})
}

func TestAnEntryIsNotDatedByOneThatWasCut(t *testing.T) {
	n := openNotes(t.TempDir(), quiet)
	n.add(noteAt(8, entry.ID{1}, 100))
	for _, s := range []skip{{1, 20, 110}, {2, 7, 200}, {2, 30, 300}} {
		n.skipTo(Position{Number: checkpoint.Number{Epoch: s.Epoch, Size: s.Size}, Seen: time.Unix(s.Seen, 0)})
	}
	if by, _ := n.NewReader().LoggedBy(2, 8); by.Unix() != 300 {
		t.Errorf("it was logged by %d", by.Unix())
	}
}
