package trust

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// Hash is a digest, written in hexadecimal. The log's Merkle hashes are
// checkpoint.Hash, written in base64 as in a checkpoint.
type Hash = entry.Hash

// Limits on a Config.
const (
	MaxCosigners = 4000
	MaxTrustees  = 64
	MaxNameBytes = 128
)

// A Config is who holds which key during one epoch.
type Config struct {
	Rules         uint32 // version of the validity rules
	LogKey        sig.PublicKey
	Trustees      []Trustee
	TrusteeQuorum int
	Witnesses     Group
	Mirrors       Group    // may be empty, with a quorum of 0
	Replicas      []string // base URLs
}

// A Trustee holds one of the offline keys.
type Trustee struct {
	Name string
	Key  sig.PublicKey
}

// A Cosigner is a witness or a mirror.
type Cosigner struct {
	Name  string
	Key   sig.PublicKey
	URL   string
	Stock bool // speaks only tlog-witness: no fences, epochs or history
}

// NoteKey returns the key that checks c's cosignatures.
func (c Cosigner) NoteKey() checkpoint.Key {
	return checkpoint.Key{Name: c.Name, Type: checkpoint.CosignerKey, Public: c.Key}
}

// A Group is a set of cosigners and how many of them are enough.
type Group struct {
	Members []Cosigner
	Quorum  int
}

// Liars returns how many members may lie while any two quorums still share an
// honest one: 9 for 25 of 40.
func (g Group) Liars() int { return max(0, 2*g.Quorum-len(g.Members)-1) }

// Credible returns the fewest members among whom one must be honest.
func (g Group) Credible() int { return g.Liars() + 1 }

// Cosigners returns the witnesses, then the mirrors.
func (c *Config) Cosigners() []Cosigner {
	return slices.Concat(c.Witnesses.Members, c.Mirrors.Members)
}

// Clone returns a copy that shares nothing with c, from which to draft the
// next epoch's.
func (c *Config) Clone() Config {
	d := *c
	d.Trustees = slices.Clone(c.Trustees)
	d.Witnesses.Members = slices.Clone(c.Witnesses.Members)
	d.Mirrors.Members = slices.Clone(c.Mirrors.Members)
	d.Replicas = slices.Clone(c.Replicas)
	return d
}

// Check refuses a config under which the registry's promises would not hold.
func (c *Config) Check() error {
	if c.Rules == 0 {
		return errors.New("no version of the rules is named")
	}
	if len(c.Trustees) > MaxTrustees || len(c.Witnesses.Members)+len(c.Mirrors.Members) > MaxCosigners {
		return fmt.Errorf("the limits are %d trustees, and %d witnesses and mirrors", MaxTrustees, MaxCosigners)
	}
	err := errors.Join(
		checkQuorum("trustees", c.TrusteeQuorum, len(c.Trustees)),
		checkQuorum("witnesses", c.Witnesses.Quorum, len(c.Witnesses.Members)))
	if len(c.Mirrors.Members) > 0 || c.Mirrors.Quorum != 0 {
		err = errors.Join(err, checkQuorum("mirrors", c.Mirrors.Quorum, len(c.Mirrors.Members)))
	}
	for _, u := range c.Replicas {
		if bad := checkURL(u); bad != nil { // Only the first is reported, since their number has no limit.
			err = errors.Join(err, bad)
			break
		}
	}
	return errors.Join(err, c.checkMembers(), c.checkStock())
}

func checkQuorum(who string, quorum, of int) error {
	switch {
	case of == 0:
		return fmt.Errorf("no %s are listed", who)
	case quorum > of:
		return fmt.Errorf("a quorum of %d needs more than the %d %s listed", quorum, of, who)
	case 2*quorum <= of:
		return fmt.Errorf("a quorum of %d of %d %s is half or less, so two quorums could approve different histories: use at least %d",
			quorum, of, who, of/2+1)
	}
	return nil
}

// checkMembers makes sure that nobody counts twice. A cosignature does not
// cover its signer's name, so one key under two names would.
func (c *Config) checkMembers() error {
	names := map[string]bool{}
	keys := map[sig.PublicKey]string{}
	add := func(name string, key sig.PublicKey) error {
		if err := CheckName(name); err != nil {
			return err
		}
		if names[name] || slices.Contains(policyNames, name) {
			return fmt.Errorf("the name %q is taken: choose another", name)
		}
		if other, ok := keys[key]; ok {
			return fmt.Errorf("%s and %s have the same key: each needs its own", other, name)
		}
		p, err := new(edwards25519.Point).SetBytes(key[:])
		if err != nil || p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 {
			return fmt.Errorf("the key of %s is not a usable Ed25519 key: check that it was copied whole", name)
		}
		names[name], keys[key] = true, name
		return nil
	}
	faults := []error{add("log-key", c.LogKey)}
	for _, t := range c.Trustees {
		faults = append(faults, add(t.Name, t.Key))
	}
	for _, m := range c.Cosigners() {
		faults = append(faults, add(m.Name, m.Key))
		if m.URL != "" {
			faults = append(faults, checkURL(m.URL))
		}
	}
	return errors.Join(faults...)
}

// checkStock makes sure that a fence can be answered without the liars.
func (c *Config) checkStock() error {
	if slices.ContainsFunc(c.Mirrors.Members, func(m Cosigner) bool { return m.Stock }) {
		return errors.New("a mirror cannot be marked stock")
	}
	g := c.Witnesses
	ours := len(g.Members) - g.stock()
	if need := min(g.Quorum+g.Liars(), len(g.Members)); ours < need {
		return fmt.Errorf("only %d witnesses can answer a fence, and recovery needs %d: list fewer stock witnesses", ours, need)
	}
	return nil
}

// CheckName refuses what cannot name a registry, a trustee or a cosigner.
func CheckName(name string) error {
	if name == "" || len(name) > MaxNameBytes || !printable(name) || strings.Contains(name, "+") {
		return fmt.Errorf("%.200q is not a name: use up to %d printable ASCII characters, without spaces or +", name, MaxNameBytes)
	}
	return nil
}

func checkURL(s string) error {
	u, err := url.Parse(s)
	if err != nil || !printable(s) || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") ||
		strings.ContainsAny(s, "?#") || strings.HasSuffix(s, "/") {
		return fmt.Errorf("%.200q is not a base URL: write http://HOST:PORT or https://HOST/PATH, with no final slash", s)
	}
	return nil
}

func printable(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r <= ' ' || r > '~' })
}
