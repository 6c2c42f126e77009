package trust

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// RoleOf says in words what c makes of a key, or is "" if c does not name it.
func (c *Config) RoleOf(key sig.PublicKey) string {
	if key == c.LogKey {
		return "the log key"
	}
	for _, t := range c.Trustees {
		if t.Key == key {
			return "trustee " + t.Name
		}
	}
	for role, g := range map[string]Group{"witness ": c.Witnesses, "mirror ": c.Mirrors} {
		if i := slices.IndexFunc(g.Members, func(m Cosigner) bool { return m.Key == key }); i >= 0 {
			return role + g.Members[i].Name
		}
	}
	return ""
}

// CheckNoneStolen refuses a next epoch's config that gives a role to a key which
// ruling, or any in the chain, names as stolen. It is for those who draft or sign a
// record. A chain takes such a record all the same, since earlier releases wrote them.
func (c *Chain) CheckNoneStolen(next *Config, ruling rules.Ruling) error {
	roles := next.rolesBySecret()
	for _, theft := range c.thefts(ruling) {
		if role := roles[secretOf(theft.Key)]; role != "" {
			return fmt.Errorf("the key %s is ruled stolen, and would be %s in the next epoch: give a --roster in which it is replaced or left out", theft.Key, role)
		}
	}
	return nil
}

// thefts returns those of a draft's ruling, and of every ruling in the chain.
func (c *Chain) thefts(draft rules.Ruling) []rules.Theft {
	thefts := slices.Clone(draft.Stolen)
	for _, e := range c.epochs {
		thefts = append(thefts, e.Record.Ruling.Stolen...)
	}
	return thefts
}

func (c *Chain) stolenSecrets(draft rules.Ruling) map[string]bool {
	stolen := map[string]bool{}
	for _, theft := range c.thefts(draft) {
		stolen[secretOf(theft.Key)] = true
	}
	return stolen
}
