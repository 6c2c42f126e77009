package wine

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"golang.org/x/term"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

// The programs are built in the product's module.
func TestMain(m *testing.M) {
	if err := os.Chdir("../.."); err != nil {
		panic(err)
	}
	site.Main(m)
}

// hung only ends a test that would never end.
const hung = 10 * time.Minute

// A windows is a Wine prefix of the test's own, with no display.
type windows struct {
	env []string
	// built has the programs, and drive is C:.
	built, drive string
}

func startWindows(t *testing.T) *windows {
	for _, tool := range []string{"wine", "wineserver", "ld"} {
		if _, err := exec.LookPath(tool); err != nil {
			testenv.Lacks(t, "%v", err)
		}
	}
	if exists("/usr/lib/wine/wine64") && !exists("/usr/lib/wine/wine64-preloader") {
		testenv.Lacks(t, "without Debian's wine64-preloader, Linux now and then puts a heap at addresses that Wine needs")
	}
	dir := t.TempDir()
	prefix := filepath.Join(dir, "prefix")
	if err := os.Mkdir(prefix, 0o700); err != nil {
		t.Fatal(err)
	}
	w := &windows{built: dir, drive: filepath.Join(prefix, "drive_c"), env: []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "TMPDIR=" + dir, "LC_ALL=C.UTF-8", "WINEPREFIX=" + prefix, "WINEDEBUG=-all",
		// Wine would otherwise offer to download .NET and a browser, add menus to a desktop, and look for devices.
		"WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe,winebus.sys,wineusb.sys=", "DBUS_SYSTEM_BUS_ADDRESS=disabled:",
	}}
	// The server outlasts each command, and in the end even a test that was killed does not leave it.
	w.prepare(t, w.env, "wineserver", "-p1200")
	t.Cleanup(func() {
		w.prepare(t, w.env, "wineserver", "-k")
		w.prepare(t, w.env, "wineserver", "-w")
	})
	w.prepare(t, w.env, "wine", "wineboot")
	random := filepath.Join(w.drive, "windows", "system32", "bcryptprimitives.dll")
	if !exists(random) {
		w.prepare(t, w.env, "ld", "-m", "i386pep", "--shared", "--entry=0", "-o", random, "interop/wine/testdata/bcryptprimitives.def")
	}
	w.goTool(t, "build", "./cmd/cadastre")
	w.goTool(t, "build", "./interop/wine/testdata/launch.go")
	return w
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// A command has not been started yet. If it is Windows', status names the file that will hold its exit status.
type command struct {
	*exec.Cmd
	status string
}

func (w *windows) command(t *testing.T, program string, args ...string) command {
	status := filepath.Join(w.built, "status-"+rand.Text())
	cmd := exec.CommandContext(t.Context(), "wine", append([]string{filepath.Join(w.built, "launch.exe"), "Z:" + status, "Z:" + filepath.Join(w.built, program)}, args...)...)
	cmd.Env, cmd.SysProcAttr = w.env, &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return command{cmd, status}
}

// goTool compiles for Windows.
func (w *windows) goTool(t *testing.T, verb string, args ...string) {
	t.Helper()
	w.prepare(t, append(os.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0"), "go", append([]string{verb, "-buildvcs=false", "-o", w.built + "/"}, args...)...)
}

// prepare runs a tool to its end. Its output goes to a file, since Wine's services would keep a pipe open.
func (w *windows) prepare(t *testing.T, env []string, tool string, args ...string) {
	t.Helper()
	output := site.Must(os.CreateTemp(w.built, "output-"))
	defer output.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 3*hung)
	defer cancel()
	cmd := exec.CommandContext(ctx, tool, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, output, output
	// Wine may kill a program that has done its work: see testdata/launch.go. If it had not, the next step fails.
	if err := cmd.Run(); err != nil && (tool != "wine" || ctx.Err() != nil) {
		t.Fatalf("%s %v: %v\n%s", tool, args, err, site.Must(os.ReadFile(output.Name())))
	}
}

// A laptop is someone's folder on C:, which begins with only the trust file, as Notepad would save it.
type laptop struct {
	*site.Site
	windows *windows
	dir     string
	env     []string
}

func (w *windows) laptop(s *site.Site, owner string) *laptop {
	l := &laptop{Site: s, windows: w, dir: site.Must(os.MkdirTemp(w.drive, "Zoë the "+owner))}
	l.env = append(slices.Clip(w.env), "CADASTRE_TRUST=trust")
	l.write("trust", "\ufeff"+strings.ReplaceAll(string(site.Must(os.ReadFile(s.Trust))), "\n", "\r\n"))
	return l
}

func (l *laptop) path(name string) string { return filepath.Join(l.dir, name) }

func (l *laptop) write(name, text string) { l.Check(os.WriteFile(l.path(name), []byte(text), 0o600)) }

func (l *laptop) command(args ...string) command {
	cmd := l.windows.command(l.T, "cadastre.exe", args...)
	cmd.Dir, cmd.Env = l.dir, l.env
	return cmd
}

// run fails unless the command exits with this status, and returns all that it printed.
func (l *laptop) run(status int, args ...string) string {
	l.Helper()
	return start(l.T, l.command(args...)).exits(status)
}

// A program is a running command, which a person reads and answers.
type program struct {
	t     *testing.T
	cmd   command
	input io.Writer
	enter string
	ended chan struct{}

	mu     sync.Mutex
	output []byte
	// read is how much of the output await has gone through.
	read int
}

func newProgram(t *testing.T, cmd command, enter string) *program {
	p := &program{t: t, cmd: cmd, enter: enter, ended: make(chan struct{})}
	t.Cleanup(func() {
		if cmd.Process == nil {
			return
		}
		if <-p.ended; t.Failed() { // the end of the test has killed it
			t.Logf("%v printed:\n%s", cmd.Args[1:], p.text())
		}
	})
	return p
}

func start(t *testing.T, cmd command) *program {
	p := newProgram(t, cmd, "\r\n")
	cmd.Stdout, cmd.Stderr, p.input = p, p, site.Must(cmd.StdinPipe())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = cmd.Wait() // exits reads the status
		close(p.ended)
	}()
	return p
}

// startAtConsole gives the command a terminal, of which Wine makes a console.
func startAtConsole(t *testing.T, cmd command) *program {
	p := newProgram(t, cmd, "\r")
	terminal, device, err := pty.Open()
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	// Wine turns Linux's own echo off only at the first read, and a quick answer comes before that.
	site.Must(term.MakeRaw(int(device.Fd())))
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Setctty = device, device, device, true
	if err := errors.Join(pty.Setsize(terminal, &pty.Winsize{Rows: 500, Cols: 500}), cmd.Start()); err != nil {
		t.Fatal(err)
	}
	p.input = terminal
	go func() {
		_, _ = io.Copy(p, terminal) // which fails once the program has gone
		_, _ = cmd.Wait(), terminal.Close()
		close(p.ended)
	}()
	return p
}

func (p *program) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.output = append(p.output, b...)
	return len(b), nil
}

func (p *program) text() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return string(p.output)
}

// await reads on until the pattern matches. It returns the pattern's last group, or else all that it read.
func (p *program) await(pattern string) string {
	p.t.Helper()
	wanted, limit := regexp.MustCompile(pattern), time.After(hung)
	for hasEnded := false; ; {
		unread := p.text()[p.read:]
		if at := wanted.FindStringSubmatchIndex(unread); at != nil {
			if p.read += at[1]; len(at) > 2 {
				return unread[at[len(at)-2]:at[len(at)-1]]
			}
			return unread[:at[1]]
		}
		if hasEnded {
			p.t.Fatalf("%v has ended, and never printed %q", p.cmd.Args[1:], pattern)
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-p.ended:
			hasEnded = true
		case <-limit:
			p.t.Fatalf("%v does not print %q", p.cmd.Args[1:], pattern)
		}
	}
}

func (p *program) press(keys string) {
	p.t.Helper()
	if _, err := io.WriteString(p.input, keys); err != nil {
		p.t.Fatal(err)
	}
}

func (p *program) answer(question, line string) {
	p.t.Helper()
	p.await(question)
	p.press(line + p.enter)
}

func (p *program) kill() {
	_ = p.cmd.Cancel()
	<-p.ended
}

// exits waits for the end, and returns all that was printed.
func (p *program) exits(status int) string {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(hung):
		p.t.Fatalf("%v does not end", p.cmd.Args[1:])
	}
	got := strconv.Itoa(p.cmd.ProcessState.ExitCode())
	if p.cmd.status != "" {
		written, _ := os.ReadFile(p.cmd.status) // none is no status
		got = string(written)
	}
	if got != strconv.Itoa(status) {
		p.t.Fatalf("%v: status %q, want %d", p.cmd.Args[1:], got, status)
	}
	return p.text()
}
