package trust

import (
	"fmt"
	"net/netip"
	"net/url"
	"path"
	"strings"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// CheckMargin refuses a config in which two members are really one, so that fewer may
// fail or lie than its quorums say, or that has too many stock witnesses. It is for those who draft or sign a record: signed records
// need not pass it. Pairs that now has already are let through, and now is nil at a founding.
func (c *Config) CheckMargin(now *Config) error {
	had := map[seat]bool{}
	if now != nil {
		for _, s := range now.seats() {
			had[s] = true
		}
	}
	taken := map[string]seat{}
	for _, s := range c.seats() {
		other, shared := taken[s.identity]
		if shared && (!had[s] || !had[other]) {
			return fmt.Errorf("%s and %s have %s, so they would fail or lie together: each needs its own", other.member, s.member, s.what)
		}
		taken[s.identity] = s
	}
	return c.checkStockMargin(now)
}

// checkStockMargin keeps a recovery possible while 3 in 10 witnesses are offline. Stock ones would keep writes
// going then, an intruder's too, and cannot answer the fence. A roster may keep as many as it has, unless its margin shrinks.
func (c *Config) checkStockMargin(now *Config) error {
	g := c.Witnesses
	offline := len(g.Members) * 3 / 10
	most := max(0, len(g.Members)-g.Quorum-offline)
	spare := func(g Group) int { return len(g.Members) - g.stock() - g.Quorum }
	if g.stock() <= most || now != nil && g.stock() <= now.Witnesses.stock() && spare(g) >= spare(now.Witnesses) {
		return nil
	}
	return fmt.Errorf("%d of the %d witnesses are stock, so with %d others offline writes could go on and no recovery could stop them: list at most %d stock ones",
		g.stock(), len(g.Members), offline, most)
}

// CheckRegistrars refuses a registrar's key that shares its secret with another of them, or with a
// member of c, so that one theft would take both. Like CheckMargin, it is for those who draft or sign.
func (c *Config) CheckRegistrars(registrars []entry.Contact) error {
	roles := c.rolesBySecret()
	for _, registrar := range registrars {
		secret := secretOf(registrar.Key)
		if role, shared := roles[secret]; shared {
			return fmt.Errorf("a registrar and %s have the same key, or a key and its negative: each needs its own", role)
		}
		roles[secret] = "registrar " + registrar.Key.String()
	}
	return nil
}

// CheckFounding refuses a founding record whose roster counts one member twice. A chain opens on one all the same.
func (r *Record) CheckFounding() error {
	if err := r.Config.CheckMargin(nil); err != nil {
		return err
	}
	return r.Config.CheckRegistrars(r.Pool.Contacts)
}

// rolesBySecret is RoleOf for the secretOf each key.
func (c *Config) rolesBySecret() map[string]string {
	roles := map[string]string{}
	for _, key := range c.keys() {
		roles[secretOf(key)] = c.RoleOf(key)
	}
	return roles
}

// A seat is one thing that only one member may have.
type seat struct{ member, what, identity string }

func (c *Config) seats() (all []seat) {
	addKey := func(member string, key sig.PublicKey) {
		all = append(all, seat{member, "keys that one secret signs for", "key " + secretOf(key)})
	}
	addKey("the log", c.LogKey)
	for _, t := range c.Trustees {
		addKey(t.Name, t.Key)
	}
	for _, m := range c.Cosigners() {
		addKey(m.Name, m.Key)
		if m.URL != "" {
			all = append(all, seat{m.Name, "one URL, at which one key answers", "server " + serverOf(m.URL)})
		}
	}
	return all
}

// secretOf is the same for a key, its negative, and their sums with points of
// small order. Whoever can sign for one of those can sign for all.
func secretOf(key sig.PublicKey) string {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return key.String()
	}
	return string(p.MultByCofactor(p).BytesMontgomery())
}

// serverOf is the same for the spellings of a base URL.
func serverOf(text string) string {
	u, err := url.Parse(text)
	if err != nil {
		return text
	}
	port := strings.TrimLeft(u.Port(), "0")
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[u.Scheme]
	}
	host := hostOf(u)
	if address, err := netip.ParseAddr(host); err == nil {
		host = address.Unmap().WithZone("").String()
	}
	return strings.Join([]string{host, port, path.Clean("/" + u.Path)}, " ")
}

func hostOf(u *url.URL) string { return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".") }
