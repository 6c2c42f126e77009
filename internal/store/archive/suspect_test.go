package archive

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnUnlistedURLCannotRelayASignedRequest(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	honest, err := url.Parse(serve(t, a))
	must(t, err)
	relay := httptest.NewServer(httputil.NewSingleHostReverseProxy(honest))
	defer relay.Close()

	c, err := OpenCopy(t.Context(), relay.URL, operator)
	must(t, err)
	if data, err := c.Document(keys[0]); err == nil || !strings.Contains(err.Error(), "nothing was signed") {
		t.Errorf("the relay was shown %q, with error %v", data, err)
	}
	// A node that the trustees name may be behind a proxy.
	founding := trusttest.Founding(1, 1, 1)
	founding.Config.Replicas = []string{relay.URL}
	c, err = OpenCopyOf(t.Context(), trusttest.Found(t, founding), relay.URL, operator)
	must(t, err)
	_, err = c.Document(keys[0])
	must(t, err)
}

func TestWritingToASuspectCopyAltersNothingThatWasTakenFromIt(t *testing.T) {
	t.Parallel()
	original, keys := history(t)
	suspect := t.TempDir()
	must(t, Clone(original.Dir, suspect))
	a := open(t, t.TempDir(), Options{Seed: suspect})
	must(t, a.FetchAbsent(t.Context()))
	if absent := a.Log.Absent(); len(absent) > 0 {
		t.Fatalf("segments %v were not taken", absent)
	}

	files, err := filepath.Glob(filepath.Join(suspect, "*", "*"))
	must(t, err)
	for _, path := range files {
		must(t, os.Truncate(path, 0)) // in place, so that every hard link sees it
	}
	c, err := openDirectory(a.Dir)
	must(t, err)
	_, err = c.Log.Read(0, int(a.Log.Size()), new(segment.Buffer))
	must(t, err)
	_, err = c.Document(keys[0])
	must(t, err)
}
