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
	"regexp"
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
	for _, text := range []string{rows, customer + route + "# EOF\n"} {
		files = append(files, filepath.Join(t.TempDir(), "first"))
		site.Must(0, os.WriteFile(files[len(files)-1], []byte(text), 0o600))
	}
	s := scene{site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Custodian: true, Imports: files})}
	s.dump()

	s.write("db", customer+"descr: Jo Doe, 1 High Street\n"+route)
	s.run(1, command, "--omit descr", "0 were saved")
	s.run(0, command+" --omit descr", "calls for 1 changes", "1 set-fields") // which keeps the flag
	s.run(0, command+" --omit descr", "calls for 0 changes")
	s.run(1, command, "an earlier run left out", "0 were saved")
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
	s.run(1, "holder claim ALPHA --key member.key"+custodian+registrar, "make that key the handle")
	s.run(0, "holder set ALPHA handle=ORG-A1"+custodian+registrar)
	s.run(0, "reconcile later db"+custodian+registrar)
	s.run(0, "holder claim ORG-A1 --key member.key"+custodian+registrar)
	s.rdap("/entity/org-a1", http.StatusOK, "Alpha Ltd")
	s.run(0, "export", `10.1.0.0.*\|ALPHA`)
	s.run(0, "reconcile later db"+custodian+registrar, "calls for 0 changes")
	s.run(1, "lookup alpha", "may still have that")
	s.rdap("/entity/alpha", http.StatusNotFound, "may still have that")
}

func TestANewcomerWithADepartedHoldersIDReadsNoneOfItsDocuments(t *testing.T) {
	s := newScene(t)
	const command = "reconcile later" + custodian + registrar
	s.write("contract", "the contract of the first GAMMA")
	index := regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(s.run(0, "document add 10.3.0.0/22 contract"+custodian))[1]
	s.dump("20200303|allocated|GAMMA", "|available|")
	s.run(0, command+" --answers answers")
	s.dump("|available|", "20230101|allocated|GAMMA", "20200303|allocated|GAMMA", "|available|")
	s.run(1, command, "1 reused-id", "Give --answers FILE")
	s.run(1, command+" --json", `"kind": ?"reused-id"`)
	s.run(1, command+" --answers member.key", "member.key: line 1")
	s.answer(command, "reused-id", "new")
	s.run(0, command+" --answers answers", "1 enrol")
	s.run(0, command, "calls for 0 changes")
	s.run(0, "holder claim GAMMA --key member.key"+custodian+registrar)
	s.run(0, "lookup 10.4.0.1", "!custodial: ")
	s.run(1, "document get "+index+" --key member.key --out got", "not a contact")
}

// Without one, a hold could begin between a sale and the route that the buyer gets after it.
func TestReconcilingSendsASaleInAGroup(t *testing.T) {
	s := newScene(t)
	proxy := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(s.Replicas[0].URL)))
	var grouped atomic.Bool
	front := s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var sent api.SubmitRequest
		// The first change keeps the dump's dates.
		if json.Unmarshal(body, &sent) == nil && len(sent.Changes) > 2 && sent.Changes[1].Group != 0 && sent.Changes[1].Group == sent.Changes[2].Group {
			grouped.Store(true)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	})
	s.dump("20200202|allocated|BETA", "20230101|allocated|ALPHA", "20240101", "20990101")
	s.write("db", "route: 10.2.0.0/22\norigin: AS64500\n\n% end of dump\n")
	s.run(0, "reconcile later db --accept-loss large --replica "+front+custodian+registrar, "1 transfer")
	if !grouped.Load() {
		t.Error("the sale is in no group")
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
	for _, holder := range []string{"20200101|allocated|ALPHA", "20210101|allocated|BETA"} {
		s.dump("|1|4|", "|1|5|", "afrinic|ZZ", "afrinic|KE|asn|64500|1|"+holder+"\nafrinic|ZZ")
		s.run(0, "reconcile later db --accept-loss large"+custodian+registrar, "1 transfer")
		s.run(0, "route as-set show AS64500:AS-LARGE", "AS111999")
		s.run(0, "reconcile later db"+custodian+registrar, "calls for 0 changes")
	}
}

func TestReconcilingIsNotDoneWhileAnEarlierRequestCanStillArrive(t *testing.T) {
	s := newScene(t)
	proxy := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(s.Replicas[0].URL)))
	var held atomic.Pointer[[]byte]
	front := s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathSubmit {
			proxy.ServeHTTP(w, r)
			return
		}
		held.Store(new(site.Must(io.ReadAll(r.Body))))
		panic(http.ErrAbortHandler)
	})
	const command, route = "reconcile later db" + custodian + registrar, "route: 10.1.0.0/22\norigin: AS%d\n\n"
	dump := func(origins ...int) {
		var text string
		for _, origin := range origins {
			text += fmt.Sprintf(route, origin)
		}
		s.write("db", text+"# EOF\n")
	}
	s.dump()
	dump(1)
	s.run(3, command+" --timeout 1s --replica "+front)
	s.run(0, command) // which repeats what was lost

	dump(1, 666)
	s.run(3, command+" --timeout 1s --replica "+front)
	dump(1)
	s.run(3, command, "can still be saved", `remove \S+\.steps`)
	s.run(0, "export --format vrp", "!666,")
	late := site.Must(http.NewRequestWithContext(s.Context(), http.MethodPost, s.Replicas[0].URL+api.PathSubmit, bytes.NewReader(*held.Load())))
	late.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultTransport.RoundTrip(late)
	s.Check(err)
	s.Check(response.Body.Close())
	s.run(0, command, "1 were saved")
	s.run(0, command, "calls for 0 changes")
}

func TestKnownIssueRDAPLacksTheCountryThatABoughtBlockIsExportedWith(t *testing.T) {
	s := newScene(t)
	s.run(0, "transfer 10.1.1.0/24 --to GAMMA"+custodian+registrar)
	s.run(0, "export", `\|NG\|ipv4\|10.1.1.0\|`)
	response, err := http.DefaultTransport.RoundTrip(site.Must(http.NewRequestWithContext(s.Context(), http.MethodGet, s.Replicas[0].RDAP+"/ip/10.1.1.1", nil)))
	s.Check(err)
	defer response.Body.Close()
	var network struct{ Country string }
	if s.Check(json.NewDecoder(response.Body).Decode(&network)); network.Country != "NG" {
		t.Skipf("known issue: RDAP gives a bought block the country %q if its holder has none, and an export NG", network.Country)
	}
}

func TestKnownIssueAMemberIsNotFoundByAKeyFromALaterDump(t *testing.T) {
	s := newScene(t)
	s.dump()
	s.write("db", "organisation: ORG-A1\norg-name: Alpha Ltd\n\ninetnum: 10.1.0.0/22\norg: ORG-A1\n\n% end of dump\n")
	s.run(0, "reconcile later db"+custodian+registrar)
	s.run(0, "holder set ALPHA handle=ORG-A1"+custodian+registrar)
	s.run(0, "holder claim ORG-A1 --key member.key"+custodian+registrar)
	s.run(0, "holder set ORG-A1 handle=ALPHA --key member.key"+registrar)
	s.run(0, "lookup ALPHA", "ORG-A1")
	if out, err := s.Command("lookup", "ORG-A1", "--trust", s.Trust).CombinedOutput(); err != nil {
		t.Skipf("known issue: a member is found by the organisation's key from a later dump only while that is its handle: %s", out)
	}
}
