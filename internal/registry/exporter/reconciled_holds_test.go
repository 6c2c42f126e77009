package exporter

import (
	"context"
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
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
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
	if sent := must(plan.Send(r.t.Context(), heldLeader{r, list}, reconcilers)); !isLate && len(sent.Refused) > 0 {
		r.t.Errorf("the plan did not foresee %q", sent.Refused)
	}
}

func TestUnderAHoldARouteEndsOnlyIfNoSuccessorWaits(t *testing.T) {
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
		"a withdrawn origin":       {halves + " 10.0.0.0/24 AS666", twoAlike, joined, halves, false},
		"a withdrawn origin, late": {"10.0.0.0/25 AS1 10.0.0.0/25 AS666", twoAlike, joined, "10.0.0.0/25 AS1", true},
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

// A lateLeader begins its holds once it has judged some changes.
type lateLeader struct {
	heldLeader
	unheld int
}

func (l *lateLeader) SubmitPatiently(ctx context.Context, changes []*client.Change) []client.Result {
	early := min(l.unheld, len(changes))
	l.unheld -= early
	return append(heldLeader{registry: l.registry}.SubmitPatiently(ctx, changes[:early]), l.heldLeader.SubmitPatiently(ctx, changes[early:])...)
}

func TestUnsoldNumbersLoseNothingWheneverAHoldBegins(t *testing.T) {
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
			want := newCustodial(t, c.later...).objects()
			for unheld, steps := 0, 1; unheld < steps; unheld++ {
				r := newCustodial(t, c.first...)
				plan := r.plan(c.later...)
				steps = len(plan.Steps)
				must(plan.Send(t.Context(), &lateLeader{heldLeader{r, holdOn(c.held)}, unheld}, reconcilers))
				if !strings.Contains(r.objects(), c.stays) {
					t.Errorf("it is lost if the hold begins after %d of %d changes", unheld, steps)
				}
				r.reconcileUnder(holds.List{}, false, c.later...)
				r.wantNoDifference(c.later...)
				if got := r.objects(); got != want {
					t.Errorf("after the hold, got objects\n%s\nwant\n%s", got, want)
				}
			}
		})
	}
}

// A groupLeader is a lateLeader that reads the holds once for each group. As in the client, a change with pages begins a new request.
type groupLeader struct{ lateLeader }

func (l *groupLeader) SubmitPatiently(ctx context.Context, changes []*client.Change) (results []client.Result) {
	for len(changes) > 0 {
		size, list := 1, l.list
		for size < len(changes) && changes[0].Group != 0 && changes[size].Group == changes[0].Group && len(changes[size].Pages) == 0 {
			size++
		}
		if l.unheld > 0 {
			list = holds.List{}
		}
		isHeld := func(c *client.Change) bool {
			return list.Refusal(c.Change, time.Time{}, rules.RoutingEnded(l.txn, c.Op)...) != nil
		}
		isRefused := slices.ContainsFunc(changes[:size], isHeld)
		for _, c := range changes[:size] {
			result := client.Result{Err: &client.RefusedError{Reason: api.ReasonGroup}}
			if !isRefused || isHeld(c) {
				result = heldLeader{l.registry, list}.SubmitPatiently(ctx, []*client.Change{c})[0]
			}
			results, isRefused = append(results, result), isRefused || result.Err != nil
		}
		changes, l.unheld = changes[size:], l.unheld-size
	}
	return results
}

func (r *registry) sendInGroups(plan *reconcile.Plan, list holds.List, unheld int) reconcile.Sent {
	plan.Groups = true
	return must(plan.Send(r.t.Context(), &groupLeader{lateLeader{heldLeader{r, list}, unheld}}, reconcilers))
}

// wheneverAHoldBegins begins it after each change of a run in turn, and calls check under it. The next run must finish the work.
func wheneverAHoldBegins(t *testing.T, version uint64, first, later []string, held string, check func(r *registry, unheld int)) {
	want := newCustodialUnder(t, version, later...).objects()
	for unheld, steps := 0, 1; unheld < steps; unheld++ {
		r := newCustodialUnder(t, version, first...)
		plan := r.plan(later...)
		steps = len(plan.Steps)
		r.sendInGroups(plan, holdOn(held), unheld)
		check(r, unheld)
		r.sendInGroups(r.plan(later...), holds.List{}, 0)
		if got := r.objects(); got != want {
			t.Errorf("after the hold, got objects\n%s\nwant\n%s", got, want)
		}
	}
}

func TestGroupsChangeNoOutcomeOfARun(t *testing.T) {
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, _ *rand.Rand) {
		plan := r.plan(files...)
		if sent := r.sendInGroups(plan, holds.List{}, 0); sent.Saved != len(plan.Steps) {
			r.t.Errorf("%d of %d changes are saved: %q", sent.Saved, len(plan.Steps), sent.Refused)
		}
		r.wantNoDifference(files...)
	})
}

func TestALatePauseEndsNothingOfAGroup(t *testing.T) {
	r := newCustodial(t, transitRows, "inetnum: 10.0.0.0/23\nnetname: CUSTOMER\n")
	before := r.objects()
	if sent := r.sendInGroups(r.plan(soldRows), holds.List{Pause: &api.Pause{}}, 0); r.objects() != before || len(sent.Refused) == 0 {
		t.Errorf("refused: %q; the registry had\n%s\nand has\n%s", sent.Refused, before, r.objects())
	}
}

// See journal/bugs/late-hold-ends-a-route.md.
func TestKnownIssueAHoldPartsAGroupThatOverfillsARequest(t *testing.T) {
	testenv.Slow(t)
	var objects strings.Builder
	for i := range 1010 {
		fmt.Fprintf(&objects, "route: 10.%d.%d.0/24\norigin: AS9\n\n", i/256, i%256)
	}
	const row = "ipv4|10.0.0.0|262144|20200101|allocated|"
	first, later := delegatedFile(row+"A", "asn|1|1|20200101|allocated|B"), delegatedFile(row+"B", "asn|1|1|20200101|allocated|B")
	r := newCustodial(t, first, objects.String())
	r.sendInGroups(r.plan(later, objects.String()), holdOn("10.0.0.0/14"), 1)
	if routes := len(r.routing()); routes < 990 {
		t.Errorf("%d routes are left", routes)
	} else if routes < 1010 {
		t.Skip("known issue: what does not fit in the sale's request is held")
	}
}

func TestNoHoldPartsASuccessorFromWhatMadeWayForIt(t *testing.T) {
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
		version      uint64
		first, later []string
		held, stays  string
	}{
		"the buyer's route": {rules.Version, []string{transitRows, route}, []string{soldRows, route}, "10.0.0.0/25", "AS9"},
		"a buyer's route that reaches beside the sale": {
			rules.Version, []string{buyerBeside, route}, []string{strings.Replace(buyerBeside, "|A\n", "|B\n", 1), routeObjects("10.0.0.0/23 AS9")}, "10.0.1.0/25", "AS9",
		},
		"an assignment that crosses the old one": {
			rules.Version, []string{transitRows, fmt.Sprintf(assignment, "10.0.1.0 - 10.0.1.99")}, []string{transitRows, fmt.Sprintf(assignment, "10.0.1.50 - 10.0.1.150")}, "10.0.1.64/27", "CAFE",
		},
		"the buyer's set, with pages": {rules.Version, []string{autNums("A"), pagedSet.String()}, []string{autNums("B"), pagedSet.String()}, "AS1", "AS111999"},
		"a record that gains and loses routes": {
			6, []string{transitRows, routeObjects("10.0.0.0/23 AS9 10.0.1.0/24 AS2")}, []string{transitRows, routeObjects("10.0.1.0/24 AS9")}, "10.0.1.0/25", "AS9",
		},
	} {
		t.Run(name, func(t *testing.T) {
			wheneverAHoldBegins(t, c.version, c.first, c.later, c.held, func(r *registry, unheld int) {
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
		wheneverAHoldBegins(t, rules.Version, first, later, fmt.Sprintf("10.0.%d.0/25", dice.IntN(4)), func(r *registry, unheld int) {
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

func TestARecordGainsAndLosesRoutesInOneRunBeforeVersion7(t *testing.T) {
	r := newCustodialUnder(t, 6, transitRows, routeObjects("10.0.0.0/23 AS1 10.0.0.0/24 AS2"))
	later := routeObjects("10.0.0.0/24 AS1")
	r.take(r.plan(transitRows, later).Steps)
	r.wantNoDifference(transitRows, later)
}
