package rulings

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

func TestOneMembersDisputeLeadsToTheOtherVictimAndToARuling(t *testing.T) {
	s := site.FoundSmall(t)
	says := func(status int, args []string, words ...string) string {
		t.Helper()
		out, got := s.Text(args...)
		if got != status || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(out, w) }) {
			t.Fatalf("%v exits %d, want %d and %q:\n%s", args, got, status, words, out)
		}
		return out
	}
	c := s.Client()
	site.Must(c.Do(t.Context(), &entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, site.Keys{s.Registrar()}))
	shell, shellKey := s.Enrol(c, "SHELL")
	work, answers := t.TempDir(), t.TempDir()
	alice, bob := rob(s, "ALICE", "100.64", shell, shellKey), rob(s, "BOB", "100.65", shell, shellKey)
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	file := filepath.Join(work, "ruling.json")
	explain := func(args ...string) []string { return append([]string{"explain", "--dir", s.AuditDir}, args...) }
	rule := func(args ...string) []string {
		return append([]string{"rule", "--dir", s.AuditDir, "--ruling", file}, args...)
	}
	dispute := func(v victim, args ...string) []string {
		return append([]string{"dispute", "--trust", s.Trust, "--key", v.keyFile, "--out", filepath.Join(answers, v.id.Short())}, args...)
	}

	says(0, explain("leads:"), "Nothing points at a holder")
	says(0, explain(alice.sale), `STANDS: transfer 100.64.1.0/24 from "ALICE" to "SHELL"`, `(a key of "ALICE")`, "(the registrar's key)")
	says(0, explain("holder:SHELL"), "512 IPv4 addresses in 2 holdings", "entry "+bob.sale+" gave it 100.65.1.0/24", "leads: --holder")
	says(0, []string{"watch", "ALICE", "--trust", s.Trust, "--from", "0", "--once"}, "entry "+alice.sale+": transfer")
	says(1, dispute(alice, "ALICE", "--not-mine", bob.sale), "no change in this holder's name")
	says(1, dispute(alice, "ALICE"), "names no entry")
	says(0, dispute(alice, "ALICE", "--not-mine", alice.sale, "--stolen", alice.keyFile+"@"+alice.sale), "NOT MINE  entry "+alice.sale+": transfer 100.64.1.0/24")
	says(6, rule(answers), "0 stolen keys", "1 held back", `ask "SHELL" too`, "Next, ask 1 holder")
	says(0, rule("--accept", filepath.Join(answers, alice.id.Short())), "1 stolen key and 0 changes voided", "undoes 1 change that stood", "STILL STANDING: 1 transfer of 256", `"BOB": entry `+bob.sale)

	bobs := filepath.Join(answers, bob.id.Short())
	says(0, dispute(bob, "BOB", "--mine", bob.sale))
	questions := filepath.Join(s.TempDir(), "questions.txt")
	says(0, explain("leads:", "--disputes", answers, "--questions", questions), "STILL STANDING", "1 held back", "--questions "+questions+" ANSWERS")
	says(0, explain("leads:", "--disputes", answers, "--accept", bobs), "No unconfirmed transfer to a suspect stands")
	s.Check(os.Remove(bobs))

	s.StopReplicas()
	says(0, dispute(bob, bob.id.String(), "--offline", "--not-mine", bob.sale, "--note", "forced"))
	s.Check(os.WriteFile(filepath.Join(answers, "letter\x1b[2J"), []byte("Dear operations"), 0o644))
	if out := says(6, rule(answers, "--accept", bobs), "2 taken, 0 held back and 1 refused", "It gives back 256 IPv4", "nobody to ask", `it writes: "forced"`); strings.Contains(out, "\x1b") {
		t.Errorf("a file's name steers the terminal: %q", out)
	}

	// A ruling that is thrown away leaves nothing behind in the next.
	s.Check(os.Remove(file))
	list := filepath.Join(work, "keys")
	s.Check(os.WriteFile(list, fmt.Appendf(nil, "\ufeffkey:%.8s@%s\r\n%s@%s\r\n", alice.key, alice.sale, bob.key, bob.sale), 0o644))
	for words, flags := range map[string][]string{
		"lacks its entry": {"--stolen", "ALICE"}, "no change at entry 0": {"--void", "0"}, "does not have": {"--except", bob.key + "@" + bob.sale},
		"signed no change there": {"--stolen", "@" + list, "--except", alice.key + "@" + bob.sale},
	} {
		says(1, rule(flags...), words)
	}
	if _, err := os.Stat(file); err == nil {
		t.Error("a ruling was written by a command that failed")
	}
	says(0, rule("--stolen", "@"+list, "--except", bob.key+"@"+bob.sale), "2 stolen keys", "undoes 1 change that stood")
	if out := says(0, rule("--void", alice.sale+","+bob.sale), "2 changes voided by name"); strings.Count(out, "  head: ") != 1 {
		t.Errorf("two voids took more audits than one:\n%s", out)
	}
}

// A victim is a holder whose only key sold a /24.
type victim struct {
	id                 entry.HolderID
	key, keyFile, sale string
}

func rob(s *site.Site, handle, net string, thief entry.HolderID, thiefsKey *sig.PrivateKey) victim {
	c := s.Client()
	id, key := s.Enrol(c, handle)
	s.Allocate(c, id, key, net+".0.0/16")
	sale := site.Must(c.Do(s.Context(), &entry.Transfer{From: id, To: thief, Range: site.Block(net + ".1.0/24")}, site.Keys{key, thiefsKey, s.Registrar()}))
	v := victim{id, key.Public().String(), filepath.Join(s.TempDir(), "key"), fmt.Sprint(sale.Index)}
	s.Check(sig.WriteKeyFile(v.keyFile, key))
	return v
}
