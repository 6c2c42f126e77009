package member

import (
	"maps"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/client/watch"
)

func TestNoFlippedBitMovesAWatchsStoredPosition(t *testing.T) {
	dir, names := t.TempDir(), []string{"ALPHA"}
	saved, err := openWatchState(dir, names)
	if err == nil {
		err = saved.save([]watch.Position{{Next: 10}})
	}
	if err != nil {
		t.Fatal(err)
	}
	_ = saved.Close()
	file, err := os.ReadFile(saved.path)
	for bit := 0; err == nil && bit < 8*len(file); bit++ {
		file[bit/8] ^= 1 << (bit % 8)
		err = os.WriteFile(saved.path, file, 0o600)
		if read, refusal := openWatchState(dir, names); refusal == nil {
			if _ = read.Close(); !maps.Equal(read.file.Positions, saved.file.Positions) {
				t.Fatalf("%s is believed", file)
			}
		} else if !strings.Contains(refusal.Error(), saved.path) {
			t.Fatalf("the refusal names no file: %v", refusal)
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
	if err != nil {
		t.Fatal(err)
	}
}
