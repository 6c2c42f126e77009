package exporter

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func TestADownstreamCopyKeepsItsSetsThroughTheAdoptionAndARecovery(t *testing.T) {
	t.Parallel()
	r := foundRegistryUnder(t, rules.SetsVersion-1, sampleLosses, samples...)
	held := r.txn.Holdings(number.ASN.All(), nil)[0]
	asn := number.Single(number.ASN, held.Range.First)
	r.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: held.Holder, Key: key("alice")}}}, "trustee-0", "trustee-1", "trustee-2")
	old := routes.Set{Name: asn.String() + ":AS-OWN", Members: []string{"AS1"}}
	r.do(write(entry.CodeCreateRecord, held.Holder, entry.KindHolding, asn.String(), old.Fields()), "alice")

	copied, since := r.copyOf(), r.number()
	expect := func(want string) {
		t.Helper()
		r.catchUp(copied, since)
		since = r.number()
		if got := strings.ReplaceAll(fmt.Sprint(copied.sets[asn]), asn.String()+":", ""); got != want {
			t.Errorf("the copy has the sets %s, want %s", got, want)
		}
	}
	change := func(action rules.SetAction, name, text string) entry.Op {
		return must(rules.SetChange{Action: action, Name: asn.String() + ":" + name, Text: text}.Op(held.Holder))
	}
	r.recoverUnder(rules.SetsVersion, rules.Ruling{})
	expect("[{AS-OWN [AS1] false}]")
	r.do(change(rules.SetAdd, "AS-OWN", "AS2"), "alice")
	expect("[{AS-OWN [AS1 AS2] false}]")
	if lines := r.catchUp(copied, since); len(lines) != 2 {
		t.Errorf("nothing has changed, and the lines are %+v", lines)
	}
	r.do(change(rules.SetEnd, "AS-OWN", ""), "alice")
	expect("[]")

	r.forge(change(rules.SetAdd, "AS-FORGED", "AS666"), []string{"alice"}, "intruder")
	copied, since = r.copyOf(), r.number()
	r.recover(rules.Ruling{})
	expect("[]")
}
