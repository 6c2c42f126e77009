package rules_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

var customer = sig.PublicKey{9}

func (l *leader) put(key sig.PublicKey, roles entry.Roles) *entry.AddContact {
	return &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: key, Roles: roles}, Put: true}
}

func (l *leader) limit(key sig.PublicKey, numbers string) *entry.AddContact {
	op := l.put(key, entry.RoleEdit)
	op.Range = block(numbers)
	return op
}

// withCustomer gives the first holder a route for all of its /16, and a key for 10.0.4/24.
func withCustomer(t *testing.T) *leader {
	l := newLeader(t).under(rules.PutVersion)
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0/16", "as1=max-length 16"), alice))
	l.want("", l.draft(l.limit(customer, "10.0.4/24"), alice))
	return l
}

func TestAKeyWithARangeChangesNothingBeyondIt(t *testing.T) {
	l := withCustomer(t)
	partOfTheRoute := l.write(entry.CodeDeleteRecord, entry.KindHolding, "10.0/16", nil)
	partOfTheRoute.Addresses = block("10.0.4/24")
	for _, op := range []entry.Op{
		l.write(entry.CodeDeleteRecord, entry.KindHolding, "10.0/16", nil),
		partOfTheRoute,
		l.record(entry.CodeCreateRecord, "10.0.4/23", "wider"),
		l.record(entry.CodeCreateRecord, "10.0.5/24", "beside"),
		l.set(map[string]string{"website": "https://example.net"}),
		&entry.AddEvidence{Holder: l.a, Range: block("10.0.4/24"), Document: entry.Hash{1}},
		&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")},
		&entry.RemoveContact{Holder: l.a, Key: alice},
		l.put(customer, entry.RoleEdit),
	} {
		if out := l.apply(l.draft(op, customer, bob, registrar)); out.Fault != rules.NoAuthority {
			t.Errorf("%s: the log key gets %q, and effect %t", op, out.Fault, out.Effect)
		}
	}
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.4.128/25", "inside"), customer))
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.4/24", "as2=max-length 24"), customer))
	l.want("", l.draft(&entry.SetDetails{Holder: l.a, Key: customer, Details: entry.Hash{1}}, customer))
}

func TestAKeyWithARangeIsASecondKeyOnlyInsideIt(t *testing.T) {
	l := withCustomer(t)
	l.want("", l.draft(l.set(map[string]string{"routing-threshold": "2"}), alice, anna))
	l.want(rules.RefusedRoutingKeys, l.draft(l.route(entry.CodeCreateRecord, "10.0.5/24", "as2=max-length 24"), alice, customer))
	l.want(rules.RefusedRoutingKeys, l.draft(l.put(bob, entry.AllRoles), alice, customer))
	l.want(rules.RefusedRoutingKeys, l.draft(l.route(entry.CodeCreateRecord, "10.0.4/24", "as2=max-length 24"), customer))
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.4/24", "as2=max-length 24"), alice, customer))
}

func TestOnlyAChangeThatStatesTheRangeWidensAKey(t *testing.T) {
	l := withCustomer(t)
	l.want("limited-key", l.draft(&entry.SetRole{Holder: l.a, Key: customer, Role: entry.RoleManage, Grant: true}, alice))
	l.want("limited-key", l.draft(l.put(customer, entry.RoleTransfer), alice))
	l.want("", l.draft(&entry.SetRole{Holder: l.a, Key: customer, Role: entry.RoleEdit}, alice))
	l.want("no-authority", l.draft(l.record(entry.CodeCreateRecord, "10.0.4/24", "suspended"), customer))
	l.want("limited-key", l.draft(&entry.SetRole{Holder: l.a, Key: customer, Role: entry.RoleEdit, Grant: true}, alice))
	l.want("", l.draft(l.limit(customer, "10.0.4/24"), alice))

	// A thief had removed the key, so the holder added it as a seller. A recovery must not make it an unlimited editor.
	l.apply(l.draft(l.put(customer, entry.RoleTransfer), alice))
	if c := l.txn.Contact(l.a, customer); c.Roles != entry.RoleTransfer || !c.Range.IsZero() {
		t.Errorf("the key has %s", c.Roles.Within(c.Range))
	}
}

func TestAKeyCannotStopItsOwnNarrowing(t *testing.T) {
	l := withCustomer(t)
	narrowing := l.draft(l.limit(customer, "10.0.4/25"), alice)
	details := l.draft(&entry.SetDetails{Holder: l.a, Key: customer, Details: entry.Hash{1}}, customer)
	details.Stamp.Seq = 1 << 60
	l.want("", details)
	l.want("", narrowing)
	l.want("no-authority", l.draft(l.record(entry.CodeCreateRecord, "10.0.4.128/25", "outside"), customer))
}

func TestAPutContactKeepsWhatAForgeryHid(t *testing.T) {
	l := newLeader(t).under(rules.PutVersion)
	l.want("", l.draft(&entry.SetDetails{Holder: l.a, Key: anna, Details: entry.Hash{1}}, anna))
	revocation := l.draft(&entry.SetRole{Holder: l.a, Key: anna, Role: entry.RoleManage}, alice)
	l.size++ // the forged removal, which a recovery skips
	l.apply(l.draft(l.put(anna, entry.RoleEdit), alice))
	if c := l.txn.Contact(l.a, anna); c.Roles != entry.AllRoles || c.Details.Hash.IsZero() {
		t.Errorf("the contact has %s, and the details %v", c.Roles, c.Details)
	}
	if out := l.apply(revocation); !out.Clean() {
		t.Errorf("the revocation of a role that it did not name: %v", out.Err())
	}
}

func TestAnOrderToPutAContactKeepsNoRoleFromAnEarlierOrder(t *testing.T) {
	l := newLeader(t).under(rules.PutVersion)
	revocation, put := l.draft(&entry.SetRole{Holder: l.a, Key: anna, Role: entry.RoleManage}, trustee), l.draft(l.put(anna, entry.RoleEdit), trustee)
	put.Stamp.Seq = 1
	l.want("", put)
	if l.apply(revocation); l.txn.Contact(l.a, anna).Roles != entry.RoleEdit {
		t.Errorf("the contact has %s", l.txn.Contact(l.a, anna).Roles)
	}
}

func TestAPutContactDoesNothingBeforeVersion8(t *testing.T) {
	l := newLeader(t).under(rules.SetsVersion)
	a := l.draft(l.limit(customer, "10.0.4/24"), alice)
	l.want(rules.RefusedVersion, a)
	if err := rules.Admit(l.txn, a, now); !strings.Contains(err.Error(), "upkeep --newest-rules") {
		t.Errorf("the refusal does not name the upkeep: %v", err)
	}
	before := l.txn.Root()
	if out := l.apply(a); out.Fault != rules.Malformed || l.txn.Root() != before {
		t.Errorf("the log key gets %q", out.Fault)
	}
}

func TestNoOrderTiesAHolderToAnothersEnrolment(t *testing.T) {
	l := newLeader(t).under(rules.PutVersion)
	bind := func(holders ...entry.HolderID) *rules.Act {
		op := new(entry.BindKeys)
		for _, id := range holders {
			op.Bindings = append(op.Bindings, entry.Binding{Holder: id, Key: customer})
		}
		return l.draft(op, trustee)
	}
	first, second := entry.ImportedHolder("first"), entry.ImportedHolder("second")
	for _, id := range []entry.HolderID{first, second} {
		l.txn.PutHolder(id, rules.Holder{Transfer: rules.Threshold{Need: 1}, Manage: rules.Threshold{Need: 1}, LastResort: true, Imported: true})
	}
	for _, other := range []entry.HolderID{l.b, first, entry.Pool} {
		l.want(rules.RefusedVersion, bind(l.a, other))
		if out := l.apply(bind(other, l.a)); out.Fault != rules.Superseded {
			t.Errorf("the log key gets %q for an order that also names %s", out.Fault, other.Short())
		}
	}
	l.want("", bind(l.a))
	l.want("", bind(first, second))
}

func TestAnOrderForSeveralHoldersThatVersion7TookStillStands(t *testing.T) {
	l := newLeader(t).under(rules.SetsVersion)
	l.want("", l.draft(&entry.BindKeys{Bindings: []entry.Binding{{Holder: l.a, Key: customer}, {Holder: l.b, Key: customer}}}, trustee))
}
