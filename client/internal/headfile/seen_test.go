package headfile

import (
	"path/filepath"
	"testing"

	"meridian.example/cadastre/checkpoint"
)

func TestOnlyTheNewestMarkStaysAndCountsWithoutAHead(t *testing.T) {
	f, newest := In(t.TempDir()), checkpoint.Number{Epoch: 2, Size: 9}
	for _, n := range []checkpoint.Number{{Epoch: 1, Size: 50}, newest} {
		if err := f.MarkSeen(n); err != nil {
			t.Fatal(err)
		}
	}
	marks, _ := filepath.Glob(filepath.Join(f.dir, "*"))
	if other := In(f.dir); !other.Changed() || other.Seen(checkpoint.Number{}) != newest || len(marks) != 1 || filepath.Base(marks[0]) != "seen-2-9" {
		t.Errorf("the directory has %v", marks)
	}
}

func FuzzParseSeen(f *testing.F) {
	f.Add("seen-2-9")
	f.Fuzz(func(t *testing.T, name string) {
		if n, ok := parseSeen(name); ok {
			if again, _ := parseSeen(In("").seenPath(n)); again != n {
				t.Errorf("%q is %s, and then %s", name, n, again)
			}
		}
	})
}
