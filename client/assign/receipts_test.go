package assign

import (
	"errors"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
)

func TestReceiptsThatCouldNotBeKeptAreHandedOverByTheNextRun(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{servertest.Serve(t, r, server.Config{Index: r.Index()})}}))
	defer c.Close()
	rows := must(Parse([]byte("range,netname\n10.1.0.0/28,A\n10.1.1.0/28,B\n")))
	full := errors.New("the disk is full")
	for i, run := range []struct {
		failure  error
		receipts int
	}{{full, 2}, {full, 2}, {nil, 2}, {nil, 0}} {
		handed := 0
		keep := func(receipts []*receipt.Receipt) error {
			for _, proof := range receipts {
				if _, err := proof.Verify(r.Trust); err != nil {
					t.Error(err)
				}
				handed++
			}
			return run.failure
		}
		_, err := must(NewPlan(t.Context(), c, "ALICE", rows, false)).ApplyAndKeep(t.Context(), c, keep, trusttest.Key("ALICE"))
		if !errors.Is(err, run.failure) || handed != run.receipts {
			t.Errorf("run %d: got %d receipts and %v, want %d and %v", i, handed, err, run.receipts, run.failure)
		}
	}
}
