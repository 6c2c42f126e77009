package reading_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// proven asks a question whose answer must verify.
func (p protocol) proven(t *testing.T, r *servertest.Registry, query string) string {
	t.Helper()
	answer := p.ask(query)
	if _, err := p.verify(r.Trust, []byte(answer)); err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	return answer
}

var (
	objectLine = regexp.MustCompile(`(?m)^(?:inetnum|aut-num|as-block): +(.*)\n(?:.+\n)*?org: +(.*)`)
	nextQuery  = regexp.MustCompile(`Next query: (.*)`)
)

// listed returns the key and holder of each object on every page of a WHOIS answer, sorted.
func (p protocol) listed(t *testing.T, r *servertest.Registry, query string) (objects []string) {
	t.Helper()
	for next := []string{"", query}; next != nil; {
		answer := p.proven(t, r, next[1])
		for _, match := range objectLine.FindAllStringSubmatch(answer, -1) {
			objects = append(objects, match[1]+" "+match[2])
		}
		next = nextQuery.FindStringSubmatch(answer)
	}
	slices.Sort(objects)
	return objects
}

// order moves numbers from one member to another, with their assignments.
func order(r *servertest.Registry, from, to, numbers string) {
	id := func(handle string) entry.HolderID { return r.View().State.HoldersByHandle(handle)[0] }
	r.Do(&entry.Transfer{From: id(from), To: id(to), Range: servertest.Range(numbers), KeepAssignments: true}, "trustee-1", "trustee-2", "trustee-3")
}

func TestNoObjectGivesAHolderAnothersNumbers(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindAssignment, "10.2.0.0/22", "netname", "CUSTOMER")
	order(r, "BETA", "ALPHA", "10.2.2.0/24")
	order(r, "BETA", "ALPHA", "10.2.3.0/24")
	r.Describe("ALPHA", entry.KindAssignment, "10.2.2.128-10.2.3.127", "netname", "ACROSS")
	web, text := protocols(t, r)
	for query, want := range map[string][]string{
		"-r 10.2.0.1":    {"10.2.0.0 - 10.2.1.255 BETA"},
		"-r 10.2.3.200":  {"10.2.2.0 - 10.2.3.255 ALPHA"},
		"-r 10.2.3.1":    {"10.2.2.128 - 10.2.3.127 ALPHA"},
		"-r -L 10.2.3.1": {"10.2.2.0 - 10.2.3.255 ALPHA", "10.2.2.128 - 10.2.3.127 ALPHA", "10.2.3.0 - 10.2.3.255 ALPHA"},
		"-r 10.2.0.0/22": nil, // it is shown with no holder
	} {
		if got := text.listed(t, r, query); !slices.Equal(got, want) {
			t.Errorf("%s gives %q, want %q", query, got, want)
		}
	}
	for _, path := range []string{"/ip/10.2.3.200", "/ip/10.2.2.0/23"} {
		if answer := web.proven(t, r, path); !strings.Contains(answer, `"startAddress":"10.2.2.0","endAddress":"10.2.3.255"`) {
			t.Errorf("%s gives %.600s", path, answer)
		}
	}
}

func TestPagesListEachObjectOnceAfterASale(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindHolding, "10.2.0.0/16", "netname", "BETA-NET")
	for i := range 40 {
		r.Describe("BETA", entry.KindAssignment, fmt.Sprintf("10.2.0.%d", i), "netname", "LOW")
		r.Describe("BETA", entry.KindAssignment, fmt.Sprintf("10.2.9.%d", i), "netname", "HIGH")
	}
	order(r, "BETA", "ALPHA", "10.2.2.0/24")
	_, text := protocols(t, r)
	outermost := []string{"10.2.0.0 - 10.2.1.255 BETA", "10.2.2.0 - 10.2.2.255 ALPHA", "10.2.3.0 - 10.2.255.255 BETA"}
	all := text.listed(t, r, "-M 10.2.0.0/16 limit=1000")
	if len(all) != 83 {
		t.Fatalf("one page has %d objects", len(all))
	}
	for _, limit := range []int{1, 2, 17, 100} {
		if got := text.listed(t, r, fmt.Sprint("-M 10.2.0.0/16 limit=", limit)); !slices.Equal(got, all) {
			t.Errorf("-M in pages of %d gives %d objects, want %d", limit, len(got), len(all))
		}
		if got := text.listed(t, r, fmt.Sprint("-m 10.2.0.0/16 limit=", limit)); !slices.Equal(got, outermost) {
			t.Errorf("-m in pages of %d gives %q", limit, got)
		}
	}
}

func TestListedObjectsInheritTheirAbuseMailbox(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("ALPHA", entry.KindAssignment, "10.1.1.0/30", "netname", "STALL")
	_, text := protocols(t, r)
	for query, want := range map[string]string{"-b -M 10.1.32.0/20": "abuse@alpha.example", "-b -m 10.1.1.0/29": "abuse@shop.example"} {
		if answer := text.proven(t, r, query); !strings.Contains(answer, "abuse-mailbox:  "+want) {
			t.Errorf("%s gives %.600s", query, answer)
		}
	}
}

func TestAHoldersHoldingsAreFoundWithThePrefixToo(t *testing.T) {
	r := servertest.Sample(t)
	web, text := protocols(t, r)
	if got, want := text.listed(t, r, "-r -i org holder:ALPHA"), text.listed(t, r, "-r -i org ALPHA"); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if answer := web.proven(t, r, "/entity/holder:ALPHA"); !strings.Contains(answer, `"handle":"ALPHA"`) {
		t.Errorf("got %.600s", answer)
	}
}

func TestAListHasTheAutNumsOfAShortRun(t *testing.T) {
	r := servertest.Sample(t)
	_, text := protocols(t, r)
	want := []string{"AS64496 ALPHA", "AS64497 ALPHA", "AS64498 ALPHA", "AS64499 ALPHA"}
	for _, query := range []string{"-r -T aut-num -i org ALPHA", "-T aut-num -M AS64000-AS65000"} {
		if got := text.listed(t, r, query); !slices.Equal(got, want) {
			t.Errorf("%s gives %q", query, got)
		}
	}
}

func TestTheOutermostIncludeOneThatReachesOutOfAnother(t *testing.T) {
	r := servertest.Sample(t)
	beta := r.View().State.HoldersByHandle("BETA")[0]
	for _, block := range []string{"10.8.0.0/24", "10.8.1.0/24"} {
		r.Do(&entry.Transfer{From: entry.Pool, To: beta, Range: servertest.Range(block)}, "BETA", "registrar")
	}
	for i := range 20 {
		r.Describe("BETA", entry.KindAssignment, fmt.Sprintf("10.8.0.%d/30", 4*i), "netname", "SMALL")
		r.Describe("BETA", entry.KindAssignment, fmt.Sprintf("10.8.0.%d", 200+i), "netname", "TINY")
	}
	r.Describe("BETA", entry.KindAssignment, "10.8.0.192-10.8.1.63", "netname", "ACROSS")
	r.Describe("BETA", entry.KindAssignment, "10.8.1.0/30", "netname", "WITHIN")
	_, text := protocols(t, r)
	want := []string{"10.8.0.0 - 10.8.0.255 BETA", "10.8.0.192 - 10.8.1.63 BETA", "10.8.1.0 - 10.8.1.255 BETA"}
	for _, limit := range []int{1, 100} {
		if got := text.listed(t, r, fmt.Sprint("-m 10.8.0.0/17 limit=", limit)); !slices.Equal(got, want) {
			t.Errorf("-m in pages of %d gives %q", limit, got)
		}
	}
}

func TestAParentHasTheHandleThatItsChildGivesIt(t *testing.T) {
	r := servertest.Sample(t)
	beta := r.View().State.HoldersByHandle("BETA")[0]
	r.Do(&entry.Transfer{From: entry.Pool, To: beta, Range: servertest.Range("10.8.0.0/24")}, "BETA", "registrar")
	r.Describe("BETA", entry.KindAssignment, "10.8.0.0/24", "netname", "WHOLE")
	r.Describe("BETA", entry.KindHolding, "10.8.0.0/25", "netname", "PART")
	web, _ := protocols(t, r)
	for path, want := range map[string]string{"/ip/10.8.0.0/24": "handle", "/ip/10.8.0.1": "parentHandle"} {
		if answer := web.proven(t, r, path); !strings.Contains(answer, fmt.Sprintf("%q:%q", want, "10.8.0.0/24-assignment")) {
			t.Errorf("%s gives %.900s", path, answer)
		}
	}
}
