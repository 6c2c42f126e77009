package found

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/wordfile"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Roster says who will hold which key. docs/founding.md gives its file form.
type Roster struct {
	Registry string
	// Epoch is the one that it was printed for, or 0.
	Epoch  uint64
	Config trust.Config
	Pool   entry.Setup
}

// DefaultQuorum is five eighths of n, rounded up: 25 of 40.
func DefaultQuorum(n int) int { return (5*n + 7) / 8 }

// rosterLines gives each keyword's words. Those in brackets may be left out.
var rosterLines = map[string]string{
	"registry":         "NAME",
	"epoch":            "NUMBER",
	"log-key":          "KEY",
	"replica":          "URL",
	"registrar":        "KEY [ROLES]",
	"trustee":          "NAME KEY",
	"witness":          "NAME KEY URL [stock]",
	"mirror":           "NAME KEY URL",
	"registrar-quorum": "NUMBER",
	"trustee-quorum":   "NUMBER",
	"witness-quorum":   "NUMBER",
	"mirror-quorum":    "NUMBER",
}

// ReadRoster reads a roster file, and checks its Config. A quorum that it leaves
// out is a majority, or DefaultQuorum for witnesses. Only a lone registrar's may be left out.
func ReadRoster(path string) (*Roster, error) {
	r := &Roster{Config: trust.Config{Rules: rules.Version}}
	c := &r.Config
	once := map[string]bool{}
	quorums := map[string]int{}
	err := wordfile.Read(path, func(keyword string, words []string) error {
		form, known := rosterLines[keyword]
		if !known {
			return fmt.Errorf("unknown keyword %.40q", keyword)
		}
		if most := len(strings.Fields(form)); len(words) > most || len(words) < most-strings.Count(form, "[") {
			return fmt.Errorf("write: %s %s", keyword, form)
		}
		if once[keyword] {
			return fmt.Errorf("%s is given twice", keyword)
		}
		once[keyword] = form == "NUMBER" || keyword == "registry" || keyword == "log-key"
		if !strings.HasSuffix(keyword, "-quorum") {
			return r.read(keyword, words)
		}
		n, err := strconv.ParseUint(words[0], 10, 16)
		if err != nil || keyword == "registrar-quorum" && n > 255 {
			return fmt.Errorf("%.40q is not a number of signers", words[0])
		}
		quorums[keyword] = int(n)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !once["registry"] || !once["log-key"] {
		return nil, fmt.Errorf("%s needs a registry line and a log-key line", path)
	}
	if err := c.CheckMirrors(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	quorum := func(who string, otherwise int) int {
		if n, ok := quorums[who+"-quorum"]; ok {
			return n
		}
		return otherwise
	}
	c.TrusteeQuorum = quorum("trustee", len(c.Trustees)/2+1)
	c.Witnesses.Quorum = quorum("witness", DefaultQuorum(len(c.Witnesses.Members)))
	c.Mirrors.Quorum = quorum("mirror", len(c.Mirrors.Members)/2+1)
	r.Pool.TransferThreshold = uint8(quorum("registrar", 1))
	r.Pool.ManageThreshold = r.Pool.TransferThreshold
	if err := c.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(r.Pool.Contacts) > 1 && !once["registrar-quorum"] {
		return nil, fmt.Errorf(`%s lists several registrars, and any one of their keys could empty the pool: write "registrar-quorum 2", or 1 if that is meant`, path)
	}
	return r, nil
}

func (r *Roster) read(keyword string, words []string) (err error) {
	c := &r.Config
	switch keyword {
	case "registry":
		r.Registry = words[0]
		return trust.CheckName(r.Registry)
	case "epoch":
		if r.Epoch, err = strconv.ParseUint(words[0], 10, 64); err != nil {
			return fmt.Errorf("%.40q is not an epoch's number", words[0])
		}
	case "log-key":
		c.LogKey, err = readKey(words[0])
	case "replica":
		var url string
		url, err = readURL(words[0])
		c.Replicas = append(c.Replicas, url)
	case "registrar":
		contact := entry.Contact{Roles: entry.AllRoles}
		if contact.Key, err = readKey(words[0]); err == nil && len(words) == 2 {
			contact.Roles, err = entry.ParseRoles(words[1])
		}
		r.Pool.Contacts = append(r.Pool.Contacts, contact)
	case "trustee":
		t := trust.Trustee{Name: words[0]}
		t.Key, err = readKey(words[1])
		c.Trustees = append(c.Trustees, t)
	case "witness":
		err = addCosigner(&c.Witnesses, words)
	case "mirror":
		err = addCosigner(&c.Mirrors, words)
	}
	return err
}

func addCosigner(g *trust.Group, words []string) (err error) {
	m := trust.Cosigner{Name: words[0], Stock: len(words) == 4}
	m.URL, err = readURL(words[2])
	if err != nil {
		return err
	}
	if m.Stock && words[3] != "stock" {
		return errors.New(`only "stock" may follow the URL`)
	}
	if strings.Contains(words[1], "+") {
		var key checkpoint.Key
		if key, err = checkpoint.ParseKey(words[1], checkpoint.CosignerKey); err == nil && key.Name != m.Name {
			err = fmt.Errorf("it signs as %s, so list it under that name", key.Name)
		}
		m.Key = key.Public
	} else {
		m.Key, err = readKey(words[1])
	}
	g.Members = append(g.Members, m)
	return err
}
