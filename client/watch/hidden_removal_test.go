package watch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestAFirstWatchCountsNoKeyWhoseRemovalIsHidden(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("old", entry.AllRoles), "ALICE")
	removal := s.Change(s.remove("old"), "ALICE")
	s.log(removal) // the registry goes on listing the key

	honest, err := url.Parse(servertest.Serve(t, s.Registry, server.Config{Index: s.Index()}))
	logtest.Must(t, err)
	mux, relay := http.NewServeMux(), httputil.NewSingleHostReverseProxy(honest)
	mux.Handle("/", relay)
	mux.HandleFunc(api.PathHistory, func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		relay.ServeHTTP(reply, r)
		var page history.Page
		if err := json.Unmarshal(reply.Body.Bytes(), &page); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(l history.Logged) bool { return slices.Equal(l.Entry, removal.Bytes()) })
		_ = json.NewEncoder(w).Encode(page)
	})
	liar := httptest.NewServer(mux)
	defer liar.Close()
	s.client, err = client.New(s.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{liar.URL}})
	logtest.Must(t, err)
	defer s.client.Close()

	s.startAfresh()
	if s.editBy("old"); !slices.ContainsFunc(s.events(), Event.Flagged) {
		t.Error("a change by the removed key has no mark")
	}
}
