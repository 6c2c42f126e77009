package explain

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// KeyPrefix begins a question about a key.
const KeyPrefix = "key:"

// Role says in words whose a key is, as far as the findings know.
func (c Case) Role(key sig.PublicKey) string {
	if owner, known := c.Owners[key]; known && owner == entry.Pool {
		return registrarsKey
	} else if known {
		return "a key of " + c.Name(owner)
	}
	if chain := c.chain(); chain != nil {
		for _, e := range slices.Backward(chain.Epochs()) {
			if role := e.Config.RoleOf(key); role != "" {
				return role
			}
		}
	}
	return otherKey
}

const (
	registrarsKey = "the registrar's key"
	otherKey      = "another key"
)

// roleIn is Role for any holder's key. The findings know only those near the incident.
func (c Case) roleIn(s *state.State, key sig.PublicKey) string {
	if role := c.Role(key); role != otherKey {
		return role
	}
	for id, h := range s.Holders() {
		switch {
		case !c.wasContact(s.Contact(id, key)):
		case id == entry.Pool:
			return registrarsKey
		default:
			return "a key of " + nameOf(id, h.Handle())
		}
	}
	return otherKey
}

// wasContact reports whether a key was a contact at the audited head. In a recovery's
// directory the state may be the seed's, which has the new registrar's keys and lacks the stolen ones.
func (c Case) wasContact(contact rules.Contact) bool {
	byRecovery := contact.Floor == entry.Stamp{Seen: c.Head.Size}
	return contact.Live != byRecovery
}

// keysAtHead returns a holder's contacts at the audited head.
func (c Case) keysAtHead(s *state.State, id entry.HolderID) (keys []sig.PublicKey) {
	for key, contact := range everyContact(s, id) {
		if c.wasContact(contact) {
			keys = append(keys, key)
		}
	}
	return keys
}

// everyContact returns a holder's contacts, with those that were removed.
func everyContact(s *state.State, id entry.HolderID) map[sig.PublicKey]rules.Contact {
	all := maps.Collect(s.Contacts(id))
	maps.Insert(all, s.Tombstones(id))
	return all
}

// A NamedKey is a key that a question can name.
type NamedKey struct {
	Key  sig.PublicKey `json:"key"`
	Role string        `json:"role"`
	// Causes counts the new root causes that it signed, of which First is the earliest.
	Causes int              `json:"causes"`
	First  *findings.Change `json:"-"`
	// InDoubt counts, apart from those, its changes that may have rested on a false seal.
	InDoubt int `json:"in_doubt,omitempty"`
	// Stolen is set if the audit's ruling names it.
	Stolen bool `json:"stolen,omitempty"`
}

// Keys lists the keys that signed root causes, the most first, and then those
// that the ruling names and the registrar's.
func (c Case) Keys() []*NamedKey {
	_ = c.Unfold() // findings that do not decode fail every other question too
	keys := map[sig.PublicKey]*NamedKey{}
	named := func(key sig.PublicKey) *NamedKey {
		if keys[key] == nil {
			keys[key] = &NamedKey{Key: key, Role: c.Role(key)}
		}
		return keys[key]
	}
	for change := range c.Every(func(change *findings.Change) bool { return isRootCause(change) && !c.Told(change) }) {
		for _, key := range change.Signers {
			if !c.Heeds(change, key) {
				continue
			}
			k := named(key)
			if c.Doubt(change) != nil {
				k.InDoubt++
				continue
			}
			k.Causes++
			if k.First == nil {
				k.First = c.Skipped(change.Index)
			}
		}
	}
	for _, theft := range c.Ruling.Stolen {
		named(theft.Key).Stolen = true
	}
	for key := range c.Owners {
		if c.Owners[key] == entry.Pool {
			named(key)
		}
	}
	return slices.SortedFunc(maps.Values(keys), func(a, b *NamedKey) int {
		if a.Causes != b.Causes {
			return b.Causes - a.Causes
		}
		return bytes.Compare(a.Key[:], b.Key[:])
	})
}

// FindKey returns the one key that name stands for in a question: its digits or the first of them, "registrar",
// or its holder. Members choose their handles, so digits that are also a handle are refused.
func (c Case) FindKey(s *state.State, name string) (sig.PublicKey, error) {
	if isDigits(name) {
		return c.KeysByDigits(s)(name)
	}
	holder := names.Reading{Holder: entry.Pool}
	if name != "registrar" {
		var err error
		if holder, err = c.Names(s).One(name, names.Holder); errors.Is(err, names.ErrNone) {
			return onlyKey(name, nil)
		} else if err != nil {
			return sig.PublicKey{}, fmt.Errorf("after %s, %w", KeyPrefix, err)
		}
	}
	found := map[sig.PublicKey]bool{}
	for _, key := range c.keysAtHead(s, holder.Holder) {
		found[key] = true
	}
	return onlyKey(name, found)
}

// KeysByDigits returns a function that finds a key by its digits, or the first of them. A ruling takes no other
// name: which key a handle stands for depends on the ruling, so the same command could name an honest key the next time.
func (c Case) KeysByDigits(s *state.State) func(name string) (sig.PublicKey, error) {
	known := sync.OnceValue(func() map[sig.PublicKey]bool { return c.knownKeys(s) })
	found := map[string]sig.PublicKey{}
	return func(name string) (sig.PublicKey, error) {
		if key, done := found[name]; done {
			return key, nil
		}
		key, err := sig.ParsePublicKey(name)
		if err == nil {
			return key, nil
		}
		if !isDigits(name) {
			return key, fmt.Errorf("a ruling names a key only by its digits, at least the first %d, and not as %.80q: cadastre explain shows them, if asked about %sHANDLE",
				names.FewestDigits, name, KeyPrefix)
		}
		if squatters := c.Names(s).Handles(name); len(squatters) > 0 {
			return key, fmt.Errorf("%q is a holder's handle, and may begin another's key: give more of the key's digits, or ask about %sholder:%s", name, KeyPrefix, squatters[0])
		}
		matching, digits := map[sig.PublicKey]bool{}, strings.ToLower(name)
		for key := range known() {
			if strings.HasPrefix(key.String(), digits) {
				matching[key] = true
			}
		}
		if key, err = onlyKey(name, matching); err == nil {
			found[name] = key
		}
		return key, err
	}
}

func isDigits(name string) bool {
	_, err := sig.ParsePublicKey(name)
	return err == nil || names.AreDigits(name)
}

func onlyKey(name string, found map[sig.PublicKey]bool) (sig.PublicKey, error) {
	var choices []string
	for key := range found {
		if len(found) == 1 {
			return key, nil
		}
		choices = append(choices, KeyPrefix+key.String())
	}
	if len(choices) == 0 {
		return sig.PublicKey{}, fmt.Errorf("%.80q names no key: give its digits or at least the first %d; %s by itself lists some, and a question also takes a handle (after holder: if it looks like digits) or \"registrar\"", name, names.FewestDigits, KeyPrefix)
	}
	slices.Sort(choices)
	return sig.PublicKey{}, fmt.Errorf("%.80q has %d keys, so choose one, by its first %d digits or more:\n  %s", name, len(choices), names.FewestDigits, strings.Join(choices, "\n  "))
}

// knownKeys has each key that ever had a role, was ruled stolen, or signed a listed change, whatever became
// of it. If one were left out, its digits would name no key, or another that begins with the same digits.
func (c Case) knownKeys(s *state.State) map[sig.PublicKey]bool {
	known := map[sig.PublicKey]bool{}
	for _, k := range c.Keys() {
		known[k.Key] = true
	}
	for _, key := range c.UnlistedKeys {
		known[key] = true
	}
	for i := range c.Quarantine {
		for _, key := range c.Quarantine[i].Signers {
			known[key] = true
		}
	}
	if chain := c.chain(); chain != nil {
		for _, e := range chain.Epochs() {
			for _, theft := range e.Record.Ruling.Stolen {
				known[theft.Key] = true
			}
			for _, key := range e.Effect().Trustees.Keys {
				known[key] = true
			}
		}
	}
	for id := range s.Holders() {
		for key := range everyContact(s, id) {
			known[key] = true
		}
	}
	return known
}
