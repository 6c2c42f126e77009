package chronicle

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/packing"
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
	if by, _ := r.LoggedBy(2); !reflect.DeepEqual(got, want) || by.Unix() != 50 {
		t.Errorf("%+v, and the entries before it by %v", got, by)
	}
}
