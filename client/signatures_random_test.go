package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func TestNoCopyThatLacksANeededKeyGetsACleanReceipt(t *testing.T) {
	testenv.Slow(t)
	r, alice := twoManagers(t)
	bob := r.Member("BOB", "10.2.0.0/16")
	contact := func(holder entry.HolderID, name string) entry.Op {
		return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: trusttest.Key(name).Public(), Roles: entry.AllRoles}}
	}
	set := func(name, value string) entry.Op {
		return &entry.SetFields{Holder: alice, Fields: entry.Fields{}.With(name, value)}
	}
	write := func(action entry.Code, written entry.Fields) entry.Op {
		block := must(number.Parse("10.1.255.0/24"))
		return &entry.RecordOp{Action: action, Holder: alice, Name: entry.Name{Kind: entry.KindHolding, Range: block}, Addresses: block, Fields: written}
	}
	r.Do(contact(entry.Pool, "clerk"), "registrar")
	r.Do(&entry.SetThreshold{Holder: entry.Pool, Role: entry.RoleTransfer, Need: 2}, "registrar")
	c, random, met := open(t, r.Trust, t.TempDir(), r.URL()), rand.New(rand.NewPCG(1, 1)), map[rules.Irregularity]bool{}
	for n := range 90 {
		ops := []entry.Op{
			set("descr", fmt.Sprint(n)), // which needs one key on any state
			write(entry.CodeCreateRecord, entry.Fields{}.With("route-as1", "max-length 24").WithMergeFlag()),
			write(entry.CodeDeleteRecord, nil),
			write(entry.CodeCreateRecord, entry.Fields{}.With("country", "NL").WithMergeFlag()),
			write(entry.CodeCreateRecord, entry.Fields{}.With("descr", "no facts")),
			set(routes.FieldThreshold, fmt.Sprint(1+min(1, random.IntN(4)))),
			set("name", fmt.Sprint("Name ", n)),
			contact(alice, fmt.Sprint("key ", n)),
			&entry.Transfer{From: alice, To: bob, Range: must(number.Parse(fmt.Sprintf("10.1.%d.0/24", n)))},
		}
		whole := r.Change(ops[n%len(ops)], "ALICE", "BOB", "second", "registrar", "clerk")
		left := slices.DeleteFunc([]string{"second", "registrar", "clerk"}, func(string) bool { return random.IntN(2) == 0 })
		stripped := resigned(whole, append(left, "ALICE", "BOB")...).Change
		kind := rules.Irregular(r.View().State.Begin(), rules.NewAct(uint64(r.View().Tree.N), whole.ID(), stripped, func(int) bool { return true }))
		met[kind] = true
		r.Forge(stripped, stripped)
		_, err := c.Submit(t.Context(), &client.Change{Change: whole})
		if _, lacks := errors.AsType[*client.UndersignedError](err); kind != rules.Regular && !lacks || n%len(ops) == 0 && err != nil {
			t.Errorf("%s is %s with %v, and gives: %v", whole.Op, kind, left, err)
		}
	}
	if !met[rules.TooFewKeys] || !met[rules.UnapprovedFact] || !met[rules.BreaksPolicy] {
		t.Errorf("it met only %v", met)
	}
}
