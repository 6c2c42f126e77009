package witness

import (
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// Retained returns up to limit evenly spread checkpoints with sizes in [low,
// high] and epochs up to maxEpoch, oldest first, each with the cosignature that
// it was first given.
func (s *Store) Retained(low, high, maxEpoch uint64, limit int) ([]*checkpoint.Signed, error) {
	return s.notes(limit, func(n checkpoint.Number) bool { return low <= n.Size && n.Size <= high && n.Epoch <= maxEpoch })
}

// Kept is Retained without the checkpoints that a recovery up to maxEpoch cut off.
func (s *Store) Kept(low, high, maxEpoch uint64, limit int) ([]*checkpoint.Signed, error) {
	kept := keptUpTo(s.Chain(), maxEpoch)
	return s.notes(limit, func(n checkpoint.Number) bool { return low <= n.Size && n.Size <= high && kept(n) })
}

// A matcher selects among the retained checkpoints.
type matcher = func(checkpoint.Number) bool

func keptUpTo(chain *trust.Chain, maxEpoch uint64) matcher {
	return func(n checkpoint.Number) bool {
		return n.Epoch == maxEpoch || n.Epoch < maxEpoch && !cosign.CutOff(chain, n)
	}
}

func (s *Store) notes(limit int, match matcher) ([]*checkpoint.Signed, error) {
	checkpoints, err := s.history.sample(match, limit)
	notes := make([]*checkpoint.Signed, 0, len(checkpoints))
	for _, p := range checkpoints {
		if note := s.note(p); note != nil {
			notes = append(notes, note)
		}
	}
	return notes, err
}

// Latest returns the last checkpoint cosigned, in any epoch, or nil. It has the
// last cosignature that it was given, or after a restart the first.
func (s *Store) Latest() *checkpoint.Signed {
	s.mu.Lock()
	p := s.history.newest()
	if p.epoch == s.latest.epoch && p.tree == s.latest.tree {
		p = s.latest
	}
	s.mu.Unlock()
	return s.note(p)
}

// note rebuilds a retained checkpoint. It checks the log's signature first, so
// that a damaged disk is never cosigned.
func (s *Store) note(p retained) *checkpoint.Signed {
	e := s.Chain().Epoch(p.epoch)
	if e == nil {
		return nil
	}
	note := e.Signed(p.tree, p.logSignature)
	self, role := e.CosignerByKey(s.key.Public())
	if role == trust.NoRole { // it had another key then, and vouches with the one that it has now
		self, role = s.Chain().Current().CosignerByKey(s.key.Public())
	}
	if _, err := e.CheckLog(note); err != nil || role == trust.NoRole {
		return nil
	}
	s.mu.Lock()
	signer := s.signer(self.Name)
	s.mu.Unlock()
	return note.With(signer.Cosign(note.Checkpoint, time.Unix(p.time, 0)))
}
