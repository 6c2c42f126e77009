package members

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
)

// A member runs commands in a directory and with a memory of its own.
type member struct {
	*testing.T
	cluster     *cluster.Cluster
	binary, dir string
}

// newMember enrols a holder with the key me.key, and gives it a block.
func newMember(t *testing.T, c *cluster.Cluster, binary, handle, block string) *member {
	m := &member{t, c, binary, t.TempDir()}
	registrar := c.Keys.Registrars[0]
	m.run(0, "key", "new", "me.key")
	m.run(0, "enrol", handle, "--key", "me.key", "--key", registrar)
	m.run(0, "pool", "add", block, "--key", registrar)
	m.run(0, "transfer", block, "--to", handle, "--key", "me.key", "--key", registrar)
	return m
}

func (m *member) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(m.Context(), m.binary, args...)
	cmd.Dir = m.dir
	cmd.Env = append(os.Environ(), "CADASTRE_TRUST="+m.cluster.Trust, "CADASTRE_MEMORY="+filepath.Join(m.dir, "memory"))
	return cmd
}

// run returns all that a command prints, and fails unless it exits with this status.
func (m *member) run(status int, args ...string) string {
	m.Helper()
	cmd := m.command(args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status {
		m.Fatalf("%v: status %d, want %d\n%s", args, cmd.ProcessState.ExitCode(), status, out)
	}
	return string(out)
}

func (m *member) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// front returns the URL of a proxy to a replica. Handle is given each request, and a way to pass it on.
func (m *member) front(handle func(w http.ResponseWriter, r *http.Request, replica http.Handler)) string {
	target, err := url.Parse(m.cluster.Replicas[0].URL)
	m.check(err)
	replica := httputil.NewSingleHostReverseProxy(target)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, replica) }))
	m.Cleanup(s.Close)
	return s.URL
}

// killAt runs a command, and kills it at a step: just before or just after its nth request is answered.
// It reports false if the command ended first.
func (m *member) killAt(step int, args ...string) (killed bool) {
	var mu sync.Mutex
	var cmd *exec.Cmd
	reached := func() bool {
		mu.Lock()
		defer mu.Unlock()
		if step--; step == -1 {
			killed = cmd.Process.Kill() == nil
		}
		return step < 0
	}
	front := m.front(func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if reached() {
			return
		}
		reply := httptest.NewRecorder()
		replica.ServeHTTP(reply, r)
		if !reached() {
			w.WriteHeader(reply.Code)
			_, _ = w.Write(reply.Body.Bytes())
		}
	})
	mu.Lock()
	cmd = m.command(append(args, "--replica", front)...)
	err := cmd.Start()
	mu.Unlock()
	m.check(err)
	err = cmd.Wait()
	mu.Lock()
	defer mu.Unlock()
	step = -1
	if err == nil {
		return false
	}
	if !killed {
		m.Fatalf("%v: %v", args, err)
	}
	return true
}

// wantEvidence fails unless the history of the numbers has that many additions of evidence.
func (m *member) wantEvidence(numbers string, want int) {
	m.Helper()
	if got := strings.Count(m.run(0, "history", numbers, "--json"), `"op":"add-evidence"`); got != want {
		m.Fatalf("the log has %d additions of evidence, want %d", got, want)
	}
}

func testKilledCommandMakesItsChangeOnce(t *testing.T, c *cluster.Cluster, binary string) {
	const block = "100.70.0.0/24"
	m := newMember(t, c, binary, "KILLED", block)
	m.check(os.WriteFile(filepath.Join(m.dir, "deed"), []byte("a deed"), 0o600))
	add := []string{"document", "add", block, "deed", "--key", "me.key"}
	made := 0
	again := func() {
		t.Helper()
		receipt := fmt.Sprint("receipt", made)
		m.run(0, append(add, "--receipt", receipt)...)
		m.run(0, "verify", receipt, "--trust", c.Trust)
	}
	for step, killed := 0, true; killed; step++ {
		if killed = m.killAt(step, add...); killed {
			again()
		}
		made++
		m.wantEvidence(block, made)
	}

	// It has written its receipt, and waits to print into a pipe that is full.
	receipt := filepath.Join(m.dir, "pipe")
	m.check(syscall.Mkfifo(receipt, 0o600))
	reader, writer, err := os.Pipe()
	m.check(err)
	defer writer.Close()
	raw, err := writer.SyscallConn()
	m.check(err)
	m.check(raw.Write(func(fd uintptr) bool {
		for full := error(nil); full == nil; {
			_, full = syscall.Write(int(fd), []byte{0})
		}
		return true
	}))
	cmd := m.command(append(add, "--receipt", receipt)...)
	cmd.Stdout = writer
	m.check(cmd.Start())
	_, err = os.ReadFile(receipt)
	m.check(err)
	m.check(cmd.Process.Kill())
	_ = cmd.Wait()
	again()
	made++
	m.wantEvidence(block, made)

	// The reader of its output has gone.
	m.check(reader.Close())
	cmd = m.command(add...)
	cmd.Stdout = writer
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 5 {
		t.Fatalf("with its output closed, the command ends with: %v", err)
	}
	again()
	m.wantEvidence(block, made+1)
}

func testKilledSubmitIsNeverCalledRefused(t *testing.T, c *cluster.Cluster, binary string) {
	m := newMember(t, c, binary, "SUBMITTER", "100.71.0.0/24")
	down := m.front(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, `{"code":"behind"}`, http.StatusServiceUnavailable)
	})
	for step, killed := 0, true; killed; step++ {
		part, file := fmt.Sprintf("100.71.0.%d", step), fmt.Sprint(step, ".change")
		m.run(0, "transfer", part, "--to", "pool", "--key", "me.key", "--key", c.Keys.Registrars[0], "--out", file)
		killed = m.killAt(step, "change", "submit", file)
		if killed && strings.Contains(m.run(0, "lookup", part, "--replica", c.Replicas[0].URL), "held by POOL") {
			m.run(3, "change", "submit", file, "--replica", down, "--timeout", "100ms")
		}
		m.run(0, "change", "submit", file)
	}
}

func testCreationWipesNothingSavedAfterItsChecks(t *testing.T, c *cluster.Cluster, binary string) {
	m := newMember(t, c, binary, "RACER", "100.72.0.0/24")
	m.run(0, "key", "new", "colleague.key")
	m.run(0, "contact", "add", "RACER", "colleague.key", "--key", "me.key")
	for step, raced := 0, true; raced; step++ {
		record := fmt.Sprintf("100.72.0.%d", step)
		var mu sync.Mutex
		left := step
		raced = false
		// The colleague's change is saved just before the command's nth request, up to its submission.
		front := m.front(func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
			mu.Lock()
			if left == 0 {
				raced = m.command("record", "create", record, "descr=theirs", "--key", "colleague.key", "--memory", "colleague", "--replica", c.Replicas[0].URL).Run() == nil
			}
			if left--; r.URL.Path == api.PathSubmit {
				left = -1
			}
			mu.Unlock()
			replica.ServeHTTP(w, r)
		})
		m.run(0, "lookup", record, "--replica", c.Replicas[0].URL)
		out, err := m.command("record", "create", record, "netname=MINE", "--key", "me.key", "--replica", front).CombinedOutput()
		mu.Lock()
		if raced && err == nil {
			t.Errorf("a record that was saved before request %d is wiped:\n%s", step, out)
		}
		mu.Unlock()
	}
}
