package exporter

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/importer"
)

func TestARecordThatNoLeaderTakesHoldsNoTransferBack(t *testing.T) {
	large := "inetnum: 10.0.0.0/24\n"
	for _, field := range []string{"import", "export", "mp-import", "mp-export", "remarks"} {
		large += field + ": " + strings.Repeat("x", 7000) + "\n"
	}
	const neighbour = "inetnum: 10.0.2.0/23\n\n"
	for name, later := range map[string]string{"too large": large, "not nested": "inetnum: 10.0.1.0 - 10.0.2.255\n"} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, transitRows, neighbour+"inetnum: 10.0.0.0/23\n")
			plan := r.plan(soldRows, neighbour+later)
			r.take(plan.Steps)
			if held := r.txn.Holdings(parse("10.0.0.0/24"), nil); held[0].Holder != entry.ImportedHolder("B") || len(plan.Refused) != 1 {
				t.Errorf("refused: %.200q; the holdings are %v", plan.Refused, held)
			}
		})
	}
}

func TestARefusedAssignmentHoldsBackNoneThatNest(t *testing.T) {
	const neighbour = "inetnum: 10.0.0.64/26\n\n"
	r := newCustodial(t, transitRows, neighbour+"inetnum: 10.0.0.0/26\nnetname: CAFE\n")
	r.take(r.plan(transitRows, neighbour+"inetnum: 10.0.0.0 - 10.0.0.99\n\ninetnum: 10.0.0.8/29\nnetname: INNER\n\ninetnum: 10.0.0.0/23\nnetname: OUTER\n").Steps)
	for _, name := range []string{"CAFE", "INNER", "OUTER"} {
		if !strings.Contains(r.objects(), name) {
			t.Errorf("the export lacks %s", name)
		}
	}
}

func TestAPauseHoldsBackNoRouteOfUnsoldNumbers(t *testing.T) {
	r := newCustodial(t, transitRows, "route: 10.0.2.0/24\norigin: AS1\n")
	plan := r.plan(soldRows, "route: 10.0.3.0/24\norigin: AS1\n")
	plan.Heed(holds.List{Pause: &api.Pause{}}, reconcilers, time.Time{})
	r.take(plan.Steps)
	r.wantRows(transitRows)
	if got := r.routing(); len(got) != 1 || !strings.Contains(got[0], "10.0.3.0/24") {
		t.Errorf("the routes are %q", got)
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

func TestARouteStaysUntilItsSuccessorIsMade(t *testing.T) {
	const parts = "route: 10.0.2.0/24\norigin: AS1\n\nroute: 10.0.3.0/24\norigin: AS1\n\n"
	halfSold := strings.NewReplacer("|256|", "|512|", "10.0.1.0|768", "10.0.2.0|512").Replace(soldRows)
	const joined = "route: 10.0.2.0/23\norigin: AS1\n"
	for name, c := range map[string]struct {
		list holds.List
		want string
	}{
		"pause": {holds.List{Pause: &api.Pause{}}, joined},
		"hold":  {holdOn("10.0.3.0/24"), parts},
	} {
		r := newCustodial(t, transitRows, parts+"route: 10.0.2.0/25\norigin: AS666\n")
		plan := r.plan(halfSold, joined)
		plan.Heed(c.list, reconcilers, time.Time{})
		r.take(plan.Steps)
		if got, want := r.routing(), newCustodial(t, transitRows, c.want).routing(); !slices.Equal(got, want) {
			t.Errorf("%s: the routes are %q, want %q", name, got, want)
		}
	}
}

func TestASellersRefusedRecordHoldsBackNoneOfTheBuyers(t *testing.T) {
	large := "inetnum: 10.0.1.0 - 10.0.3.255\n"
	for _, field := range []string{"import", "export", "mp-import", "mp-export", "remarks"} {
		large += field + ": " + strings.Repeat("x", 7000) + "\n"
	}
	const neighbour, bought = "inetnum: 10.0.2.0/23\n\n", "inetnum: 10.0.0.0/24\nnetname: BUYER\n\ninetnum: 10.0.0.0/25\nnetname: CAFE\n\n"
	for name, refused := range map[string]string{"too large": large, "not nested": "inetnum: 10.0.1.0 - 10.0.2.255\n"} {
		r := newCustodial(t, transitRows, neighbour+"inetnum: 10.0.0.0/23\n")
		plan := r.plan(soldRows, neighbour+bought+refused)
		r.take(plan.Steps)
		if got := r.objects(); !strings.Contains(got, "BUYER") || !strings.Contains(got, "CAFE") || plan.Waiting != 1 {
			t.Errorf("%s: %d changes wait, and the export has\n%s", name, plan.Waiting, got)
		}
	}
}
