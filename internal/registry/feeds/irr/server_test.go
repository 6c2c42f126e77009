package irr

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/routestest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// ask returns all that a follower of r sends for one query, and what it logs.
func ask(r *servertest.Registry, query string) (reply, logged string) {
	feed := &feeds.Feed{Index: feeds.NewIndex(r.View().State)}
	near, far := net.Pipe()
	far, _ = server.New(r, server.Config{}).Limit(readyListener{conn: far}).Accept()
	go func() {
		defer far.Close()
		Dialect("T", func() *feeds.Feed { return feed }, func(err error) { logged = err.Error() })(far, bufio.NewReader(far), server.Limits{Idle: time.Hour, Transfer: time.Hour})
	}()
	fmt.Fprintln(near, query)
	all, _ := io.ReadAll(near)
	return string(all), logged
}

func TestNoFilterIsGivenWithoutTheMembersOfALostPage(t *testing.T) {
	r := servertest.NewUnder(t, rules.MoveAsideVersion)
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS64496")}, "registrar")
	alpha, beta, page := r.Member("ALPHA", "AS64496"), r.Member("BETA", "10.2.0.0/16"), servertest.Range("10.9.0.1")
	r.Do(&entry.Transfer{From: entry.Pool, To: alpha, Range: page}, "ALPHA", "registrar")
	customers := routes.Set{Name: "AS64496:AS-CUSTOMERS"}
	routestest.Fill(&customers, []string{"AS2"}, 0, func(fields entry.Fields) number.Range {
		r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alpha, Name: entry.Name{Kind: entry.KindHolding, Range: page}, Addresses: page, Fields: fields}, "ALPHA")
		return page
	})
	all := routes.Set{Name: "AS64496:AS-ALL", Members: []string{"AS1", "AS64496:AS-ABSENT", customers.Name}}
	r.Describe("ALPHA", entry.KindHolding, "AS64496", customers.Field(), customers.Value(), all.Field(), all.Value())
	if reply, _ := ask(r, "!iAS64496:AS-ALL,1"); reply != "A8\nAS1 AS2\nC\n" {
		t.Fatalf("the whole set gives %q", reply)
	}
	r.Do(&entry.Transfer{From: alpha, To: beta, Range: page}, "ALPHA", "BETA", "registrar")
	for range 2 { // the set stays incomplete when it is converted
		for _, query := range []string{"!iAS64496:AS-ALL,1", "!a4AS64496:AS-ALL", "!a4AS64496:AS-CUSTOMERS", "!iAS64496:AS-CUSTOMERS"} {
			if reply, logged := ask(r, query); reply != "" || !strings.Contains(logged, customers.Name) {
				t.Errorf("%s gets %q, and the log has %q", query, reply, logged)
			}
		}
		if filter, err := bgpq4(t, r, all.Name); err == nil {
			t.Errorf("bgpq4 succeeds, with %q", filter)
		}
		r.Recover(func(record *trust.Record) { record.Config.Rules = rules.SetsVersion })
	}
}

// bgpq4 runs that program against a follower of r on loopback.
func bgpq4(t *testing.T, r *servertest.Registry, args string) (string, error) {
	if _, err := exec.LookPath("bgpq4"); err != nil {
		testenv.Lacks(t, "bgpq4 is not installed")
	}
	feed := &feeds.Feed{Index: feeds.NewIndex(r.View().State)}
	address := servertest.Front(t, r, server.Limits{}, func(ln net.Listener) server.Frontend {
		return whois.Frontend(ln, slog.New(slog.DiscardHandler), Dialect("T", func() *feeds.Feed { return feed }, func(error) {}))
	})
	filter, err := exec.CommandContext(t.Context(), "bgpq4", append([]string{"-h", address, "-p"}, strings.Fields(args)...)...).Output()
	return string(filter), err
}

func TestBgpq4GetsACustomersLargeSetWhateverAddressesItSells(t *testing.T) {
	r := servertest.NewUnder(t, rules.SetsVersion)
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS64496-AS64497")}, "registrar")
	upstream, customer := r.Member("UPSTREAM", "AS64496"), r.Member("CUSTOMER", "AS64497")
	r.Do(&entry.Transfer{From: entry.Pool, To: customer, Range: servertest.Range("10.0.0.0/15")}, "CUSTOMER", "registrar")
	r.Describe("CUSTOMER", entry.KindHolding, "10.0.0.0/16", "route-as119999", "max-length 16")
	var members []string
	for i := range 20_000 {
		members = append(members, fmt.Sprint("AS", 100_000+i))
	}
	r.ChangeSet("CUSTOMER", rules.SetReplace, "AS64497:AS-MINE", members...)
	r.ChangeSet("UPSTREAM", rules.SetAdd, "AS64496:AS-ALL", "AS64497:AS-MINE")
	r.Do(&entry.Transfer{From: customer, To: upstream, Range: servertest.Range("10.1.0.0/16")}, "CUSTOMER", "UPSTREAM", "registrar")
	if filter, err := bgpq4(t, r, "AS64496:AS-ALL"); err != nil || !strings.Contains(filter, "permit 10.0.0.0/16") {
		t.Errorf("got %q, %v", filter, err)
	}
}

func TestTooManyMembersGetNoReplyThatEmptiesAFilter(t *testing.T) {
	_, err := expand(func(string) ([]string, error) { return make([]string, mostExpanded+1), nil }, "AS1:AS-A")
	if err == nil || errors.Is(err, state.ErrNoSet) {
		t.Errorf("got %v", err)
	}
}

// withTwoSets has a set that is whole, and one that names other registries' sets.
func withTwoSets(t *testing.T) *servertest.Registry {
	r := servertest.NewUnder(t, rules.SetsVersion)
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS64496-AS64497")}, "registrar")
	r.Member("ALPHA", "AS64496")
	r.Member("BETA", "10.2.0.0/16")
	r.Describe("BETA", entry.KindHolding, "10.2.0.0/16", "route-as1", "max-length 16")
	r.ChangeSet("ALPHA", rules.SetAdd, "AS64496:AS-OWN", "AS1", "AS64496:AS-ENDED", "AS64497:AS-OF-THE-POOL")
	r.ChangeSet("ALPHA", rules.SetAdd, "AS64496:AS-ALL", "AS64496:AS-OWN", "AS-ELSEWHERE", "AS2:AS-ABROAD")
	return r
}

func wantFilters(t *testing.T, r *servertest.Registry, given map[string]bool) {
	t.Helper()
	for args, want := range given {
		if filter, err := bgpq4(t, r, args); (err == nil) != want || strings.Contains(filter, "permit 10.2.0.0/16") != want {
			t.Errorf("bgpq4 %s gives %q, %v", args, filter, err)
		}
	}
}

func TestAnotherSourcesSetIsNotAnsweredWithOurs(t *testing.T) {
	r := withTwoSets(t)
	wantFilters(t, r, map[string]bool{
		"T::AS64496:AS-OWN": true, "-S t AS64496:AS-OWN": true,
		"OTHER::AS64496:AS-OWN": false, "-S OTHER AS1": false, "-S T,OTHER AS64496:AS-OWN": false,
	})
	if reply, logged := ask(r, "!sOTHER"); reply != "" || !strings.Contains(logged, "-S T") {
		t.Errorf("got %q, and the log has %q", reply, logged)
	}
}

func TestNoFilterIsShortOfAnotherRegistrysSetUnlessThatIsExcepted(t *testing.T) {
	r := withTwoSets(t)
	wantFilters(t, r, map[string]bool{
		"AS64496:AS-OWN": true, "AS64496:AS-ALL EXCEPT AS-ELSEWHERE AS2:AS-ABROAD": true,
		"AS64496:AS-ALL": false, "-t -j AS64496:AS-ALL": false, "AS64496:AS-ALL EXCEPT AS-ELSEWHERE": false, "AS-ELSEWHERE": false, "RS-ROUTES": false,
	})
	if reply, logged := ask(r, "!a4AS64496:AS-ALL"); reply != "" || !strings.Contains(logged, "EXCEPT AS-ELSEWHERE AS2:AS-ABROAD") {
		t.Errorf("got %q, and the log has %q", reply, logged)
	}
}

// Any customer can add such a set, and a large operator's lead to thousands, so a list of exceptions cannot keep up.
func TestACustomersForeignSetStopsNoFilterThatAsksForThisSourceAlone(t *testing.T) {
	wantFilters(t, withTwoSets(t), map[string]bool{
		"-S T AS64496:AS-ALL": true, "-S T -L 5 AS64496:AS-ALL": true, "-S T -T AS64496:AS-ALL EXCEPT AS9": true,
		"-L 5 AS64496:AS-ALL": false, "T::AS64496:AS-ALL": false, "-S T AS-ELSEWHERE": false, "-S T RS-ROUTES": false,
	})
}

func TestAForeignSetGetsNoEmptyFilterWhenBgpq4WalksTheSetsItself(t *testing.T) {
	wantFilters(t, withTwoSets(t), map[string]bool{
		"-S T -L 10 AS-ELSEWHERE": false, "-S T AS-ELSEWHERE EXCEPT AS64999": false, "-S T -L 10 AS64496:AS-OWN AS-ELSEWHERE": false,
		"-S T AS64496:AS-ALL EXCEPT AS64999": true,
	})
}
