package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// readCounter counts the reads of a registry's log.
type readCounter struct {
	*servertest.Registry
	reads atomic.Int32
}

func (c *readCounter) Entries(first int64, n int) ([][]byte, error) {
	c.reads.Add(1)
	return c.Registry.Entries(first, n)
}

func TestBatchThatIsSentAgainIsNotReadEntryByEntry(t *testing.T) {
	r := &readCounter{Registry: servertest.New(t)}
	alice := r.Member("ALICE", "10.1.0.0/16")
	var batch []*client.Change
	for i := range 200 {
		batch = append(batch, &client.Change{Change: r.Change(assignment(alice, fmt.Sprintf("10.1.%d.0/24", i)), "ALICE")})
	}
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, r, server.Config{}))
	c.SubmitMany(t.Context(), batch)
	r.reads.Store(0)
	for _, result := range c.SubmitMany(t.Context(), batch) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	if reads := r.reads.Load(); reads > 20 {
		t.Errorf("%d changes took %d reads", len(batch), reads)
	}
}
