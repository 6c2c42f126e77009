package erasure

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestUnsignedAddressGetsNoDocument(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundSmall(t)
	relay := func(to string) string {
		node := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(to)))
		node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		return s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			reveals := r.Method == http.MethodPost || r.Header.Get("Authorization") != ""
			if path := r.URL.Path; path == api.PathSubmit || path == api.PathDocument || direct.CarriesDocuments(path) && reveals {
				t.Errorf("a relay with no key was sent %s %s", r.Method, path)
			}
			node.ServeHTTP(w, r)
		})
	}
	addresses := trust.Addresses{Cosigners: map[string]string{s.Mirrors[0].Name: relay(s.Mirrors[0].URL)}}
	s.StopReplicas()
	s.Check(os.WriteFile(s.Trust, s.Founding.WithAddresses(addresses).Marshal(), 0o644))
	s.StartReplicas()
	addresses.Replicas = []string{relay(s.Replicas[0].URL)}
	s.Check(os.WriteFile(s.Trust, s.Founding.WithAddresses(addresses).Marshal(), 0o644))

	details := filepath.Join(t.TempDir(), "details")
	s.Check(os.WriteFile(details, []byte(site.PersonalData), 0o600))
	for _, handle := range []string{"ALPHA", "BETA", "GAMMA", "DELTA"} { // A command starts at any of the replicas' URLs.
		key, _, err := s.NewKey(handle)
		s.Check(err)
		s.JSON(0, "enrol", handle, "--details", details, "--key", key, "--key", s.Keys.Registrars[0], "--trust", s.Trust)
	}
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", t.TempDir(), "--document-key", s.Keys.Trustees[0])
}
