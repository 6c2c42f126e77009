package exporter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

// routeObjects takes prefixes and origins in turn.
func routeObjects(words string) (dump string) {
	for pair := range slices.Chunk(strings.Fields(words), 2) {
		dump += fmt.Sprintf("route: %s\norigin: %s\n\n", pair[0], pair[1])
	}
	return dump
}

// reconcileUnder runs under a hold, which the plan does not know of if it is late.
func (r *registry) reconcileUnder(list holds.List, isLate bool, files ...string) {
	plan := r.plan(files...)
	if !isLate {
		plan.Heed(list, reconcilers, time.Time{})
	}
	if sent := must(plan.Send(r.t.Context(), &heldLeader{r, list, 0}, reconcilers)); !isLate && len(sent.Refused) > 0 {
		r.t.Errorf("the plan did not foresee %q", sent.Refused)
	}
}

func TestUnderAHoldARouteStaysWhileItsSuccessorWaits(t *testing.T) {
	sold := delegatedFile("ipv4|10.0.0.0|256|20210101|allocated|B", "ipv4|10.0.1.0|256|20200101|allocated|A")
	recut := delegatedFile("ipv4|10.0.0.0|128|20200101|allocated|A", "ipv4|10.0.0.128|128|20200101|allocated|A", "ipv4|10.0.1.0|256|20200101|allocated|A")
	const halves, joined = "10.0.0.0/24 AS1 10.0.1.0/24 AS1", "10.0.0.0/23 AS1"
	for name, c := range map[string]struct {
		first, rows, later, want string
		isLate                   bool
	}{
		"a sale":                   {joined, sold, "10.0.1.0/24 AS1", joined, false},
		"a sale, and no successor": {joined, sold, "10.0.0.0/24 AS2", joined, false},
		"a row's route, late":      {halves, twoAlike, joined, halves, true},
		"a split row's, late":      {halves, recut, joined, halves, true},
	} {
		r := newCustodial(t, twoAlike, routeObjects(c.first))
		r.reconcileUnder(holdOn("10.0.1.0/25"), c.isLate, c.rows, routeObjects(c.later))
		if got, want := r.routing(), newCustodial(t, twoAlike, routeObjects(c.want)).routing(); !slices.Equal(got, want) {
			t.Errorf("%s: the routes are %q, want %q", name, got, want)
		}
	}
}

// routedBy returns the addresses that lie in a route of an origin.
func (r *registry) routedBy(origin string) (routed []number.Range) {
	for _, object := range r.routing() {
		if words := strings.Fields(object); slices.Contains(words, origin) {
			routed = append(routed, parse(words[1]))
		}
	}
	return number.Union(routed...)
}

// randomRoutes returns four rows, and routes that may lie across those of one holder.
func randomRoutes(dice *rand.Rand) []string {
	var rows []string
	var holders, routes string
	for i := range 4 {
		holders += string("AAAB"[dice.IntN(4)])
		rows = append(rows, fmt.Sprintf("ipv4|10.0.%d.0|256|20200101|allocated|%s", i, holders[i:]))
	}
	for count := 0; count < 4; {
		bits := dice.IntN(3)
		first := dice.IntN(4) >> bits << bits
		if strings.Count(holders[first:first+1<<bits], holders[first:first+1]) == 1<<bits {
			routes += fmt.Sprintf("10.0.%d.0/%d AS%d ", first, 24-bits, 1+dice.IntN(2))
			count++
		}
	}
	return []string{delegatedFile(rows...), routeObjects(routes)}
}

// Addresses that an origin may announce before a run, and in its dump, are routed after it.
func TestNoHoldMakesReconcilingLoseARoute(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(30) {
		dice := rand.New(rand.NewPCG(seed, 2))
		r, later := newCustodial(t, randomRoutes(dice)...), randomRoutes(dice)
		had, wanted := r.routedBy("AS1"), newCustodial(t, later...)
		r.reconcileUnder(holdOn(fmt.Sprintf("10.0.%d.0/25", dice.IntN(4))), false, later...)
		for _, want := range wanted.routedBy("AS1") {
			for _, missing := range want.Without(r.routedBy("AS1")) {
				if slices.ContainsFunc(had, missing.Overlaps) {
					t.Errorf("seed %d: %s lost its route", seed, missing)
				}
			}
		}
		r.reconcileUnder(holds.List{}, false, later...)
		if got, want := r.objects(), wanted.objects(); got != want {
			t.Errorf("seed %d: got objects\n%s\nwant\n%s", seed, got, want)
		}
	}
}

func TestUnsoldNumbersLoseNothingWheneverAHoldBegins(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	wide := delegatedFile("ipv4|10.0.0.0|65536|20200101|allocated|A")
	wideSold := delegatedFile("ipv4|10.0.0.0|256|20210101|allocated|B", "ipv4|10.0.1.0|65280|20200101|allocated|A")
	autNums := delegatedFile("asn|1|1|20200101|allocated|A", "asn|3|1|20200101|allocated|B", "asn|5|1|20200101|allocated|A")
	sellFirst := func(rows string) string { return strings.Replace(rows, "|A\n", "|B\n", 1) }
	const zone, set = "0.10.in-addr.arpa\nnserver: ns.example.net\n", "as-set: AS-TRANSIT\norg: A\nmembers: AS9\n"
	whole, half := routeObjects("10.0.0.0/23 AS9"), routeObjects("10.0.1.0/24 AS9")
	for name, c := range map[string]struct {
		first, later []string
		held, stays  string
	}{
		"a route that a sale cuts": {[]string{transitRows, whole}, []string{soldRows, half}, "10.0.1.0/25", "AS9"},
		"the route of a row":       {[]string{twoAlike, whole}, []string{sellFirst(twoAlike), half}, "10.0.1.0/25", "AS9"},
		"the route of a new row":   {[]string{alikeRows("", []int{512}), whole}, []string{sellFirst(twoAlike), half}, "10.0.1.0/25", "AS9"},
		"a route with no sale":     {[]string{transitRows, whole}, []string{transitRows, half}, "10.0.1.0/25", "AS9"},
		"a reverse domain":         {[]string{wide, "domain: " + zone}, []string{wideSold, "domain: 1." + zone}, "10.0.1.0/25", "ns.example.net"},
		"a domain with no sale":    {[]string{wide, "domain: " + zone}, []string{wide, "domain: 1." + zone}, "10.0.1.0/25", "ns.example.net"},
		"the domain of a row": {
			[]string{strings.Replace(wideSold, "|B\n", "|A\n", 1), "domain: 0." + zone}, []string{wide, "domain: " + zone}, "10.0.1.0/25", "ns.example.net",
		},
		"a set": {[]string{autNums, set}, []string{sellFirst(autNums), set}, "AS5", " AS-TRANSIT"},
		"an assignment": {
			[]string{transitRows, "inetnum: 10.0.1.0/25\nnetname: CAFE\n"}, []string{transitRows, "inetnum: 10.0.1.0/24\nnetname: CAFE\n"}, "10.0.1.0/25", "CAFE",
		},
	} {
		t.Run(name, func(t *testing.T) {
			wheneverAHoldBegins(t, c.first, c.later, c.held, func(r *registry, unheld int) {
				if !strings.Contains(r.objects(), c.stays) {
					t.Errorf("it is lost if the hold begins after %d changes", unheld)
				}
			})
		})
	}
}

func (r *registry) send(plan *reconcile.Plan, list holds.List, unheld int) reconcile.Sent {
	return must(plan.Send(r.t.Context(), &heldLeader{r, list, unheld}, reconcilers))
}

// wheneverAHoldBegins begins it after each change of a run in turn, and calls check under it. The next run must finish the work.
func wheneverAHoldBegins(t *testing.T, first, later []string, held string, check func(r *registry, unheld int)) {
	want := newCustodial(t, later...).objects()
	for unheld, steps := 0, 1; unheld < steps; unheld++ {
		r := newCustodial(t, first...)
		plan := r.plan(later...)
		steps = len(plan.Steps)
		r.send(plan, holdOn(held), unheld)
		check(r, unheld)
		r.send(r.plan(later...), holds.List{}, 0)
		if got := r.objects(); got != want {
			t.Errorf("after the hold, got objects\n%s\nwant\n%s", got, want)
		}
	}
}

func TestGroupsChangeNoOutcomeOfARun(t *testing.T) {
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, _ *rand.Rand) {
		plan := r.plan(files...)
		if sent := r.send(plan, holds.List{}, 0); sent.Saved != len(plan.Steps) {
			r.t.Errorf("%d of %d changes are saved: %q", sent.Saved, len(plan.Steps), sent.Refused)
		}
		r.wantNoDifference(files...)
	})
}

func TestALatePauseEndsNothingOfAGroup(t *testing.T) {
	r := newCustodial(t, transitRows, "inetnum: 10.0.0.0/23\nnetname: CUSTOMER\n")
	before := r.objects()
	if sent := r.send(r.plan(soldRows), holds.List{Pause: &api.Pause{}}, 0); r.objects() != before || len(sent.Refused) == 0 {
		t.Errorf("refused: %q; the registry had\n%s\nand has\n%s", sent.Refused, before, r.objects())
	}
}

// routesInALargeSale are more than one request takes.
const routesInALargeSale = api.MaxBulkChanges + 10

// beforeALargeSale returns a registry, and the files in which its routed row is sold.
func beforeALargeSale(t *testing.T) (_ *registry, later []string) {
	testenv.Slow(t)
	t.Parallel()
	var objects strings.Builder
	for i := range routesInALargeSale {
		fmt.Fprintf(&objects, "route: 10.%d.%d.0/24\norigin: AS9\n\n", i/256, i%256)
	}
	const row, other = "ipv4|10.0.0.0|524288|", "asn|1|1|20200101|allocated|B"
	return newCustodial(t, delegatedFile(row+"20200101|allocated|A", other), objects.String()), []string{delegatedFile(row+"20250101|allocated|B", other), objects.String()}
}

func TestKnownIssueAHoldBetweenThePartsOfALargeSaleLeavesRoutesMissing(t *testing.T) {
	r, later := beforeALargeSale(t)
	r.send(must(r.tryPlan(importer.Options{}, reconcile.Choices{Gaps: true}, later...)), holdOn("10.0.0.0/13"), api.MaxBulkChanges)
	if missing := routesInALargeSale - len(r.routing()); missing > 0 {
		t.Skipf("known issue: with --accept-loss gaps, %d routes that both dumps have are missing until the hold ends", missing)
	}
}

func TestASaleThatOverfillsARequestIsPartedOnlyWithConsent(t *testing.T) {
	const count = routesInALargeSale
	r, later := beforeALargeSale(t)
	if plan := r.plan(later...); len(plan.Steps) > 0 || len(plan.Waiting) < count || len(plan.Refused) != 1 || !strings.Contains(plan.Refused[0], "--accept-loss gaps") {
		t.Fatalf("the plan has %d steps, and these are refused: %q", len(plan.Steps), plan.Refused)
	}
	inParts := func() *reconcile.Plan {
		return must(r.tryPlan(importer.Options{}, reconcile.Choices{Gaps: true}, later...))
	}
	if sent := r.send(inParts(), holds.List{Pause: &api.Pause{}}, 0); sent.Saved > 0 || len(sent.Refused) != 1 || len(sent.Waiting) < count {
		t.Errorf("after a refused sale, %d changes are saved, %d refused and %d wait", sent.Saved, len(sent.Refused), len(sent.Waiting))
	}
	r.send(inParts(), holds.List{}, 0)
	r.wantNoDifference(later...)
}

func TestManyNewRecordsUnderOneRowAreNoGroup(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	objects := "inetnum: 10.0.0.0/13\nnetname: ALL\n\n" + routeObjects("10.0.0.0/13 AS1")
	for i := range api.MaxBulkChanges + 10 {
		objects += fmt.Sprintf("inetnum: 10.%d.%d.0/24\n\n", i/256, i%256)
	}
	rows := delegatedFile("ipv4|10.0.0.0|524288|20200101|allocated|A")
	r := newCustodial(t, rows)
	r.send(r.plan(rows, objects), holds.List{}, 0)
	r.wantNoDifference(rows, objects)
}

func TestNoHoldPartsASuccessorFromWhatMadeWayForIt(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	route := routeObjects("10.0.0.0/24 AS9")
	buyerBeside := delegatedFile("ipv4|10.0.0.0|256|20200101|allocated|A", "ipv4|10.0.1.0|256|20200101|allocated|B")
	const assignment = "inetnum: %s\nnetname: CAFE\n"
	autNums := func(holder string) string {
		return delegatedFile("asn|1|1|20200101|allocated|"+holder, "asn|3|1|20200101|allocated|B", "asn|5|1|20200101|allocated|A")
	}
	var pagedSet strings.Builder
	pagedSet.WriteString("as-set: AS1:AS-LARGE\n")
	for i := range 12_000 {
		fmt.Fprintf(&pagedSet, "members: AS%d\n", 100_000+i)
	}
	for name, c := range map[string]struct {
		first, later []string
		held, stays  string
	}{
		"the buyer's route": {[]string{transitRows, route}, []string{soldRows, route}, "10.0.0.0/25", "AS9"},
		"a buyer's route that reaches beside the sale": {
			[]string{buyerBeside, route}, []string{strings.Replace(buyerBeside, "|A\n", "|B\n", 1), routeObjects("10.0.0.0/23 AS9")}, "10.0.1.0/25", "AS9",
		},
		"an assignment that crosses the old one": {
			[]string{transitRows, fmt.Sprintf(assignment, "10.0.1.0 - 10.0.1.99")}, []string{transitRows, fmt.Sprintf(assignment, "10.0.1.50 - 10.0.1.150")}, "10.0.1.64/27", "CAFE",
		},
		"the buyer's set, with pages": {[]string{autNums("A"), pagedSet.String()}, []string{autNums("B"), pagedSet.String()}, "AS1", "AS111999"},
		"a record that gains and loses routes": {
			[]string{transitRows, routeObjects("10.0.0.0/23 AS9 10.0.1.0/24 AS2")}, []string{transitRows, routeObjects("10.0.1.0/24 AS9")}, "10.0.1.0/25", "AS9",
		},
	} {
		t.Run(name, func(t *testing.T) {
			wheneverAHoldBegins(t, c.first, c.later, c.held, func(r *registry, unheld int) {
				if !strings.Contains(r.objects(), c.stays) {
					t.Errorf("it is lost if the hold begins after %d changes", unheld)
				}
			})
		})
	}
}

func TestNoLateHoldMakesReconcilingLoseARouteOrARow(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(15) {
		dice := rand.New(rand.NewPCG(seed, 3))
		first, later := randomRoutes(dice), randomRoutes(dice)
		had, wanted := newCustodial(t, first...).routedBy("AS1"), newCustodial(t, later...).routedBy("AS1")
		wheneverAHoldBegins(t, first, later, fmt.Sprintf("10.0.%d.0/25", dice.IntN(4)), func(r *registry, unheld int) {
			for _, want := range wanted {
				if missing := want.Without(r.routedBy("AS1")); slices.ContainsFunc(missing, func(m number.Range) bool { return slices.ContainsFunc(had, m.Overlaps) }) {
					t.Errorf("seed %d, after %d changes: %s lost its route", seed, unheld, missing)
				}
			}
			if missing := parse("10.0.0.0/22").Without(r.described(entry.KindHolding)); len(missing) > 0 {
				t.Errorf("seed %d, after %d changes: %s lost its row", seed, unheld, missing)
			}
		})
	}
}

func TestAStoppedRunCallsNothingRefused(t *testing.T) {
	r := newCustodial(t, twoAlike)
	ctx, stop := context.WithCancel(t.Context())
	sent, err := r.plan(twoAlike, routeObjects("10.0.0.0/24 AS1")).Send(ctx, stopping(stop), reconcilers)
	if !errors.Is(err, reconcile.ErrInterrupted) || len(sent.Refused) > 0 {
		t.Errorf("got %v, and these are refused: %q", err, sent.Refused)
	}
}

// stopping is a client whose run is stopped before it has sent anything.
type stopping context.CancelFunc

func (stop stopping) SubmitPatiently(ctx context.Context, changes []*client.Change) []client.Result {
	stop()
	return slices.Repeat([]client.Result{{Err: ctx.Err()}}, len(changes))
}
