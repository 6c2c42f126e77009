package exporter

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/rules"
)

// customers returns an assignment for each text of attributes.
func customers(attributes ...string) (dump string) {
	for i, more := range attributes {
		dump += fmt.Sprintf("inetnum: 10.0.%d.0/24\nnetname: HOME\n%s\n\n", i, more)
	}
	return dump
}

func TestAFewLaterObjectsDoNotPublishAFieldOfAllOthers(t *testing.T) {
	const street = "remarks: High Street"
	for name, c := range map[string]struct {
		first, second, third string
		stops                bool
	}{
		"one later remark":     {customers("", ""), customers("", "", "country: Kenya"), customers(street, street, "country: Kenya"), true},
		"the founding had one": {customers("", "", street), customers("", "", street), customers(street, street, street), false},
		"published since":      {customers("", "", ""), customers("", street, street), customers(street, street, street), false},
	} {
		r := newCustodial(t, transitRows, c.first)
		r.take(r.plan(transitRows, c.second).Steps)
		if err := r.plan(transitRows, c.third).CheckPublished(nil); (err != nil) != c.stops {
			t.Errorf("%s: %v", name, err)
		}
	}
	const old = "organisation: A\norg-name: Alpha\n"
	if newCustodial(t, transitRows, old).plan(transitRows, old+street+"\n\norganisation: NEW\norg-name: New\n"+street+"\n").CheckPublished(nil) == nil {
		t.Error("a new organisation publishes the field of an old one")
	}
	const others = "\n\norganisation: B\norg-name: B\n%[1]s\n\norganisation: C\norg-name: C\n%[1]s\n"
	r := newCustodial(t, transitRows, old+street+fmt.Sprintf(others, ""))
	if err := r.plan(transitRows, old+street+fmt.Sprintf(others, street)).CheckPublished(nil); err != nil {
		t.Errorf("the founding published that field of a holder, and yet: %v", err)
	}
}

func TestObjectsAreMissedWhereverTheyAreStored(t *testing.T) {
	const other = "organisation: C\n\n"
	for name, c := range map[string]struct{ first, later []string }{
		"no dump":              {[]string{transitRows, customers("")}, []string{transitRows}},
		"across rows":          {[]string{twoAlike, other + "inetnum: 10.0.0.0/23\nnetname: BOTH\n"}, []string{twoAlike, other}},
		"in numbers that move": {[]string{transitRows, other + customers("")}, []string{strings.ReplaceAll(transitRows, "|A\n", "|B\n"), other}},
	} {
		if newCustodial(t, c.first...).plan(c.later...).Losses.CheckWhole() == nil {
			t.Errorf("%s: the object is taken for deleted", name)
		}
	}
	r := newCustodial(t, transitRows)
	r.take(r.plan(transitRows, customers("")).Steps)
	if err := r.plan(transitRows).Losses.CheckWhole(); err != nil {
		t.Errorf("the founding had no dump either, and yet: %v", err)
	}
	if err := newCustodial(t, twoAlike, customers("", "")).plan(alikeRows("", []int{512}), customers("", "")).Losses.CheckWhole(); err != nil {
		t.Errorf("the objects of merged rows are still there, and yet: %v", err)
	}
}

// movedLately dates every transfer in 2025.
type movedLately struct{ View }

func (movedLately) DayMoved(h rules.Holding) string {
	if h.Imported {
		return ""
	}
	return "20250101"
}

func TestAnOlderFileDoesNotUndoAReturnToThePool(t *testing.T) {
	later := delegatedFile("asn|1|1|20200101|allocated|A", "asn|2|1|20200101|allocated|B", "asn|3|1|20200101|allocated|B", "ipv4|10.0.0.0|1024|20200101|allocated|A")
	later = strings.Replace(later, "|||+0000", "||20240101|+0000", 1)
	r := newCustodial(t, transitRows)
	checkAge := func() error {
		s := r.txn.Commit()
		r.txn = s.Begin()
		past := movedLately{View{State: s, founding: r.founded()}}
		return must(reconcile.Make(s, r.tree.Size, past, must(importer.Options{}.Load(saved(t, later)...)), reconcile.Choices{}, reconcilers, time.Unix(1767225600, 0))).CheckAge()
	}
	r.do(&entry.AddNumbers{Range: parse("AS3")}, "registrar")
	if err := checkAge(); err != nil {
		t.Errorf("a run that was killed once it had added numbers cannot go on: %v", err)
	}
	r.do(&entry.Transfer{From: entry.ImportedHolder("A"), To: entry.Pool, Range: parse("AS1")}, "custodian", "registrar")
	if checkAge() == nil {
		t.Error("the return is undone")
	}
}

func TestAnEndMarkIsNeverPartOfTheLastValue(t *testing.T) {
	for _, mark := range []string{"% end of dump\n", "% end of dump\n\n", "# EOF\n"} {
		_, err := importer.Options{}.Load(saved(t, transitRows, "inetnum: 10.0.0.0/24\nsource: EXAMPLE"+mark)...)
		if err == nil || !strings.Contains(err.Error(), "line of its own") {
			t.Errorf("%q: got %v", mark, err)
		}
	}
}

func TestAMembersObjectThatIsLeftOutRaisesNoAlarm(t *testing.T) {
	r := newCustodial(t, transitRows, transitObjects)
	r.claim(entry.ImportedHolder("A"))
	for _, class := range []string{"route", "domain", "as-set"} {
		if plan := r.planWith(importer.Options{AcceptLoss: []string{class}}, transitRows, transitObjects); len(plan.Alarms)+len(plan.Refused)+len(plan.Steps) > 0 {
			t.Errorf("without %s: %q, %q, %v", class, plan.Alarms, plan.Refused, plan.Steps)
		}
	}
}
