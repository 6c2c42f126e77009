package trust

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// These checks are for those who draft or sign a record. They are not in Config.Check, which
// decides whether a signed record is valid: records that fail them exist, and must still verify.

// CheckNextConfig refuses keys and addresses that the epoch after the chain's newest should not
// have. pool is a recovery's new registrar, and has no contacts in an upkeep. What the newest
// epoch has already is let through, so that an old mistake cannot hold up a recovery.
func (c *Chain) CheckNextConfig(next *Config, pool entry.Setup, ruling rules.Ruling) error {
	if err := next.Check(); err != nil {
		return err
	}
	now := &c.Current().Record.Config
	if err := next.CheckMirrors(); err != nil && len(now.Mirrors.Members) > 0 {
		return err
	}
	if err := c.CheckNoneStolen(next, ruling); err != nil {
		return err
	}
	if err := next.CheckRulesAfter(now); err != nil {
		return err
	}
	if err := next.CheckMargin(now); err != nil {
		return err
	}
	had := now.urls()
	for _, u := range next.urls() {
		if slices.Contains(had, u) {
			continue
		}
		if err := CheckNewURL(u); err != nil {
			return err
		}
	}
	registrars := pool.Contacts
	if len(registrars) == 0 {
		roles := now.rolesBySecret()
		registrars = slices.DeleteFunc(slices.Clone(c.Registrars().Contacts), func(r entry.Contact) bool {
			secret := secretOf(r.Key)
			_, sharedAlready := roles[secret]
			roles[secret] = "a registrar"
			return sharedAlready
		})
	}
	if err := next.CheckRegistrars(registrars); err != nil {
		return err
	}
	for _, contact := range pool.Contacts {
		if err := contact.Key.CheckUsable(); err != nil {
			return fmt.Errorf("the registrar's new key: %w", err)
		}
	}
	return c.checkNewKeys(next)
}

// CheckRulesAfter refuses to go back to earlier rules, which cannot read the state that later ones have left.
func (c *Config) CheckRulesAfter(before *Config) error {
	if c.Rules < before.Rules {
		return fmt.Errorf("the rules cannot go back from version %d to %d: draft the record again, with the newest release", before.Rules, c.Rules)
	}
	return nil
}

// checkNewKeys refuses a key that gains a role, if nobody can sign with it or if it was retired.
// A cosigner may come back, since one alone decides nothing, and its history goes with its key.
func (c *Chain) checkNewKeys(next *Config) error {
	present := map[sig.PublicKey]bool{}
	for _, key := range c.Current().Config.keys() {
		present[key] = true
	}
	lastUsed := map[string]uint64{}
	for _, e := range c.epochs {
		lastUsed[secretOf(e.Config.LogKey)] = e.Number
		for _, t := range e.Config.Trustees {
			lastUsed[secretOf(t.Key)] = e.Number
		}
	}
	for _, key := range next.keys() {
		if present[key] {
			continue
		}
		if err := key.CheckUsable(); err != nil {
			return fmt.Errorf("%s: %w", next.RoleOf(key), err)
		}
		if last, retired := lastUsed[secretOf(key)]; retired {
			return fmt.Errorf("the key %s was retired after epoch %d, and would be %s again: print the roster from the newest trust file, or make a new key",
				key, last, next.RoleOf(key))
		}
	}
	return nil
}

func (c *Config) keys() []sig.PublicKey {
	keys := []sig.PublicKey{c.LogKey}
	for _, t := range c.Trustees {
		keys = append(keys, t.Key)
	}
	for _, m := range c.Cosigners() {
		keys = append(keys, m.Key)
	}
	return keys
}

func (c *Config) urls() []string {
	urls := slices.Clone(c.Replicas)
	for _, m := range c.Cosigners() {
		urls = append(urls, m.URL)
	}
	return urls
}

// numericHost matches what some resolvers read as an IPv4 address, such as 0xc0.0.513.
var numericHost = regexp.MustCompile(`^((\d+|0x[0-9a-f]*)(\.|$))+$`)

// CheckNewURL refuses an address that is secret or cannot work. No error quotes a password.
func CheckNewURL(text string) error {
	u, err := url.Parse(text)
	if err != nil && strings.Contains(text, "@") || err == nil && u.User != nil {
		return errors.New("the URL holds a user name or a password, and the trust file is public: remove it")
	}
	if err != nil {
		return fmt.Errorf("%w: write https://HOST[:PORT]", err)
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return fmt.Errorf("%.200s has the port %.20s, and ports run from 1 to 65535", text, u.Port())
	}
	if host, err := netip.ParseAddr(u.Hostname()); u.Host != "" && u.Hostname() == "" || err == nil && host.IsUnspecified() {
		return fmt.Errorf("%.200s is an address to listen on: write the one at which others reach it", text)
	}
	if _, err := netip.ParseAddr(hostOf(u)); err != nil && numericHost.MatchString(hostOf(u)) {
		return fmt.Errorf("%.200s has an address that programs read in different ways: write four decimal numbers, with no leading zeros", text)
	}
	return nil
}

// CheckNeverRegistrar refuses a new registrar's key that the pool in s has, or ever had.
// The intruder must be assumed to have those.
func CheckNeverRegistrar(s rules.Reader, pool entry.Setup) error {
	for _, contact := range pool.Contacts {
		negative := contact.Key // the only other usable key with the same secret
		negative[len(negative)-1] ^= 0x80
		if s.Contact(entry.Pool, contact.Key) != (rules.Contact{}) || s.Contact(entry.Pool, negative) != (rules.Contact{}) {
			return fmt.Errorf("the key %s was the registrar's before: make a new one with `cadastre key new`", contact.Key)
		}
	}
	return nil
}

// AddressesSince returns the chain's addresses, without those of the replicas if a record after an
// epoch has changed their URLs. That epoch is the newest of the trust file that gave them.
func (c *Chain) AddressesSince(epoch uint64) Addresses {
	addresses := c.Addresses()
	for n := epoch; n < c.Current().Number; n++ {
		if !slices.Equal(c.Epoch(n).Record.Config.Replicas, c.Epoch(n+1).Record.Config.Replicas) {
			addresses.Replicas = nil
		}
	}
	return addresses
}

// Outlasting returns the addresses that still hold once next follows the config now. One
// that next replaces by a signed URL does not, and nor does that of a cosigner who has left.
// The address of one that now lacks was written for a later epoch, and stays.
func (a Addresses) Outlasting(now, next *Config) Addresses {
	kept := Addresses{Cosigners: map[string]string{}}
	if slices.Equal(now.Replicas, next.Replicas) {
		kept.Replicas = slices.Clone(a.Replicas)
	}
	maps.Copy(kept.Cosigners, a.Cosigners)
	staying := map[string]string{}
	for _, m := range next.Cosigners() {
		staying[m.Name] = m.URL
	}
	for _, m := range now.Cosigners() {
		if url, stays := staying[m.Name]; !stays || url != "" && url != m.URL {
			delete(kept.Cosigners, m.Name)
		}
	}
	return kept
}

// ReplicasOf lists each of a signed config's replicas once, where the addresses say that it is.
// They do not say which has moved, so if only some have, the list has old URLs too.
func (a Addresses) ReplicasOf(signed *Config) []string {
	if len(a.Replicas) >= len(signed.Replicas) {
		return slices.Clone(a.Replicas)
	}
	return a.apply(signed).Replicas
}
