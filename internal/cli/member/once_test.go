package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// A chore is a command with an object of its own, and what a colleague may do to that afterwards.
type chore struct {
	line, undo string
	stands     func(*desk) bool
}

func choresOf(n int) []chore {
	record := func(kind entry.Kind, numbers, field, value string) func(*desk) bool {
		return func(d *desk) bool { return fieldsAt(d.View().State, kind, numbers)[field] == value }
	}
	block, clerk := fmt.Sprintf("10.1.%d.0/24", n), fmt.Sprint("clerk", n)
	return []chore{
		{"contact add ALICE " + clerk + ".key", "contact remove ALICE " + clerk + ".key", func(d *desk) bool {
			return d.View().State.Contact(d.alice, trusttest.Key(clerk).Public()).Live
		}},
		{"record create " + block + " netname=MINE", "record edit " + block + " netname=THEIRS", record(entry.KindAssignment, block, "netname", "MINE")},
		{fmt.Sprint("route add 10.1.0.0/16 AS", 64500+n), fmt.Sprint("route remove 10.1.0.0/16 AS", 64500+n), record(entry.KindHolding, "10.1.0.0/16", fmt.Sprint("route-as", 64500+n), "max-length 16")},
	}
}

// lose runs a command whose submission, or else only the reply to that, is lost.
func (d *desk) lose(line string, arrives bool) {
	ctx, interrupt := context.WithCancel(d.t.Context())
	direct, _ := url.Parse(d.replica)
	proxy := httputil.NewSingleHostReverseProxy(direct)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathSubmit {
			proxy.ServeHTTP(w, r)
			return
		}
		if arrives {
			proxy.ServeHTTP(httptest.NewRecorder(), r)
		}
		interrupt()
		panic(http.ErrAbortHandler)
	}))
	defer relay.Close()
	d.ctx = ctx
	said, err := d.try(line + " --replica " + relay.URL)
	if d.ctx = d.t.Context(); !strings.Contains(said, "outcome unknown") {
		d.t.Fatalf("%s: %v\n%s", line, err, said)
	}
}

func TestNoCommandTakesEffectTwiceOrUndoesAColleague(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(6) {
		rng, d := rand.New(rand.NewPCG(seed, 3)), newDesk(t)
		t.Chdir(d.dir) // where a change of unknown outcome is left
		d.must("contact add ALICE colleague.key --roles edit,transfer,manage --key ALICE.key")
		const mine = " --key ALICE.key"
		theirs := " --key colleague.key --memory " + d.path("colleague")
		var fresh, unknown []chore
		for n := range 3 {
			fresh = append(fresh, choresOf(n)...)
		}
		rng.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
		undone := map[string]bool{}
		for len(fresh)+len(unknown) > 0 {
			if len(fresh) > 0 && (len(unknown) == 0 || rng.IntN(2) == 0) {
				next := fresh[0]
				if fresh = fresh[1:]; rng.IntN(3) == 0 {
					d.must(next.line + mine)
				} else {
					d.lose(next.line+mine, rng.IntN(3) > 0)
					unknown = append(unknown, next)
				}
				continue
			}
			i := rng.IntN(len(unknown))
			c := unknown[i]
			if c.stands(d) && rng.IntN(2) == 0 {
				d.must(c.undo + theirs)
				undone[c.line] = true
				continue
			}
			stood, size := c.stands(d), d.View().Tree.N
			said, err := d.try(c.line + mine)
			if (stood || undone[c.line]) && d.View().Tree.N != size {
				t.Fatalf("seed %d: %s made a second change:\n%s", seed, c.line, said)
			}
			// A lost request may be refused for what has been written since, and must then not succeed.
			if stands := c.stands(d); stands != (err == nil) || undone[c.line] && stands {
				t.Fatalf("seed %d: %s ends with %v, and its effect stands: %v\n%s", seed, c.line, err, stands, said)
			}
			unknown = append(unknown[:i], unknown[i+1:]...)
		}
	}
}
