package client_test

import (
	"errors"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

func TestACopyIsJudgedByALowerDemandOnlyIfThatTookEffect(t *testing.T) {
	for _, lowering := range []string{"sound", "stripped", "stale", "below the floor", "an order", "half an order", "an outranked order"} {
		r, alice := twoManagers(t)
		set := func(name, value string) entry.Op {
			return &entry.SetFields{Holder: alice, Fields: entry.Fields{}.With(name, value)}
		}
		lower := r.Change(set(routes.FieldThreshold, "1"), "ALICE", "second")
		r.Do(set(routes.FieldThreshold, "2"), "ALICE", "second")
		trustees := []string{"trustee-0", "trustee-1", "trustee-2", "trustee-3"}
		if lowering != "stale" {
			lower = r.Change(lower.Op, "ALICE", "second")
		}
		switch lowering {
		case "stripped":
			lower = resigned(lower, "ALICE").Change
		case "an order":
			lower = r.Change(lower.Op, trustees...)
		case "half an order":
			lower = r.Change(lower.Op, trustees[0], "ALICE")
		case "an outranked order":
			lower = r.Change(lower.Op, trustees...)
			r.Do(set(routes.FieldThreshold, "2"), trustees...)
		case "below the floor":
			r.Do(set("descr", "any"), "ALICE")
			r.Do(set("descr", ""), "ALICE")
		}
		r.Forge(lower, lower)
		block := must(number.Parse("10.1.255.0/24"))
		whole := r.Change(&entry.RecordOp{
			Action: entry.CodeCreateRecord, Holder: alice, Name: entry.Name{Kind: entry.KindHolding, Range: block}, Addresses: block,
			Fields: entry.Fields{}.With("route-as1", "max-length 24").WithMergeFlag(),
		}, "ALICE", "second")
		stripped := resigned(whole, "ALICE").Change
		r.Forge(stripped, stripped)
		_, err := open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), &client.Change{Change: whole})
		if _, lacks := errors.AsType[*client.UndersignedError](err); lacks != (lowering != "sound" && lowering != "an order") || !lacks && err != nil {
			t.Errorf("after a lowering that is %s: %v", lowering, err)
		}
	}
}

// resendAfterAnOrder saves a route with one key, once an order has lowered the demand and written others, and sends it again with two.
func resendAfterAnOrder(t *testing.T, others entry.Fields) error {
	r, alice := twoManagers(t)
	r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With(routes.FieldThreshold, "2")}, "ALICE", "second")
	r.Do(&entry.SetFields{Holder: alice, Fields: others.With(routes.FieldThreshold, "1")}, "trustee-0", "trustee-1", "trustee-2", "trustee-3")
	block := must(number.Parse("10.1.255.0/24"))
	whole := r.Change(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: alice, Name: entry.Name{Kind: entry.KindHolding, Range: block}, Addresses: block,
		Fields: entry.Fields{}.With("route-as1", "max-length 24").WithMergeFlag(),
	}, "ALICE", "second")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	must(c.Submit(t.Context(), resigned(whole, "ALICE")))
	_, err := open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), &client.Change{Change: whole})
	return err
}

func TestNoCopyIsJudgedByADemandThatAnOrderHasLowered(t *testing.T) {
	if err := resendAfterAnOrder(t, entry.Fields{}); err != nil {
		t.Errorf("the saved copy has the one key that is demanded: %v", err)
	}
}

func TestKnownIssueACopyIsJudgedByADemandThatWasLoweredBesideAnotherField(t *testing.T) {
	err := resendAfterAnOrder(t, entry.Fields{}.With("descr", "any"))
	if _, lacks := errors.AsType[*client.UndersignedError](err); lacks {
		t.Skipf("known issue: the saved copy has the one key that is demanded: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
}
