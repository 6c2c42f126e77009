package reading_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// A protocol asks a question, and checks a saved answer.
type protocol struct {
	ask    func(query string) string
	verify func(*trust.Chain, []byte) ([]reading.Proven, error)
}

func protocols(t *testing.T, r *servertest.Registry) (rdapClient, whoisClient protocol) {
	send := func(address, request string) string {
		c, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, _ = io.WriteString(c, request)
		reply, _ := io.ReadAll(c)
		return string(reply)
	}
	web := servertest.Front(t, r, server.Limits{}, func(ln net.Listener) server.Frontend { return rdap.Frontend(ln, "") })
	text := servertest.Front(t, r, server.Limits{}, func(ln net.Listener) server.Frontend { return whois.Frontend(ln, slog.Default(), nil) })
	get := func(path string) string {
		_, body, _ := strings.Cut(send(web, "GET "+path+" HTTP/1.1\r\nHost: rdap.example\r\nConnection: close\r\n\r\n"), "\r\n\r\n")
		return body
	}
	return protocol{get, rdap.Verify}, protocol{func(query string) string { return send(text, query+"\r\n") }, whois.Verify}
}

// A verifier writes an answer again, so any change of wording, even in a message
// from another package, makes every saved answer look altered.
func TestWordingChangesOnlyWithTheVersion(t *testing.T) {
	r := servertest.Sample(t)
	r.Clock = func() time.Time { return time.Unix(1_800_000_000, 0) }
	web, text := protocols(t, r)
	proofs := regexp.MustCompile(`(?m)^% proof.*\n|,"cadastre0_proof":\{.*?\}`)
	var got strings.Builder
	ask := func(p protocol, queries ...string) {
		for _, query := range queries {
			fmt.Fprintf(&got, "> %s\n%s\n", query, strings.TrimSpace(proofs.ReplaceAllString(p.ask(query), "")))
		}
	}
	r.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "status", "ASSIGNED", "changed", "20210304", "source", "OWN")
	ask(web, "/ip/10.1.1.5", "/ip/10.1.200.0", "/ip/10.2.0.1", "/ip/10.9.0.1", "/ip/10.0.0.0/8", "/ip/2001:db8:1::1", "/autnum/64497",
		"/entity/alpha%20limit=1", "/entity/abuse:10.1.1.0-10.1.1.11", "/entity/abuse:10.1.1.0/24", "/entity/nobody", "/entity/", "/entity/alpha?cursor=00",
		"/help", "/ip/192.0.2.1", "/ip/10.1.1.256", "/ip/64496", "/nothing", "/domain/example.com")
	ask(text, "10.1.1.5", "-B -L 10.1.1.5", "-r 10.2.0.1", "-b 10.1.1.5", "-M 10.1.0.0/16 limit=2", "-r AS64497", "-i org alpha", "beta",
		"192.0.2.1", "10.1.1.256", "-Z 10.1.1.5", "-T route 10.1.1.5", "-i person x", "-x -l 10.1.1.5", "help")
	r.Do(&entry.SetFields{Holder: entry.Pool, Fields: entry.NewFields(map[string]string{
		entry.FieldHandle: "POOL", "terms-of-service": "https://registry.example/terms", "inaccuracy-report": "mailto:data@registry.example", "port43": "whois.example",
	})}, "registrar")
	ask(web, "/help")

	path := fmt.Sprintf("testdata/wording-v%d.txt", reading.Wording)
	want, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("wrote %s, for a new version: read it and commit it (%v)", path, os.WriteFile(path, []byte(got.String()), 0o600))
	}
	lines, wanted := strings.Split(got.String()+"end", "\n"), strings.Split(string(want)+"end", "\n")
	for i := range min(len(lines), len(wanted)) {
		if lines[i] != wanted[i] {
			t.Fatalf("%s, line %d: saved answers would no longer verify. Undo the change, or raise the wording's version.\n got: %s\nwant: %s", path, i+1, lines[i], wanted[i])
		}
	}
}

func TestAnswerWithoutItsEpochRecordsNeedsThemInTheTrustFile(t *testing.T) {
	testenv.Slow(t)
	r := servertest.Sample(t)
	web, text := protocols(t, r)
	pending := map[string]protocol{"/ip/10.1.1.5": web, "10.1.1.5": text}
	for epoch := 2; len(pending) > 0; epoch++ {
		if r.Recover(nil); epoch == 200 {
			t.Fatal("answers still carry every record")
		}
		for query, p := range pending {
			answer := []byte(p.ask(query))
			if len(answer) > 48<<10 {
				t.Fatalf("%s has %d bytes in epoch %d", query, len(answer), epoch)
			}
			_, err := p.verify(r.Trust, answer)
			if err == nil {
				continue
			}
			if epoch < 5 || !errors.Is(err, trust.ErrUnknownOrigin) || !strings.Contains(err.Error(), "cadastre trust add") {
				t.Fatalf("%s in epoch %d: %v", query, epoch, err)
			}
			if _, err := p.verify(r.View().Chain, answer); err != nil {
				t.Errorf("%s, with every record: %v", query, err)
			}
			if _, err := p.verify(r.View().Chain, []byte(strings.Replace(string(answer), "SHOP", "SHIP", 1))); err == nil {
				t.Errorf("%s: accepted an altered answer", query)
			}
			delete(pending, query)
		}
	}
}

func TestAssignmentInheritsTheNearestAbuseMailbox(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "abuse-mailbox", "abuse@town.example")
	r.Describe("BETA", entry.KindAssignment, "10.2.0.0/26", "netname", "MALL")
	web, text := protocols(t, r)
	for _, answer := range []string{web.ask("/ip/10.2.0.1"), text.ask("-b 10.2.0.1")} {
		if !strings.Contains(answer, "abuse@town.example") {
			t.Errorf("got %.1500s", answer)
		}
	}
}

// To rank pieces by their own size would put the outer record's middle first. See journal/bugs/whois-hides-pieces-of-a-split-record.md.
func TestEditsOfAnOuterRecordDoNotHideACustomersAssignment(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindAssignment, "10.2.1.0/24", "netname", "MALL", "abuse-mailbox", "abuse@mall.example")
	r.Describe("BETA", entry.KindAssignment, "10.2.1.128/25", "netname", "WING", "abuse-mailbox", "abuse@wing.example")
	for _, part := range []string{"10.2.1.0-10.2.1.143", "10.2.1.240/28"} {
		r.Do(&entry.RecordOp{
			Action:    entry.CodeEditRecord,
			Holder:    r.View().State.HoldersByHandle("BETA")[0],
			Name:      entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.1.0/24")},
			Addresses: servertest.Range(part),
			Fields:    entry.Fields{}.With("descr", "Rewired"),
		}, "BETA")
	}
	_, text := protocols(t, r)
	if got := text.listed(t, r, "-r 10.2.1.200"); !slices.Equal(got, []string{"10.2.1.128 - 10.2.1.255 BETA"}) {
		t.Errorf("an address that neither edit touched gives %q", got)
	}
}
