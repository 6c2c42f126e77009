package exporter

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
)

// wantOnlyBeside requires that a plan changes the route at 10.9.0.0/24 and nothing else, and names a change that waits.
func (r *registry) wantOnlyBeside(plan *reconcile.Plan, waits string) {
	r.t.Helper()
	if len(plan.Steps) != 1 || !strings.Contains(plan.Steps[0].Op.String(), "10.9.0.0/24") || len(plan.Refused) == 0 {
		r.t.Errorf("the plan has %d steps, and these are refused: %.200q", len(plan.Steps), plan.Refused)
	}
	if !strings.Contains(strings.Join(plan.Waiting, "\n"), waits) {
		r.t.Errorf("%s is not named among %q", waits, plan.Waiting)
	}
}

// withBystander adds a row that no other overlaps.
func withBystander(rows string) string {
	_, rest, _ := strings.Cut(rows, "\n")
	return delegatedFile(strings.Fields(strings.ReplaceAll(rest, "example|KE|", "") + "ipv4|10.9.0.0|256|20200101|allocated|A")...)
}

var bystandersRoute = routeObjects("10.9.0.0/24 AS1")

func TestWhatARefusedRecordWouldReplaceWaitsAndIsNamed(t *testing.T) {
	large := "inetnum: 10.0.0.0/24\n"
	for _, field := range []string{"import", "export", "mp-import", "mp-export", "remarks"} {
		large += field + ": " + strings.Repeat("x", 7000) + "\n"
	}
	const neighbour, crossing = "inetnum: 10.0.2.0/23\n\n", "inetnum: 10.0.1.0 - 10.0.2.255\n"
	for name, c := range map[string]struct{ rows, refused, waits string }{
		"a buyer's record is too large":   {soldRows, large, "transfer 10.0.0.0/24"},
		"a seller's record does not nest": {soldRows, crossing, "transfer 10.0.0.0/24"},
		"with no sale":                    {transitRows, crossing, "delete assignment 10.0.0.0/23"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, withBystander(transitRows), neighbour+"inetnum: 10.0.0.0/23\n")
			r.wantOnlyBeside(r.plan(withBystander(c.rows), bystandersRoute+neighbour+c.refused), c.waits)
		})
	}
}

func TestARefusedAssignmentThatReplacesNothingHoldsBackNoOther(t *testing.T) {
	const neighbour = "inetnum: 10.0.0.64/26\n\n"
	r := newCustodial(t, transitRows, neighbour)
	plan := r.plan(transitRows, neighbour+"inetnum: 10.0.0.0 - 10.0.0.99\n\ninetnum: 10.0.0.8/29\n\ninetnum: 10.0.0.0/23\n")
	if len(plan.Steps) != 2 || len(plan.Refused) != 1 || len(plan.Waiting) > 0 {
		t.Errorf("the plan has %d steps; refused: %q; waiting: %q", len(plan.Steps), plan.Refused, plan.Waiting)
	}
}

func TestAWithdrawnRouteThatWaitsBehindAHeldChangeIsNamed(t *testing.T) {
	const halves = "10.0.2.0/24 AS1 10.0.3.0/24 AS1 "
	for name, c := range map[string]struct {
		list holds.List
		rows string
	}{
		"a pause": {holds.List{Pause: &api.Pause{}}, soldRows},
		"a hold":  {holdOn("10.0.3.0/24"), transitRows},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, withBystander(transitRows), routeObjects(halves+"10.0.2.0/25 AS666"))
			plan := r.plan(withBystander(c.rows), bystandersRoute+routeObjects("10.0.2.0/23 AS1"))
			plan.Heed(c.list, reconcilers, time.Time{})
			r.wantOnlyBeside(plan, "10.0.2.0/25")
		})
	}
}

func TestASetThatIsLeftOutStandsOnlyForItself(t *testing.T) {
	const (
		stray   = "as-set: AS-CUSTOMERS\nmembers: AS7\n\n"
		named   = "as-set: AS1:AS-CUSTOMERS\nmembers: AS2\n\n"
		spoilt  = "as-set: AS1:AS-CUSTOMERS\nmembers: AS2!\n\n"
		ofItsAS = "as-set: AS-CUSTOMERS\nmembers: AS2!\norg: A\n\n"
	)
	for later, want := range map[string]struct{ sets, refused int }{stray + named: {1, 0}, stray: {0, 0}, named + spoilt: {1, 0}, named + ofItsAS: {1, 0}, ofItsAS: {1, 1}} {
		r := newCustodial(t, transitRows, named)
		plan := r.planWith(importer.Options{AcceptLoss: []string{"routing"}}, transitRows, later)
		r.take(plan.Steps)
		if got := r.routing(); len(got) != want.sets || len(plan.Refused) != want.refused {
			t.Errorf("after %q the sets are %q; refused: %q", later, got, plan.Refused)
		}
	}
}

func TestAMembersOwnRoutingIsNotKeptForAClassThatIsLeftOut(t *testing.T) {
	const customer, own = "inetnum: 10.0.0.0/24\n\n", "route: 10.0.1.0/24\norigin: AS1\n\nas-set: AS1:AS-MINE\nmembers: AS2\n"
	r := newCustodial(t, transitRows, customer)
	published := r.plan(transitRows, customer+own).Steps
	r.do(&entry.AddContact{Holder: entry.ImportedHolder("A"), Contact: entry.Contact{Key: key("alice"), Roles: entry.AllRoles}}, "custodian", "registrar")
	for _, step := range published {
		r.do(step.Op, "alice")
	}
	plan := r.planWith(importer.Options{AcceptLoss: []string{"route", "as-set"}}, transitRows, customer+own)
	if len(r.routing()) != 2 || len(plan.Refused)+len(plan.Alarms) > 0 {
		t.Errorf("the member has %q; refused: %q; alarms: %q", r.routing(), plan.Refused, plan.Alarms)
	}
}
