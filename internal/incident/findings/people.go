package findings

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// maxOwners bounds the signers that the findings name, since a flood may have a key for each entry.
const maxOwners = 10_000

// Chain returns the records that the audit went by, or nil for findings of release 0.3.0.
func (f *Findings) Chain() *trust.Chain {
	chain, err := trust.Parse([]byte(f.Trust))
	if err != nil {
		return nil
	}
	return chain
}

// IsAsIn reports whether an earlier quarantine set aside just as much of the change.
func (c *Change) IsAsIn(earlier verdict.Finder) bool {
	was := earlier.Find(c.Index)
	return was != nil && slices.Equal(was.Skipped, c.Skipped)
}

// AddPeople adds what people ask first: which verdicts are new, whose the keys
// are, and who is left without one. certified is the earlier quarantine, or nil.
func (f *Findings) AddPeople(chain *trust.Chain, s *state.State, certified *verdict.Store) {
	f.Owners = map[sig.PublicKey]entry.HolderID{}
	for _, e := range chain.Epochs() {
		for _, c := range e.Record.Pool.Contacts {
			f.Owners[c.Key] = entry.Pool
		}
	}
	for key := range s.Contacts(entry.Pool) {
		f.Owners[key] = entry.Pool
	}
	if earlier, recovered := certified.Finder(), LatestRecoverySize(chain); recovered > 0 {
		f.mark(func(c *Change) { c.Earlier = c.Index < recovered && c.IsAsIn(earlier) })
	}
	concerned := map[entry.HolderID]bool{}
	unlisted := unlistedKeys{state: s, kept: map[sig.PublicKey]bool{}}
	// AddHarms has the parties to the rest.
	for c := range f.Every(func(c *Change) bool { return !c.unlisted || c.Class != verdict.Superseded }) {
		if c.Class.IsRootCause() {
			f.addOwners(s, c)
		}
		if c.unlisted {
			unlisted.addOf(c)
			continue
		}
		for _, id := range c.Parties {
			concerned[id] = true
		}
		if c.Op == entry.CodeEnrol.String() {
			f.nameUnenrolled(c)
		}
	}
	f.UnlistedKeys = slices.SortedFunc(maps.Keys(unlisted.kept), compareKeys)
	for key, holders := range s.HoldersOf(f.Ruling.Stolen) {
		for _, id := range holders {
			concerned[id], f.Owners[key] = true, id
		}
	}
	for id := range concerned {
		if h, exists := s.Holder(id); exists {
			f.Holders[id] = f.keysLeft(s, id, h)
		}
	}
}

// unlistedKeys gathers Findings.UnlistedKeys.
type unlistedKeys struct {
	state *state.State
	// contacts has all that any holder has or had, once it is needed.
	kept, contacts map[sig.PublicKey]bool
}

func (u *unlistedKeys) addOf(c *Change) {
	for _, key := range c.Signers {
		u.add(key)
	}
	if added := c.AddedContact(); added != nil {
		u.add(added.Contact.Key)
	}
}

func (u *unlistedKeys) add(key sig.PublicKey) {
	isFull := len(u.kept) >= maxOwners
	if isFull && u.contacts == nil {
		u.contacts = map[sig.PublicKey]bool{}
		for id := range u.state.Holders() {
			for key := range u.state.Contacts(id) {
				u.contacts[key] = true
			}
			for key := range u.state.Tombstones(id) {
				u.contacts[key] = true
			}
		}
	}
	if !isFull || u.contacts[key] {
		u.kept[key] = true
	}
}

// nameUnenrolled gives a holder whose enrolment fell the handle that people knew it by.
func (f *Findings) nameUnenrolled(c *Change) {
	change, err := entry.ParseChange(c.Unsigned)
	if err != nil || f.Holders[c.ID].Exists {
		return
	}
	if enrol, ok := change.Op.(*entry.Enrol); ok {
		f.Holders[c.ID] = Holder{Handle: enrol.Fields.Map()[entry.FieldHandle]}
	}
}

// addOwners notes each signer of a change that is a contact of one of its parties.
func (f *Findings) addOwners(s *state.State, c *Change) {
	for _, key := range c.Signers {
		if _, known := f.Owners[key]; known || len(f.Owners) >= maxOwners {
			continue
		}
		for _, id := range c.Parties {
			if s.Contact(id, key).Live {
				f.Owners[key] = id
			}
		}
	}
}

// keysLeft describes a holder as it will be once the ruling's stolen keys are removed.
func (f *Findings) keysLeft(s *state.State, id entry.HolderID, h rules.Holder) Holder {
	described := Holder{Exists: true, Handle: h.Handle(), Name: h.Fields.Get("name")}
	left := rules.Signatories{ID: id, Holder: h, Contacts: map[sig.PublicKey]rules.Contact{}}
	for key, contact := range s.Contacts(id) {
		if slices.ContainsFunc(f.Ruling.Stolen, func(t rules.Theft) bool { return t.Key == key }) {
			described.LostKeys++
		} else {
			left.Contacts[key] = contact
		}
	}
	// The record itself gives the pool its new keys.
	described.Keyless = id != entry.Pool && left.Lacking() > 0
	if h.Custodial() {
		custodians := rules.Custodians(s)
		described.Custodial = len(custodians) > 0 && rules.InCustody(s, id, h, custodians)
	}
	return described
}
