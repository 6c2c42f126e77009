package witness

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/wordfile"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/trust"
)

// Settings are a Config as an operator gives it.
type Settings struct {
	Trust, Key, Dir string // paths
	TLSCert, TLSKey string // paths, for HTTPS
	Listen          string
	Name            string
	Logs            []string // verifier keys, each with its origin after a space if that is not its name
}

// FillFrom reads a settings file. What s already holds wins.
func (s *Settings) FillFrom(path string) error {
	paths := map[string]*string{"trust": &s.Trust, "key": &s.Key, "dir": &s.Dir, "tls-cert": &s.TLSCert, "tls-key": &s.TLSKey}
	plain := map[string]*string{"listen": &s.Listen, "name": &s.Name}
	seen := map[string]bool{}
	return wordfile.Read(path, func(keyword string, words []string) error {
		value := strings.Join(words, " ")
		field := cmp.Or(paths[keyword], plain[keyword])
		switch {
		case field == nil && keyword != "log":
			return fmt.Errorf("unknown setting %.40q: use trust, key, dir, listen, tls-cert, tls-key, name or log", keyword)
		case value == "" || seen[keyword]:
			return fmt.Errorf("give %s once, with a value", keyword)
		case field == nil:
			s.Logs = append(s.Logs, value)
			return nil
		case paths[keyword] != nil && !filepath.IsAbs(value):
			value = filepath.Join(filepath.Dir(path), value)
		}
		*field = cmp.Or(*field, value)
		seen[keyword] = true
		return nil
	})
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
