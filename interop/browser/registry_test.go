package browser

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/web/webtest"
)

// scratch has the program, and the shared registry.
var scratch string

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "browser"); err != nil {
		panic(err)
	}
	code := m.Run()
	if err := errors.Join(stopShared(), os.RemoveAll(scratch)); err != nil {
		panic(err)
	}
	os.Exit(code)
}

var program = sync.OnceValues(func() (string, error) { return webtest.Build(context.Background(), scratch) })

// A registry is a cluster of real processes, and `cadastre web` beside it.
type registry struct {
	*cluster.Cluster
	program string
	page    string // its URL, at localhost, since an IP address can have no passkeys
	web     *exec.Cmd
}

var (
	stopShared  = func() error { return nil }
	startShared = sync.OnceValues(func() (*registry, error) {
		r, err := startRegistry(cluster.Options{Dir: filepath.Join(scratch, "shared"), Custodian: true})
		if err == nil {
			stopShared = r.stop
		}
		return r, err
	})
)

// shared runs the test beside others, on the one registry that none of them harms. Each test has sample holders of its own.
func shared(t *testing.T) *registry {
	t.Helper()
	testenv.Slow(t)
	t.Parallel()
	r, err := startShared()
	must(t, err)
	return r
}

// ownRegistry runs the test beside others, on a registry that it may stop, fence or rob.
func ownRegistry(t *testing.T, o cluster.Options) *registry {
	t.Helper()
	testenv.Slow(t)
	t.Parallel()
	o.Dir = t.TempDir()
	r, err := startRegistry(o)
	must(t, err)
	t.Cleanup(func() { must(t, r.stop()) })
	return r
}

func startRegistry(o cluster.Options) (r *registry, err error) {
	if o.Binary, err = program(); err != nil {
		return nil, err
	}
	if o.Replicas == 0 {
		o.Replicas = 1
	}
	if o.Witnesses == 0 {
		o.Witnesses = 8
	}
	r = &registry{program: o.Binary}
	if r.Cluster, err = cluster.Up(context.Background(), o); err != nil {
		return nil, err
	}
	if r.web, r.page, err = servePage(r.program, r.Trust); err != nil {
		return nil, errors.Join(err, r.Down())
	}
	return r, nil
}

func (r *registry) stop() error {
	stopPage(r.web)
	return r.Down()
}

// servePage starts `cadastre web`, and returns the page's URL.
func servePage(program, trust string) (*exec.Cmd, string, error) {
	web := exec.Command(program, "web", "--trust", trust, "--listen", "127.0.0.1:0")
	out, err := web.StdoutPipe()
	if err != nil {
		return nil, "", err
	}
	var complaints bytes.Buffer
	web.Stderr = &complaints
	if err := web.Start(); err != nil {
		return nil, "", err
	}
	port := regexp.MustCompile(`http://[^:]+:(\d+)`)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if found := port.FindStringSubmatch(lines.Text()); found != nil {
			return web, "http://localhost:" + found[1] + "/", nil
		}
	}
	err = web.Wait()
	return nil, "", fmt.Errorf("cadastre web printed no address (%w): %s", err, &complaints)
}

func stopPage(web *exec.Cmd) {
	_ = web.Process.Kill()
	_ = web.Wait()
}

// visit opens the page in a new browser.
func (r *registry) visit(t *testing.T, address string) *tab {
	t.Helper()
	return newBrowser(t, r.page).open(address)
}

// cadastre runs a command with an empty memory, and returns what it prints.
func (r *registry) cadastre(t *testing.T, arguments ...string) string {
	t.Helper()
	// A change waits for the witnesses, however busy the machine is.
	if slices.Contains(arguments, "--key") && arguments[0] != "trustee" && !slices.Contains(arguments, "--timeout") {
		arguments = append(arguments, "--timeout", patience.String())
	}
	cmd := exec.CommandContext(t.Context(), r.program, arguments...)
	cmd.Env = append(os.Environ(), "CADASTRE_TRUST="+r.Trust, "CADASTRE_MEMORY="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("cadastre %s: %v\n%s", strings.Join(arguments, " "), err, out)
	}
	return string(out)
}

// A member has a key file with every role for its holder.
type member struct{ handle, file, key string }

// member has a new key claim an imported holder, or the trustees bind it where there is no custodian.
func (r *registry) member(t *testing.T, handle string) member {
	t.Helper()
	file, key, err := r.NewKey(handle)
	must(t, err)
	m := member{handle, file, key.Public().String()}
	if r.Keys.Custodian == "" {
		r.cadastre(t, append([]string{"holder", "bind", handle + "=" + m.key}, keyFlags(r.Keys.Trustees...)...)...)
		return m
	}
	claim := filepath.Join(t.TempDir(), "claim")
	r.cadastre(t, "holder", "claim", handle, "--key", file, "--out", claim)
	r.cadastre(t, append([]string{"custodian", "submit", claim, "--key", r.Keys.Custodian}, keyFlags(r.Keys.Registrars...)...)...)
	return m
}

func keyFlags(files ...string) (flags []string) {
	for _, file := range files {
		flags = append(flags, "--key", file)
	}
	return flags
}

// openKeyFile opens a key on the screen "My key".
func (b *tab) openKeyFile(file string) {
	b.t.Helper()
	b.menu("My key")
	b.choose("Choose a key file", file)
	b.sees("Your key is open")
}

// at opens a member's key and holder in a new browser, which then shows "My holder".
func (r *registry) at(t *testing.T, m member) *tab {
	t.Helper()
	b := r.visit(t, "")
	b.openKeyFile(m.file)
	b.menu("My holder")
	b.fill("Handle", m.handle)
	b.press("Continue")
	b.sees("Your key", "Contacts")
	return b
}
