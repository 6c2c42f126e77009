package web

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func siteFor(t *testing.T, replicas ...string) *Site {
	t.Helper()
	page := fstest.MapFS{
		indexFile: {Data: []byte("<!-- policy -->")}, programFile: {Data: []byte("program")},
		"worker.js": {Data: []byte("worker")}, "ui/dom.js": {Data: []byte("dom")}, "calls.d.ts": {Data: []byte("types")},
	}
	site, err := newSite(page, trusttest.Found(t, trusttest.Founding(4, 3, 1)).WithAddresses(trust.Addresses{Replicas: replicas}), "1.2.3")
	if err != nil {
		t.Fatal(err)
	}
	return site
}

func TestAProgramFromAPlainBuildNamesMake(t *testing.T) {
	if _, err := New(trusttest.Found(t, trusttest.Founding(4, 3, 1)), "1.2.3"); !errors.Is(err, ErrNotBuilt) {
		t.Errorf("got: %v", err)
	}
}

func TestTheDigestCoversEveryFileButTheRegistrys(t *testing.T) {
	site, dir := siteFor(t, "https://a.example"), t.TempDir()
	if other := siteFor(t, "http://127.0.0.1:1"); other.Build() != site.Build() {
		t.Error("two registries have different digests")
	}
	if err := site.Write(dir); err != nil {
		t.Fatal(err)
	}
	sums, _ := os.ReadFile(filepath.Join(dir, sumsFile))
	for name := range site.files {
		written, err := os.ReadFile(filepath.Join(dir, name))
		if isSummed := strings.Contains(string(sums), fmt.Sprintf("%x  %s\n", sha256.Sum256(written), name)); err != nil || isSummed == (name == sumsFile || name == trustFile) {
			t.Errorf("%s: summed %t, %v", name, isSummed, err)
		}
	}
}

func TestOnlyTheWorkerMayReachTheRegistry(t *testing.T) {
	handler := siteFor(t, "https://a.example", "http://127.0.0.1:8080").Handler()
	for path, want := range map[string]string{
		"/": "connect-src 'self';", "/ui/dom.js": "connect-src 'self';", "/worker.js": "connect-src http://127.0.0.1:* https:\n", "/calls.d.ts": "", "/ui/": "",
	} {
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if policy := reply.Header().Get("Content-Security-Policy") + "\n"; (reply.Code == http.StatusOK) != (want != "") || !strings.Contains(policy, want) {
			t.Errorf("%s has status %d, and the policy %s", path, reply.Code, policy)
		}
		if path == "/" && !strings.Contains(reply.Body.String(), pagePolicy) {
			t.Errorf("the file has no policy of its own: %s", reply.Body)
		}
	}
}

func TestTheWorkerMayReachAHostThatNoPolicyCanName(t *testing.T) {
	for _, node := range []string{"http://[::1]:1", "http://a_b:1", "http://a;script-src*:1"} {
		if policy := siteFor(t, node).WorkerPolicy; !strings.HasSuffix(policy, "; connect-src http: https:") {
			t.Errorf("for %s, the policy is %s", node, policy)
		}
	}
}
