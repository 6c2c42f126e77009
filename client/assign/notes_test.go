package assign

import (
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestNoteOutlastsASyncThatDoesNotOvertakeIt(t *testing.T) {
	testenv.Slow(t)
	const north = "10.1.0.0/28,GOOD"
	for name, between := range map[string]struct{ row, key string }{
		"of another file":  {"10.1.1.0/28,SOUTH", "ALICE"},
		"with a wrong key": {north, "stranger"},
	} {
		t.Run(name, func(t *testing.T) {
			r, memory := servertest.New(t), t.TempDir()
			r.Member("ALICE", "10.1.0.0/16")
			c := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{r.URL()}}))
			defer c.Close()
			slow := &delayer{Registry: r}
			delayed := must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{servertest.Serve(t, slow, server.Config{})}, Timeout: time.Second}))
			defer delayed.Close()
			sync := func(row, key string, via *client.Client) {
				rows := must(Parse([]byte("range,netname\n" + row + "\n")))
				must(NewPlan(t.Context(), c, "ALICE", rows, false)).Apply(t.Context(), via, trusttest.Key(key))
			}
			sync(north, "ALICE", c)
			sync("10.1.0.0/28,MISTAKE", "ALICE", delayed)
			sync(between.row, between.key, c)
			sync(north, "ALICE", c)
			slow.mu.Lock()
			defer slow.mu.Unlock()
			r.Submit(t.Context(), slow.held)
			if got := must(c.Find(t.Context(), "10.1.0.0/28")).Records[0].Fields["netname"]; got != "GOOD" {
				t.Errorf("the netname is %s", got)
			}
			if notes := must(c.Pending().Batches()); len(notes) > 0 {
				t.Errorf("%d notes outlast the step that overtook them", len(notes))
			}
		})
	}
}
