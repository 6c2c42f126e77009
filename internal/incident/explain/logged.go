package explain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Logged is a change of the head, with the keys whose signatures on it hold.
type Logged struct {
	*entry.Change
	Index   uint64
	Signers []sig.PublicKey
}

// ChangesAt reads the entries at some indexes, each chunk once. An index that is past the head, is lost, or
// holds no change is absent from the result.
func (c Case) ChangesAt(ctx context.Context, log Log, indexes []uint64) (map[uint64]*Logged, error) {
	wanted, chunks := map[uint64]bool{}, map[uint64]bool{}
	for _, index := range indexes {
		if index < c.Head.Size {
			wanted[index], chunks[index/replay.ChunkSize] = true, true
		}
	}
	found := map[uint64]*Logged{}
	s := search[*Logged]{span: stitch.Span{End: c.Head.Size}}
	s.pick = func(list []*Logged, index uint64, b []byte) []*Logged {
		if !wanted[index] {
			return list
		}
		change, err := entry.ParseChange(slices.Clone(b))
		if err != nil {
			return list
		}
		return append(list, &Logged{change, index, signers.Of(change)})
	}
	s.take = func(list []*Logged) error {
		for _, l := range list {
			found[l.Index] = l
		}
		return nil
	}
	return found, s.read(ctx, c, log, slices.Sorted(maps.Keys(chunks)))
}

// KeysOf returns those of some keys that are a holder's contacts in s, or have been removed from it.
func KeysOf(s *state.State, id entry.HolderID, keys []sig.PublicKey) []sig.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key sig.PublicKey) bool { return s.Contact(id, key) == rules.Contact{} })
}

// VouchingKeysOf is KeysOf without the keys of the pool and of a change's other parties. A thief can make
// the registrar's or the buyer's key its victim's contact, and their word is still not the victim's.
func VouchingKeysOf(s *state.State, id entry.HolderID, parties []entry.HolderID, keys []sig.PublicKey) []sig.PublicKey {
	return slices.DeleteFunc(KeysOf(s, id, keys), func(key sig.PublicKey) bool {
		hasKey := func(other entry.HolderID) bool { return other != id && s.Contact(other, key) != rules.Contact{} }
		return hasKey(entry.Pool) || id != entry.Pool && slices.ContainsFunc(parties, hasKey)
	})
}

// HoldersOf returns, for each of some keys, the holders that have it as a contact in s, or have removed it.
// Nobody's consent is needed to add a key, so that does not show who has its secret.
func HoldersOf(s *state.State, keys map[sig.PublicKey]bool) map[sig.PublicKey][]entry.HolderID {
	holders := map[sig.PublicKey][]entry.HolderID{}
	if len(keys) == 0 {
		return holders
	}
	for id := range s.Holders() {
		for key := range everyContact(s, id) {
			if keys[key] {
				holders[key] = append(holders[key], id)
			}
		}
	}
	return holders
}

// NameIn is Name for any holder of s. The findings know only those near the incident.
func (c Case) NameIn(s *state.State, id entry.HolderID) string {
	if h, exists := s.Holder(id); exists {
		return nameOf(id, h.Handle())
	}
	return c.Name(id)
}

// ShortKey is a key as a question can name it. An intruder can make a key with the same first 8 digits as another, but not 16.
func ShortKey(key sig.PublicKey) string { return KeyPrefix + key.String()[:16] }

// ShortKeys names the first few of some keys.
func ShortKeys(keys []sig.PublicKey) string {
	const most = 4
	var names []string
	for _, key := range keys[:min(most, len(keys))] {
		names = append(names, ShortKey(key))
	}
	if len(keys) > most {
		names = append(names, fmt.Sprintf("and %d more", len(keys)-most))
	}
	return cmp.Or(strings.Join(names, ", "), "no key of its own")
}

// EveryKey returns a holder's contacts in s, with those that were removed.
func EveryKey(s *state.State, id entry.HolderID) []sig.PublicKey {
	return slices.Collect(maps.Keys(everyContact(s, id)))
}

// SignedByAny is the test, for Search, of the chunks in which one of some keys may have signed.
func SignedByAny(keys []sig.PublicKey) func(mentions.Note) bool {
	return func(note mentions.Note) bool {
		return slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return note.MaySign(&key) })
	}
}
