package irr

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/feeds"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/routes/inforce"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// ask returns all that a follower of r sends for one query, and what it logs.
func ask(r *servertest.Registry, query string) (reply, logged string) {
	feed := &feeds.Feed{Index: feeds.NewIndex(r.View().State)}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		Dialect("T", func() *feeds.Feed { return feed }, func(err error) { logged = err.Error() })(far, bufio.NewReader(far), server.Limits{Idle: time.Hour, Transfer: time.Hour})
	}()
	fmt.Fprintln(near, query)
	all, _ := io.ReadAll(near)
	return string(all), logged
}

func TestNoFilterIsGivenWithoutTheMembersOfALostPage(t *testing.T) {
	founding := trusttest.Founding(5, 4, 3)
	founding.Config.Rules = 6
	r := servertest.Found(t, founding)
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS64496")}, "registrar")
	alpha, beta, page := r.Member("ALPHA", "AS64496"), r.Member("BETA", "10.2.0.0/16"), servertest.Range("10.9.0.1")
	r.Do(&entry.Transfer{From: entry.Pool, To: alpha, Range: page}, "ALPHA", "registrar")
	customers := routes.Set{Name: "AS64496:AS-CUSTOMERS"}
	_ = customers.Fill([]string{"AS2"}, 0, func(fields entry.Fields) (number.Range, error) {
		r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alpha, Name: entry.Name{Kind: entry.KindHolding, Range: page}, Addresses: page, Fields: fields}, "ALPHA")
		return page, nil
	})
	all := routes.Set{Name: "AS64496:AS-ALL", Members: []string{"AS1", "AS64496:AS-ABSENT", customers.Name}}
	r.Describe("ALPHA", entry.KindHolding, "AS64496", customers.Field(), customers.Value(), all.Field(), all.Value())
	if reply, _ := ask(r, "!iAS64496:AS-ALL,1"); reply != "A8\nAS1 AS2\nC\n" {
		t.Fatalf("the whole set gives %q", reply)
	}
	r.Do(&entry.Transfer{From: alpha, To: beta, Range: page}, "ALPHA", "BETA", "registrar")
	for _, query := range []string{"!iAS64496:AS-ALL,1", "!a4AS64496:AS-ALL", "!a4AS64496:AS-CUSTOMERS", "!iAS64496:AS-CUSTOMERS"} {
		if reply, logged := ask(r, query); reply != "" || !strings.Contains(logged, customers.Name) {
			t.Errorf("%s gets %q, and the log has %q", query, reply, logged)
		}
	}
}

func TestTooManyMembersGetNoReplyThatEmptiesAFilter(t *testing.T) {
	_, err := expand(func(string) ([]string, error) { return make([]string, mostExpanded+1), nil }, "AS1:AS-A")
	if err == nil || errors.Is(err, inforce.ErrNoSet) {
		t.Errorf("got %v", err)
	}
}
