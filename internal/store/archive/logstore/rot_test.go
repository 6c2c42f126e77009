package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Where a segment has the low byte of its first chunk's length, and its first word.
const lengthAt, wordsAt = 19 + 8 + 15, 19 + 8 + 16*56

func TestCheckMendsWhatItsOwnReadsWouldNotMeet(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk+1)
	copy(entries, logtest.Mixed(4, 100))
	good := filled(t, entries)
	want, err := os.ReadFile(filepath.Join(good, segment.Name(0)))
	must(t, err)
	for name, rot := range map[string]struct {
		at    int64
		bytes []byte
	}{
		"a shorter length": {lengthAt - 1, []byte{want[lengthAt-1] - 1}},
		"a cached word":    {wordsAt, bytes.Repeat([]byte{0xff}, 64)},
	} {
		dir := clone(t, good)
		l, path := open(t, dir), filepath.Join(dir, segment.Name(0))
		holds(t, l, entries, logtest.Root(entries))
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		info, err := f.Stat()
		must(t, err)
		_, err = f.WriteAt(rot.bytes, rot.at)
		must(t, errors.Join(err, f.Close(), os.Chtimes(path, info.ModTime(), info.ModTime())))
		must(t, l.Check(t.Context(), 0, nil))
		if got, _ := os.ReadFile(path); !bytes.Equal(got, want) {
			t.Errorf("%s: the check passed, and the segment is still damaged", name)
		}
	}
}

func TestASegmentThatWasNotReadIsNotReplacedByLess(t *testing.T) {
	t.Parallel()
	dir := filled(t, logtest.Tiny(0, 0, chunk+1))
	other, path := clone(t, dir), filepath.Join(dir, segment.Name(0))
	logtest.Flip(t, filepath.Join(other, segment.Name(0)), 0.7)
	var later []byte
	logtest.Damage(t, path, func(b []byte) []byte { b[len("cadastre segment ")] = '2'; later = b; return b })
	if open(t, dir, other).Check(t.Context(), 0, nil) == nil {
		t.Error("the check passed")
	}
	if got, _ := os.ReadFile(path); !bytes.Equal(got, later) {
		t.Error("a segment of a later version was replaced by one that lacks entries")
	}
}
