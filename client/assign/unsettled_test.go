package assign

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestDittoMarksSwallowNoRow(t *testing.T) {
	for _, file := range []string{
		"range,netname,descr\nAS1,A,text\nAS2,B,\"\nAS3,C,\"\n",
		"descr,range\ntext,AS1\n\",AS2\n\",AS3\n",
	} {
		if rows, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), "the row of") {
			t.Errorf("%q: got %+v, %v", file, rows, err)
		}
	}
}

// delayer is a replica that keeps what it is sent, to pass it on later.
type delayer struct {
	*servertest.Registry
	mu   sync.Mutex
	held []server.Submission
}

func (d *delayer) Submit(_ context.Context, batch []server.Submission) (results []server.Result) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = append(d.held, batch...)
	for range batch {
		results = append(results, server.Result{Outcome: api.Unknown})
	}
	return results
}

func TestStepLeftUnknownDoesNotUndoALaterSync(t *testing.T) {
	testenv.Slow(t)
	const good = "range,netname\n10.1.0.0/28,GOOD\n10.1.1.0/28,KEPT\n"
	for name, mistaken := range map[string]string{
		"an edit":    strings.Replace(good, "GOOD", "MISTAKE", 1),
		"a deletion": strings.Replace(good, "10.1.0.0/28,GOOD\n", "", 1),
		"a creation": good + "10.1.2.0/28,MISTAKE\n",
	} {
		t.Run(name, func(t *testing.T) {
			r, memory := servertest.New(t), t.TempDir()
			r.Member("ALICE", "10.1.0.0/16")
			c := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{r.URL()}}))
			defer c.Close()
			plan := func(file string) *Plan {
				return must(NewPlan(t.Context(), c, "ALICE", must(Parse([]byte(file))), true))
			}
			apply := func(p *Plan, via *client.Client, want api.Outcome) {
				t.Helper()
				for _, result := range p.Apply(t.Context(), via, trusttest.Key("ALICE")) {
					if client.OutcomeOf(result.Err) != want {
						t.Fatalf("a step ends with %v, want %s", result.Err, want)
					}
				}
			}
			apply(plan("range,netname,descr\n10.1.0.0/28,GOOD,has no column later\n10.1.1.0/28,KEPT,\n"), c, api.Saved)

			slow := &delayer{Registry: r}
			delayed := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{servertest.Serve(t, slow, server.Config{})}, Timeout: time.Second}))
			defer delayed.Close()
			apply(plan(mistaken), delayed, api.Unknown)
			apply(plan(good), c, api.Saved)
			slow.mu.Lock()
			defer slow.mu.Unlock()
			r.Submit(t.Context(), slow.held)

			if steps := plan(good).Steps; len(steps) > 0 {
				t.Errorf("the file was synced, and yet it takes: %s", steps[0].Op)
			}
			if fields := must(c.Find(t.Context(), "10.1.0.0/28")).Records[0].Fields; fields["descr"] == "" {
				t.Errorf("the field with no column is gone: %v", fields)
			}
		})
	}
}
