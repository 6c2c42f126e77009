package client_test

import (
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestATransferInDoubtKeepsItsGuardInAFile(t *testing.T) {
	r := servertest.New(t)
	sale := &entry.Transfer{From: r.Member("ALICE", "10.1.0.0/16"), To: r.Member("BOB", "10.2.0.0/16"), Range: servertest.Range("10.1.0.0/24")}
	for _, sent := range []bool{false, true} { // until it is sent, the choice is its submitter's
		change := &client.Change{Change: r.Change(sale, "ALICE"), AsSeen: true, InDoubt: sent}
		alone, bundled := must(client.ParseChange(change.Marshal())), must(client.ParseBundle(client.Bundle{change}.Marshal()))[0]
		if alone.AsSeen != sent || bundled.AsSeen != sent {
			t.Errorf("sent: %t; it is guarded alone: %t, and in a bundle: %t", sent, alone.AsSeen, bundled.AsSeen)
		}
	}
}
