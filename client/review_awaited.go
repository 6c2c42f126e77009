package client

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func (r *Review) await(format string, args ...any) {
	r.Awaited = append(r.Awaited, fmt.Sprintf(format, args...))
}

func (r *Review) awaitRegistrar(keys int) {
	if keys == 1 {
		r.await("the registrar")
	} else if keys > 1 {
		r.await("the registrar, with %d keys", keys)
	}
}

// awaitParty notes which of a party's contacts must still sign op.
func (r *Review) awaitParty(party *state.Holder, op entry.Op) {
	var keys []sig.PublicKey
	for _, signer := range r.Signers {
		if signer.Good {
			keys = rules.AddSigner(keys, signer.Key)
		}
	}
	role, alone := rules.RoleFor(op)
	need := map[entry.Roles]int{entry.RoleTransfer: party.TransferThreshold, entry.RoleManage: party.ManageThreshold}[role]
	switch lacking := need - countSigned(party, role, keys); {
	case party.Authorizes(op, keys):
		if lacksDemandedKeys(party, op, keys) {
			r.await("another key of %q, for its %s", party.Handle, routes.FieldThreshold)
		}
	case role == 0:
		r.await("the trustees, for %q", party.Handle)
	case party.Custodial:
		r.await("the registry's custodian, for %q", party.Handle)
	case alone || lacking <= 1:
		r.await("a contact of %q with the %s role", party.Handle, role)
	default:
		r.await("%d contacts of %q with the %s role", lacking, party.Handle, role)
	}
}

func lacksDemandedKeys(party *state.Holder, op entry.Op, keys []sig.PublicKey) bool {
	demand, _ := routes.ParseThreshold(party.Fields[routes.FieldThreshold])
	now := pastKeys{map[entry.HolderID]*state.Holder{party.ID: party}, map[entry.HolderID]int{party.ID: demand}}
	return rules.LacksDemandedKeys(now, op, keys)
}

// CountsFor reports whether a key's signature brings op any nearer to what the rules ask of a party.
// It does if it can take the place of one among the fewest keys, each with every role, that would be enough.
func CountsFor(party *state.Holder, op entry.Op, key sig.PublicKey) bool {
	staffed := *party
	staffed.Contacts = slices.Clone(party.Contacts)
	suffice := func(keys []sig.PublicKey) bool {
		return staffed.Authorizes(op, keys) && !lacksDemandedKeys(&staffed, op, keys)
	}
	var others []sig.PublicKey
	for n := range 256 { // no threshold or demand is higher
		if suffice(append(others, key)) {
			return true
		}
		standIn := trialKey
		standIn[1] = byte(n)
		others, staffed.Contacts = append(others, standIn), append(staffed.Contacts, state.Contact{Key: standIn, Roles: entry.AllRoles})
		if suffice(others) {
			break
		}
	}
	return false
}
