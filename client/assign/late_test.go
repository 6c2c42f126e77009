package assign

import (
	"maps"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

func TestLateStepChangesNothingThatASyncRemovedOrKept(t *testing.T) {
	const a, b = "10.1.0.0/28,A,a\n", "10.1.1.0/28,B,b\n"
	type run struct {
		rows    string
		options Options
	}
	prune := Options{Prune: true}
	for name, runs := range map[string]struct{ late, later run }{
		"a move across a pruned record": {run{"10.1.0.8-10.1.0.23,WRONG,a\n" + b, prune}, run{b, prune}},
		"a kept field":                  {run{"10.1.0.0/28,A,\n", Options{EmptyCells: RemoveFields}}, run{"10.1.0.0/28,A,\n", Options{EmptyCells: KeepFields}}},
		"a kept record":                 {run{a, prune}, run{a, Options{}}},
	} {
		t.Run(name, func(t *testing.T) {
			r, memory := servertest.New(t), t.TempDir()
			r.Member("ALICE", "10.1.0.0/16")
			c := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{r.URL()}}))
			defer c.Close()
			slow := &delayer{Registry: r}
			delayed := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{servertest.Serve(t, slow, server.Config{})}, Timeout: time.Second}))
			defer delayed.Close()
			sync := func(s run, via *client.Client) {
				rows := must(Parse([]byte("range,netname,descr\n" + s.rows)))
				for _, result := range must(Compare(t.Context(), c, "ALICE", rows, s.options)).Apply(t.Context(), via, trusttest.Key("ALICE")) {
					if via == c && result.Err != nil {
						t.Fatal(result.Err)
					}
				}
			}
			records := func() map[number.Range]string {
				fields := map[number.Range]string{}
				for _, piece := range must(c.Assignments(t.Context(), must(number.Parse("10.1.0.0/16")))) {
					fields[piece.Range] = string(entry.NewFields(piece.Fields))
				}
				return fields
			}
			sync(run{a + b, prune}, c)
			sync(runs.late, delayed)
			sync(runs.later, c)
			left := records()
			slow.mu.Lock()
			defer slow.mu.Unlock()
			r.Submit(t.Context(), slow.held)
			if now := records(); !maps.Equal(now, left) {
				t.Errorf("the sync left %q, and the late steps made that %q", left, now)
			}
		})
	}
}
