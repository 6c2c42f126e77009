package wine

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestWindows(t *testing.T) {
	w := startWindows(t)
	for name, scene := range map[string]func(*site.Site){
		"a member edits and watches":       w.member,
		"trustees sit, and attend a theft": w.trustees,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scene(site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3, Mirrors: 3}))
		})
	}
	t.Run("open files are replaced, removed and locked", func(t *testing.T) {
		t.Parallel()
		w.unitTests(t, "internal/base/durable", "^TestOpenFile")
	})
	t.Run("a crash is no refusal", func(t *testing.T) {
		t.Parallel()
		w.unitTests(t, "internal/base/crash", "^TestWindows")
	})
	t.Run("an agent is asked through a pipe", func(t *testing.T) {
		t.Parallel()
		w.unitTests(t, "internal/crypto/keyfile", "^TestWindows")
	})
}

// unitTests runs some of a package's own tests.
func (w *windows) unitTests(t *testing.T, pkg, pattern string) {
	w.goTool(t, "test", "-c", "-vet=off", "./"+pkg)
	cmd := w.command(t, path.Base(pkg)+".test.exe", "-test.v", "-test.run="+pattern)
	if output := start(t, cmd).exits(0); !strings.Contains(output, "--- PASS") {
		t.Errorf("no test ran:\n%s", output)
	}
}

func (w *windows) member(s *site.Site) {
	l, c := w.laptop(s, "member"), s.Client()
	const passphrase = "grüße 7"
	making := startAtConsole(s.T, l.command("key", "new", "me.key"))
	making.answer(`none\):`, passphrase)
	making.answer(`again:`, passphrase)
	s.Expect(making.exits(0), "[0-9a-f]{64}", "!grüße")
	s.Expect(l.run(1, "key", "new", "ME.KEY", "--plain"), "a key is never replaced")

	// What was typed at the console is what a file gives.
	l.write("passphrase", passphrase+"\r\n")
	l.env = append(l.env, keyfile.PassphraseVariable+"=passphrase")
	l.run(0, "enrol", "ALICE", "name=Zoë's Networks", "--key", "me.key", "--out", "enrol.change")
	s.JSON(0, "change", "submit", l.path("enrol.change"), "--trust", s.Trust, "--key", s.Keys.Registrars[0])
	site.Must(c.Do(s.Context(), &entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, site.Keys{s.Registrar()}))
	s.JSON(0, "transfer", "100.64.0.0/16", "--from", "pool", "--to", "ALICE", "--trust", s.Trust, "--key", s.Keys.Registrars[0], "--out", l.path("block.change"))
	l.run(0, "change", "sign", "block.change", "--key", "me.key", "--yes")
	s.JSON(0, "change", "submit", l.path("block.change"), "--trust", s.Trust)

	watch := []string{"watch", "ALICE", "--from", "0", "--state", "watch"}
	watching := start(s.T, l.command(watch...))
	watching.await("100.64.0.0/16")
	s.Expect(l.run(1, watch...), "another process is using that directory")

	// These share their memory with each other, and with the watch.
	var edits []*program
	for i := range 4 {
		edits = append(edits, start(s.T, l.command("record", "create", fmt.Sprintf("100.64.%d.0/24", i), fmt.Sprint("netname=NET-", i), "--key", "me.key", "--receipt", fmt.Sprint("receipt-", i))))
	}
	for i, edit := range edits {
		edit.exits(0)
		s.Expect(l.run(0, "lookup", fmt.Sprintf("100.64.%d.1", i)), fmt.Sprint("NET-", i), "Zoë's Networks")
		l.run(0, "verify", fmt.Sprint("receipt-", i))
	}
	l.run(0, "record", "edit", "100.64.0.0/24", "netname=BISTRO", "--key", "me.key")
	s.Expect(l.run(0, "lookup", "100.64.0.1"), "BISTRO")
	watching.kill()

	wide := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for _, name := range []string{"trust", "receipt-0", "me.key", "passphrase"} {
		l.write(name+".wide", site.Must(wide.String(string(site.Must(os.ReadFile(l.path(name)))))))
	}
	l.env = append(l.env, keyfile.PassphraseVariable+"=passphrase.wide")
	for _, args := range [][]string{
		{"lookup", "100.64.0.1", "--trust", "trust.wide"}, {"verify", "receipt-0.wide"}, {"key", "show", "me.key.wide"},
	} {
		s.Expect(l.run(1, args...), "UTF-16, as Windows PowerShell")
	}
	l.run(0, "key", "new", "other.key")
	l.env = append(l.env, keyfile.PassphraseVariable+"=passphrase")
	l.run(0, "key", "protect", "other.key") // which its words open
	s.Expect(l.run(1, "witness", "--dir", "data"), "witness runs only on Linux")
}

func (w *windows) trustees(s *site.Site) {
	c := s.Client()
	site.Must(c.Do(s.Context(), &entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, site.Keys{s.Registrar()}))
	alice, key := s.Enrol(c, "ALICE")
	shell, shellKey := s.Enrol(c, "SHELL")
	s.Allocate(c, alice, key, "100.64.0.0/16")

	mine := []string{"--trust", "trust", "--key", "mine.key", "--dir", `my work\cadastre`}
	var laptops []*laptop
	for _, key := range s.Keys.Trustees[:3] {
		l := w.laptop(s, "trustee")
		l.write("mine.key", string(site.Must(os.ReadFile(key))))
		l.env = append(l.env, "CADASTRE_MEMORY=memory")
		sitting := start(s.T, l.command(append([]string{"trustee", "vouch"}, mine...)...))
		sitting.answer("Type yes to sign", "yes")
		sitting.exits(0)
		laptops = append(laptops, l)
	}
	s.Expect(laptops[0].run(0, "bases", "--trust", "trust"), "VOUCHED")

	sale := site.Must(c.Do(s.Context(), &entry.Transfer{From: alice, To: shell, Range: site.Block("100.64.1.0/24")}, site.Keys{key, shellKey, s.Registrar()}))
	s.Enrol(c, "LATER") // by which the mirrors have the whole note of the sale
	ruling, commander := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, key.Public(), sale.Index)), s.TempDir()
	recovering := start(s.T, command{Cmd: s.Command("recover", "--trust", s.Trust, "--dir", s.AuditDir, "--document-key", s.Keys.Operator, "--new-keys", filepath.Join(commander, "keys"),
		"--wait", "--ruling", ruling, "--member-key", "ALICE="+sig.GenerateKey().Public().String())})

	attend := append([]string{"trustee", "attend"}, mine...)
	attending := []*program{
		start(s.T, laptops[0].command(attend...)), start(s.T, laptops[1].command(attend...)), startAtConsole(s.T, laptops[2].command(attend...)),
	}
	s.Expect(attending[0].await("Victims.*\n.*\n"), "The last sitting vouched", `"ALICE": 1 change undone; gets back 256 IPv4`)
	// A kill frees the locks, and loses nothing.
	attending[1].await(`fence\?`)
	attending[1].kill()
	attending[1] = start(s.T, laptops[1].command(attend...))
	for _, question := range []string{`fence\?`, `record\?`} {
		attending[0].answer(question, "yes")
		attending[1].answer(question, "yes")
		attending[2].answer(question, "yex\x7fs")
	}
	recovering.exits(0)
	for _, a := range attending {
		a.exits(0)
	}
	s.Expect(attending[0].text(), "RECOMPUTED on this machine from entry", "Epoch 2 is open")
	laptops[0].write("certificate", string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "certificate")))))
	laptops[0].run(0, "verify", "certificate")
}
