package trust

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Addresses say where nodes are now, when they have moved since the trustees
// signed. They are not signed: a wrong address costs time, never a right answer.
type Addresses struct {
	Replicas  []string          // tried before those in the record
	Cosigners map[string]string // URL by name, in place of the record's
}

func (a Addresses) apply(signed *Config) Config {
	c := signed.Clone()
	// A replica that has moved to TLS on its port drops what is sent to its old URL.
	replaced := func(u string) bool {
		return slices.Contains(a.Replicas, u) || slices.Contains(a.Replicas, strings.Replace(u, "http://", "https://", 1))
	}
	c.Replicas = append(slices.Clone(a.Replicas), slices.DeleteFunc(c.Replicas, replaced)...)
	for _, members := range [][]Cosigner{c.Witnesses.Members, c.Mirrors.Members} {
		for i, m := range members {
			if u, ok := a.Cosigners[m.Name]; ok {
				members[i].URL = u
			}
		}
	}
	return c
}

// Addresses returns a copy of the addresses that hold in the chain's newest epoch.
func (c *Chain) Addresses() Addresses { return c.Current().addresses.clone() }

func (a Addresses) clone() Addresses {
	return Addresses{slices.Clone(a.Replicas), maps.Clone(a.Cosigners)}
}

// WithAddresses returns the chain with these addresses in place of its own.
func (c *Chain) WithAddresses(a Addresses) *Chain {
	moved, a := &Chain{}, a.clone()
	for _, e := range c.epochs {
		moved.epochs = append(moved.epochs, newEpoch(e.Record, e.Context, a))
	}
	return moved
}

// Marshal returns the chain as a trust file.
func (c *Chain) Marshal() []byte {
	var t text
	t.Write(Bundle{Records: c.Records(0)}.Marshal())
	if a := c.Current().addresses; len(a.Replicas)+len(a.Cosigners) > 0 {
		t.line("\n" + addressesHeader)
		for _, u := range a.Replicas {
			t.line("replica %s", u)
		}
		for _, name := range slices.Sorted(maps.Keys(a.Cosigners)) {
			t.line("cosigner %s %s", name, a.Cosigners[name])
		}
	}
	return t.Bytes()
}

// Parse reads and verifies a trust file: the founding record, then perhaps
// later records, then perhaps addresses.
func Parse(file []byte) (*Chain, error) {
	c, err := parseFile(file)
	if err != nil {
		return nil, fmt.Errorf("bad trust file: %w", err)
	}
	return c, nil
}

func parseFile(file []byte) (*Chain, error) {
	all, err := sections(file)
	if err != nil {
		return nil, err
	}
	var addresses Addresses
	if n := len(all) - 1; n >= 0 && all[n].header() == addressesHeader {
		if addresses, err = readAddresses(all[n]); err != nil {
			return nil, err
		}
		all = all[:n]
	}
	b, err := readBundle(all)
	if err != nil {
		return nil, err
	}
	if len(b.Records) == 0 || b.Fence != nil {
		return nil, errors.New("it must hold the founding record, and no fence order")
	}
	c, err := NewChain(b.Records[0])
	if err != nil {
		return nil, err
	}
	if c, err = c.Extend(b.Records[1:]...); err != nil {
		return nil, err
	}
	c = c.WithAddresses(addresses)
	inFile := map[Hash]bool{}
	for _, e := range c.epochs {
		e.inFile, inFile[e.Digest] = inFile, true
	}
	return c, nil
}

func readAddresses(s section) (Addresses, error) {
	a := Addresses{Cosigners: make(map[string]string)}
	url := func(u string) (string, error) { return u, checkURL(u) }
	err := s.each(func(keyword string, l *line) {
		switch keyword {
		case "replica":
			a.Replicas = append(a.Replicas, take(l, url))
		case "cosigner":
			name := l.word()
			a.Cosigners[name] = take(l, url)
		default:
			l.fail(errors.New(`want "replica URL" or "cosigner NAME URL"`))
		}
	})
	return a, err
}
