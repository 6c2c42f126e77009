package rules_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

var (
	registrar, trustee = sig.PublicKey{1}, sig.PublicKey{2}
	alice, anna, bob   = sig.PublicKey{3}, sig.PublicKey{4}, sig.PublicKey{5}
	now                = time.Unix(1_800_000_000, 0)
)

// leader admits and applies changes as a live leader does.
type leader struct {
	t    *testing.T
	txn  *state.Txn
	size uint64
	a, b entry.HolderID
}

func block(s string) number.Range {
	r, err := number.Parse(s)
	if err != nil {
		panic(err)
	}
	return r
}

func setup(keys ...sig.PublicKey) entry.Setup {
	s := entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, key := range keys {
		s.Contacts = append(s.Contacts, entry.Contact{Key: key, Roles: entry.AllRoles})
	}
	return s
}

func enrol(handle string, keys ...sig.PublicKey) *entry.Enrol {
	return &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setup(keys...), LastResort: true}
}

func (l *leader) record(action entry.Code, name, value string) *entry.RecordOp {
	r := block(name)
	return &entry.RecordOp{Action: action, Holder: l.a, Name: entry.Name{Kind: entry.KindAssignment, Range: r}, Addresses: r, Fields: entry.Fields{}.With("descr", value)}
}

func newLeader(t *testing.T) *leader {
	l := &leader{t: t, txn: state.Empty().Begin(), size: 1}
	rules.OpenEpoch(l.txn, rules.Epoch{Version: rules.Version, Pool: new(setup(registrar)), Trustees: entry.Trustees{Keys: []sig.PublicKey{trustee}, Threshold: 1}})
	l.want("", l.draft(&entry.AddNumbers{Range: block("10/8")}, registrar))
	l.a = l.want("", l.draft(enrol("ALPHA", alice, anna), alice, registrar))
	l.b = l.want("", l.draft(enrol("BETA", bob), bob, registrar))
	l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block("10.0/16")}, registrar, alice))
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0/23", "first"), alice))
	return l
}

func (l *leader) draft(op entry.Op, signers ...sig.PublicKey) *rules.Act {
	c := entry.Change{Stamp: entry.Stamp{Seen: l.size}, Op: op}
	return &rules.Act{ID: c.ID(), Stamp: c.Stamp, Op: op, Signers: signers}
}

// wouldList reports whether an audit would list a, if it were logged next.
func (l *leader) wouldList(a *rules.Act) bool {
	return rules.IsFalseClaim(l.txn, a) || rules.Irregular(l.txn, a) != rules.Regular
}

// want requires a refusal with this code that changes nothing or, with no
// code, a clean application after which the change is refused. An audit must list
// what is refused for want of keys, and nothing that is admitted.
func (l *leader) want(code string, a *rules.Act) entry.ID {
	l.t.Helper()
	a.Index = l.size
	before := l.txn.Root()
	refusal := new(rules.Refusal)
	if errors.As(rules.Admit(l.txn, a, now), &refusal); refusal.Code != code || l.txn.Root() != before {
		l.t.Fatalf("%s: got %q (%s), want %q and no change", a.Op, refusal.Code, refusal.Reason, code)
	}
	lacksKeys := code == rules.RefusedApproval || code == rules.RefusedRoutingKeys || code == rules.RefusedPolicy
	if (lacksKeys || code == "") && l.wouldList(a) != lacksKeys {
		l.t.Fatalf("%s: admission says %q, and an audit disagrees", a.Op, code)
	}
	if code != "" {
		return a.ID
	}
	if out := rules.Apply(l.txn, a); !out.Clean() {
		l.t.Fatalf("%s was admitted, but: %v", a.Op, out.Err())
	}
	l.size++
	if a.Index = l.size; rules.Admit(l.txn, a, now) == nil {
		l.t.Fatalf("%s can be logged twice", a.Op)
	}
	return a.ID
}

func TestAnUnseenWriteIsNotOverwrittenButOneSignerCanPipeline(t *testing.T) {
	l := newLeader(t)
	first := l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "one"), alice)
	second := l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "two"), alice)
	rival := l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "rival"), anna)
	second.Stamp.Seq, rival.Stamp.Seq = 1, 2
	l.want("", first)
	l.want("", second)
	l.want(rules.RefusedConflict, rival)
	l.want("", l.draft(rival.Op, anna))
}

func TestABlockIsSoldOnce(t *testing.T) {
	l := newLeader(t)
	sale := l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")}, alice, bob, registrar)
	other := l.draft(&entry.Transfer{From: l.a, To: entry.Pool, Range: block("10.0.4/23")}, alice, registrar)
	other.Stamp.Seq = 1
	l.want("", sale)
	l.want("not-held", other)
	l.want(rules.RefusedOverlap, l.draft(&entry.AddNumbers{Range: block("10/7")}, registrar))
}

func TestATransferNeedsApprovalTimeAndBothMinds(t *testing.T) {
	l := newLeader(t)
	sale := entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")}
	l.want(rules.RefusedApproval, l.draft(&sale, alice, bob))
	l.want("no-authority", l.draft(&sale, alice, registrar))
	late := sale
	late.Expires = uint64(now.Unix()) - 1
	l.want(rules.RefusedLapsed, l.draft(&late, alice, bob, registrar))
	late.Expires = uint64(now.Add(2*time.Hour).Unix()) - 1
	l.want(rules.RefusedLapsed, l.draft(&late, alice, bob, registrar))
	late.Range, late.Expires = block("10.0.200/24"), late.Expires+1
	l.want("", l.draft(&late, alice, bob, registrar))

	signed := l.draft(&sale, alice, bob, registrar)
	l.want("", l.draft(&entry.Withdraw{Holder: l.b, Transfer: signed.ID}, bob))
	l.want("withdrawn", signed)

	signed = l.draft(&sale, trustee, bob)
	l.want("", l.draft(&entry.AddEvidence{Holder: l.a, Range: sale.Range, Document: entry.Hash{1}}, alice))
	l.want("", signed)
	if h := l.txn.Holdings(sale.Range, nil); len(h) != 1 || h[0].Holder != l.b || !h[0].Since.Order {
		t.Fatalf("the order left %+v", h)
	}
}

func TestAssignmentsNestAndAreNotCut(t *testing.T) {
	l := newLeader(t)
	l.want(rules.RefusedOverlap, l.draft(l.record(entry.CodeCreateRecord, "10.0.1.0-10.0.2.255", "x"), alice))
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.1/24", "inside"), alice))
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0/22", "around"), alice))
	l.want(rules.RefusedOverlap, l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.1/24")}, alice, bob, registrar))
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.0/22")}, alice, bob, registrar))
}

func TestHandlesAreUniqueAndNeverReadAsNumbers(t *testing.T) {
	l := newLeader(t)
	for _, handle := range []string{"alpha", "AS64496", "192.0.2.1", "two words", ""} {
		l.want(rules.RefusedHandle, l.draft(enrol(handle, bob), bob, registrar))
	}
	l.want(rules.RefusedApproval, l.draft(enrol("GAMMA", bob), bob))
	l.want(rules.RefusedHandle, l.draft(&entry.SetFields{Holder: l.b, Fields: enrol("Alpha").Fields}, bob, registrar))
	l.want("", l.draft(&entry.SetFields{Holder: l.b, Fields: enrol("Beta").Fields}, bob, registrar))
}

func TestAHolderCannotLockItselfOut(t *testing.T) {
	l := newLeader(t)
	l.want(rules.RefusedLockout, l.draft(&entry.RemoveContact{Holder: l.b, Key: bob}, bob))
	l.want(rules.RefusedLockout, l.draft(&entry.SetThreshold{Holder: l.a, Role: entry.RoleManage, Need: 3}, alice))
	l.want("", l.draft(&entry.SetThreshold{Holder: l.a, Role: entry.RoleManage, Need: 2}, alice))
	l.want(rules.RefusedLockout, l.draft(&entry.SetRole{Holder: l.a, Key: anna, Role: entry.RoleManage}, alice, anna))
	l.want("no-contact", l.draft(&entry.SetRole{Holder: l.b, Key: anna, Role: entry.RoleEdit}, bob))
	l.want("", l.draft(&entry.RemoveContact{Holder: l.b, Key: bob}, trustee))
	l.want("", l.draft(&entry.BindKeys{Bindings: []entry.Binding{{Holder: l.b, Key: anna}}}, trustee))
}

func TestEditsCannotGrowARecordWithoutBound(t *testing.T) {
	l := newLeader(t)
	for i, code := range []string{"", "", "", rules.RefusedLimit} {
		op := l.record(entry.CodeEditRecord, "10.0.0/23", "")
		op.Fields = entry.Fields{}.With(fmt.Sprint("field", i), strings.Repeat("x", entry.MaxFieldValue))
		l.want(code, l.draft(op, alice))
	}
}

func TestOnlyAnOrderErasesEvidence(t *testing.T) {
	sale := &entry.Change{Op: &entry.Transfer{From: entry.HolderID{1}, To: entry.HolderID{2}, Evidence: []entry.Hash{{7}}}}
	details := &entry.Change{Op: &entry.SetDetails{Holder: entry.HolderID{1}, Details: entry.Hash{7}}}
	for _, c := range []struct {
		change       *entry.Change
		holder       byte
		order, wants bool
	}{{sale, 1, false, false}, {sale, 2, true, true}, {sale, 3, true, false}, {details, 1, false, true}, {details, 2, false, false}} {
		mark := rules.Erasure(&entry.Erase{Holder: entry.HolderID{c.holder}, Index: 9, Document: entry.Hash{7}}, c.order)
		if got := mark.Erases(9, c.change, c.change.Documents()[0]); got != c.wants {
			t.Errorf("%+v: erased is %v", c, got)
		}
	}
}

func TestAMemberCannotSwellItsNeighboursProofs(t *testing.T) {
	l := newLeader(t)
	everywhere := l.record(entry.CodeDeleteRecord, "0.0.0.0/0", "")
	everywhere.Addresses, everywhere.Fields = block("10.0.0.1"), nil
	l.want("no-record", l.draft(everywhere, alice))
	for i := range rules.MaxCrowd + 1 {
		code := map[int]string{rules.MaxCrowd: rules.RefusedLimit}[i]
		l.want(code, l.draft(l.record(entry.CodeCreateRecord, fmt.Sprintf("10.0.127.255-10.0.128.%d", i), "x"), alice))
	}
}
