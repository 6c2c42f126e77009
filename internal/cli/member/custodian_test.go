package member

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func keyOf(name string) sig.PublicKey { return trusttest.Key(name).Public() }

func naming(keys string) entry.Op {
	return &entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, keys)}
}

// ward enrols a holder for which the key "custodian" signs.
func (d *desk) ward(handle string) entry.HolderID {
	key := keyOf("custodian")
	d.Do(naming(key.String()), trustees...)
	return d.Do(&entry.Enrol{
		Fields:     entry.NewFields(map[string]string{fields.Custody: fields.CustodyMark(key), entry.FieldHandle: handle}),
		Setup:      entry.Setup{Contacts: []entry.Contact{{Key: key, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
		LastResort: true,
	}, "custodian", "registrar")
}

func (d *desk) drafts(ops ...entry.Op) client.Bundle {
	return custody.NewDrafter(d.View().State, uint64(d.View().Tree.N), time.Unix(1, 0)).Draft(ops...)
}

// appointment returns the orders that make the key "next" the custodian.
func (d *desk) appointment() []entry.Op {
	orders, err := custody.Appoint(d.View().State, keyOf("next"))
	if err != nil {
		d.t.Fatal(err)
	}
	return orders
}

func TestOnlyACustodialHolderCanBeClaimed(t *testing.T) {
	d := newDesk(t)
	d.ward("WARD")
	d.must("contact add BOB registrar.key --roles edit,transfer,manage --key BOB.key")
	for _, holder := range []string{"POOL", "BOB"} {
		d.must("contact add " + holder + " thief.key --roles edit,transfer,manage --key thief.key --out 1" + holder + ".change")
		d.must("holder set " + holder + " custody= --key thief.key --out 2" + holder + ".change")
		d.must("change bundle 1" + holder + ".change 2" + holder + ".change --out " + holder + ".change")
		for _, verb := range []string{"submit", "sign", "sign --trust=", "sign" + offline} {
			d.refuses("custodian " + verb + " " + holder + ".change --key custodian.key --key registrar.key")
		}
	}
	d.must("holder claim WARD --key member.key --out claim.change")
	d.must("custodian sign claim.change --key custodian.key"+offline, `holder "WARD"`)
	for range 2 {
		d.must("custodian submit claim.change --key registrar.key", "Saved 3 of")
	}
}

func TestTrusteesSignNoAppointmentThatDoesMore(t *testing.T) {
	d := newDesk(t)
	d.ward("WARD")
	seizing := func(id entry.HolderID) []entry.Op {
		order := d.appointment()[1].(*entry.BindKeys)
		for i := range order.Bindings {
			order.Bindings[i].Holder = id
		}
		return append(d.appointment(), order)
	}
	next, former := keyOf("next").String(), keyOf("custodian").String()
	for _, orders := range [][]entry.Op{
		seizing(d.alice),
		seizing(entry.Pool),
		{naming(next), d.appointment()[1]},
		{naming(next + "\n" + former + "\n" + keyOf("member").String()), d.appointment()[1]},
	} {
		d.propose(orders)
		for _, where := range []string{"", " --trust=", offline} {
			d.refuses("custodian sign orders.change" + byTrustees + where)
		}
	}
	d.propose(d.appointment())
	d.must("custodian sign orders.change"+byTrustees+offline, "1 holder(s)")
	d.must("custodian submit orders.change", "Saved 2 of")
}

// propose writes orders.change, with true proofs if its shape passes.
func (d *desk) propose(orders []entry.Op) {
	changes := d.drafts(orders...)
	c := clientOf(d.t, d.Registry, d.replica)
	d.write("orders.change", changes.Marshal())
	if file, err := custody.NewFile(changes); err == nil {
		if _, err := file.LookUp(d.t.Context(), c); err != nil {
			d.t.Fatal(err)
		}
		changes[0].Checkpoint = c.Head().Signed
		d.write("orders.change", file.Marshal())
	}
}

func TestNoPartOfASignedAppointmentTakesAClaimedHolder(t *testing.T) {
	for seed := range uint64(8) {
		d, dice := newDesk(t), rand.New(rand.NewPCG(seed, 1))
		claimed := d.ward("CLAIMED")
		d.ward("OTHER")
		orders := d.drafts(d.appointment()...)
		for _, name := range trustees {
			orders.Sign(trusttest.Key(name))
		}
		d.must("holder claim CLAIMED --key member.key --key custodian.key --key registrar.key")
		for _, i := range dice.Perm(len(orders))[dice.IntN(2):] {
			d.Submit(t.Context(), []server.Submission{{Change: orders[i].Change}})
		}
		if s := d.View().State; !s.Contact(claimed, keyOf("member")).Live || s.Contact(claimed, keyOf("next")).Live {
			t.Errorf("seed %d: the custodian has taken a member's holder", seed)
		}
	}
}

func TestAnAppointmentStandsForTheOthersIfOneEnrolmentIsVoided(t *testing.T) {
	d := newDesk(t)
	honest := d.ward("HONEST")
	recovered := d.View().State.Begin()
	d.ward("VOIDED")
	for i, order := range d.drafts(d.appointment()...) {
		for _, name := range trustees {
			order.Sign(trusttest.Key(name))
		}
		rules.Apply(recovered, rules.NewAct(order.Stamp.Seen+uint64(i), order.ID(), order.Change, func(int) bool { return true }))
	}
	if !recovered.Contact(honest, keyOf("next")).Live || recovered.Contact(honest, keyOf("custodian")).Live {
		t.Error("the appointment fell for a holder that has nothing to do with the voided one")
	}
}

func TestAnEnrolledHolderIsBoundInAnOrderOfItsOwn(t *testing.T) {
	d := newDesk(t)
	d.must("contact remove ALICE ALICE.key" + byTrustees)
	d.must("contact remove BOB BOB.key" + byTrustees)
	d.refuses("holder bind ALICE="+keyOf("a").String()+" BOB="+keyOf("b").String()+byTrustees, "order of its own")
	d.must("holder bind ALICE=" + keyOf("a").String() + byTrustees)
}

func TestAnAppointmentRemovesAFormerKeyThatAnOverlappingOneLeft(t *testing.T) {
	d := newDesk(t)
	ward := d.ward("WARD")
	d.Do(d.appointment()[0], trustees...)
	// This is the order that is drafted for a holder which has no custodian yet.
	d.Do(entry.Appointing([]entry.Binding{{Holder: ward, Key: keyOf("next")}}), trustees...)
	for _, order := range d.appointment() {
		d.Do(order, trustees...)
	}
	if s := d.View().State; s.Contact(ward, keyOf("custodian")).Live || !s.Contact(ward, keyOf("next")).Live || len(d.appointment()) > 0 {
		t.Error("the holder has not only the present custodian's key")
	}
}

func TestAClaimStopsUntilALaterOrganisationsKeyIsTheHandle(t *testing.T) {
	d := newDesk(t)
	ward := d.ward("WARD")
	const registry = " --key custodian.key --key registrar.key"
	d.must("holder claim WARD --key member.key --out claim.change")
	d.must("holder set WARD organisation=ORG-W" + registry)
	d.refuses("holder claim WARD --key member.key"+registry, "holder set "+ward.String()+" handle=")
	d.refuses("custodian submit claim.change"+registry, "would not find")
	d.must("holder set " + ward.String() + " handle=ORG-W" + registry)
	d.must("holder claim ORG-W --key member.key" + registry)
	if !d.View().State.Contact(ward, keyOf("member")).Live {
		t.Error("the member has no key")
	}
}
