package site

import (
	"path/filepath"

	"meridian.example/cadastre/sig"
)

// Upkeep runs one in a new directory, with three trustees at hand. If it succeeds, the site takes its trust file.
func (s *Site) Upkeep(flags ...string) (output string, status int) {
	dir, replica := s.TempDir(), s.Replicas[0]
	args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--key", s.Keys.Operator,
		"--replica", Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	if output, status = s.Text(append(args, flags...)...); status == 0 {
		s.Trust = filepath.Join(dir, "trust")
	}
	return output, status
}
