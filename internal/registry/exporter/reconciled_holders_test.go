package exporter

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func (r *registry) holderOf(numbers string) entry.HolderID {
	return r.txn.Holdings(parse(numbers), nil)[0].Holder
}

func (r *registry) claim(id entry.HolderID) {
	r.do(&entry.AddContact{Holder: id, Contact: entry.Contact{Key: key("alice"), Roles: entry.AllRoles}}, "custodian", "registrar")
	r.do(&entry.RemoveContact{Holder: id, Key: key("custodian")}, "alice")
}

func (r *registry) wantNoDifference(files ...string) {
	r.t.Helper()
	if plan, err := r.tryPlan(importer.Options{}, reconcile.Choices{}, files...); err != nil {
		r.t.Errorf("%v: %#[1]v", err)
	} else if len(plan.Steps) > 0 {
		r.t.Errorf("the files call for %s", plan.Steps[0].Op)
	} else if len(plan.Alarms)+len(plan.Refused) > 0 {
		r.t.Errorf("alarms: %q; refused: %q", plan.Alarms, plan.Refused)
	}
}

func TestAnOrganisationIsOneHolderWithOrWithoutNumbers(t *testing.T) {
	t.Parallel()
	const other, org = "ipv4|10.0.0.0|256|20200101|allocated|F1", "organisation: ORG-B\norg-name: Beta\n\n"
	free := delegatedFile(other, "ipv4|10.0.1.0|256||available|")
	dumps := map[string][]string{
		"absent": {free},
		"empty":  {free, org},
		"holds":  {delegatedFile(other, "ipv4|10.0.1.0|256|20230101|allocated|F2"), org + "inetnum: 10.0.1.0/24\nnetname: B\norg: ORG-B\n"},
	}
	for _, history := range []string{"empty holds", "absent holds", "absent empty holds", "holds empty holds"} {
		t.Run(history, func(t *testing.T) {
			stages := strings.Fields(history)
			r := newCustodial(t, dumps[stages[0]]...)
			for _, stage := range stages[1:] {
				r.take(r.plan(dumps[stage]...).Steps)
				r.wantRows(dumps[stage][0])
				r.wantNoDifference(dumps[stage]...)
				if got := r.export("rpsl", everything); strings.Count(got, "Beta") != 1 {
					t.Errorf("%s: the export is\n%s", stage, got)
				}
			}
			id := r.holderOf("10.0.1.0/24")
			if holder, _ := r.txn.Holder(id); holder.Handle() != "ORG-B" && id != entry.ImportedOrganisation("ORG-B") {
				t.Errorf("the key does not lead to %s", holder.Handle())
			}
			r.claim(id)
			r.wantRows(dumps["holds"][0])
			r.wantNoDifference(dumps["holds"]...)
			if got := r.export("rpsl", everything); !regexp.MustCompile(`(?m)^organisation: +ORG-B`).MatchString(got) {
				t.Errorf("after a claim the export is\n%s", got)
			}
		})
	}
}

func withFreshIDs(rows string) string {
	return strings.ReplaceAll(rows, "|allocated|", "|allocated|fresh")
}

func TestFreshIDsHideNoSaleToAnotherOrganisation(t *testing.T) {
	// owners has a letter for the organisation of each row.
	dump := func(owners string) (rows, objects string) {
		var lines []string
		for i, owner := range owners {
			lines = append(lines, fmt.Sprintf("asn|%d|1|20200101|allocated|%c", 2*i+1, owner))
			objects += fmt.Sprintf("aut-num: AS%d\norg: ORG-%c\n\norganisation: ORG-%[2]c\norg-name: %[2]c\n\n", 2*i+1, owner)
		}
		return delegatedFile(lines...), objects
	}
	for _, owners := range []string{"NNNBC", "ANNBC"} {
		rows, objects := dump("AAABC")
		r := newCustodial(t, rows, objects)
		seller := r.holderOf("AS3")
		rows, objects = dump(owners)
		r.take(r.plan(withFreshIDs(rows), objects).Steps)
		if r.holderOf("AS3") == seller {
			t.Errorf("%s: the seller still holds AS3", owners)
		}
		r.wantRows(withFreshIDs(rows))
		r.wantNoDifference(withFreshIDs(rows), objects)
	}
}

func TestFreshIDsAloneMoveNoNumbers(t *testing.T) {
	t.Parallel()
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, _ *rand.Rand) {
		r.take(r.plan(files...).Steps)
		fresh := append([]string{withFreshIDs(files[0])}, files[1:]...)
		for _, files := range [][]string{fresh, files} {
			plan := r.planAnswering("new-id same reused-id same new-key same", importer.Options{}, files...)
			for _, step := range plan.Steps {
				if code := step.Op.Code(); code == entry.CodeTransfer || code == entry.CodeEnrol {
					r.t.Errorf("the files call for %s", step.Op)
				}
			}
			r.take(plan.Steps)
			r.wantRows(files[0])
			r.wantNoDifference(files...)
		}
	})
}

func TestReconcilingUndoesAFalseOtherRegistry(t *testing.T) {
	later := strings.ReplaceAll(transitRows, "|B\n", "|NEW\n")
	for _, numbers := range []string{"AS1", "AS2"} {
		for _, registry := range []string{"ripencc", fields.UnknownRegistry} {
			r := newCustodial(t, transitRows)
			r.take(r.plan(later).Steps)
			id := r.holderOf(numbers)
			was, _ := r.txn.Holder(id)
			forged := map[string]string{entry.FieldHandle: "OTHER-REGISTRY-X", fields.OtherRegistry: registry, fields.OtherRDAP: "https://rdap.thief.example"}
			r.do(&entry.SetFields{Holder: id, Fields: entry.NewFields(forged)}, "custodian", "registrar")
			r.take(r.plan(later).Steps)
			r.wantRows(later)
			if is, _ := r.txn.Holder(id); is.Handle() != was.Handle() || is.Fields.Get(fields.OtherRegistry)+is.Fields.Get(fields.OtherRDAP) != "" {
				t.Errorf("%s has %v", was.Handle(), is.Fields.Map())
			}
		}
	}
}

func TestAMembersOwnTransfersRaiseNoAlarmOnceTheDumpHasThem(t *testing.T) {
	first := delegatedFile("ipv4|10.0.0.0|512|20200101|allocated|A", "ipv4|10.0.2.0|256|20200101|allocated|B", "ipv4|10.0.9.0|256||available|")
	for _, files := range [][]string{{first}, {first, "inetnum: 10.0.0.0/23\nnetname: OWN\n"}} {
		r, member := newCustodial(t, files...), entry.ImportedHolder("A")
		r.claim(member)
		r.do(&entry.Transfer{From: entry.Pool, To: member, Range: parse("10.0.9.0/24")}, "alice", "registrar")
		r.do(&entry.Transfer{From: member, To: entry.ImportedHolder("B"), Range: parse("10.0.0.0/24")}, "alice", "custodian", "registrar")
		rows, objects := r.export("delegated", everything), r.export("rpsl", everything)
		for _, own := range [][]string{{rows}, {rows, objects}}[len(files)-1:] {
			if alarms := r.plan(own...).Alarms; len(alarms) > 0 {
				t.Errorf("%q raises %q", own, alarms)
			}
		}
		for _, altered := range [][]string{
			{strings.ReplaceAll(rows, "20200101|allocated|A", "20200102|allocated|A"), objects},
			{strings.ReplaceAll(rows, "allocated|A", "assigned|A"), objects},
			{rows, regexp.MustCompile(`inetnum: +10.0.1.0.*\n`).ReplaceAllString(objects, "${0}descr: Other\n")},
		} {
			if len(r.plan(altered...).Alarms) == 0 {
				t.Errorf("%q raises no alarm", altered)
			}
		}
	}
}

func TestItsOwnExportRaisesNoAlarmWhateverAMemberHasTransferred(t *testing.T) {
	t.Parallel()
	member := entry.ImportedHolder("MEMBER")
	eachLaterDump(t, func(r *registry) { r.claim(member) }, func(r *registry, _ []string, dice *rand.Rand) {
		for _, held := range r.txn.Holdings(parse("10.0.0.0/8"), nil) {
			part := held.Range
			part.Last.Lo = part.First.Lo + 255
			if held.Holder == member {
				r.do(&entry.Transfer{From: member, To: entry.Pool, Range: part}, "alice", "registrar")
			} else if dice.IntN(3) == 0 {
				r.do(&entry.Transfer{From: held.Holder, To: member, Range: part}, "alice", "custodian", "registrar")
			}
		}
		if alarms := r.plan(r.export("delegated", everything), r.export("rpsl", everything)).Alarms; len(alarms) > 0 {
			r.t.Errorf("alarms: %q", alarms)
		}
	})
}

func TestAForgottenOmitStopsAFieldThatOnlyNewObjectsHave(t *testing.T) {
	const org, street = "organisation: A\norg-name: Alpha\n\n", "descr: High Street"
	for name, c := range map[string]struct {
		first, later string
		stops        bool
	}{
		"an assignment":               {customers(""), customers("", street), true},
		"a row's first object":        {customers(""), customers("") + "inetnum: 10.0.0.0/22\n" + street + "\n", true},
		"an organisation":             {org, org + "organisation: NEW\norg-name: New\n" + street + "\n", true},
		"a field of the founding":     {customers(street), customers(street, street, street), false},
		"the first objects of a kind": {org, org + customers(street), true},
		"the first organisations":     {customers(""), customers("") + org, true},
		"a registry of rows":          {routeObjects("10.0.0.0/24 AS1"), customers(street), false},
		"a duplicate":                 {customers(""), "inetnum: 10.0.3.0/24\n" + street + "\n\ninetnum: 10.0.3.0/24\n\n" + customers(""), true},
	} {
		if err := newCustodial(t, transitRows, c.first).plan(transitRows, c.later).CheckPublished(nil); (err != nil) != c.stops {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAForgottenOmitStopsAFieldThatNoStoredObjectShows(t *testing.T) {
	const org = "organisation: A\norg-name: Alpha\n"
	for _, field := range []string{"descr", "country"} {
		r := foundRegistry(t, importer.Options{Custodian: key("custodian"), Omit: []string{field}}, saved(t, transitRows, org+field+": KE\n")...)
		for _, order := range must(custody.Appoint(r.txn, key("custodian"))) {
			r.do(order, "trustee-0", "trustee-1", "trustee-2")
		}
		plan := r.plan(transitRows, org+"\ninetnum: 10.0.0.0/25\n"+field+": UG\n")
		if plan.CheckPublished(nil) == nil || plan.CheckPublished([]string{field}) != nil {
			t.Errorf("%s: %v", field, plan.CheckPublished(nil))
		}
	}
}

func TestARegistryOfRowsAgreesWithItsOwnRPSL(t *testing.T) {
	r := newCustodial(t, transitRows)
	rows, objects := r.export("delegated", everything), r.export("rpsl", everything)
	r.wantNoDifference(rows, objects)
	claimed := newCustodial(t, transitRows)
	claimed.claim(entry.ImportedHolder("A"))
	claimed.wantNoDifference(rows, objects)
	r.take(r.plan(rows, strings.ReplaceAll(objects, "EXAMPLE", "OTHER")).Steps)
	if got := r.export("rpsl", everything); strings.Contains(got, "EXAMPLE") {
		t.Errorf("another source is not followed:\n%s", got)
	}
}

func TestAnImportedHolderTakesAnIDThatCannotBeItsHandle(t *testing.T) {
	const objects = "organisation: ORG-A\n\naut-num: AS1\norg: ORG-A\n\norganisation: ORG-B\n\naut-num: AS2\norg: ORG-B\n"
	rows := func(a, b string) string {
		return delegatedFile("asn|1|1|20200101|allocated|"+a, "asn|2|1|20210101|allocated|"+b)
	}
	for name, later := range map[string]string{"a number": rows("12", "F2"), "an exchange": rows("F2", "F1")} {
		t.Run(name, func(t *testing.T) {
			if refused := newCustodial(t, rows("F1", "F2"), objects).planShifted(later, objects).Refused; len(refused) > 0 {
				t.Errorf("refused: %s", refused)
			}
		})
	}
}

func TestAHolderKeepsItsHandleAndIsFoundByALaterOrganisation(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const set = "\nas-set: AS-B\nmembers: AS9\n"
	dump := func(key string) string {
		return fmt.Sprintf("organisation: %s\norg-name: Beta\n\naut-num: AS2\norg: %[1]s\n\naut-num: AS1\n%sowner-as: AS2\n", key, set)
	}
	for _, rows := range []string{transitRows, strings.ReplaceAll(transitRows, "|B\n", "|ENROLLED\n")} {
		r := newCustodial(t, transitRows)
		r.take(r.plan(rows).Steps)
		id := r.holderOf("AS2")
		was, _ := r.txn.Holder(id)
		for _, key := range []string{"12345", "ORG-B", "ORG-C"} {
			r.take(r.plan(rows, dump(key)).Steps)
			if found := r.txn.Commit().HoldersByOtherName()[rules.FoldHandle(key)]; found != id {
				t.Errorf("%s leads to %v", key, found)
			}
			if now, _ := r.txn.Holder(id); now.Handle() != was.Handle() {
				t.Errorf("%s has become %s", was.Handle(), now.Handle())
			}
			r.wantRows(rows)
			r.wantNoDifference(rows, dump(key))
			r.wantNoDifference(r.export("delegated", everything), r.export("rpsl", everything))
		}
		spoilt := r.planWith(importer.Options{AcceptLoss: []string{"routing"}}, rows, strings.Replace(dump("ORG-C"), "AS9", "AS9!", 1))
		if len(spoilt.Steps) > 0 {
			t.Errorf("a set that is left out calls for %s", spoilt.Steps[0].Op)
		}
		r.claim(id)
		r.wantRows(rows)
		r.wantNoDifference(rows, dump("ORG-C"))
	}
}

func TestAForgottenOmitStopsTheRowsExtensions(t *testing.T) {
	extended := strings.ReplaceAll(transitRows, "|B\n", "|B|Jane Doe\n")
	for _, later := range []string{extended, strings.Replace(extended, "asn|2|", "asn|3|", 1)} {
		if newCustodial(t, transitRows).plan(later).CheckPublished(nil) == nil {
			t.Errorf("nothing stops\n%s", later)
		}
		if err := newCustodial(t, extended).plan(later).CheckPublished(nil); err != nil {
			t.Error(err)
		}
	}
}

const laterOrganisations = "organisation: ORG-A\n\naut-num: AS1\norg: ORG-A\n\norganisation: ORG-B\n\naut-num: AS2\norg: ORG-B\n"

func TestIDsOutlastOrganisationsThatComeUnderAHold(t *testing.T) {
	rows := delegatedFile("asn|1|1|20200101|allocated|A", "asn|2|1|20200101|allocated|B")
	r := newCustodial(t, rows)
	r.reconcileUnder(holdOn("AS1-AS2"), false, rows, laterOrganisations)
	r.take(r.plan(rows, laterOrganisations).Steps)
	r.wantRows(rows)
}

func TestARenamedMemberIsNotEnrolledAgain(t *testing.T) {
	r, id := newCustodial(t, transitRows), entry.ImportedHolder("B")
	r.take(r.plan(transitRows, laterOrganisations).Steps)
	r.claim(id)
	r.do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With(entry.FieldHandle, "MINE")}, "alice", "registrar")
	r.wantNoDifference(transitRows, laterOrganisations)
}

func TestOnlyTheRegistryGivesAHolderAnotherName(t *testing.T) {
	r, id := newCustodial(t, transitRows), entry.ImportedHolder("A")
	r.take(r.plan(strings.ReplaceAll(transitRows, "|B\n", "|NEW\n"), laterOrganisations).Steps)
	r.claim(id) // which leaves the mark
	r.do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With("organisation", "ORG-BANK")}, "alice")
	index := r.txn.Commit().HoldersByOtherName()
	if index[rules.FoldHandle("ORG-BANK")] == id || index[rules.FoldHandle("NEW")] != r.holderOf("AS2") {
		t.Errorf("the other names are %v", index)
	}
}

func TestAnOrganisationThatMovesToAnotherIDMovesNoNumbers(t *testing.T) {
	const organisation = "organisation: ORG-X\n\naut-num: %s\norg: ORG-X\n"
	merged := strings.ReplaceAll(transitRows, "|A\n", "|B\n")
	for _, rows := range []string{transitRows, merged} {
		r := newCustodial(t, transitRows, fmt.Sprintf(organisation, "AS1"))
		id, later := r.holderOf("AS2"), []string{rows, fmt.Sprintf(organisation, "AS2")}
		plan := r.plan(later...)
		if r.take(plan.Steps); len(plan.Refused) > 0 || r.holderOf("AS2") != id {
			t.Errorf("AS2 has the holder %s, and these are refused: %q", r.holderOf("AS2"), plan.Refused)
		}
		r.wantRows(rows)
		r.wantNoDifference(later...)
		if former, _ := r.txn.Holder(entry.ImportedOrganisation("ORG-X")); former.Fields.Get("organisation") != "" {
			t.Error("two holders have the key")
		}
		if got := r.txn.Commit().HoldersByOtherName()[rules.FoldHandle("ORG-X")]; got != id {
			t.Errorf("the key leads to %s", got)
		}
	}
}

func TestAForgottenOmitStopsThoughARunHasRemovedAllObjects(t *testing.T) {
	for _, object := range []string{"inetnum: 10.0.0.0/22\nnetname: NET\n", "inetnum: 10.0.0.0/24\nnetname: NET\n", "organisation: A\norg-name: Town\n"} {
		object += "descr: Jane Doe\n"
		r := foundRegistry(t, importer.Options{Custodian: key("custodian"), Omit: []string{"descr"}}, saved(t, transitRows, object)...)
		for _, order := range must(custody.Appoint(r.txn, key("custodian"))) {
			r.do(order, "trustee-0", "trustee-1", "trustee-2")
		}
		r.take(r.plan(transitRows).Steps)
		if err := r.plan(transitRows, object).CheckPublished([]string{"netname", "org-name"}); err == nil {
			t.Errorf("the field is published from\n%s", object)
		}
	}
}

func TestAForgottenOmitStopsThoughNoObjectHasASource(t *testing.T) {
	const object = "inetnum: 10.0.0.0/22\ndescr: Jane Doe\nstatus: ALLOCATED PA\n"
	r := foundRegistry(t, importer.Options{Custodian: key("custodian"), Omit: []string{"descr"}}, saved(t, transitRows, object)...)
	for _, order := range must(custody.Appoint(r.txn, key("custodian"))) {
		r.do(order, "trustee-0", "trustee-1", "trustee-2")
	}
	if r.plan(transitRows, object).CheckPublished(nil) == nil {
		t.Error("the field is published")
	}
}

func TestAFieldOfTheFoundingIsNotNewOnceAllHoldersAreClaimed(t *testing.T) {
	const row = "asn|1|1|20200101|allocated|A"
	r := newCustodial(t, delegatedFile(row))
	r.claim(entry.ImportedHolder("A"))
	if err := r.plan(delegatedFile(row, "asn|2|1|20200101|allocated|B")).CheckPublished(nil); err != nil {
		t.Error(err)
	}
}
