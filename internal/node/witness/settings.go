package witness

import (
	"errors"
	"fmt"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/trust"
)

// Settings are a Config as an operator gives it.
type Settings struct {
	Trust, Key, Dir string // paths
	Listen          string
	Name            string
	Logs            []string // verifier keys, each with its origin after a space if that is not its name
}

// Config reads the files that s names.
func (s *Settings) Config(readTrust func(path string) (*trust.Chain, error)) (c Config, err error) {
	if s.Key == "" || s.Dir == "" || s.Listen == "" {
		return c, errors.New("a witness needs key, dir and listen: give them as flags or in its file")
	}
	c = Config{Dir: s.Dir, Name: s.Name, Origins: map[checkpoint.Key]string{}}
	if c.Key, err = keyfile.ReadSecret(s.Key); err != nil {
		return c, err
	}
	for _, log := range s.Logs {
		vkey, origin, _ := strings.Cut(log, " ")
		key, err := checkpoint.ParseKey(vkey, checkpoint.LogKey)
		if err != nil {
			return c, fmt.Errorf("log: %w", err)
		}
		c.Logs = append(c.Logs, key)
		c.Origins[key] = origin
	}
	if s.Trust != "" {
		c.Chain, err = readTrust(s.Trust)
	}
	return c, err
}
