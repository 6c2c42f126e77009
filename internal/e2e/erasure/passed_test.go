package erasure

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestTrusteesPassAMembersErasureOnToEveryMirror(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	_, key, doc := s.Person(s.Client())
	keyFile, file := filepath.Join(t.TempDir(), "member.key"), filepath.Join(t.TempDir(), "erasures")
	s.Check(sig.WriteKeyFile(keyFile, key))
	run := func(args ...string) (string, int) { return s.Text(append(args, "--trust", s.Trust)...) }
	holds := func(m *cluster.Node) bool {
		pack, _ := os.ReadFile(filepath.Join(archive.DocumentDir(m.Dir), document.PackName(0))) // An empty pack may be removed.
		return bytes.Contains(pack, []byte(site.PersonalData))
	}
	for _, m := range s.Mirrors {
		within(t, m.Name+" has the data", func() bool { return holds(m) })
	}
	if text, status := run("document", "erase", "ACME", fmt.Sprint(doc.Index), "--key", keyFile); status != 0 || !strings.Contains(text, "Copies remain at the mirrors") {
		t.Fatalf("the member is told: %s", text)
	}
	within(t, "every mirror lists the erasure", func() bool {
		text, status := run("erasures", "draft", "--out", file)
		return status == 0 && strings.Count(text, ": 1.\n") == len(s.Mirrors)
	})
	s.JSON(0, "erasures", "draft", "--out", file, "--trust", s.Trust) // Nobody has signed it yet.
	s.JSON(1, "erasures", "sign", file, "--key", keyFile, "--trust", s.Trust)
	for _, trustee := range s.Keys.Trustees[:3] {
		s.JSON(1, "erasures", "send", file, "--trust", s.Trust)
		s.JSON(1, "erasures", "sign", file, "--key", trustee, "--trust", s.Trust) // Nobody says yes.
		s.JSON(0, "erasures", "sign", file, "--key", trustee, "--trust", s.Trust, "--yes")
	}
	for _, args := range [][]string{{"erasures", "draft", "--out", file}, {"lookup", "ACME", "--save", file}} {
		if text, status := run(args...); status != 1 || !strings.Contains(text, "may hold signatures") {
			t.Fatalf("%s took the place of the signed file, with status %d: %s", args[0], status, text)
		}
	}
	down := s.Mirrors[0]
	s.Check(s.Stop(down))
	if text, status := run("erasures", "send", file); status != command.UnfinishedStatus || !strings.Contains(text, "may remain at "+down.Name) || !holds(down) {
		t.Fatalf("with a mirror down, status %d: %s", status, text)
	}
	s.Check(s.Start(t.Context(), down))
	within(t, "the last mirror takes it", func() bool { _, status := run("erasures", "send", file); return status == 0 })
	for _, m := range s.Mirrors {
		if holds(m) {
			t.Errorf("%s still has the data", m.Name)
		}
	}
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", t.TempDir(), "--document-key", s.Keys.Trustees[0])
}
