package client_test

import (
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestClientHearsOfARecoveryThatAnotherProcessMetFirst(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	r.Member("ALICE", "10.1.0.0/16")
	var notices, others []client.Notice
	c := listening(t, r.Trust, dir, &notices, r.URL())
	holderAt(t, c, "10.1.0.1")
	r.Recover(nil)
	must(listening(t, r.Trust, dir, &others, r.URL()).Refresh(t.Context()))
	for range 2 {
		holderAt(t, c, "10.1.0.1")
	}
	if len(notices) != 1 || len(others) != 1 {
		t.Errorf("the running client heard %v, and the other %v", notices, others)
	}
}
