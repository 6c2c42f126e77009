package members

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
)

// testLostReplies gives its scripts $LOSSY: a replica that saves changes, and
// whose replies about them never arrive. Changes never arrive at $DEAF, and $FIRST is the replica behind both.
// $FORGETFUL shows the history of other numbers than those asked for, which is empty.
func testLostReplies(t *testing.T, c *cluster.Cluster, binary string) {
	replica, err := url.Parse(c.Replicas[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(replica)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == api.PathSubmit {
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	lossy := httptest.NewServer(proxy)
	t.Cleanup(lossy.Close)
	deaf := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathSubmit {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(deaf.Close)
	forgetful := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathHistory {
			query := r.URL.Query()
			query.Set("q", "240.0.0.0/24")
			r.URL.RawQuery = query.Encode()
		}
		httputil.NewSingleHostReverseProxy(replica).ServeHTTP(w, r)
	}))
	t.Cleanup(forgetful.Close)
	params := scripts(c, binary, "testdata/lost")
	setUp := params.Setup
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("LOSSY", lossy.URL)
		env.Setenv("DEAF", deaf.URL)
		env.Setenv("FORGETFUL", forgetful.URL)
		env.Setenv("FIRST", replica.String())
		return setUp(env)
	}
	testscript.Run(t, params)
}
