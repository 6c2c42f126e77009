package audit

import (
	"meridian.example/cadastre/trust"
)

// SavedPrefix is how many of the head's entries a quorum of mirrors is shown to have taken. One mirror, or none,
// may have the rest. Unlike Head.Saved it counts earlier epochs' checkpoints, since the newest may never have opened.
func (s *Standing) SavedPrefix(chain *trust.Chain) uint64 {
	saved := s.Head.Saved
	if saved > 0 {
		return saved
	}
	for _, e := range chain.Epochs() {
		for _, c := range cosignedIn(e, s.Copies.Notes...) {
			if c.Full && c.Note.Size > saved && s.Head.Tree.Contains(c.Note.Size, c.Note.Root) {
				saved = c.Note.Size
			}
		}
	}
	return saved
}
