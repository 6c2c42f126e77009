package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func render(t *testing.T, f *findings.Findings) string {
	t.Helper()
	dir := t.TempDir()
	if err := Write(dir, f); err != nil {
		t.Fatal(err)
	}
	b, err := os.ReadFile(filepath.Join(dir, File))
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

func TestUsersTextStaysTextAmongThousandsOfDependents(t *testing.T) {
	const markup = `<script>alert(1)</script><img src=x onerror="alert(2)">`
	victim := entry.HolderID{1}
	f := &findings.Findings{Holders: map[entry.HolderID]findings.Holder{victim: {Exists: true, Handle: markup, Name: markup}}}
	f.Registry, f.Replayed, f.Head.Size = markup, true, 9000
	f.Sources = []findings.Source{{Name: markup, Size: 9000, Agreed: 4321, Exact: true, Rewritten: true, Damaged: []stitch.Span{{}}}}
	f.Quarantine = []findings.Change{{Index: 7, Class: verdict.Unauthorized, Fault: rules.NoAuthority, Says: markup}}
	for i := range uint64(5000) {
		f.Quarantine = append(f.Quarantine, findings.Change{
			Index: 100 + i, Class: verdict.Dependent, Fault: rules.NoAuthority, ReliedOn: []uint64{7}, Causes: []uint64{7},
			Op: "transfer", Says: "transfer from " + victim.Short(), Parties: []entry.HolderID{victim, {2}},
		})
	}
	html := render(t, f)
	if strings.Count(html, "<script") != 2 || strings.Contains(html, "<img") || strings.Contains(html, "ZgotmplZ") {
		t.Error("a user's markup reached the page")
	}
	for _, want := range []string{"&lt;script&gt;", "with <b>5,000</b> dependent", "from entry 4,321 of 9,000", ">5099<"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestAFinishedRecoveryIsDatedAndItsSignersStayText(t *testing.T) {
	dir, f := t.TempDir(), new(findings.Findings)
	f.Replayed, f.Quarantine = true, []findings.Change{{Index: 7, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	if html := render(t, f); strings.Contains(html, "has finished") || !strings.Contains(html, "A recovery puts this right") {
		t.Error("an audit's report tells of a recovery that has not been")
	}
	err := WriteRecovered(dir, f, &certificate.Verified{
		Record: &trust.Record{Epoch: 3}, Trustees: []trust.Trustee{{Name: "first"}, {Name: "<img src=x>"}},
		Opening: &trust.Verified{Time: time.Date(2027, 3, 4, 7, 6, 0, 0, time.FixedZone("", 7200))},
	})
	html, _ := os.ReadFile(filepath.Join(dir, File))
	for _, want := range []string{"Epoch 3 opened at 2027-03-04 05:06 UTC", "signed by <bdi>first</bdi>, <bdi>&lt;img src=x&gt;</bdi>.", "has put this right"} {
		if !strings.Contains(string(html), want) {
			t.Errorf("the page lacks %q (%v)", want, err)
		}
	}
}

func TestARefusalShowsTheWayOnAndClaimsNoCleanLog(t *testing.T) {
	f := new(findings.Findings)
	f.Refusal = &findings.Refusal{Reason: "24 witnesses answered", WayOn: "bring one more back"}
	html := render(t, f)
	if !strings.Contains(html, "bring one more back") || strings.Contains(html, "properly authorized") {
		t.Errorf("the page of a refused audit is:\n%s", html)
	}
}

func TestAnUnreadSourceIsNotDrawnAsTainted(t *testing.T) {
	for unread, want := range map[string]bool{"": true, "the server answered 503": false} {
		f := new(findings.Findings)
		f.Sources = []findings.Source{{Name: "mirror", Size: 600, Unread: unread}}
		if drawn := strings.Contains(render(t, f), `<rect class="tainted"`); drawn != want {
			t.Errorf("with unread %q, it is drawn as tainted: %t", unread, drawn)
		}
	}
}

func TestTheftIsDatedAndNotAStrayBadSignature(t *testing.T) {
	victim, thief, block := entry.HolderID{1}, entry.HolderID{2}, number.Prefix(number.IPv4, number.From64(10<<24), 24)
	unsigned := func(day int, op entry.Op) findings.Change {
		c := findings.Describe(uint64(day), &entry.Change{Op: op}, nil)
		at := time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC)
		c.Class, c.Fault, c.When = verdict.Unauthorized, rules.NoAuthority, dating.Period{After: at, Before: at}
		return c
	}
	f := &findings.Findings{Holders: map[entry.HolderID]findings.Holder{victim: {Exists: true, Handle: "VICTIM"}, thief: {Exists: true, Handle: "THIEF"}}}
	f.Replayed, f.Head.Size = true, 100
	began := func() string {
		_, after, _ := strings.Cut(render(t, f), "it began <b>")
		date, _, _ := strings.Cut(after, "</b>")
		return date
	}
	stray := unsigned(3, &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: victim, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block})
	theft := unsigned(21, &entry.Transfer{From: victim, To: thief, Range: block})
	f.Quarantine = []findings.Change{stray}
	if got := began(); got != explain.During(stray.When) {
		t.Errorf("with nothing else, it began %s", got)
	}
	f.Quarantine = []findings.Change{stray, theft}
	if got := began(); got != explain.During(theft.When) {
		t.Errorf("it began %s", got)
	}
	for _, want := range []string{"leaves out 1 earlier edit", "256 IPv4 addresses in 1 transfer</title>"} {
		if !strings.Contains(render(t, f), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}
