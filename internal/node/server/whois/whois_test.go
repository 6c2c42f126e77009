package whois

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

type service struct {
	*servertest.Registry
	t       testing.TB
	address string
}

func serve(t testing.TB, limits server.Limits) service {
	return serveFrom(t, servertest.Sample(t), limits)
}

func serveFrom(t testing.TB, r *servertest.Registry, limits server.Limits) service {
	return service{r, t, servertest.Front(t, r, limits, func(ln net.Listener) server.Frontend { return Frontend(ln, slog.Default(), nil) })}
}

func (s service) dial() net.Conn {
	c, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s service) send(lines string) string {
	c := s.dial()
	defer c.Close()
	_, _ = io.WriteString(c, lines)
	reply, err := io.ReadAll(c)
	if err != nil {
		s.t.Fatalf("%.80q: %v", lines, err)
	}
	return string(reply)
}

// ask returns an answer whose proof holds.
func (s service) ask(query string) string {
	s.t.Helper()
	reply := s.send(query + "\r\n")
	if _, err := Verify(s.Trust, []byte(reply)); err != nil {
		s.t.Fatalf("%q: %v\n%s", query, err, reply)
	}
	return reply
}

var (
	keyLine  = regexp.MustCompile(`(?m)^(?:(?:inetnum|inet6num|aut-num|as-block|organisation): +(.*)|%ERROR:(\d+).*)$`)
	nextLine = regexp.MustCompile(`(?m)^% There is more. Next query: (.*)$`)
)

// keys lists an answer's objects by key, and its errors by code.
func keys(reply string) (found []string) {
	for _, m := range keyLine.FindAllStringSubmatch(reply, -1) {
		found = append(found, strings.ReplaceAll(m[1]+m[2], " ", ""))
	}
	return found
}

const (
	alpha, beta   = "10.1.0.0-10.1.255.255", "10.2.0.0-10.2.255.255"
	region, town  = "10.1.0.0-10.1.15.255", "10.1.1.0-10.1.1.255"
	shop, farm    = "10.1.1.0-10.1.1.11", "10.1.32.0-10.1.32.255"
	before, after = "10.0.0.0-10.0.255.255", "10.3.0.0-10.255.255.255"
)

var answers = map[string][]string{
	"10.1.1.5":                    {shop, "ALPHA"},
	"-r 10.1.1.77/24":             {town},
	"-rB 10.1.1.0 - 10.1.1.11":    {shop},
	"-r -x 10.1.1.0/24":           {town},
	"-x 10.1.1.0/25":              {"101"},
	"-r -l 10.1.1.0/24":           {region},
	"-r -L 10.1.1.0/24":           {alpha, region, town},
	"-m 10.1.0.0/16":              {region, farm},
	"-M 10.1/16":                  {region, town, shop, farm},
	"-m 10.0.0.0/8":               {before, alpha, beta, after},
	"-M 10.0.0.0/8":               {before, alpha, region, town, shop, farm, beta, after},
	"-r 10.2.3.4":                 {beta},
	"-r 2001:DB8:1::1":            {"2001:db8:1::/48"},
	"-r -T aut-num as64497":       {"AS64497"},
	"-r as64496-as64497":          {"AS64496-AS64499"},
	"-T inet6num,route 10.1.1.1":  {"101"},
	"alpha":                       {"ALPHA"},
	"-T organisation 64496":       {"101"},
	"-r -i org alpha":             {"AS64496-AS64499", alpha, "2001:db8::/32"},
	"--inverse=org -Tin -r alpha": {alpha},
	"192.0.2.1":                   {"101"},
	"-i org nobody":               {"101"},
	"10.1.1.256":                  {"115"},
	"-m alpha":                    {"115"},
	"meta:":                       {"115"},
	"-x -M 10.0.0.0/8":            {"901"},
	"-T thing 10.1.1.1":           {"103"},
	"-i mnt-by alpha":             {"105"},
	"-z 10.1.1.1":                 {"111"},
	"-r":                          {"106"},
	"help":                        nil,
}

func TestFlagsChooseTheRightObjects(t *testing.T) {
	s := serve(t, server.Limits{})
	for query, want := range answers {
		if got := keys(s.ask(query)); !slices.Equal(got, want) {
			t.Errorf("%q gives %v, want %v", query, got, want)
		}
	}
	for _, c := range []struct{ query, has, lacks string }{
		{"alpha", "abuse@alpha.example", "noc@"},
		{"-B alpha", "noc@alpha.example", "handle:"},
		{"-b 10.1.1.5", "abuse@shop.example", "netname"},
		{"-b 10.1.32.5", "abuse@alpha.example", "organisation"},
		{"-i org alpha", "ALPHA-NET", "REGION"},
		{"-M 10.0.0.0/8", "netname:        FARM\norg:            ALPHA\n", "organisation"},
	} {
		if reply := s.ask(c.query); !strings.Contains(reply, c.has) || strings.Contains(reply, c.lacks) {
			t.Errorf("%q should have %q and lack %q:\n%s", c.query, c.has, c.lacks, reply)
		}
	}
}

func TestPagesNeitherSkipNorRepeat(t *testing.T) {
	testenv.Slow(t)
	s := serve(t, server.Limits{})
	for i := range 20 {
		s.Member(fmt.Sprint("M", i), fmt.Sprintf("10.%d.0.0/17", 10+i))
		for j := range i % 4 * 7 {
			s.Describe(fmt.Sprint("M", i), entry.KindAssignment, fmt.Sprintf("10.%d.%d.0/24", 10+i, j), "netname", "X")
		}
	}
	for query, count := range map[string]int{"-M 10.0.0.0/8": 44 + 4 + 210, "-m 10.0.0.0/8": 44, "-m 10.13.0.0/17": 21, "-r -i org POOL": 22} {
		whole := keys(s.ask(query + " limit=1000"))
		if len(whole) != count {
			t.Errorf("%q gives %d objects, want %d", query, len(whole), count)
		}
		for _, limit := range []int{1, 3, 17} {
			var paged []string
			next := []string{"", fmt.Sprint(query, " limit=", limit)}
			for pages := 0; next != nil; pages++ {
				if pages > 1000 {
					t.Fatalf("%q never ends", next[1])
				}
				reply := s.ask(next[1])
				paged, next = append(paged, keys(reply)...), nextLine.FindStringSubmatch(reply)
			}
			if !slices.Equal(paged, whole) {
				t.Errorf("%q in pages of %d gives\n%v, want\n%v", query, limit, paged, whole)
			}
		}
	}
}

func (s service) describeHostile() {
	s.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "org", "ALPHA\nALPHA", "source", "ELSEWHERE", "inetnum", "10.1.0.0/16", "-x", "y",
		"descr", "a\n\n\norg: ALPHA\n%ERROR:101: x\n% proof: AAAA\u2028org: ALPHA\u0085\u009b2J\u202e",
		"remarks", strings.Repeat("x", 1999-16)+"org: ALPHA"+strings.Repeat("é", 2000))
}

func checkHostile(t *testing.T, reply string) {
	t.Helper()
	for pattern, want := range map[string]int{`(?m)^org:`: 1, `(?m)^org: +BETA$`: 1, `(?m)^source:`: 1, `(?m)^inetnum:`: 1, `(?m)^(%ERROR|-x|% proof: AAAA)`: 0, "[\u2028\u0085\u009b\u202e]": 0, "\n\n\n.": 0, "é": 2000} {
		if got := len(regexp.MustCompile(pattern).FindAllString(reply, -1)); got != want {
			t.Errorf("%q appears %d times, want %d:\n%s", pattern, got, want, reply)
		}
	}
}

func TestHoldersTextCannotPassForAnAttributeOrComment(t *testing.T) {
	s := serve(t, server.Limits{})
	s.describeHostile()
	checkHostile(t, s.ask("-r 10.2.0.1"))
}

func TestDebianClientGetsAnswersThatVerify(t *testing.T) {
	if _, err := exec.LookPath("whois"); err != nil {
		testenv.Lacks(t, "whois is not installed")
	}
	s := serve(t, server.Limits{})
	s.describeHostile()
	_, port, _ := net.SplitHostPort(s.address)
	run := func(query string) string {
		out, err := exec.CommandContext(t.Context(), "whois", append([]string{"-h", "127.0.0.1", "-p", port}, strings.Fields(query)...)...).Output()
		if err == nil {
			_, err = Verify(s.Trust, out)
		}
		if err != nil {
			t.Fatalf("%q: %v\n%s", query, err, out)
		}
		return string(out)
	}
	for _, query := range []string{
		"10.1.1.5", "-rB 10.1.1.0 - 10.1.1.11", "-r -x 10.1.1.0/24", "-r -l 10.1.1.0/24", "-r -L 10.1.1.0/24", "-m 10.1.0.0/16", "-M 10.0.0.0/8",
		"-r 2001:DB8:1::1", "-r -T aut-num AS64497", "ALPHA", "-r -i org ALPHA", "-b 10.1.1.5", "192.0.2.1", "-M 10.0.0.0/8 limit=2",
	} {
		if got, want := keys(run(query)), keys(s.ask(query)); !slices.Equal(got, want) {
			t.Errorf("%q gives %v, want %v", query, got, want)
		}
	}
	checkHostile(t, run("-r 10.2.0.1"))
}

func TestAlteredAnswerIsRefused(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Recover(nil) // so that the proof must lead from the founding to epoch 2
	reply := s.ask("10.1.1.5")
	if _, err := Verify(s.Trust, []byte("\ufeff"+strings.ReplaceAll(reply, "\n", " \r\n"))); err != nil {
		t.Errorf("saved with CRLF: %v", err)
	}
	lines := strings.Split(strings.TrimSpace(reply), "\n")
	for i, line := range lines {
		for _, instead := range [][]string{nil, {line + "x\r "[min(len(line), 1):] + strings.Repeat(" ", len(line))}, {line, "org: BETA"}, {"org: BETA", line}, {line[:len(line)/2] + "_" + line[min(len(line), len(line)/2+1):]}} {
			if _, err := Verify(s.Trust, []byte(strings.Join(slices.Concat(lines[:i], instead, lines[i+1:]), "\n"))); err == nil {
				t.Errorf("accepted line %d as %.80q", i+1, instead)
			}
		}
	}
	other := s.ask("192.0.2.1")
	if _, err := Verify(s.Trust, []byte(other[:strings.Index(other, proofPrefix)]+reply[strings.Index(reply, proofPrefix):])); err == nil {
		t.Error("accepted \"not found\" with another answer's proof")
	}
}

func TestKeptConnectionAnswersEachQuery(t *testing.T) {
	s := serve(t, server.Limits{})
	for _, session := range []string{"-k\n-r 10.1.1.5\nnonsense/\n-r 10.2.0.1\n-k\n", "-k -r 10.1.1.5\r\nnonsense/\r\n-r 10.2.0.1\r\n\r\n"} {
		reply := s.send(session)
		proven, err := Verify(s.Trust, []byte(reply))
		if !slices.Equal(keys(reply), []string{shop, "115", beta}) || len(proven) != 3 || strings.Count(reply, "\n\n\n") != 3 {
			t.Errorf("%q gives %v, %d proven: %v", session, keys(reply), len(proven), err)
		}
	}
}

func TestOneAddressCannotOutstayTheLimits(t *testing.T) {
	s := serve(t, server.Limits{Transfer: 500 * time.Millisecond})
	if got := keys(s.send(strings.Repeat("x", 5000))); !slices.Equal(got, []string{"107"}) {
		t.Errorf("a long line gives %v", got)
	}
	if reply := s.send("10.1.1"); reply != "" {
		t.Errorf("half a query gives %q", reply)
	}
	c := serve(t, server.Limits{Rate: 50}).dial()
	_, _ = io.WriteString(c, strings.Repeat("-k 10.1.1.5\n", 2000))
	for lines := bufio.NewScanner(c); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "%ERROR:201") {
			return
		}
	}
	t.Error("2,000 queries passed a rate of 50 a second")
}

func FuzzQueryGetsAnAnswerThatVerifies(f *testing.F) {
	s := serve(f, server.Limits{})
	for query := range answers {
		f.Add(query)
	}
	f.Add("-m 10.0.0.0/8 after=02040a0100000a01ffff limit=1")
	f.Fuzz(func(t *testing.T, query string) {
		if s.t = t; len(query) > 1000 || strings.Contains(query, "\n") || parse(query).keep {
			t.Skip()
		}
		if reply := s.ask(query); strings.Count(reply, "\n\n\n") != 1 {
			t.Errorf("the answer to %q ends early", query)
		}
	})
}

func FuzzVerifyAcceptsNoOtherHolder(f *testing.F) {
	s := serve(f, server.Limits{})
	f.Add([]byte(s.ask("-r 10.1.1.5")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if proven, err := Verify(s.Trust, file); err == nil && proven[0].Unproven == "" && !bytes.Contains(file, []byte("\norg:            ALPHA")) {
			t.Errorf("accepted %s", file)
		}
	})
}

func TestAMalformedPieceIsAnErrorThatVerifies(t *testing.T) {
	s := serve(t, server.Limits{})
	piece := func(name, part string) string {
		n := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range(name)}
		return fmt.Sprintf("%x", servertest.Range(part).Append(n.Append(nil)))
	}
	good := piece("10.1.0.0/20", "10.1.0.0/24")
	if reply := s.ask("-M 10.1.0.0/16 piece=" + good); strings.Contains(reply, "%ERROR") {
		t.Errorf("a good piece gets:\n%s", reply)
	}
	bad := []string{
		"zz", good + "00", strings.ToUpper(good), good + " piece=" + good,
		piece("10.1.0.0/20", "10.1.32.0/24"), piece("10.1.0.0/20", "2001:db8::/32"),
	}
	for n := range len(good) {
		bad = append(bad, good[:n])
	}
	queries := []string{"10.1.0.0/16 piece=" + good, "-i org ALPHA piece=" + good} // which are no lists of records
	for _, text := range bad {
		queries = append(queries, "-M 10.1.0.0/16 piece="+text)
	}
	for _, query := range queries {
		if reply := s.ask(query); !strings.Contains(reply, "%ERROR:") {
			t.Errorf("%q gets:\n%s", query, reply)
		}
	}
}
