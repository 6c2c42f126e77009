package exporter

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func newCustodial(t *testing.T, texts ...string) *registry {
	return foundBy(t, job{files: texts})
}

func appointed(r *registry) *registry {
	for _, order := range must(custody.Appoint(r.txn, key("custodian"))) {
		r.do(order, "trustee-0", "trustee-1", "trustee-2")
	}
	return r
}

var reconcilers = []*sig.PrivateKey{trusttest.Key("custodian"), trusttest.Key("registrar")}

func (r *registry) plan(texts ...string) *reconcile.Plan {
	return r.planWith(importer.Options{}, texts...)
}

func (r *registry) planWith(options importer.Options, texts ...string) *reconcile.Plan {
	r.t.Helper()
	return r.planAnswering(stableIDs, options, texts...)
}

func (r *registry) tryPlan(options importer.Options, chosen reconcile.Choices, texts ...string) (*reconcile.Plan, error) {
	s := r.txn.Commit()
	r.txn = s.Begin()
	founded := View{State: s, Time: time.Unix(1767225600, 0), founding: r.founded()}
	options.Stored = func(later []entry.Imported) importer.StoredSets {
		return reconcile.StoredSets(s, founded, chosen.Answers, later)
	}
	return reconcile.Make(s, r.tree.Size, founded, must(tolerant(options).Load(saved(r.t, texts...)...)), chosen, must(reconcile.Signers(s, reconcilers)), founded.Time)
}

func (r *registry) take(steps []reconcile.Step) {
	var entries [][]byte
	for _, step := range steps {
		r.check(sig.UseEach(reconcilers[:step.Signers], step.Sign))
		for _, change := range append(slices.Clone(step.Pages), step.Change.Change) {
			act := rules.NewAct(r.tree.Size+uint64(len(entries)), change.ID(), change, func(int) bool { return true })
			r.check(rules.Admit(r.txn, act, time.Time{}))
			rules.Apply(r.txn, act)
			entries = append(entries, change.Bytes())
		}
	}
	r.seal(entries...)
}

// A database is an old registry. Each seed decides the rows and objects of one /20, and of one AS number and one IPv6 prefix.
type database [6]uint64

func (d database) files(withObjects bool) []string {
	var rows, objects strings.Builder
	describe := func(format string, args ...any) { fmt.Fprintf(&objects, format+"source: EXAMPLE\n\n", args...) }
	fmt.Fprintln(&rows, "example|KE|asn|99|1|20200101|allocated|MEMBER")
	describe("aut-num: AS99\n")
	for block, seed := range d {
		dice := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
		row := func(numbers string) (held bool) {
			switch id := pick("A", "A", "MEMBER", "12345", fmt.Sprint(seed%1000), "x/y", "free", "gone"); id {
			case "gone":
			case "free":
				fmt.Fprintf(&rows, "example|%s|%s||%s|\n", pick("", "ZZ"), numbers, pick("available", "reserved"))
			default:
				fmt.Fprintf(&rows, "example|%s|%s|%s|allocated|%s%s\n", pick("KE", "KE", ""), numbers, pick("20200101", "20200101", ""), id, pick("", "", "|e-stats"))
				return true
			}
			return false
		}
		if row(fmt.Sprintf("asn|%d|1", block+1)) {
			describe("aut-num: AS%d\nas-name: %s\n", block+1, pick("ONE", "TWO"))
		}
		if row(fmt.Sprintf("ipv6|2001:db8:%d::|48", block+1)) {
			describe("inet6num: 2001:db8:%d::/48\n", block+1)
		}
		var size int
		for at := 0; at < 16; at += size {
			size = min(4+4*dice.IntN(3), 16-at)
			if !row(fmt.Sprintf("ipv4|10.%d.%d.0|%d", block, at, 256*size)) {
				continue
			}
			describe("inetnum: 10.%d.%d.0 - 10.%[1]d.%[3]d.255\n%s", block, at, at+size-1, pick("", "netname: OWN\n"))
			describe("inetnum: 10.%d.%d.0 - 10.%[1]d.%[3]d.255\norg: CUSTOMER\n%s", block, at+1, at+1+dice.IntN(size-1), pick("", "descr: Some\n"))
			describe("route: 10.%d.%d.0/%s\norigin: %s\n", block, at, pick("22", "24"), pick("AS1", "AS2"))
		}
	}
	files := []string{fmt.Sprintf("2|example|1|%d|||+0000\n%s", strings.Count(rows.String(), "\n"), &rows)}
	if withObjects {
		files = append(files, objects.String())
	}
	return files
}

// A holder that has left the dump stays in the registry, and so does its object.
var notAboutNumbers = regexp.MustCompile(`% checkpoint.*|(?m:^organisation:(.+\n)+\n)`)

func (r *registry) objects() string {
	return notAboutNumbers.ReplaceAllString(r.export("rpsl", everything), "")
}

// eachLaterDump founds registries from random databases, prepares each, and then alters its database again and again.
func eachLaterDump(t *testing.T, prepare func(*registry), check func(r *registry, files []string, dice *rand.Rand)) {
	testenv.Slow(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var r *registry
			var d database
			dice := rand.New(rand.NewPCG(seed, 1))
			for range 4 {
				for range len(d) {
					d[dice.IntN(len(d))] = dice.Uint64()
				}
				if files := d.files(seed%3 > 0); r == nil {
					r = newCustodial(t, files...)
					prepare(r)
				} else {
					check(r, files, dice)
				}
			}
		})
	}
}

func TestAReconciledRegistryExportsTheLaterDump(t *testing.T) {
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, dice *rand.Rand) {
		interrupted := r.plan(files...).Steps
		r.take(interrupted[:dice.IntN(len(interrupted)+1)])
		r.take(r.plan(files...).Steps)
		if got, want := dataRows(r.export("delegated", everything)), dataRows(files[0]); !slices.Equal(got[3:], want) { // after the summaries
			r.t.Errorf("got rows %q, want %q", got, want)
		}
		if got, want := r.objects(), newCustodial(r.t, files...).objects(); got != want {
			r.t.Errorf("got objects\n%s\nwant\n%s", got, want)
		}
		if again := r.plan(files...); len(again.Steps)+len(again.Alarms)+len(again.Refused) > 0 || again.Losses.Check() != nil {
			r.t.Errorf("a further run finds %+v", again)
		}
	})
}

// estate is all that the state has of one holder, with the entries that wrote it.
func (r *registry) estate(id entry.HolderID) string {
	all := []any{*r.txn.Commit().ShowHolder(id)}
	for held := range r.txn.EachHeld(id) {
		all = append(all, r.txn.Holdings(held, nil))
		for name, rec := range r.txn.Records(held) {
			for _, piece := range state.ShowRecord(name, rec) {
				all = append(all, piece)
			}
		}
	}
	return fmt.Sprint(all...)
}

func TestReconcilingNeverTouchesAClaimedHolder(t *testing.T) {
	member := entry.ImportedHolder("MEMBER")
	membersRows := func(text string) []string {
		return slices.DeleteFunc(dataRows(text), func(row string) bool { return !strings.Contains(row, "MEMBER") })
	}
	eachLaterDump(t, func(r *registry) {
		r.do(&entry.AddContact{Holder: member, Contact: entry.Contact{Key: key("alice"), Roles: entry.AllRoles}}, "custodian", "registrar")
	}, func(r *registry, files []string, _ *rand.Rand) {
		before, plan := r.estate(member), r.plan(files...)
		r.take(plan.Steps)
		if after := r.estate(member); after != before {
			r.t.Errorf("the member had %s, and has %s", before, after)
		}
		differs := !slices.Equal(membersRows(r.export("delegated", everything)), membersRows(files[0]))
		if again := r.plan(files...); differs && len(again.Alarms) == 0 || len(plan.Refused)+len(again.Steps) > 0 {
			r.t.Errorf("the member's rows differ: %t; refused: %q; a further run finds %+v", differs, plan.Refused, again)
		}
	})
}

const twoAlike = `2|example|1|2|||+0000
example|KE|ipv4|10.0.0.0|256|20200101|allocated|A
example|KE|ipv4|10.0.1.0|256|20200101|allocated|A
`

func TestReconcilingKeepsABadValueAsARemarkAndRenamesAHolder(t *testing.T) {
	dump := "organisation: A\norg-name: Old\n\ninetnum: 10.0.0.0/25\ncountry: KE\n"
	r, later := newCustodial(t, twoAlike, dump), strings.NewReplacer("Old", "New", "KE", "Kenya").Replace(dump)
	r.take(r.plan(twoAlike, later).Steps)
	if got := r.export("rpsl", everything); !regexp.MustCompile(`(?s)org-name: +New.*remarks: +country.*Kenya`).MatchString(got) || len(r.plan(twoAlike, later).Steps) > 0 {
		t.Errorf("the export is\n%s\nand a further run finds %v", got, r.plan(twoAlike, later).Steps)
	}
}

func TestLeavingOutTheObjectsIsALargeLoss(t *testing.T) {
	files := database{1, 2, 3, 4, 5, 6}.files(true)
	if err := newCustodial(t, files...).plan(files[0]).Losses.Check(); err == nil || !strings.Contains(err.Error(), "records would be deleted") {
		t.Errorf("got %v", err)
	}
}

// alikeRows is a delegated file that cuts A's numbers into rows of these sizes.
func alikeRows(tail string, sizes []int) string {
	text, at := fmt.Sprintf("2|example|1|%d|||+0000\n", len(sizes)), 0
	for _, size := range sizes {
		text += fmt.Sprintf("example|KE|ipv4|10.0.0.%d|%d|20200101|allocated|A%s\n", at, size, tail)
		at += size
	}
	return text
}

func (r *registry) wantRows(delegated string) {
	r.t.Helper()
	if got := dataRows(r.export("delegated", everything))[3:]; !slices.Equal(got, dataRows(delegated)) {
		r.t.Errorf("got rows %q, want %q", got, dataRows(delegated))
	}
}

func TestRowsThatALaterObjectSpansStayApart(t *testing.T) {
	r, holder := newCustodial(t, twoAlike), entry.ImportedHolder("A")
	r.take(r.plan(twoAlike, "inetnum: 10.0.0.0/23\norg: A\nstatus: ALLOCATED PA\n").Steps)
	r.wantRows(twoAlike)
	r.do(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key("alice"), Roles: entry.AllRoles}}, "custodian", "registrar")
	r.do(&entry.RemoveContact{Holder: holder, Key: key("custodian")}, "alice")
	r.do(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(fields.Custody, "")}, "alice")
	r.wantRows(twoAlike)
}

func TestRowsThatAreRecutUnderOneObjectFollowTheDump(t *testing.T) {
	const object = "inetnum: 10.0.0.0/24\norg: A\nstatus: ALLOCATED PA\n"
	for _, tail := range []string{"", "|e-stats"} {
		first := alikeRows(tail, []int{128, 128})
		r := newCustodial(t, first, object)
		if steps := r.plan(first, object).Steps; len(steps) > 0 {
			t.Errorf("the founding's own files call for %v", steps)
		}
		for _, sizes := range [][]int{{256}, {64, 64, 128}, {100, 156}, {128, 128}} {
			later := alikeRows(tail, sizes)
			r.take(r.plan(later, object).Steps)
			r.wantRows(later)
			if again := r.plan(later, object); len(again.Steps)+len(again.Refused) > 0 {
				t.Errorf("a further run finds %+v", again)
			}
		}
	}
}
