package state

import (
	"io"

	"meridian.example/cadastre/trie"
)

// The holdings and records are nearly all of a state. Their keys come first, and opening an
// epoch changes none of them. So a snapshot can be begun before its state is known.
var (
	numberKeys = trie.Key{Bytes: []byte{0}, Bits: 1}
	otherKeys  = trie.Key{Bytes: []byte{spaceHolder}, Bits: 1}
)

// A Preview is a state that is being built.
type Preview struct{ of *trie.Preview }

// Fits reports whether s has the same holdings and records. It waits for the build to end.
func (p Preview) Fits(s *State) bool {
	return p.of.Tree().Under(numberKeys).Root() == s.tree.Under(numberKeys).Root()
}

// WriteSnapshot writes the holdings and records as they are built, and then waits for final
// to give a state that fits, for all the rest. The snapshot states no root: see SetRoot.
func (p Preview) WriteSnapshot(w io.Writer, final func() (*State, error)) error {
	if _, err := io.WriteString(w, snapshotVersion); err != nil {
		return err
	}
	var failure error
	err := trie.WriteParts(w, trie.Hash{}, func(yield func(trie.Tree) bool) {
		for part := range p.of.Parts() {
			if !yield(part.Under(numberKeys)) {
				return
			}
		}
		var s *State
		if s, failure = final(); failure == nil {
			yield(s.tree.Under(otherKeys))
		}
	})
	if failure != nil {
		return failure
	}
	return err
}

// ReadRootless is ReadSnapshot for one that may state no root.
func ReadRootless(r io.Reader) (*State, error) { return readSnapshot(r, trie.ReadRootless) }

// SetRoot makes the snapshot in a file state a root.
func SetRoot(file io.WriterAt, root [32]byte) error {
	_, err := file.WriteAt(root[:], int64(len(snapshotVersion)+trie.RootOffset))
	return err
}
