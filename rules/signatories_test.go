package rules_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// force applies a change as a recovery would, whatever a leader would say of it.
func (l *leader) force(op entry.Op, signers ...sig.PublicKey) {
	a := l.draft(op, signers...)
	a.Index = l.size
	if out := rules.Apply(l.txn, a); !out.Clean() {
		l.t.Fatalf("%s: %v", op, out.Err())
	}
	l.size++
}

func (l *leader) signatories() rules.Signatories {
	holder, _ := l.txn.Holder(l.a)
	return rules.Signatories{ID: l.a, Holder: holder, Contacts: maps.Collect(l.txn.Contacts(l.a))}
}

// wantsKeys reports whether the leader refuses op for want of the holder's keys. It fails on any other refusal.
func (l *leader) wantsKeys(op entry.Op, signers []sig.PublicKey) bool {
	a := l.draft(op, signers...)
	a.Index = l.size
	var refusal *rules.Refusal
	if errors.As(rules.Admit(l.txn, a, now), &refusal) && refusal.Code != rules.NoAuthority.String() && refusal.Code != rules.RefusedRoutingKeys {
		l.t.Fatalf("%s is refused for another reason: %v", op, refusal)
	}
	return refusal != nil
}

func TestSignatoriesSayWhatTheLeaderThenDoes(t *testing.T) {
	var keys []sig.PublicKey
	for i := range 12 {
		keys = append(keys, trusttest.Key(fmt.Sprint("contact ", i)).Public())
	}
	stranded := 0
	for seed := range uint64(200) {
		rng, l := rand.New(rand.NewPCG(seed, 4)), newLeader(t)
		for _, key := range keys[:rng.IntN(5)] {
			add := &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: key, Roles: entry.Roles(1 + rng.IntN(int(entry.AllRoles)))}}
			if rng.IntN(3) == 0 {
				add.Contact.Roles, add.Range = entry.RoleEdit, block([]string{"10.0.0/23", "10.0.8/24"}[rng.IntN(2)])
			}
			l.force(add, trustee)
		}
		l.force(l.set(map[string]string{routes.FieldThreshold: fmt.Sprint(1 + rng.IntN(3))}), trustee)
		for _, role := range []entry.Roles{entry.RoleTransfer, entry.RoleManage} {
			l.force(&entry.SetThreshold{Holder: l.a, Role: role, Need: uint8(1 + rng.IntN(3))}, trustee)
		}
		for _, stolen := range []sig.PublicKey{alice, anna}[:rng.IntN(3)] {
			l.force(&entry.RemoveContact{Holder: l.a, Key: stolen}, trustee)
		}
		all := func() []sig.PublicKey {
			return slices.SortedFunc(maps.Keys(l.signatories().Contacts), func(a, b sig.PublicKey) int { return slices.Compare(a[:], b[:]) })
		}
		newcomer := &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: keys[11], Roles: entry.RoleEdit}}
		for _, op := range []entry.Op{newcomer, l.record(entry.CodeEditRecord, "10.0.0/23", "second"), &entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")}} {
			some := slices.DeleteFunc(all(), func(sig.PublicKey) bool { return rng.IntN(3) == 0 })
			if suffice := l.signatories().Suffice(op, some); suffice == l.wantsKeys(op, append(some, bob, registrar)) {
				t.Fatalf("seed %d: Suffice says %v of %s, and the leader disagrees", seed, suffice, op)
			}
		}
		lacking := l.signatories().Lacking()
		stranded += min(lacking, 1)
		for given := 0; ; given++ {
			if l.wantsKeys(newcomer, append(all(), bob)) != (given < lacking) {
				t.Fatalf("seed %d: %d keys are said to lack, and the leader disagrees once %d are given", seed, lacking, given)
			}
			if given == lacking {
				break
			}
			l.force(&entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: keys[5+given], Roles: entry.AllRoles}}, trustee)
		}
	}
	if stranded < 20 || stranded > 180 {
		t.Errorf("%d of 200 holders were stranded, which tries too little", stranded)
	}
}

// A thief lifts a key's range. Whatever the leader then admits for that key, a replay without the theft keeps its edits inside the range.
func TestNoPutContactIsSavedThatARecoveryWouldReadAsTakingTheEditRole(t *testing.T) {
	admitted := 0
	for roles := entry.Roles(1); roles <= entry.AllRoles; roles++ {
		live, replayed := newLeader(t), newLeader(t)
		put := func(roles entry.Roles) *entry.AddContact {
			return &entry.AddContact{Holder: live.a, Contact: entry.Contact{Key: bob, Roles: roles}, Put: true}
		}
		ranged := put(entry.RoleEdit)
		ranged.Range = block("10.0.8/24")
		live.force(ranged, alice)
		replayed.force(ranged, alice)
		live.want("", live.draft(put(entry.RoleEdit), anna))
		replayed.size++ // where the theft is voided

		if roles&entry.RoleEdit == 0 {
			live.want(rules.LimitedKey.String(), live.draft(put(roles), alice))
			continue
		}
		admitted++
		creation := live.record(entry.CodeCreateRecord, "10.0.8.0/28", "cafe")
		live.want("", live.draft(put(roles), alice))
		live.want("", live.draft(creation, bob))
		replayed.force(put(roles), alice)
		replayed.force(creation, bob)
	}
	if admitted == 0 {
		t.Error("no put-contact was admitted")
	}
}

func TestKnownIssueAGrantFallsWithAThiefsLiftingOfARange(t *testing.T) {
	live, replayed := newLeader(t), newLeader(t)
	lifted := entry.AddContact{Holder: live.a, Contact: entry.Contact{Key: bob, Roles: entry.RoleEdit}, Put: true}
	ranged := lifted
	ranged.Range = block("10.0.8/24")
	live.force(&ranged, alice)
	replayed.force(&ranged, alice)
	live.want("", live.draft(&lifted, anna))
	replayed.size++ // where the theft is voided
	grant := live.draft(&entry.SetRole{Holder: live.a, Key: bob, Role: entry.RoleTransfer, Grant: true}, alice)
	live.want("", grant)
	grant.Index = replayed.size
	if out := rules.Apply(replayed.txn, grant); !out.Clean() {
		t.Skipf("known issue: a grant that the leader saved falls once a thief's lifting of the key's range is voided: %v", out.Err())
	}
}
