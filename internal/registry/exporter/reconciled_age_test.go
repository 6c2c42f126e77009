package exporter

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/rules"
)

func TestAnOldDumpBringsNothingBack(t *testing.T) {
	t.Parallel()
	const customer, route = "inetnum: 10.0.1.0/24\nnetname: N%d\n%s\n\n", "route: 10.0.1.0/24\norigin: AS%d\n%s\n\n"
	for name, c := range map[string]struct{ object, date string }{
		"an assignment":  {customer, "last-modified: %d-01-01T00:00:00Z"},
		"a changed line": {customer, "changed: %d0101"},
		"only a route":   {route, "last-modified: %d-01-01T00:00:00Z"},
	} {
		// The other file is always the newest, and says nothing of this one's age.
		dumpOf := func(year int) []string {
			return []string{transitRows, fmt.Sprintf(c.object, year, fmt.Sprintf(c.date, year)), "aut-num: AS1\nlast-modified: 2025-12-01T00:00:00Z\n"}
		}
		r := newCustodial(t, dumpOf(2021)...)
		if r.plan(dumpOf(2020)...).CheckAge() == nil {
			t.Errorf("%s: a dump from before the founding is taken", name)
		}
		for _, run := range []struct {
			year  int
			stops bool
		}{{2024, false}, {2022, true}, {2023, true}, {2099, false}, {2024, true}, {2025, false}} {
			plan := r.plan(dumpOf(run.year)...)
			if err := plan.CheckAge(); (err != nil) != run.stops {
				t.Errorf("%s, in %d: %v", name, run.year, err)
			}
			r.take(plan.Steps)
			r.wantNoDifference(dumpOf(run.year)...)
		}
	}
}

// routesOf returns files with a route from each year, whose origin is that number.
func routesOf(years ...int) []string {
	dump := "inetnum: 10.0.1.0/24\nchanged: 20100101\n\n"
	for _, year := range years {
		dump += fmt.Sprintf("route: 10.0.1.0/24\norigin: AS%d\nchanged: %[1]d0101\n\n", year)
	}
	return []string{transitRows, dump}
}

// planAlone is a run with only the custodian's key.
func (r *registry) planAlone(texts ...string) *reconcile.Plan {
	s := r.txn.Commit()
	r.txn = s.Begin()
	founded := View{State: s, Time: time.Unix(1767225600, 0), founding: r.founded()}
	stored := func(later []entry.Imported) importer.StoredSets { return reconcile.StoredSets(s, founded, nil, later) }
	files := must(tolerant(importer.Options{Stored: stored}).Load(saved(r.t, texts...)...))
	return must(reconcile.Make(s, r.tree.Size, founded, files, reconcile.Choices{}, reconcilers[:1], founded.Time))
}

func TestAnOldDumpBringsNoRouteBackAfterTheFoundingOrTheCustodiansRun(t *testing.T) {
	for name, c := range map[string]struct {
		old, later []int
		isAsked    bool
	}{
		"replaced":             {[]int{2020}, []int{2021}, false},
		"ended":                {[]int{2020, 2021}, []int{2021}, false},
		"the newest was ended": {[]int{2020, 2021}, []int{2020}, true},
		"the last was ended":   {[]int{2009}, nil, false},
	} {
		old, later := routesOf(c.old...), routesOf(c.later...)
		// A founding cannot know of a route that is newer than all in its dump.
		if !c.isAsked && newCustodial(t, later...).planAlone(old...).CheckAge() == nil {
			t.Errorf("%s: a dump from before the founding is taken", name)
		}
		r := newCustodial(t, old...)
		plan := r.planAlone(later...)
		if err := plan.CheckAge(); (err != nil) != c.isAsked || len(plan.Steps) != 2 {
			t.Fatalf("%s: %v, with the steps %v", name, err, plan.Steps)
		}
		r.take(plan.Steps[:1])
		plan = r.planAlone(later...)
		if err := plan.CheckAge(); err != nil {
			t.Errorf("%s: a run that was killed cannot go on: %v", name, err)
		}
		r.take(plan.Steps)
		r.wantNoDifference(later...)
		if r.planAlone(old...).CheckAge() == nil {
			t.Errorf("%s: the old dump is taken", name)
		}
	}
}

func TestARouteOfTheSameDayIsNotTakenForAnOldOne(t *testing.T) {
	files := routesOf(2021)
	r := newCustodial(t, files...)
	if err := r.plan(files[0], files[1]+"route: 10.0.2.0/24\norigin: AS1\nchanged: 20210101\n").CheckAge(); err != nil {
		t.Error(err)
	}
}

func TestAFutureDateInTheFoundingIsAskedAboutOnce(t *testing.T) {
	r := newCustodial(t, routesOf(2099)...)
	for i, isAsked := range []bool{true, false} {
		plan := r.planAlone(routesOf(2020 + i)...)
		if err := plan.CheckAge(); (err != nil) != isAsked {
			t.Errorf("run %d: %v", i, err)
		}
		r.take(plan.Steps)
	}
}

// Release 0.14.0 founded a registry as this one does from files with no dates.
func TestARegistryThatKeptNoDatesAsksUntilItDoes(t *testing.T) {
	r := newCustodial(t, transitRows, "route: 10.0.1.0/24\norigin: AS2021\n")
	dumpOf := func(year int) []string {
		return []string{transitRows, fmt.Sprintf("route: 10.0.1.0/24\norigin: AS%d\nchanged: %[1]d0101\n", year)}
	}
	r.wantNoDifference(dumpOf(2021)...)
	for i, planOf := range []func(...string) *reconcile.Plan{r.planAlone, r.plan} {
		plan := planOf(dumpOf(2022 + i)...)
		if err := plan.CheckAge(); err == nil || !strings.Contains(err.Error(), "has not kept") {
			t.Errorf("run %d: %v", i, err)
		}
		r.take(plan.Steps)
	}
	if older, newer := r.planAlone(dumpOf(2022)...).CheckAge(), r.planAlone(dumpOf(2024)...).CheckAge(); older == nil || newer != nil {
		t.Errorf("an older dump: %v; a newer one: %v", older, newer)
	}
}

func TestTheFirstDumpWithDatesIsTaken(t *testing.T) {
	r := newCustodial(t, transitRows, customers(""))
	plan := r.plan(routesOf(2021)...)
	r.take(plan.Steps)
	if first, older := plan.CheckAge(), r.plan(routesOf(2020)...).CheckAge(); first != nil || older == nil {
		t.Errorf("the first: %v; an older one: %v", first, older)
	}
}

func TestNoExportShowsTheHolderThatKeepsTheDates(t *testing.T) {
	r := newCustodial(t, routesOf(2020)...)
	r.take(r.plan(routesOf(2021)...).Steps)
	for _, format := range []string{"delegated", "rpsl", "jsonl"} {
		if got := r.export(format, everything); strings.Contains(got, "OTHER-REGISTRY") || strings.Contains(got, "dump-dates") {
			t.Errorf("%s:\n%s", format, got)
		}
	}
}

func TestNumbersAtTheHolderThatKeepsTheDatesDoNotSpoilAnExport(t *testing.T) {
	r := newCustodial(t, routesOf(2020)...)
	r.do(&entry.Transfer{From: r.holderOf("AS2"), To: entry.ImportedHolder(fields.OldDatabaseHandle), Range: parse("AS2")}, "custodian", "registrar")
	if got := r.export("rpsl", everything); strings.Contains(got, "OTHER-REGISTRY") {
		t.Errorf("no import would take:\n%s", got)
	}
}

func TestAClassInTwoFilesIsAsOldAsItWouldBeInOne(t *testing.T) {
	const route = "route: 10.0.1.0/24\norigin: AS%d\nchanged: %d0101\n\n"
	filesOf := func(second string) []string { return append(routesOf(2021), fmt.Sprintf(route, 1, 2015)+second) }
	r := newCustodial(t, filesOf("")...)
	if err := r.planAlone(filesOf(fmt.Sprintf(route, 2, 2021))...).CheckAge(); err != nil {
		t.Errorf("a route of the newest day: %v", err)
	}
	if r.planAlone(filesOf(fmt.Sprintf(route, 2, 2015))...).CheckAge() == nil {
		t.Error("a file from before a route was ended is taken")
	}
}

func TestARunAfterARecoveryThatVoidedTheDatesKeepsThemAgain(t *testing.T) {
	r := newCustodial(t, routesOf(2020)...)
	first := r.tree.Size
	steps := r.planAlone(routesOf(2021)...).Steps
	r.take(steps)
	var ruling rules.Ruling
	for i, step := range steps {
		ruling.Void = append(ruling.Void, rules.Void{Index: first + uint64(i), ID: step.ID()})
	}
	r.recover(ruling)
	plan := r.planAlone(routesOf(2021)...)
	if err := plan.CheckAge(); err != nil || len(plan.Steps) != len(steps) {
		t.Fatalf("%v, with the steps %v", err, plan.Steps)
	}
	r.take(plan.Steps)
	if r.planAlone(routesOf(2020)...).CheckAge() == nil {
		t.Error("the old dump is taken")
	}
}
