package statefile

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

const (
	versionSize = len("cadastre state v3\n")
	headerSize  = versionSize + trie.RootOffset + len(trie.Hash{})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// saved saves s, checks that any reader then gets it, and returns the file's bytes.
func saved(t *testing.T, f *File, s *state.State) []byte {
	t.Helper()
	if err := f.Save(s); err != nil {
		t.Fatal(err)
	}
	b := must(os.ReadFile(f.path))
	if got, err := state.ReadSnapshot(bytes.NewReader(b)); err != nil || got.Root() != s.Root() {
		t.Fatalf("the file holds another state (%v)", err)
	}
	return b
}

func newFile(t *testing.T) *File { return New(filepath.Join(t.TempDir(), "state")) }

func TestSavesAppendWhatChangedAndTheFileStaysBounded(t *testing.T) {
	f, s := newFile(t), statetest.New(1000)
	before := saved(t, f, s)
	whole, rewrites := len(before), 0
	for i := range 20 {
		if i%3 == 0 { // a restart must not forget how much is patched
			f, _, _ = Open(f.path)
		}
		s = statetest.Edited(s, 40*i, 100)
		f.Note(s)
		s = statetest.Edited(s, 40*i+50, 100)
		after := saved(t, f, s)
		if !bytes.HasPrefix(after[headerSize:], before[headerSize:]) {
			rewrites++
		}
		if len(after)-len(before) > whole*150/1000 || len(after) > 3*whole {
			t.Fatalf("save %d took the file from %d to %d bytes, and the state has %d", i, len(before), len(after), whole)
		}
		before = after
	}
	if rewrites != 1 {
		t.Errorf("the whole was written %d times", rewrites)
	}
}

func TestACrashAtAnyPointOfASaveLeavesTheOldState(t *testing.T) {
	f, old := newFile(t), statetest.New(20)
	before, after := saved(t, f, old), saved(t, f, statetest.Edited(old, 3, 2))
	patch := after[len(before):]
	for cut := range len(patch) + 1 {
		// Until the first sync, the disk may hold any part of the patch, and either version.
		for _, tail := range [][]byte{patch[:cut], slices.Concat(make([]byte, cut), patch[cut:])} {
			for _, version := range [][]byte{before[:versionSize], after[:versionSize]} {
				image := slices.Concat(version, before[versionSize:], tail)
				if got, err := state.ReadSnapshot(bytes.NewReader(image)); err != nil || got.Root() != old.Root() {
					t.Fatalf("with %d bytes of the patch: %v", cut, err)
				}
				if cut == len(patch)/2 {
					must(0, os.WriteFile(f.path, image, 0o600))
					reopened, _, _ := Open(f.path)
					saved(t, reopened, statetest.Edited(old, 9, 1))
					must(reopened.Receive(bytes.NewReader(image), state.Loader{}))
					saved(t, reopened, statetest.Edited(old, 9, 1))
				}
			}
		}
	}
}

func TestAPatchedFileThatIsCutOrDamagedGivesNoOtherState(t *testing.T) {
	f, old := newFile(t), statetest.New(20)
	next := statetest.Edited(old, 3, 2)
	before, after := saved(t, f, old), saved(t, f, next)
	for at := len(before); at < len(after); at++ {
		if _, err := state.ReadSnapshot(bytes.NewReader(after[:at])); err == nil {
			t.Fatalf("it was taken with only %d bytes", at)
		}
		flipped := bytes.Clone(after)
		flipped[at] ^= 1
		if got, err := state.ReadSnapshot(bytes.NewReader(flipped)); err == nil && got.Root() != next.Root() {
			t.Fatalf("a flip at %d gave another state", at)
		}
	}
}

func TestASaveLeavesAHardLinkAlone(t *testing.T) {
	f, s := newFile(t), statetest.New(20)
	before := saved(t, f, s)
	must(0, os.Link(f.path, f.path+".copy"))
	saved(t, f, statetest.Edited(s, 0, 1))
	if !bytes.Equal(must(os.ReadFile(f.path+".copy")), before) {
		t.Error("the copy changed")
	}
}

func TestAFileThatWasRemovedOrCutIsWrittenWhole(t *testing.T) {
	f, s := newFile(t), statetest.New(20)
	saved(t, f, s)
	must(0, os.Remove(f.path))
	saved(t, f, statetest.Edited(s, 0, 1))
	must(0, os.Truncate(f.path, 100))
	saved(t, f, statetest.Edited(s, 1, 1))
}

func TestADraftEndsAsTheFinalStateAndIsWrittenOnce(t *testing.T) {
	dir := t.TempDir()
	d, b := NewDraft(filepath.Join(dir, "draft"), true), state.NewBuilder()
	b.ShowTo(d.Preview)
	statetest.New(200).CopyUpper(b)
	audited := must(b.Build())
	must(0, d.Prepare(audited)())
	prepared, final := must(os.Stat(d.file.path)), statetest.Edited(audited, 7, 2)
	must(0, d.Finish(final, filepath.Join(dir, "state")))
	f, got, err := Open(filepath.Join(dir, "state"))
	if err != nil || got.Root() != final.Root() || !os.SameFile(prepared, f.written) || len(must(os.ReadDir(dir))) != 1 {
		t.Errorf("it holds another state, or was written again (%v)", err)
	}
}

// A reader stops at the first patch that claims the file's root, and a hint's patches may claim anything.
func TestFalseClaimsInAHintDoNotSpoilALaterSave(t *testing.T) {
	f, base := newFile(t), statetest.New(20)
	hinted := statetest.Edited(base, 3, 2)
	later := statetest.Edited(hinted, 9, 1)
	before, hint := saved(t, f, base), saved(t, f, hinted)
	claim := later.Root()
	copy(hint[headerSize-len(claim):], claim[:])
	copy(hint[len(before):], claim[:])
	for name, s := range map[string]*state.State{"the state that it holds": hinted, "the one that it claims": later} {
		t.Run(name, func(t *testing.T) {
			must(f.Receive(bytes.NewReader(hint), state.Loader{Rootless: true}))
			saved(t, f, s)
		})
	}
}
