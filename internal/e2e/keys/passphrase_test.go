package keys

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/creack/pty"

	"meridian.example/cadastre/internal/e2e/site"
)

// atTerminal runs cadastre, and types an answer at each prompt.
func (p *person) atTerminal(status int, args []string, answers ...string) string {
	p.Helper()
	return p.converse(p.command(site.Program, args...), status, answers...)
}

func (p *person) converse(cmd *exec.Cmd, status int, answers ...string) string {
	p.Helper()
	terminal := site.Must(pty.Start(cmd))
	defer terminal.Close()
	screen, shown := bufio.NewReader(terminal), ""
	for _, answer := range answers {
		shown += site.Must(screen.ReadString(':'))
		site.Must(fmt.Fprint(terminal, answer, "\r"))
	}
	rest, _ := io.ReadAll(screen) // which fails once the program has gone
	_ = cmd.Wait()
	if shown += string(rest); cmd.ProcessState.ExitCode() != status || strings.Contains(shown, "sésame") {
		p.Fatalf("%v: status %d, want %d and no echo:\n%s", cmd.Args, cmd.ProcessState.ExitCode(), status, shown)
	}
	return shown
}

func (p *person) isPlain(name string) bool {
	return bytes.Contains(site.Must(os.ReadFile(filepath.Join(p.dir, name))), []byte("seed "))
}

func TestOnlyAPersonIsOfferedAPassphrase(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	p.run(0, "", site.Program, "key", "new", "script")
	p.atTerminal(0, []string{"key", "new", "flag", "--plain"})
	p.atTerminal(0, []string{"key", "new", "empty"}, "")
	p.atTerminal(1, []string{"key", "new", "locked"}, "open sésame", "mistyped")
	p.atTerminal(1, []string{"key", "new", "locked"}, "\x03")
	shown := p.atTerminal(0, []string{"key", "new", "locked"}, "open sésame", "open sésame")
	if !p.isPlain("script") || !p.isPlain("flag") || !p.isPlain("empty") || p.isPlain("locked") {
		t.Error("the wrong files are plain")
	}
	if public := p.run(0, "", site.Program, "key", "show", "locked"); len(public) != 64 || !strings.Contains(shown, public) {
		t.Errorf("it shows %q, after:\n%s", public, shown)
	}
	p.run(0, "ssh-ed25519", "ssh-keygen", "-y", "-P", "open sésame", "-f", "locked")
	p.atTerminal(1, []string{"key", "new", "locked"})
}

func TestProtectingAKeyKeepsIt(t *testing.T) {
	t.Parallel()
	s, p := site.FoundSmall(t), newPerson(t)
	public := p.run(0, "", site.Program, "key", "show", p.write("key", site.Must(os.ReadFile(s.Keys.Operator))))
	protect := []string{"key", "protect", "key"}
	p.atTerminal(1, protect, "")
	p.atTerminal(0, protect, "first sésame", "first sésame")
	p.atTerminal(1, protect, "wrong", "", "wrong again")
	p.atTerminal(0, protect, "wrong", "first sésame", "second sésame", "second sésame")
	p.run(0, "", "ssh-keygen", "-p", "-P", "second sésame", "-N", "third sésame", "-f", "key")
	p.run(0, public, site.Program, "key", "show", "key")

	backup := []string{"backup", "--trust", s.Trust, "--key", "key", "--from", s.Replicas[0].URL, "--to", "backup"}
	p.run(1, "there is no terminal", site.Program, backup...)
	p.env = append(p.env, "CADASTRE_PASSPHRASE_FILE="+p.write("passphrase", []byte("second sésame\n")))
	p.run(1, "the passphrase is wrong", site.Program, backup...)
	p.write("passphrase", []byte("\ufeffthird sésame\r\n"))
	p.run(0, "", site.Program, backup...)
	p.run(1, "private key", site.Program, "lookup", "meta:", "--trust", s.Trust, "--save", "key")
}

func TestAPersonIsAskedForAPassphraseWhereverThePublicKeyGoes(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	for name, script := range map[string]string{
		"file": `"$0" key new file > file.pub`, "variable": `KEY=$("$0" key new variable)`,
		"both": `"$0" key new both > both.pub 2>&1`, "loop": `"$0" key new loop < /dev/null`,
	} {
		if p.converse(p.command("sh", "-c", script, site.Program), 0, "open sésame", "open sésame"); p.isPlain(name) {
			t.Errorf("%s writes a plain key", script)
		}
	}
}

func TestNoKeyIsWrittenPlainInSilence(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	p.run(0, `"script" has no passphrase`, site.Program, "key", "new", "script")
	p.run(0, `"flag" has no passphrase`, site.Program, "key", "new", "flag", "--plain")
	if public := site.Must(p.command(site.Program, "key", "new", "piped").Output()); len(public) != 65 {
		t.Errorf("a script reads %q", public)
	}
}

func TestAKeyUnderAnotherCipherIsRefusedWithAWayOn(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	p.env = append(p.env, "CADASTRE_PASSPHRASE_FILE="+p.write("passphrase", []byte("open sésame\n")))
	for _, cipher := range []string{"aes256-gcm@openssh.com", "chacha20-poly1305@openssh.com", "aes128-ctr"} {
		p.run(0, "", "ssh-keygen", "-t", "ed25519", "-N", "open sésame", "-Z", cipher, "-f", cipher)
		p.run(1, "ssh-keygen -p -Z aes256-ctr", site.Program, "key", "protect", cipher)
		p.run(0, "", "ssh-keygen", "-p", "-Z", "aes256-ctr", "-P", "open sésame", "-N", "open sésame", "-f", cipher)
		p.run(0, "", site.Program, "key", "protect", cipher)
	}
}

func TestNoKeyIsLockedUnderLessThanWasTyped(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	for name, typed := range map[string]string{"latin": "caf\xe9 cr\xe8me", "tab": "caf\tcrme", "cyrillic": "\xd0\xc1\xd2\xcf\xcc\xd8"} {
		p.atTerminal(0, []string{"key", "new", name}, "slip\x15"+typed+"é\x7f", typed)
		if p.run(0, "ssh-ed25519", "ssh-keygen", "-y", "-P", typed, "-f", name); p.isPlain(name) {
			t.Errorf("%q writes a plain key", typed)
		}
	}
	// Earlier releases locked such a key under the letters that the prompt kept.
	p.atTerminal(0, []string{"key", "new", "locked"}, "caf crme", "caf crme")
	p.atTerminal(0, []string{"key", "protect", "locked"}, "caf\xe9 cr\xe8me", "open sésame", "open sésame")
}
