package member

import (
	"maps"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/state"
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

func TestAWatchKeepsItsPlaceUnderEveryNameOfItsHolder(t *testing.T) {
	dir, id, last := t.TempDir(), entry.HolderID{0xab}, uint64(0)
	for _, name := range []string{"ALPHA", "ALPHA-NET", id.String(), "ALPHA"} {
		s, err := openWatchState(dir, []string{name})
		logtest.Must(t, err)
		targets := []watch.Target{{Holder: name}}
		logtest.Must(t, s.resume(targets, func(string) (*state.Holder, error) { return &state.Holder{ID: id}, nil }))
		if targets[0].From.Next != last {
			t.Errorf("as %s it goes on from entry %d, and had stopped at %d", name, targets[0].From.Next, last)
		}
		last += 10
		logtest.Must(t, s.save([]watch.Position{{Epoch: 1, Next: last, Holder: id.String()}}))
		logtest.Must(t, s.Close())
	}
}

func TestAPositionThatCannotBeStoredEndsNoWatch(t *testing.T) {
	stored, err := openWatchState(t.TempDir(), []string{"ALICE"})
	if err != nil {
		t.Fatal(err)
	}
	defer stored.Close()
	if err := os.MkdirAll(stored.path+"/in-the-way", 0o700); err != nil {
		t.Fatal(err)
	}
	var warning error
	if err := stored.saveOrWarn(func(err error) { warning = err })([]watch.Position{{Next: 1}}); err != nil || warning == nil {
		t.Errorf("it fails with %v, and warns of %v", err, warning)
	}
}
