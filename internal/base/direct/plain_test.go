package direct

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/base/direct/directtest"
)

var documentPaths = []string{"/archive/documents?first=0&end=9", "/escrow/archive/documents/5/ab", "/add-documents"}

func statusOf(client *http.Client, url string) (int, error) {
	reply, err := client.Get(url)
	if err != nil {
		return 0, err
	}
	return reply.StatusCode, reply.Body.Close()
}

func TestClientKeepsDocumentsOffPlainHTTPBeyondLoopback(t *testing.T) {
	var calls atomic.Int32
	count := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) })
	plain, secure := httptest.NewServer(count), httptest.NewTLSServer(count)
	defer plain.Close()
	defer secure.Close()
	far := New(Options{Dial: directtest.Dial(plain.Listener.Addr().String())})
	roots := secure.Client().Transport.(*http.Transport).TLSClientConfig
	farSecure := New(Options{Dial: directtest.Dial(secure.Listener.Addr().String()), TLS: roots})
	for _, path := range documentPaths {
		for _, base := range []string{"http://mirror.example", "http://" + directtest.Host, "http://localhost"} {
			// This leaves an open connection, which the documents must not take.
			if _, err := statusOf(far, base+"/log/checkpoint"); err != nil {
				t.Fatalf("the public log: %v", err)
			}
			before := calls.Load()
			if _, err := statusOf(far, base+path); !errors.Is(err, ErrPlain) || calls.Load() != before {
				t.Errorf("%s%s: %v", base, path, err)
			}
		}
		if _, err := statusOf(New(Options{}), plain.URL+path); err != nil {
			t.Errorf("%s on loopback: %v", path, err)
		}
		if _, err := statusOf(farSecure, "https://example.com"+path); err != nil {
			t.Errorf("%s with TLS: %v", path, err)
		}
	}
}

func TestServerKeepsDocumentsOffPlainHTTPBeyondLoopback(t *testing.T) {
	for name, c := range map[string]struct {
		proxies     []string
		far, secure bool
		want        int
	}{
		"loopback":      {nil, false, false, http.StatusOK},
		"plain":         {nil, true, false, http.StatusForbidden},
		"TLS":           {nil, true, true, http.StatusOK},
		"the proxy":     {[]string{directtest.Host}, true, false, http.StatusOK},
		"its prefix":    {[]string{"2001:db8::1", "192.0.2.0/24"}, true, false, http.StatusOK},
		"another proxy": {[]string{"192.0.2.8"}, true, false, http.StatusForbidden},
	} {
		proxies, err := ParseProxies(c.proxies)
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(proxies.Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
		if c.far {
			server.Listener = directtest.Listener{Listener: server.Listener}
		}
		if c.secure {
			server.StartTLS()
		} else {
			server.Start()
		}
		for _, path := range documentPaths {
			if got, err := statusOf(server.Client(), server.URL+path); got != c.want {
				t.Errorf("%s: %s gives %d: %v", name, path, got, err)
			}
		}
		if got, err := statusOf(server.Client(), server.URL+"/log/checkpoint"); got != http.StatusOK {
			t.Errorf("%s: the public log gives %d: %v", name, got, err)
		}
		server.Close()
	}
}

func TestURLThatWouldExposeDocumentsIsKnownInAdvance(t *testing.T) {
	for location, exposes := range map[string]bool{
		"https://192.0.2.7": false, "http://127.6.0.1:80/m": false, "http://[::1]:80": false,
		"http://192.0.2.7": true, "http://[2001:db8::1]:80": true,
	} {
		if err := CheckURL(t.Context(), location); errors.Is(err, ErrPlain) != exposes {
			t.Errorf("%s: %v", location, err)
		}
	}
}

func TestOnlyAProxyIsBelievedAboutItsCaller(t *testing.T) {
	proxies := Proxies{netip.MustParsePrefix("192.0.2.8/32")}
	for _, c := range []struct{ remote, hops, want string }{
		{"192.0.2.8:1", "10.0.0.1, 2001:db8::1", "2001:db8::1"},
		{"127.0.0.1:1", "::ffff:10.0.0.1", "10.0.0.1"},
		{"192.0.2.8:1", "10.0.0.1, unknown", "192.0.2.8"},
		{"192.0.2.8:1", "", "192.0.2.8"},
		{"192.0.2.9:1", "10.0.0.1", "192.0.2.9"},
	} {
		if got := proxies.Caller(c.remote, http.Header{"X-Forwarded-For": {c.hops}}.Values); got.String() != c.want {
			t.Errorf("from %s through %q the caller is %s, and not %s", c.remote, c.hops, got, c.want)
		}
	}
}
