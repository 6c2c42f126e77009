package routes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func TestMain(m *testing.M) { site.Main(m) }

const dump = `inetnum: 10.1.0.0/16
org: VICTIM
netname: OURS

inet6num: 2001:db8::/32
org: VICTIM

aut-num: AS64496
org: VICTIM
mnt-by: VICTIM-MNT

inetnum: 10.2.0.0/16
org: OTHER

route: 10.2.0.0/16
origin: AS64497

as-set: AS-VICTIM
members: AS64496, AS64496:AS-CUSTOMERS, AS-ELSEWHERE
owner-as: AS64496

aut-num: AS64511
org: NO-ADDRESSES

as-set: AS64511:AS-LARGE
`

var ds = "1 13 2 " + strings.Repeat("AB", 32)

// A scene is a registry of two holders with keys, and one follower that keeps feeds.
type scene struct {
	*site.Site
	work string

	// These are for changeOldSet.
	pageAt number.Range
	pages  int
}

func newScene(t *testing.T) *scene { return newSceneUnder(t, rules.Version) }

func newSceneUnder(t *testing.T, version uint32) *scene {
	testenv.Slow(t)
	t.Parallel()
	s := &scene{work: t.TempDir()}
	file := []byte(dump)
	for n := range 10_000 {
		file = fmt.Appendf(file, "members: AS%d\n", 60_000+n)
	}
	if err := os.WriteFile(s.path("dump"), append(file, "# EOF\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	imported := s.path("dump")
	if version < rules.SetsVersion {
		imported = oldImport
	}
	s.Site = site.FoundWith(t, cluster.Options{Rules: version, Replicas: 1, Witnesses: 7, Quorum: 5, Followers: 1, Imports: []string{imported}, Prepare: func(n *cluster.Node, cmd *exec.Cmd) {
		if n.Role == cluster.Follower {
			cmd.Args = append(cmd.Args, "--feeds", s.work, "--zone", "10.in-addr.arpa", "--zone-ns", "ns.registry.example")
		}
	}})
	s.run("key new victim.key")
	s.run("key new other.key")
	s.run("holder bind VICTIM=victim.key OTHER=other.key", "--key", s.Keys.Trustees[0], "--key", s.Keys.Trustees[1], "--key", s.Keys.Trustees[2])
	return s
}

func (s *scene) path(name string) string { return filepath.Join(s.work, name) }

func (s *scene) read(name string) string {
	file, _ := os.ReadFile(s.path(name)) // callers wait for it to appear
	return string(file)
}

func (s *scene) write(name, text string) string {
	s.Check(os.WriteFile(s.path(name), []byte(text), 0o600))
	return s.path(name)
}

func (s *scene) try(line string, more ...string) (string, error) {
	cmd := s.Command(append(strings.Fields(line), more...)...)
	cmd.Dir, cmd.Env = s.work, append(cmd.Environ(), "CADASTRE_TRUST="+s.Trust)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s *scene) run(line string, more ...string) string {
	s.Helper()
	out, err := s.try(line, more...)
	if err != nil {
		s.Fatalf("cadastre %s: %v\n%s", line, err, out)
	}
	return out
}

func (s *scene) refused(line, why string) {
	s.Helper()
	if out, err := s.try(line); err == nil || !strings.Contains(out, why) {
		s.Errorf("cadastre %s: %v, want a refusal with %q\n%s", line, err, why, out)
	}
}

func (s *scene) await(want string, get func() string) string {
	s.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if got := get(); strings.Contains(got, want) {
			return got
		} else if time.Now().After(deadline) {
			s.Fatalf("want %q in:\n%.3000s", want, got)
		}
	}
}

func (s *scene) awaitFile(name, want string) string {
	s.Helper()
	return s.await(want, func() string { return s.read(name) })
}

// program finds one of Debian's.
func program(t *testing.T, name string) string {
	for _, candidate := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	testenv.Lacks(t, "%s is not installed", name)
	return ""
}

// output has the exit status too, if the program fails.
func (s *scene) output(name string, args ...string) string {
	cmd := exec.CommandContext(s.Context(), program(s.T, name), args...)
	cmd.Dir = s.work
	out, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Sprintf("%s\nFAILED: %v", out, err)
	}
	return string(out)
}

func (s *scene) daemon(name string, args ...string) {
	cmd := exec.CommandContext(s.Context(), program(s.T, name), args...)
	cmd.Dir, cmd.Stderr = s.work, s.Output()
	s.Check(cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
}

// A router is BIRD, fed by a StayRTR of its own.
type router struct {
	*scene
	socket string
}

// startRouter must name StayRTR's file and addresses, since its defaults are a public host and every interface.
func (s *scene) startRouter(name, file string, more ...string) router {
	address := site.Must(cluster.FreePorts(1))[0]
	s.daemon("stayrtr", append([]string{"-cache", file, "-bind", address, "-metrics.addr=", "-refresh=1", "-protocol=1", "-loglevel=warn"}, more...)...)
	host, port, _ := strings.Cut(address, ":")
	config := fmt.Sprintf("router id 192.0.2.1; roa4 table r4; protocol rpki { roa4 { table r4; }; remote %s port %s; retry keep 1; refresh keep 1; }", host, port)
	s.daemon("bird", "-f", "-c", s.write(name+".conf", config), "-s", name) // a socket's whole path could be too long
	return router{s, name}
}

// The results of BIRD's roa_check.
const valid, invalid = ")1\n", ")2\n"

func (r router) awaitVerdict(prefix string, origin int, want string) {
	r.Helper()
	r.await(want, func() string {
		return r.output("birdc", "-s", r.socket, fmt.Sprintf("eval roa_check(r4, %s, %d)", prefix, origin))
	})
}
