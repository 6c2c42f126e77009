package client

import (
	"fmt"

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
	demand, _ := routes.ParseThreshold(party.Fields[routes.FieldThreshold])
	now := pastKeys{map[entry.HolderID]*state.Holder{party.ID: party}, map[entry.HolderID]int{party.ID: demand}}
	switch lacking := need - countSigned(party, role, keys); {
	case party.Authorizes(op, keys):
		if rules.LacksDemandedKeys(now, op, keys) {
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
