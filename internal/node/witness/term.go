package witness

import (
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// A leader counts on each cosigner that has answered it to refuse earlier
// leaders from then on (see gate.Term). A restart must not undo that.

const (
	termFile   = "term"
	termFormat = "cadastre term 1 epoch %d term %d"
)

// A heardTerm is the latest term that was heard in an epoch.
type heardTerm struct{ epoch, number uint64 }

func (t heardTerm) file() string { return durable.Stamp(fmt.Sprintf(termFormat, t.epoch, t.number)) }

// recallTerm treats an absent or damaged file as an old disk: the next request brings the term.
func (s *Store) recallTerm() {
	var t heardTerm
	file, _ := os.ReadFile(filepath.Join(s.dir, termFile))
	_, _ = fmt.Sscanf(string(file), termFormat, &t.epoch, &t.number)
	if string(file) == t.file() && t.epoch == s.gate.Chain.Current().Number {
		s.term = t
		s.gate.Recall(t.number)
	}
}

// saveTerm stores the gate's term if that is new, which happens once for each leader. It needs s.mu.
func (s *Store) saveTerm(g *gate.Gate) error {
	t := heardTerm{g.Chain.Current().Number, g.Term()}
	if t.number == 0 || t == s.term {
		return nil
	}
	if s.closed { // a request that outlived the server; the directory may have a new owner
		return os.ErrClosed
	}
	if err := durable.WriteFile(filepath.Join(s.dir, termFile), []byte(t.file()), 0o644); err != nil {
		return err
	}
	s.term = t
	return nil
}
