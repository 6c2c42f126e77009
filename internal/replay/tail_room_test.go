package replay

import (
	"errors"
	"io/fs"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

func TestSealsAreAllCheckedWhileTheStateGoesToDisk(t *testing.T) {
	const seals = 1000
	s := parseScript(t, twoHolders+wholeBlock+strings.ReplaceAll(eachAddress("a create alpha", seals, 1), "\n", " descr=x\npass 1\n"))
	s.log = append(s.log, entry.Seal(s.run(s.job(s.size())).State.Root()))
	job := InRoom(InPieces(s.job(s.size()), 10_000), 100_000)
	job.Shards = 2
	runtime.GC() // until then no heap is known
	for _, inBulk := range []bool{true, false} {
		check := job.checkFromStart(t.Context())
		check.sealsInBulk, check.Scratch = inBulk, t.TempDir()
		if got := must(check.play(t.Context())); got.Size != s.size() || got.FalseSeals.Count != seals {
			t.Errorf("a check (in bulk: %t) finds %+v up to entry %d of %d", inBulk, got.FalseSeals, got.Size, s.size())
		}
		check.Scratch = filepath.Join(check.Scratch, "absent")
		if _, err := check.play(t.Context()); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("with no room and no disk, a check (in bulk: %t) ends with %v", inBulk, err)
		}
	}
}
