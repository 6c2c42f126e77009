package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// A chore is a command with an object of its own, and what a colleague may do to that afterwards.
type chore struct {
	line, undo string
	stands     func(*desk) bool
	// beside is the same key's change next to it, and back what that key must not be told of while the chore may still arrive.
	beside, back string
}

func choresOf(n int) []chore {
	record := func(kind entry.Kind, numbers, field, value string) func(*desk) bool {
		return func(d *desk) bool { return fieldsAt(d.View().State, kind, numbers)[field] == value }
	}
	block, clerk := fmt.Sprintf("10.1.%d.0/24", n), fmt.Sprint("clerk", n)
	zone := fmt.Sprintf("10.1.%d.0/24", 100+n)
	return []chore{
		{"contact add ALICE " + clerk + ".key", "contact remove ALICE " + clerk + ".key", func(d *desk) bool {
			return d.View().State.Contact(d.alice, trusttest.Key(clerk).Public()).Live
		}, "contact add ALICE other" + clerk + ".key", "contact revoke ALICE " + clerk + ".key edit"},
		{"record create " + block + " netname=MINE", "record edit " + block + " netname=THEIRS", record(entry.KindAssignment, block, "netname", "MINE"),
			"route add " + block + " AS1", "record create " + block + " descr=Other"},
		{"route reverse " + zone + " ns.example.net", "route reverse " + zone + " ns.example.org", record(entry.KindHolding, zone, routes.FieldNameServers, "ns.example.net"),
			"route add " + zone + " AS1", "route reverse " + zone + " none"},
		{fmt.Sprint("route add 10.1.0.0/16 AS", 64500+n), fmt.Sprint("route remove 10.1.0.0/16 AS", 64500+n), record(entry.KindHolding, "10.1.0.0/16", fmt.Sprint("route-as", 64500+n), "max-length 16"),
			fmt.Sprint("route add 10.1.0.0/16 AS", 64600+n), fmt.Sprint("route remove 10.1.0.0/16 AS", 64500+n)},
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

// awaits requires that a command names a change which may still arrive, exits 3, and saves nothing.
func (d *desk) awaits(line string) {
	d.t.Helper()
	size := d.View().Tree.N
	said, err := d.try(line)
	if failure, ok := errors.AsType[writeError](err); !ok || failure.ExitCode() != output.StatusUnknown || !strings.Contains(said, "may still arrive") || d.View().Tree.N != size {
		d.t.Fatalf("%s does not wait for the earlier change:\n%s", line, said)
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
					arrives := rng.IntN(2) == 0
					if d.lose(next.line+mine, arrives); !arrives {
						d.awaits(next.back + mine)
					}
					if rng.IntN(2) == 0 {
						d.must(next.beside + mine)
					}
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
			if stands := c.stands(d); stands != (err == nil) || undone[c.line] == stands {
				t.Fatalf("seed %d: %s ends with %v, and its effect stands: %v\n%s", seed, c.line, err, stands, said)
			}
			unknown = append(unknown[:i], unknown[i+1:]...)
		}
	}
}

func TestACommandSeesEveryKindOfNote(t *testing.T) {
	d := newDesk(t)
	t.Chdir(d.dir) // where a change of unknown outcome is left
	const mine = " --key ALICE.key"
	d.write("details", []byte("private"))
	d.write("rows.csv", []byte("range,netname\n10.1.9.0/24,WRONG\n"))
	d.must("contact add ALICE clerk.key" + mine)
	d.must("record create 10.1.9.0/24 descr=Other --out creation.change" + mine)
	d.must("route add 10.1.21.0/24 AS666 --out route.change" + mine)
	d.must("change bundle route.change --out bundle.change")
	for _, c := range [][2]string{
		{"contact details ALICE clerk.key details", "contact erase ALICE clerk.key"},
		{"record sync ALICE rows.csv", "record delete 10.1.9.0/24"},
		{"change submit bundle.change", "route remove 10.1.21.0/24 AS666"},
	} {
		d.lose(c[0]+mine, false)
		d.awaits(c[1] + mine)
	}
	d.awaits("change submit creation.change")
	for _, slip := range []string{"record create nonsense", "record delete 10.1.9.0/24 --at x", "route reverse nonsense none", "route reverse 10.1.21.0/24 -- -", "transfer nonsense --to NOBODY",
		"contact grant ALICE clerk.key nonsense", "contact add NOBODY x.key", "holder set NOBODY x", "contact erase NOBODY clerk.key", "contact replace NOBODY x.key", "document erase ALICE x y"} {
		d.refuses(slip + mine)
	}
	d.must("contact remove ALICE clerk.key" + mine) // a stolen key's removal waits for nothing
	d.must("change submit bundle.change")
	d.must("route remove 10.1.21.0/24 AS666" + mine)
	if said, _ := d.try("route remove 10.1.21.0/24 AS666" + mine); strings.Contains(said, "may still arrive") {
		t.Errorf("a settled bundle is still awaited: %s", said)
	}
}

func TestAnErasureThatIsRunAgainErasesThePresentDetails(t *testing.T) {
	for _, c := range []struct {
		arrives bool
		memory  string
	}{{false, ""}, {true, ""}, {false, " --memory other"}} {
		d := newDesk(t)
		t.Chdir(d.dir)
		const erase = "contact erase ALICE clerk.key --key ALICE.key"
		d.write("old", []byte("old address"))
		d.write("new", []byte("new address"))
		d.must("contact add ALICE clerk.key --details old --key ALICE.key")
		d.lose(erase, c.arrives)
		d.must("contact details ALICE clerk.key new --key ALICE.key" + c.memory)
		present := d.View().State.Contact(d.alice, keyOf("clerk")).Details
		d.must(erase, (&entry.Erase{Holder: d.alice, Index: present.Index, Document: present.Hash}).String())
	}
}

func TestASyncSendsNoStepOfAReconcile(t *testing.T) {
	d := newDesk(t)
	t.Chdir(d.dir)
	d.must("record create 10.1.1.0/24 descr=Branch --key ALICE.key")
	d.must("record edit 10.1.1.0/24 descr=Withdrawn --key ALICE.key --out step.change")
	step, err := readDraft("step.change")
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.Open(d.path("trust"), client.Options{Dir: d.path("memory"), Replicas: []string{d.down}, Timeout: 50 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if result := (reconcile.Noting{Client: c}).SubmitPatiently(t.Context(), step.Bundle)[0]; client.OutcomeOf(result.Err) != api.Unknown {
		t.Fatal(result.Err)
	}
	d.write("rows.csv", []byte("range,descr\n10.1.1.0/24,Branch\n"))
	size := d.View().Tree.N
	if d.must("record sync ALICE rows.csv --key ALICE.key"); d.View().Tree.N != size {
		t.Error("the sync has published the step")
	}
}

func TestNoSyncPlansBetweenACreationsChecksAndItsNote(t *testing.T) {
	d := newDesk(t)
	syncer, err := client.Open(d.path("trust"), client.Options{Dir: d.path("memory"), Replicas: []string{d.down}})
	if err != nil {
		t.Fatal(err)
	}
	defer syncer.Close()
	var mayPlan, atLastCheck, atSending atomic.Bool
	d.behind(func(r *http.Request) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		end, err := syncer.Pending().TakeTurn(ctx, giveUp)
		if err == nil {
			end()
		}
		if before := mayPlan.Swap(err == nil); r.URL.Path == api.PathSubmit {
			atLastCheck.Store(before)
			atSending.Store(err == nil)
		}
	})
	if d.must("record create 10.1.1.0/24 netname=MINE --key ALICE.key"); atLastCheck.Load() || !atSending.Load() {
		t.Errorf("a sync may plan during the checks: %t; once the change is noted: %t", atLastCheck.Load(), atSending.Load())
	}
}
