//go:build unix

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
	wantNoData(t, path+".reserve")
}

// On a full disk, whoever filled it takes all room that is freed.
func TestAReplacementKeepsTheOldVersionsRoomAndNotItsData(t *testing.T) {
	dir := t.TempDir()
	testenv.MountSmallDisk(t, dir, "4m")
	const size = 500_000 // not a whole number of the reserve's steps
	path := filepath.Join(dir, "file")
	if err := os.WriteFile(path, bytes.Repeat([]byte{'a'}, size), 0o600); err != nil {
		t.Fatal(err)
	}
	for i, letter := range []byte("bcd") {
		r, err := durable.OpenReserve(path, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		want := bytes.Repeat([]byte{letter}, size)
		if err := errors.Join(r.Keep(size), r.Replace(want)); err != nil {
			t.Fatalf("version %d: %v", i, err)
		}
		if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
			t.Fatalf("version %d has %d other bytes: %v", i, len(got), err)
		}
		wantNoData(t, path+".reserve")
		if err := os.WriteFile(filepath.Join(dir, string(letter)), make([]byte, 4<<20), 0o600); !durable.IsFull(err) {
			t.Fatalf("the disk did not fill: %v", err)
		}
	}
}

// A tmpfs clears a reserve in another way than a disk does.
func TestAShorterVersionHasNothingOfALongerOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	r, err := durable.OpenReserve(path, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	for i, size := range []int{100_000, 70_000, 10, 200_000, 0} {
		want := bytes.Repeat([]byte{'a' + byte(i)}, size)
		if err := r.Replace(want); err != nil {
			t.Fatal(err)
		}
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("version %d has %d other bytes: %v", i, len(got), err)
		}
		wantNoData(t, path+".reserve")
	}
}

func TestAReplacementLeavesAHardLinkedCopyAsItWas(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	r, err := durable.OpenReserve(path, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(r.Replace([]byte("first")), os.Link(path, path+".copy"), r.Replace([]byte("later")), r.Replace([]byte("final"))); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path + ".copy"); string(got) != "first" {
		t.Errorf("the copy has %q: %v", got, err)
	}
}

func wantNoData(t *testing.T, path string) {
	t.Helper()
	content, _ := os.ReadFile(path)
	if left := bytes.Trim(content, "\x00"); len(left) > 0 {
		t.Errorf("the reserve keeps %.40q", left)
	}
}

func TestClearingAReserveIsFlushed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	syncsOfOpen := func() uint64 {
		before := durable.Syncs()
		if _, err := durable.OpenReserve(path, 0o600); err != nil {
			t.Fatal(err)
		}
		return durable.Syncs() - before
	}
	whenEmpty := syncsOfOpen()
	if err := os.WriteFile(path+".reserve", []byte("a home address"), 0o600); err != nil {
		t.Fatal(err)
	}
	if syncsOfOpen() <= whenEmpty {
		t.Error("a loss of power could bring the old version back")
	}
}

// So it is with a replica's Raft log after an upgrade on a full disk, and wherever no room can be set aside.
func TestKnownIssueAFileWithNoReserveKeepsItsDataOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	testenv.MountSmallDisk(t, dir, "4m")
	path, blanked := filepath.Join(dir, "file"), make([]byte, 500_000)
	if err := os.WriteFile(path, bytes.Repeat([]byte{'a'}, len(blanked)), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 4<<20), 0o600); !durable.IsFull(err) {
		t.Fatalf("the disk did not fill: %v", err)
	}
	r, err := durable.OpenReserve(path, 0o600)
	if err == nil {
		err = r.Replace(blanked)
	}
	if durable.IsFull(err) {
		t.Skipf("known issue: erased data stays in the file until there is room: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	wantNoData(t, path)
}
