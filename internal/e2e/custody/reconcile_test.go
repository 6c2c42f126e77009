package custody

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

func TestReconcilingStopsAtWhatNobodyDecided(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const (
		customer = "inetnum: 10.1.0.0/24\nnetname: CAFE\n"
		route    = "\nroute: 10.1.0.0/22\norigin: AS64500\n\n"
		command  = "reconcile later db" + custodian + registrar
	)
	var files []string
	for _, text := range []string{rows, customer + route} {
		files = append(files, filepath.Join(t.TempDir(), "first"))
		site.Must(0, os.WriteFile(files[len(files)-1], []byte(text), 0o600))
	}
	s := scene{site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Custodian: true, Imports: files})}
	s.dump()

	s.write("db", customer+"descr: Jo Doe, 1 High Street\n"+route)
	s.run(1, command, "--omit descr", "0 were saved")
	s.run(0, command+" --omit descr", "calls for 0 changes")
	s.run(0, command+" --publish descr --dry-run", "1 edit-record")

	s.write("db", customer+"\n")
	s.run(1, command, "does not show that it is whole", "0 were saved")
	s.run(0, command+" --accept-loss missing-objects --dry-run", "1 edit-record")
	s.write("db", customer+"\n% end of dump\n")
	s.run(0, command, "1 were saved")

	s.run(0, "transfer 10.4.0.0/22 --to ALPHA"+custodian+registrar)
	s.run(1, command, "--accept-loss newer-rows", "0 were saved")
	s.run(0, command+" --accept-loss newer-rows", "1 transfer")
}

func TestAHolderThatGetsAnOrganisationIsFoundByBothNames(t *testing.T) {
	s := newScene(t)
	s.dump()
	s.write("db", "organisation: ORG-A1\norg-name: Alpha Ltd\n\ninetnum: 10.1.0.0/22\norg: ORG-A1\n\n% end of dump\n")
	s.run(0, "reconcile later db"+custodian+registrar)
	for _, name := range []string{"org-a1", "alpha"} {
		s.run(0, "lookup "+name, "Alpha Ltd")
		s.rdap("/entity/"+name, http.StatusOK, "Alpha Ltd")
		s.whois(name, "Alpha Ltd")
	}
	s.run(0, "reconcile later db"+custodian+registrar, "calls for 0 changes")
	s.run(0, "holder claim ALPHA --key member.key"+custodian+registrar)
	s.run(1, "lookup org-a1", "may still have that")
	s.rdap("/entity/org-a1", http.StatusNotFound, "may still have that")
}

// Without one, a hold could begin between a sale and the route that the buyer gets after it.
func TestReconcilingSendsASaleInAGroup(t *testing.T) {
	s := newScene(t)
	proxy := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(s.Replicas[0].URL)))
	var grouped atomic.Bool
	front := s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var sent api.SubmitRequest
		if json.Unmarshal(body, &sent) == nil && len(sent.Changes) > 1 && sent.Changes[0].Group != 0 && sent.Changes[0].Group == sent.Changes[1].Group {
			grouped.Store(true)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	})
	s.dump("allocated|BETA", "allocated|ALPHA", "20240101", "20990101")
	s.write("db", "route: 10.2.0.0/22\norigin: AS64500\n\n% end of dump\n")
	s.run(0, "reconcile later db --accept-loss large --replica "+front+custodian+registrar, "1 transfer")
	if !grouped.Load() {
		t.Error("no request begins with a group")
	}
}

func TestALeaderTakesASetsPagesInTheGroupOfItsSale(t *testing.T) {
	s := newScene(t)
	var set strings.Builder
	set.WriteString("as-set: AS64500:AS-LARGE\n")
	for i := range 12_000 {
		fmt.Fprintf(&set, "members: AS%d\n", 100_000+i)
	}
	s.write("db", set.String()+"\n% end of dump\n")
	for _, holder := range []string{"ALPHA", "BETA"} {
		s.dump("|1|4|", "|1|5|", "afrinic|ZZ", "afrinic|KE|asn|64500|1|20200101|allocated|"+holder+"\nafrinic|ZZ")
		s.run(0, "reconcile later db --accept-loss large"+custodian+registrar, "1 transfer")
		s.run(0, "route as-set show AS64500:AS-LARGE", "AS111999")
		s.run(0, "reconcile later db"+custodian+registrar, "calls for 0 changes")
	}
}
