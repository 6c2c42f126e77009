package board

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/testenv"
)

func TestMain(m *testing.M) { site.Main(m) }

// A scene is a registry of one replica, 4 witnesses and 3 mirrors. Three of its five trustees are a quorum.
type scene struct {
	*site.Site
	began time.Time
}

func newScene(t *testing.T) scene {
	testenv.Slow(t)
	t.Parallel()
	return scene{site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3, Mirrors: 3}), time.Now()}
}

// pause is for a loop that waits for something to come true.
func (s scene) pause() {
	s.Helper()
	if time.Sleep(20 * time.Millisecond); time.Since(s.began) > 2*hung {
		s.Fatal("it never comes true")
	}
}

// A party is someone's machine. Its commands run in a directory that begins with only "trust" and "mine.key".
type party struct {
	scene
	dir string
}

func (s scene) party(keyFile string) party {
	p := party{s, s.TempDir()}
	s.Check(os.WriteFile(p.path("trust"), site.Must(os.ReadFile(s.Trust)), 0o600))
	s.Check(os.WriteFile(p.path("mine.key"), site.Must(os.ReadFile(keyFile)), 0o600))
	return p
}

func (s scene) operator() party { return s.party(s.Keys.Operator) }

func (s scene) trustee(i int) party { return s.party(s.Keys.Trustees[i]) }

func (p party) path(name string) string { return filepath.Join(p.dir, name) }

// run fails unless the command exits with this status, and returns all that it printed.
func (p party) run(status int, args ...string) string {
	p.Helper()
	return p.start(args...).exits(status)
}

// status runs `incident status`.
func (p party) status() (s *struct {
	board.Status
	Proposals []board.Status
	Warnings  []string
},
) {
	p.Helper()
	p.Check(json.Unmarshal(p.JSON(0, "incident", "status", "--trust", p.path("trust"), "--key", p.path("mine.key")).All, &s))
	return s
}

// A program is a running command, which a person reads and answers.
type program struct {
	t     *testing.T
	cmd   *exec.Cmd
	input io.WriteCloser
	ended chan struct{}
	// printed has a value once there is more output.
	printed chan struct{}

	mu     sync.Mutex
	output []byte
	// read is how much of the output await has gone through.
	read int
}

// program returns one that the caller must start.
func (p party) program(args ...string) *program {
	r := &program{t: p.T, cmd: p.Command(args...), ended: make(chan struct{}), printed: make(chan struct{}, 1)}
	r.cmd.Dir, r.cmd.Env = p.dir, append(r.cmd.Env, "CADASTRE_MEMORY="+p.path("memory"))
	p.Cleanup(func() {
		if r.cmd.Process == nil {
			return
		}
		if <-r.ended; p.Failed() { // the end of the test has killed it
			p.Logf("%v printed:\n%s", args, r.text())
		}
	})
	return r
}

func (p party) start(args ...string) *program {
	r := p.program(args...)
	r.cmd.Stdout, r.cmd.Stderr, r.input = r, r, site.Must(r.cmd.StdinPipe())
	p.Check(r.cmd.Start())
	go func() {
		_ = r.cmd.Wait() // exits reads the status
		close(r.ended)
	}()
	return r
}

func (r *program) Write(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.output = append(r.output, b...)
	select {
	case r.printed <- struct{}{}:
	default:
	}
	return len(b), nil
}

func (r *program) text() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return string(r.output)
}

// hung only ends a test that would never end.
const hung = 5 * time.Minute

// await reads on until the pattern matches. It returns the pattern's last group, or else all that it read.
func (r *program) await(pattern string) string {
	r.t.Helper()
	wanted, limit := regexp.MustCompile(pattern), time.After(hung)
	for hasEnded := false; ; {
		unread := r.text()[r.read:]
		if at := wanted.FindStringSubmatchIndex(unread); at != nil {
			if r.read += at[1]; len(at) > 2 {
				return unread[at[len(at)-2]:at[len(at)-1]]
			}
			return unread[:at[1]]
		}
		if hasEnded {
			r.t.Fatalf("%v has ended, and never printed %q", r.cmd.Args[1:], pattern)
		}
		select {
		case <-r.printed:
		case <-r.ended:
			hasEnded = true
		case <-limit:
			r.t.Fatalf("%v does not print %q", r.cmd.Args[1:], pattern)
		}
	}
}

// words reads on to the next words that a commander's command wants read aloud.
func (r *program) words() string {
	r.t.Helper()
	return r.await(`\nThe words: (.*)\n`)
}

func (r *program) say(line string) {
	r.t.Helper()
	if _, err := io.WriteString(r.input, line+"\n"); err != nil {
		r.t.Fatal(err)
	}
}

func (r *program) interrupt() { _ = r.cmd.Process.Signal(os.Interrupt) }

// exits waits for the end, and returns all that was printed.
func (r *program) exits(status int) string {
	r.t.Helper()
	select {
	case <-r.ended:
	case <-time.After(hung):
		r.t.Fatalf("%v does not end", r.cmd.Args[1:])
	}
	if got := r.cmd.ProcessState.ExitCode(); got != status {
		r.t.Fatalf("%v: status %d, want %d", r.cmd.Args[1:], got, status)
	}
	return r.text()
}

// recoverArgs is the commander's command, as the manual has it.
func recoverArgs(more ...string) []string {
	return append([]string{"recover", "--trust", "trust", "--dir", "audit", "--document-key", "mine.key", "--new-keys", "keys-2"}, more...)
}
