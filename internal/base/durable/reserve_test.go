package durable_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/testenv"
)

func TestAFileWithAReserveIsReplacedOnAFullDiskAgainAndAgain(t *testing.T) {
	dir := t.TempDir()
	testenv.MountSmallDisk(t, dir, "4m")
	const size = 500_000
	path := filepath.Join(dir, "file")
	for i, word := range []string{"first", "later", "final"} {
		r, err := durable.OpenReserve(path, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		want := bytes.Repeat([]byte(word), size/len(word))
		if err := errors.Join(r.Keep(size), r.Replace(want), r.Keep(size)); err != nil {
			t.Fatalf("version %d: %v", i, err)
		}
		if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
			t.Fatalf("version %d has %d other bytes: %v", i, len(got), err)
		}
		if err := os.WriteFile(filepath.Join(dir, word), make([]byte, 4<<20), 0o600); !durable.IsFull(err) {
			t.Fatalf("the disk did not fill: %v", err)
		}
		if err := r.Keep(2 * size); !durable.IsFull(err) {
			t.Fatalf("the reserve grew on a full disk: %v", err)
		}
	}
}

func TestAReplacementThatWasCutShortLeavesNoData(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path+".reserve", []byte("a home address"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := durable.OpenReserve(path, 0o600); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadFile(path + ".reserve"); len(left) > 0 {
		t.Errorf("the reserve keeps %q", left)
	}
}
