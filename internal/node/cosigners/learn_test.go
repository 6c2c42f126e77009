package cosigners_test

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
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

// recordHolders answer for every cosigner of a chain, and count the records that they send.
type recordHolders struct {
	chain *trust.Chain
	sent  atomic.Int64
}

func (h *recordHolders) RoundTrip(r *http.Request) (*http.Response, error) {
	after, err := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64)
	records := h.chain.Records(after)
	h.sent.Add(int64(len(records)))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(trust.Bundle{Records: records}.Marshal()))}, err
}

func TestANewRecordIsNotFetchedFromEachOfManyWitnesses(t *testing.T) {
	old, addresses := trusttest.Found(t, trusttest.Founding(120, 75, 3)), trust.Addresses{Cosigners: map[string]string{}}
	for _, c := range old.Current().Config.Cosigners() {
		addresses.Cosigners[c.Name] = "http://" + c.Name
	}
	holders := &recordHolders{chain: trusttest.Extend(t, old, trusttest.Recovery(old.Current(), trusttest.NewLog(10, 0).Tree(10)))}
	chain, err := cosigners.Learn(t.Context(), cosign.NewClientOver(&http.Client{Transport: holders}), old.WithAddresses(addresses))
	if err != nil || chain.Current().Number != 2 || holders.sent.Load() > 3 {
		t.Errorf("it learned of epoch %d from %d copies of the record: %v", chain.Current().Number, holders.sent.Load(), err)
	}
}
