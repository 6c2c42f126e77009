package provenlog

import (
	"runtime"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

func TestVerdictsWithAnotherRootAreNeverLoaded(t *testing.T) {
	dir := t.TempDir()
	long := verdict.List{{Class: verdict.Voided, Skipped: slices.Repeat([]number.Range{{Family: number.IPv4}}, 1<<20)}}
	if err := archive.PutQuarantine(dir, long); err != nil {
		t.Fatal(err)
	}
	for name, given := range map[string]Sources{
		"a named file": {Verdicts: []string{archive.QuarantinePath(dir)}},
		"a directory":  {Locations: []string{dir}},
	} {
		copies := &Copies{Given: given}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		found := copies.heldQuarantine(t.Context(), entry.Hash{1}, 1<<30, t.TempDir())
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; found != nil || used > 4<<20 {
			t.Errorf("%s of 9 MiB took %d bytes, and is taken: %t", name, used, found != nil)
		}
		if copies.heldQuarantine(t.Context(), long.Root(), 1<<30, t.TempDir()) == nil {
			t.Errorf("%s is not taken under its own root either", name)
		}
	}
}
