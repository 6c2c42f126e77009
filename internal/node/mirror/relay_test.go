package mirror

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// relay returns a liar that passes every request on to the mirror, and shows its
// challenges as edit leaves them. It counts the signed calls that the mirror took.
func (f *fixture) relay(edit func(challenge string) string, taken *atomic.Int32) string {
	target, err := url.Parse(f.url)
	must(f.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(reply *http.Response) error {
		if challenge := reply.Header.Get("WWW-Authenticate"); challenge != "" {
			reply.Header.Set("WWW-Authenticate", edit(challenge))
		}
		if reply.StatusCode == http.StatusOK && reply.Request.Header.Get("Authorization") != "" {
			taken.Add(1)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	f.t.Cleanup(server.Close)
	return server.URL
}

func TestLyingMirrorCannotRelayASignedCall(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, key := f.evidence()
	must(t, f.leader.Log.Append([][]byte{change}))
	liar := trust.Cosigner{Name: "liar", Key: trusttest.Key("liar").Public()}
	bare := func(challenge string) string {
		challenge, _, _ = strings.Cut(challenge, ".")
		return challenge
	}
	for name, edit := range map[string]func(string) string{
		"as it is":      func(challenge string) string { return challenge },
		"with no name":  bare,
		"with the liar": func(challenge string) string { return bare(challenge) + "." + liar.Key.String() },
	} {
		liar.URL = f.relay(edit, new(atomic.Int32))
		_, err := Feed(trusttest.Key("log-1"), nil, f.round)(t.Context(), liar, gate.Term{}, &cosign.Round{Signed: f.signed()})
		if err == nil || f.holds(key) {
			t.Fatalf("the challenge %s got the call through: %v", name, err)
		}
	}
}

// replaceMirror opens an epoch in which another mirror has taken the place of the one
// at url, and returns the archive of a node that has the log but no documents.
func (f *fixture) replaceMirror(old trust.Cosigner) *archive.Archive {
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.Config.Mirrors.Members[0] = trust.Cosigner{Name: "successor", Key: trusttest.Key("successor").Public()}
	f.open(record)
	addresses := f.chain.Addresses()
	addresses.Cosigners[old.Name] = old.URL
	chain := f.chain.WithAddresses(addresses)
	a, err := archive.Open(f.t.TempDir(), archive.Options{Trust: chain, Key: trusttest.Key("successor")})
	must(f.t, err)
	f.t.Cleanup(func() { must(f.t, a.Close()) })
	must(f.t, a.PutRecords(chain.Files()))
	a.SetPeers(nil, trusttest.Key("successor"))
	return a
}

func gathers(t *testing.T, a *archive.Archive, key document.Key) (found bool) {
	must(t, a.GatherDocuments(t.Context(), []document.Key{key}, func(document.Key, []byte) { found = true }))
	return found
}

func TestNewNodesFetchDocumentsFromAReplacedMirror(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, key := f.evidence()
	f.save(change)
	if !gathers(t, f.replaceMirror(trust.Cosigner{Name: "mirror-0", URL: f.url}), key) {
		t.Fatal("the document stays behind")
	}
}

func TestReplacedMirrorCannotRelayARequestForDocuments(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, key := f.evidence()
	f.save(change)
	var taken atomic.Int32
	liar := f.relay(func(challenge string) string { return challenge }, &taken)
	remote := archive.NewRemote(liar, trusttest.Key("log-1"), nil).OnlyFor(trusttest.Key("replaced").Public())
	if _, err := remote.Get(t.Context(), archive.DocumentsPath+"/0/"+key.Hash.String(), 1<<20); err == nil || taken.Load() > 0 {
		t.Fatalf("a mirror took a request that was signed for another: %v", err)
	}
}
