package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/sig"
)

// RefusedPolicy is the code of a refusal to enrol a holder on terms that this registry does not offer.
const RefusedPolicy = "policy"

// policy judges a valid change by the pool's threshold and its terms.
func (m admission) policy() error {
	if lacksLastResort(m.d, m.a.Op) {
		return refuse(RefusedPolicy, "this registry enrols only holders for which the trustees may act: draft it again without --last-resort=false")
	}
	for name, value := range holderFields(m.a.Op).All() {
		if namesRegistry(name) && value != "" && !isAbroad(m.d, m.a.Op) {
			return refuse(RefusedValue, "only a holder whose handle begins with %s has %s", fields.OtherRegistryHandle, name)
		}
	}
	if what := lacksQuorum(m.d, m.a); what != "" && !m.order {
		return refuse(RefusedApproval, "%s also needs the signatures of %d current registrar key(s), and has %d", what, quorum(m.d), countRegistrars(m.d, m.a.Signers, nil))
	}
	return nil
}

// lacksLastResort reports whether op enrols a holder on terms that the registry does not offer.
func lacksLastResort(r Reader, op entry.Op) bool {
	if enrol, ok := op.(*entry.Enrol); !ok || enrol.LastResort {
		return false
	}
	pool, _ := r.Holder(entry.Pool)
	return pool.Fields.Get(fields.LastResortPolicy) == fields.LastResortRequired
}

// quorum is how many of the registrar's keys the pool's own transfers need.
func quorum(r Reader) int {
	pool, _ := r.Holder(entry.Pool)
	return pool.Need(entry.RoleTransfer)
}

// lacksQuorum says what a does that needs that many and has fewer, or returns "".
func lacksQuorum(r Reader, a *Act) string {
	if what := needsQuorum(r, a.Op); what != "" && countSigners(keyringOf(r), a, entry.Pool, entry.RoleTransfer) < quorum(r) {
		return what
	}
	return ""
}

func needsQuorum(r Reader, op entry.Op) string {
	switch op := op.(type) {
	case *entry.Transfer:
		return "a transfer"
	case *entry.AddContact:
		if hasGuardedMark(r, op.Holder) {
			return "a claim"
		}
	}
	// These fields lift a policy, or take all of a holder's numbers out of the registry.
	for name, _, rest := holderFields(op).Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if string(name) == fields.LastResortPolicy || (namesRegistry(string(name)) || string(name) == entry.FieldHandle) && isAbroad(r, op) {
			return "a change to " + string(name)
		}
	}
	return ""
}

// holderFields returns those that op writes to a holder.
func holderFields(op entry.Op) entry.Fields {
	switch op := op.(type) {
	case *entry.Enrol:
		return op.Fields
	case *entry.SetFields:
		return op.Fields
	}
	return nil
}

// isAbroad reports whether the holder whose fields op writes has the handle of another registry, before or after.
func isAbroad(r Reader, op entry.Op) bool {
	var holder Holder
	if set, ok := op.(*entry.SetFields); ok {
		holder, _ = r.Holder(set.Holder)
	}
	handle, _ := fieldIn(holderFields(op), entry.FieldHandle)
	return fields.IsOtherRegistryHandle(handle) || fields.IsOtherRegistryHandle(holder.Handle())
}

func namesRegistry(field string) bool {
	return field == fields.OtherRegistry || field == fields.OtherRDAP
}

// countRegistrars counts the signers, other than those excepted, that are the registrar's keys.
func countRegistrars(r Reader, signers, except []sig.PublicKey) (n int) {
	roles := authorityOf(r)
	for _, key := range signers {
		if roles.Roles(entry.Pool, key)&entry.RoleTransfer != 0 && !slices.Contains(except, key) {
			n++
		}
	}
	return n
}
