package recipient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestOnlyASignedURLOrAProvenKeyIsSentDocuments(t *testing.T) {
	t.Parallel()
	const moved, relay = "https://moved.example", "https://relay.example"
	founding := trusttest.Founding(1, 1, 1)
	founding.Config.Replicas = []string{"http://registry.example"}
	founding.Config.Witnesses.Members[0].URL = "https://witness.example"
	chain := trusttest.Found(t, founding).WithAddresses(trust.Addresses{Cosigners: map[string]string{"mirror-0": moved}})
	var last []byte
	node := func(name string) Get {
		return func(ctx context.Context, path string) ([]byte, error) {
			reply := httptest.NewRecorder()
			Handler(func() (*trust.Chain, *sig.PrivateKey) { return chain, trusttest.Key(name) })(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
			last = reply.Body.Bytes()
			return last, nil
		}
	}
	mirror := node("mirror-0")
	replaced := founding.Config.Clone()
	replaced.Mirrors.Members[0].Key = trusttest.Key("successor").Public()
	for _, c := range []struct {
		name, url string
		get       Get
		want      bool
	}{
		{"a signed URL", "http://registry.example/", nil, true},
		{"the same with TLS", "https://registry.example", nil, true},
		{"a mirror that has moved", moved, mirror, true},
		{"its earlier proof", moved, func(context.Context, string) ([]byte, error) { return last, nil }, false},
		{"a witness", "https://witness.example", node("witness-0"), false},
		{"a relay", relay, mirror, false},
		{"a relay that asks for the mirror's URL", relay, func(ctx context.Context, path string) ([]byte, error) {
			return mirror(ctx, strings.Replace(path, "relay", "moved", 1))
		}, false},
	} {
		var pass Pass
		if err := pass.Check(t.Context(), &founding.Config, c.url, c.get); (err == nil) != c.want {
			t.Errorf("%s gives %v", c.name, err)
		}
		if c.url == moved && pass.Check(t.Context(), &replaced, moved, c.get) == nil {
			t.Errorf("%s passes once a record has dropped the key", c.name)
		}
	}
}

func TestDroppedMirrorProvesOnlyItsLastAddress(t *testing.T) {
	t.Parallel()
	const first, moved = "https://first.example", "https://moved.example"
	founding := trusttest.Founding(1, 1, 1)
	founding.Config.Mirrors.Members[0].URL = first
	chain := trusttest.Found(t, founding).WithAddresses(trust.Addresses{Cosigners: map[string]string{"mirror-0": moved}})
	record := trusttest.Recovery(chain.Current(), trusttest.NewLog(10, 10).Tree(10))
	record.Config.Mirrors.Members = []trust.Cosigner{{Name: "successor", Key: trusttest.Key("successor").Public()}}
	chain = trusttest.Extend(t, chain, record)
	handler := Handler(func() (*trust.Chain, *sig.PrivateKey) { return chain, trusttest.Key("mirror-0") })
	for location, want := range map[string]bool{moved: true, first: false} {
		reply := httptest.NewRecorder()
		handler(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path+"?nonce=1&url="+location, nil))
		if strings.HasPrefix(reply.Body.String(), "none") == want {
			t.Errorf("for %s it answers %q", location, reply.Body)
		}
	}
}
