package notices

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Innocence decides which undone changes their holders are seen to have wanted.
type Innocence struct {
	// State is the legitimate one, before or after the recovery removes stolen keys.
	State   *state.State
	Rulings []rules.Ruling
	// Forgers are the keys that signed a proven forgery.
	Forgers map[sig.PublicKey]bool
}

// Forgers returns the keys that signed the proven forgeries. A forgery
// that a ruling names is only voided, so its class does not tell.
func Forgers(f *findings.Findings) map[sig.PublicKey]bool {
	forgers := map[sig.PublicKey]bool{}
	proves := proofOfForgery(f)
	isProven := func(c *findings.Change) bool {
		return c.Class.IsUnexplained() && proves(c.Index, c.Fault) || c.Forged != rules.None && proves(c.Index, c.Forged)
	}
	for c := range f.Every(isProven) {
		for _, key := range c.Signers {
			if f.Heeds(c, key) {
				forgers[key] = true
			}
		}
	}
	return forgers
}

// proofOfForgery returns a function that reports whether the fault of an unauthorized change
// proves it a forgery. It does not if its signers may have been shown a false state.
func proofOfForgery(f *findings.Findings) func(index uint64, fault rules.Fault) bool {
	chain := f.Chain()
	return func(index uint64, fault rules.Fault) bool {
		_, misled := f.MayRestOnFalseSeal(chain, index, fault)
		return !misled
	}
}

// Covers reports whether every party can be seen to have wanted the change at index: a key
// that is still its contact signed, inside any range that it has, or for the pool a registrar. A change that a
// forger signed, or that the trustees voided for itself, is never offered again.
func (in *Innocence) Covers(index uint64, class verdict.Class, op entry.Op, parties []entry.HolderID, keys []sig.PublicKey) bool {
	if class == verdict.Voided && !in.voidedForItsKey(keys, index) {
		return false
	}
	member := false
	for _, id := range parties {
		if id == entry.Pool {
			if !slices.ContainsFunc(keys, in.wasRegistrar) {
				return false
			}
			continue
		}
		own := slices.DeleteFunc(slices.Clone(keys), func(key sig.PublicKey) bool {
			return !in.State.Contact(id, key).MaySpeakFor(op) || in.isStolen(key)
		})
		if len(own) == 0 || slices.ContainsFunc(own, func(key sig.PublicKey) bool { return in.Forgers[key] }) {
			return false
		}
		member = true
	}
	// What the registrar's key did alone may be the intruder's work.
	return member
}

func (in *Innocence) isStolen(key sig.PublicKey) bool {
	return slices.ContainsFunc(in.Rulings, func(r rules.Ruling) bool {
		return slices.ContainsFunc(r.Stolen, func(t rules.Theft) bool { return t.Key == key })
	})
}

func (in *Innocence) wasRegistrar(key sig.PublicKey) bool {
	c := in.State.Contact(entry.Pool, key)
	return c.Live || c.Floor != entry.Stamp{}
}

func (in *Innocence) voidedForItsKey(keys []sig.PublicKey, index uint64) (stolen bool) {
	for _, ruling := range in.Rulings {
		if slices.ContainsFunc(ruling.Void, func(v rules.Void) bool { return v.Index == index }) {
			return false
		}
		stolen = stolen || slices.ContainsFunc(ruling.Stolen, func(t rules.Theft) bool {
			return t.From <= index && slices.Contains(keys, t.Key) && !slices.Contains(t.Except, index)
		})
	}
	return stolen
}

// ContactsOf returns the keys that could sign for the parties in s.
func ContactsOf(s *state.State, parties []entry.HolderID) (keys []sig.PublicKey) {
	for _, id := range parties {
		for key := range s.Contacts(id) {
			keys = rules.AddSigner(keys, key)
		}
	}
	return keys
}
