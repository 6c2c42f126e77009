package site

import (
	"bytes"
	"os"
	"path/filepath"
)

// LoseEntry stops the replicas, and zeroes a recent entry at every mirror. It returns
// a copy of each damaged disk, since a mirror that starts drops all that follows the damage.
func (s *Site) LoseEntry(entry []byte) (sourceFlags []string) {
	s.Helper()
	s.StopReplicas()
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		tail := filepath.Join(m.Dir, "log", "0000000.tail")
		s.Check(os.WriteFile(tail, bytes.ReplaceAll(Must(os.ReadFile(tail)), entry, make([]byte, len(entry))), 0o644))
		sourceFlags = append(sourceFlags, "--source", s.Clone(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	return sourceFlags
}
