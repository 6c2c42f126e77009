package site

import (
	"path/filepath"

	"meridian.example/cadastre/sig"
)

// UpkeepArgs is the command line of an upkeep in dir, with no trustee at hand.
func (s *Site) UpkeepArgs(dir string, more ...string) []string {
	replica := s.Replicas[0]
	return append([]string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--key", s.Keys.Operator,
		"--replica", Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}, more...)
}

// Upkeep runs one in a new directory, with three trustees at hand. If it succeeds, the site takes its trust file.
func (s *Site) Upkeep(flags ...string) (output string, status int) {
	dir := s.TempDir()
	args := s.UpkeepArgs(dir, flags...)
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	if output, status = s.Text(args...); status == 0 {
		s.Trust = filepath.Join(dir, "trust")
	}
	return output, status
}
