package certificates

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestACertificateGoesToTheAddressThatTheTrustFileGives(t *testing.T) {
	r := servertest.New(t)
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer mirror.Close()
	name := r.Trust.Current().Config.Mirrors.Members[0].Name
	chain := r.Trust.WithAddresses(trust.Addresses{Cosigners: map[string]string{name: mirror.URL}})
	tree := r.View().Tree
	record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: uint64(tree.N), Root: tree.Hash})
	recovered := trusttest.Extend(t, r.Trust, record)
	took, err := Publish(t.Context(), chain, &certificate.Certificate{Records: recovered.Records(1)}, nil)
	if !slices.Equal(took, []string{name}) {
		t.Errorf("it reached %v: %v", took, err)
	}
}

func TestAFrozenMirrorDoesNotHoldUpACertificateThatAQuorumTook(t *testing.T) {
	testenv.Slow(t)
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 3))
	quick := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer quick.Close()
	thaw := make(chan struct{})
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-thaw }))
	defer frozen.Close()
	defer close(thaw)
	m := chain.Current().Config.Mirrors.Members
	chain = chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{m[0].Name: quick.URL, m[1].Name: quick.URL, m[2].Name: frozen.URL}})
	took, err := Publish(t.Context(), chain, &certificate.Certificate{}, nil)
	if len(took) != 2 || !errors.Is(err, context.Canceled) { // and not the call's own time limit
		t.Errorf("it reached %v: %v", took, err)
	}
}
