package exporter

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
)

const (
	blockOfAlice = "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\norganisation: ORG-A\nsource: EXAMPLE\n\n"
	twoASNumbers = "example|BR|asn|64500|2|20010203|allocated|310248\n"
)

func withRow(row string) string { return strings.Replace(twoRows, "|2|", "|3|", 1) + row }

// orgsOf returns, for each object of a dump that has the key, the lines of its org.
func orgsOf(dump, key string) (orgs []string) {
	for object := range strings.SplitSeq(dump, "\n\n") {
		first, _, _ := strings.Cut(object, "\n")
		if !strings.HasSuffix(first, " "+key) {
			continue
		}
		var lines []string
		for line := range strings.Lines(object) {
			if org, ok := strings.CutPrefix(line, "org:"); ok {
				lines = append(lines, strings.TrimSpace(org))
			}
		}
		orgs = append(orgs, strings.Join(lines, ","))
	}
	return orgs
}

// wantOrgs checks that the dump has one object for each key, with that org.
func wantOrgs(t *testing.T, dump string, want map[string]string) {
	t.Helper()
	for key, org := range want {
		if got := orgsOf(dump, key); !slices.Equal(got, []string{org}) {
			t.Errorf("the objects of %s have the orgs %q, want one with %q", key, got, org)
		}
	}
}

func rename(r *registry, holder entry.HolderID, handle, signer string) {
	r.do(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(entry.FieldHandle, handle)}, signer)
}

func TestSoldNumbersAreNotExportedAsTheSellers(t *testing.T) {
	const objects = "aut-num: AS64500\norg: ORG-A\nsource: EXAMPLE\n\naut-num: AS64501\nas-name: SOLD\norg: ORG-A\nsource: EXAMPLE\n\n" +
		"inetnum: 10.0.0.0/26\norg: ORG-A\nsource: EXAMPLE\n\ninetnum: 10.0.0.64/26\norg: ORG-CUSTOMER\nsource: EXAMPLE\n\n" +
		"inetnum: 10.0.0.128/26\norg: ORG-A\nsource: EXAMPLE\n"
	r := newRegistry(t, saved(t, withRow(twoASNumbers), blockOfAlice+objects)...)
	for _, numbers := range []string{"AS64501", "10.0.0.128/25"} {
		r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse(numbers), KeepAssignments: true}, "alice", "bob")
	}
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	wantOrgs(t, dump, map[string]string{
		"AS64500": "ORG-A", "AS64501": "F36B9F4B",
		"10.0.0.0 - 10.0.0.63": "ORG-A", "10.0.0.64 - 10.0.0.127": "ORG-CUSTOMER", "10.0.0.128 - 10.0.0.191": "",
	})
	if !strings.Contains(dump, "SOLD") || strings.Count(dump, "remarks:        org: ORG-A\n") != 2 {
		t.Errorf("the sold objects have lost something:\n%s", dump)
	}
	must(importer.Options{Publish: sampleLosses.Publish}.Load(saved(t, rows, dump)...))
}

func TestAHoldersOwnAutNumNamesItsHolder(t *testing.T) {
	r := newRegistry(t, saved(t, withRow(twoASNumbers))...)
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, "AS64501", map[string]string{"as-name": "NEW"}), "alice")
	wantOrgs(t, r.export("rpsl", everything), map[string]string{"AS64500": "310248", "AS64501": "310248"})
}

func TestAnExportFollowsAHoldersNewHandle(t *testing.T) {
	const objects = "inetnum: 10.0.0.0/25\norg: 310248\nsource: EXAMPLE\n\ninetnum: 10.0.0.128/25\norg: ORG-CUSTOMER\nsource: EXAMPLE\n"
	for handleOfBob, customer := range map[string]string{"BOB": "ORG-CUSTOMER", "310248": "ORG-CUSTOMER", "ORG-CUSTOMER": ""} {
		r := newRegistry(t, saved(t, twoRows, objects)...)
		rename(r, r.alice, "ALICE", "alice")
		rename(r, r.bob, handleOfBob, "bob")
		dump := r.export("rpsl", everything)
		wantOrgs(t, dump, map[string]string{
			"10.0.0.0 - 10.0.0.255": "ALICE", "10.0.0.0 - 10.0.0.127": "ALICE", "10.0.0.128 - 10.0.0.255": customer,
			"10.1.0.0 - 10.1.0.255": handleOfBob,
		})
		if !strings.Contains(dump, "organisation:   ALICE\n") {
			t.Errorf("no object describes the holder:\n%s", dump)
		}
	}
}

func TestADelegationThatTheRowOverruledIsNotExportedAsAnothers(t *testing.T) {
	const objects = "aut-num: AS64501\norg: F36B9F4B\nsource: EXAMPLE\n\n" +
		"inetnum: 10.0.0.0/25\nstatus: ALLOCATED PA\norg: F36B9F4B\nsource: EXAMPLE\n\n" +
		"inetnum: 10.0.0.128/25\nstatus: ASSIGNED PA\norg: F36B9F4B\nsource: EXAMPLE\n"
	r := newRegistry(t, saved(t, withRow(twoASNumbers), objects)...)
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	wantOrgs(t, dump, map[string]string{"AS64501": "310248", "10.0.0.0 - 10.0.0.127": "", "10.0.0.128 - 10.0.0.255": "F36B9F4B"})
	if _, err := (importer.Options{}).Load(saved(t, rows, dump)...); err != nil {
		t.Error(err)
	}
}

func TestAnOrgInAnotherCaseStillNamesItsHolder(t *testing.T) {
	const objects = "inetnum: 10.2.0.0/24\norg: GAMMA1\nsource: EXAMPLE\n\ninetnum: 10.2.0.0/25\norg: GAMMA1\nsource: EXAMPLE\n"
	r := newRegistry(t, saved(t, withRow("example|BR|ipv4|10.2.0.0|256|20010203|allocated|Gamma1\n"), objects)...)
	wantOrgs(t, r.export("rpsl", everything), map[string]string{"10.2.0.0 - 10.2.0.255": "GAMMA1", "10.2.0.0 - 10.2.0.127": "GAMMA1"})
	gamma := entry.ImportedHolder("Gamma1")
	r.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: gamma, Key: key("gamma")}}}, "trustee-0", "trustee-1", "trustee-2")
	rename(r, gamma, "NEW", "gamma")
	wantOrgs(t, r.export("rpsl", everything), map[string]string{"10.2.0.0 - 10.2.0.255": "NEW", "10.2.0.0 - 10.2.0.127": "NEW"})
}

func TestAnOrgFollowsAHolderThatEditsItsOrganisation(t *testing.T) {
	r := newRegistry(t, saved(t, twoRows, blockOfAlice)...)
	r.do(&entry.SetFields{Holder: r.alice, Fields: entry.Fields{}.With("organisation", "edited")}, "alice")
	dump := r.export("rpsl", everything)
	wantOrgs(t, dump, map[string]string{"10.0.0.0 - 10.0.0.255": "310248"})
	if !strings.Contains(dump, "organisation:   310248\n") {
		t.Errorf("no object describes the holder:\n%s", dump)
	}
}

func TestABuyerOfOneAutNumIsDescribed(t *testing.T) {
	const objects = "aut-num: AS64501\nsource: EXAMPLE\n\ninetnum: 10.1.0.0/24\nsource: EXAMPLE\n"
	r := newRegistry(t, saved(t, withRow(twoASNumbers), objects)...)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("AS64501"), KeepAssignments: true}, "alice", "bob")
	if dump := r.export("rpsl", everything); !strings.Contains(dump, "organisation:   F36B9F4B\n") {
		t.Errorf("no object describes the buyer:\n%s", dump)
	}
}
