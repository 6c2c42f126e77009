package cosigners_test

import (
	"testing"

	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAChainThatNoQuorumConfirmsIsNotCalledTheNewest(t *testing.T) {
	chain, witnesses := witnesstest.New(t, trusttest.Found(t, trusttest.Founding(5, 4, 0)))
	witnesstest.Start(witnesses...)
	witnesstest.Wait(witnesses...)
	client := cosign.NewClient(nil)
	defer client.Close()
	witnesses[0].Stop()
	if _, err := cosigners.Learn(t.Context(), client, chain); err != nil {
		t.Errorf("with a quorum: %v", err)
	}
	witnesses[1].Stop()
	if _, err := cosigners.Learn(t.Context(), client, chain); err == nil {
		t.Error("three witnesses, who may be the liars and the laggards, were believed")
	}
}
