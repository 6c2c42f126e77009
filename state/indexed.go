package state

import (
	"io"

	"meridian.example/cadastre/trie"
)

// WriteIndexed writes the state for OpenIndexed. It is a few percent longer than a snapshot.
func (s *State) WriteIndexed(w io.Writer) error { return s.tree.WriteIndexed(w) }

// OpenIndexed is trie.OpenIndexed for a state that is the size bytes at an offset in file. It reads
// all of them once, as Check does. If they change later, reading the state may panic with an error that wraps trie.ErrStorage.
func OpenIndexed(file io.ReaderAt, offset, size int64) (*State, error) {
	return OpenIndexedAgainst(nil, file, offset, size)
}

// ReferenceIn returns the trie.Reference of a state that is stored in a file, or against it.
func (s *State) ReferenceIn(file io.ReaderAt) trie.Reference {
	return trie.Reference{File: file, Guide: s.tree}
}

// WriteIndexedAgainst writes for OpenIndexedAgainst what the reference lacks of the state.
func (s *State) WriteIndexedAgainst(w io.Writer, r trie.Reference) error {
	return r.WriteIndexed(w, s.tree)
}

// WriteAsReference is WriteIndexedAgainst for a new file, which is given nearly all of the state.
func (s *State) WriteAsReference(w io.Writer, file trie.Storage) error {
	return s.tree.WriteAsReference(w, file)
}

// OpenIndexedAgainst is OpenIndexed for a state that was written against a reference.
func OpenIndexedAgainst(reference, file io.ReaderAt, offset, size int64) (*State, error) {
	t, err := trie.Reference{File: reference}.OpenIndexed(io.NewSectionReader(file, offset, size), size)
	if err == nil {
		err = t.Check() // first, since adopt reads the state and can report no damage
	}
	if err != nil {
		return nil, err
	}
	return adopt(t)
}

// Check reads all that is stored of the state, and reports any damage.
func (s *State) Check() error { return s.tree.Check() }
