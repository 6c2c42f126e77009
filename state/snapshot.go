package state

import (
	"fmt"
	"io"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

const (
	// The first two formats differ only in these lines. A state under version 4 of the rules has the second,
	// which keeps it from releases that would take any later rules for version 3.
	snapshotBefore4, snapshotVersion = "cadastre state v1\n", "cadastre state v2\n"
	// In the third, patches follow the trie's snapshot, and lead to the root that it states.
	snapshotPatched = "cadastre state v3\n"
)

// WriteSnapshot writes the state to w, in large writes, using all cores.
func (s *State) WriteSnapshot(w io.Writer) error {
	version := snapshotVersion
	if s.Meta().Version < 4 {
		version = snapshotBefore4
	}
	if _, err := io.WriteString(w, version); err != nil {
		return err
	}
	return s.tree.WriteSnapshot(w)
}

// ReadSnapshot reads one snapshot with its patches, and not a byte more, and recomputes every
// hash. The caller must compare the result's Root with a seal that it trusts.
func ReadSnapshot(r io.Reader) (*State, error) { return new(Loader).Read(r) }

// ReadRootless is ReadSnapshot for one that may state no root.
func ReadRootless(r io.Reader) (*State, error) { return (&Loader{Rootless: true}).Read(r) }

// A Loader reads a snapshot. The zero Loader does so as [ReadSnapshot] does.
type Loader struct {
	// Rootless takes a snapshot whose content has another root than it states.
	Rootless bool
	// Patching, if set, is called at the start if there may be patches. Without them a load makes no garbage.
	Patching func()
	trie.Loader
}

// Read returns the state in r.
func (l *Loader) Read(r io.Reader) (*State, error) {
	line := make([]byte, len(snapshotVersion))
	if _, err := io.ReadFull(r, line); err != nil {
		return nil, fmt.Errorf("%w: reading its version: %w", trie.ErrSnapshot, err)
	}
	version := string(line)
	if version != snapshotVersion && version != snapshotBefore4 && version != snapshotPatched {
		return nil, fmt.Errorf("%w: it starts %q, not %q", trie.ErrSnapshot, version, snapshotVersion)
	}
	read := l.ReadSnapshot
	if version == snapshotPatched {
		if read = l.ReadPatched; l.Patching != nil {
			l.Patching()
		}
	}
	t, claimed, err := read(r)
	if err != nil {
		return nil, err
	}
	if !l.Rootless && t.Root() != claimed {
		return nil, fmt.Errorf("%w: it hashes to %x but claims %x", trie.ErrSnapshot, t.Root(), claimed)
	}
	return adopt(t)
}

// WritePairs writes the state in the form that a base has, which is the same bytes however the state was built.
func (s *State) WritePairs(w io.Writer) error { return s.tree.WritePairs(w) }

// ReadPairs reads what WritePairs writes, to the end of r. The caller must compare the result's Root with one that it trusts.
func ReadPairs(r io.Reader) (*State, error) {
	t, err := trie.ReadPairs(r)
	if err != nil {
		return nil, err
	}
	return adopt(t)
}

// adopt returns the state in a tree that another process made.
func adopt(t trie.Tree) (*State, error) {
	s, err := newState(t)
	if err == nil && s.Meta().Version > rules.Version {
		return nil, fmt.Errorf("the state is under version %d of the rules, and this release knows up to version %d: upgrade it", s.Meta().Version, rules.Version)
	}
	return s, err
}

// SetRoot makes the snapshot in a file state a root.
func SetRoot(file io.WriterAt, root [32]byte) error {
	_, err := file.WriteAt(root[:], int64(len(snapshotVersion)+trie.RootOffset))
	return err
}

// AllowPatches gives the snapshot in a file the version that patches may follow. It still holds the same
// state. A patch that is then appended counts once [SetRoot] states the root that it leads to.
func AllowPatches(file io.WriterAt) error {
	_, err := file.WriteAt([]byte(snapshotPatched), 0)
	return err
}
