package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A consent is all that a change to holdings can read of one of its parties, as of that
// change. The party's shard writes it down and goes on, and the rules later read it in
// place of the shard.
type consent struct {
	// party points into the change.
	party *entry.HolderID
	// editors and sellers have a bit for each signer with the edit or the transfer role.
	editors, sellers   uint64
	number             uint32
	exists, lastResort bool
	// need is the transfer threshold.
	need uint8
	// withdrawn has a bit for each kind of mark that the party put on the change.
	withdrawn uint8
}

// consent is for a view of the party's shard.
func (v *view) consent(party *entry.HolderID, a *rules.Act) consent {
	s, h := v.find(party)
	if h == nil {
		return consent{party: party}
	}
	c := consent{party: party, number: h.number, exists: true, lastResort: h.LastResort, need: h.Transfer.Need}
	for n, key := range a.Signers {
		roles := v.Roles(*party, key)
		if roles&entry.RoleEdit != 0 {
			c.editors |= 1 << n
		}
		if roles&entry.RoleTransfer != 0 {
			c.sellers |= 1 << n
		}
	}
	for _, kind := range [...]rules.MarkKind{rules.MarkWithdrawn, rules.MarkWithdrawnByContact} {
		if _, marked := s.marks[rules.Mark{Kind: kind, Holder: *party, Hash: a.ID}]; marked {
			c.withdrawn |= 1 << kind
		}
	}
	return c
}

func (c *consent) rolesOf(signers []sig.PublicKey, key *sig.PublicKey) (roles entry.Roles) {
	bit := uint64(1) << slices.Index(signers, *key) // the rules ask only about signers
	if c.editors&bit != 0 {
		roles |= entry.RoleEdit
	}
	if c.sellers&bit != 0 {
		roles |= entry.RoleTransfer
	}
	return roles
}

// consentOf returns the consent that stands in for a holder, or nil.
func (v *view) consentOf(id *entry.HolderID) *consent {
	for _, c := range v.consents {
		if *c.party == *id {
			return c
		}
	}
	return nil
}
