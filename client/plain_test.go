package client

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/direct/directtest"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestDocumentsAreNeitherSentNorAskedForInPlainHTTPBeyondLoopback(t *testing.T) {
	r := servertest.New(t)
	url, registrar := r.URL(), trusttest.Key("registrar")
	c, err := New(r.Trust, Options{Dir: t.TempDir(), Replicas: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	far := directtest.Dial(strings.TrimPrefix(url, "http://"))
	c.replicas.endpoints[url].Writes.DialTimeout = func(address string, _ time.Duration) (net.Conn, error) { return far(t.Context(), "tcp", address) }

	keys := []*sig.PrivateKey{registrar}
	if _, err := c.Do(t.Context(), &entry.AddNumbers{Range: servertest.Range("11.0.0.0/8")}, keys); err != nil {
		t.Fatalf("a change with no document: %v", err)
	}
	details := entry.NewDocument([]byte("a home address"))
	_, err = c.Do(t.Context(), &entry.SetDetails{Holder: entry.Pool, Key: registrar.Public(), Details: details.Hash()}, keys, details)
	if refusal, ok := errors.AsType[*RefusedError](err); !ok || refusal.Temporary || !errors.Is(err, direct.ErrPlain) {
		t.Errorf("a change with a document: %v", err)
	}
	if _, err := c.Document(t.Context(), 1, details.Hash(), registrar); !errors.Is(err, direct.ErrPlain) {
		t.Errorf("a request for a document: %v", err)
	}
}
