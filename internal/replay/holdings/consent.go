package holdings

import (
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A consent is all that a change to holdings can read of one of its parties, as of that
// change. The party's shard writes it down and goes on, and the rules later read it in
// place of the shard.
type consent struct {
	// signed has a bit for each signer with the role that the change needs.
	signed uint64
	// contacts has one for each with any role, if the demand is more than 1.
	contacts           uint64
	number             uint32
	exists, lastResort bool
	// need is the transfer threshold, and demand is the holder's.
	need, demand uint8
	// withdrawn has a bit for each kind of mark that the party put on the change.
	withdrawn uint8
}

// roleFor is the role that the parties to a change to holdings sign in.
func roleFor(op entry.Op) entry.Roles {
	if op.Code() == entry.CodeTransfer {
		return entry.RoleTransfer
	}
	return entry.RoleEdit
}

// consentTo is for a view of the party's shard.
func (v *view) consentTo(a *rules.Act, party *entry.HolderID) consent {
	s, h := v.find(party)
	if h == nil {
		return consent{}
	}
	c := h.consent(v.signedAs(roleFor(a.Op), party, a.Signers))
	if c.demand = h.demand; c.demand > 1 {
		c.contacts = v.signedAs(entry.AllRoles, party, a.Signers)
	}
	for _, kind := range [...]rules.MarkKind{rules.MarkWithdrawn, rules.MarkWithdrawnByContact} {
		if _, marked := s.marks[rules.Mark{Kind: kind, Holder: *party, Hash: a.ID}]; marked {
			c.withdrawn |= 1 << kind
		}
	}
	return c
}

// consentToRoutine is consentTo for a routine transfer. No ruling discounts its signers,
// so one is enough to note if one is enough to sell.
func (v *view) consentToRoutine(c *stage.Chunk, r *stage.Routine, n int) consent {
	party := c.Routines.Party(r, n)
	signers := c.Routines.Signers(r)
	_, h := v.find(party)
	if h == nil || h.withdrew || h.demand > 1 {
		return v.consentTo(c.Act(r), party)
	}
	if h.Transfer.Need == 1 && h.signerRoles&entry.RoleTransfer != 0 {
		if at := placeOf(&h.signer, signers); at >= 0 {
			return h.consent(1 << at)
		}
	}
	return h.consent(v.signedAs(entry.RoleTransfer, party, signers))
}

func (h *holder) consent(signed uint64) consent {
	return consent{signed: signed, number: h.number, exists: true, lastResort: h.LastResort, need: h.Transfer.Need}
}

// signedAs has a bit for each of the signers with a role at a holder.
func (v *view) signedAs(role entry.Roles, id *entry.HolderID, signers []sig.PublicKey) (signed uint64) {
	for n := range signers {
		if v.rolesOf(id, &signers[n])&role != 0 {
			signed |= 1 << n
		}
	}
	return signed
}

// allows reports whether the party signed a transfer, and did not withdraw it.
func (c *consent) allows() bool {
	return c.exists && bits.OnesCount64(c.signed) >= int(c.need) && c.withdrawn == 0
}

func placeOf(key *sig.PublicKey, keys []sig.PublicKey) int {
	for n := range keys {
		if same(&keys[n], key) {
			return n
		}
	}
	return -1
}

// standIns are the consents that a view reads in place of the parties' shards.
type standIns struct {
	count    int
	parties  [2]*entry.HolderID
	consents [2]*consent
	// signers are those that the consents are about, and role is the one that they need.
	signers []sig.PublicKey
	role    entry.Roles
}

// of returns the consent that stands in for a holder, or nil.
func (s *standIns) of(id *entry.HolderID) *consent {
	for n := range s.count {
		if same(s.parties[n], id) {
			return s.consents[n]
		}
	}
	return nil
}

// rolesOf is for a signer, since the rules ask about no other key.
func (s *standIns) rolesOf(c *consent, key *sig.PublicKey) entry.Roles {
	if c.signed>>placeOf(key, s.signers)&1 != 0 {
		return s.role
	}
	return 0
}
