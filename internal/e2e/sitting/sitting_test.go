package sitting

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestMain(m *testing.M) { site.Main(m) }

// A theft is a registry in which the stolen key of ALICE sold a /24 to SHELL, who sold half of it to BUYER.
type theft struct {
	*site.Site
	alice         entry.HolderID
	key, shellKey *sig.PrivateKey
	// since is just before the sale, and well after all that ALICE did herself.
	since time.Time
	sale  uint64
	// genuine is an edit that ALICE made after the sale.
	genuine uint64
}

func newTheft(t *testing.T) *theft {
	s := &theft{Site: site.FoundSmall(t)}
	c := s.Client()
	site.Must(c.Do(s.Context(), &entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, site.Keys{s.Registrar()}))
	s.alice, s.key = s.Enrol(c, "ALICE")
	shell, shellKey := s.Enrol(c, "SHELL")
	s.shellKey = shellKey
	buyer, buyerKey := s.Enrol(c, "BUYER")
	s.Allocate(c, s.alice, s.key, "100.64.0.0/16")
	time.Sleep(2 * time.Second) // witnesses' times are whole seconds
	s.since = time.Now()
	s.sale = site.Must(c.Do(s.Context(), &entry.Transfer{From: s.alice, To: shell, Range: site.Block("100.64.1.0/24")}, site.Keys{s.key, shellKey, s.Registrar()})).Index
	site.Must(c.Do(s.Context(), &entry.Transfer{From: shell, To: buyer, Range: site.Block("100.64.1.0/25")}, site.Keys{shellKey, buyerKey, s.Registrar()}))
	edit := &entry.SetFields{Holder: s.alice, Fields: entry.NewFields(map[string]string{"descr": "Alice Ltd"})}
	s.genuine = site.Must(c.Do(s.Context(), edit, site.Keys{s.key})).Index
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	return s
}

func (s *theft) says(status int, args []string, words ...string) string {
	s.Helper()
	out, got := s.Text(args...)
	if got != status || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(out, w) }) {
		s.Fatalf("%v: status %d, want %d and %q\n%s", args, got, status, words, out)
	}
	return out
}

func (s *theft) explain(args ...string) []string {
	return append([]string{"explain", "--dir", s.AuditDir}, args...)
}

// rule drafts the ruling: the key is stolen since the sale, but for the genuine edit.
func (s *theft) rule() string {
	ruling := filepath.Join(s.TempDir(), "ruling.json")
	s.says(0, s.explain("key:"+s.key.Public().String(), "--since", s.since.Format(time.RFC3339), "--rule", "stolen", "--ruling", ruling),
		fmt.Sprint("stolen from entry ", s.sale), "2 changes by the trustees' ruling alone, and 1 later change",
		"rightful holders: 256 IPv4 addresses", "later buyers lose them: 128 IPv4 addresses",
		"Victims (1):\n  \"ALICE\"", "voided change (1):\n  \"SHELL\"", "what was taken (1):\n  \"BUYER\"", "LEFT WITHOUT A KEY by the ruling (1):\n  \"ALICE\"")
	s.says(0, s.explain("key:"+s.key.Public().String(), "--op", "set-fields", "--rule", "except", "--ruling", ruling), "1 change by the trustees' ruling alone")
	return ruling
}

func TestAKeysChangesAreListedDatedAndFilteredAndBecomeARuling(t *testing.T) {
	s := newTheft(t)
	alice, since := "key:"+s.key.Public().String(), s.since.Format(time.RFC3339)
	registrar := "key:" + s.Registrar().Public().String()
	for question, want := range map[string]int{
		alice: 4, alice[:14]: 4, "key:alice": 4, registrar: 7, "key:" + sig.GenerateKey().Public().String(): 0,
		registrar + " --op enrol": 3, registrar + " --op enrol,add-numbers": 4, registrar + " --holder SHELL": 3,
		registrar + " --holder SHELL --op transfer": 2, alice + " --since " + since: 2, alice + " --until 2001-01-01": 0,
		fmt.Sprintf("%s --from %d --to %[2]d", alice, s.sale): 1,
	} {
		var got struct {
			Count   int
			Changes []struct{ When dating.Period }
		}
		s.Check(json.Unmarshal(s.JSON(0, s.explain(strings.Fields(question)...)...).All, &got))
		if got.Count != want || len(got.Changes) != want {
			t.Errorf("%s: count %d and %d changes, want %d", question, got.Count, len(got.Changes), want)
		}
		for _, change := range got.Changes {
			if time.Since(change.When.Before) > time.Hour {
				t.Errorf("%s: a change is dated %v", question, change.When)
			}
		}
	}
	for question, words := range map[string]string{
		"key:nobody": "names no key", "key:registrar": registrar, alice + " --op sale": "no operation", alice + " --holder nobody": "no holder",
		alice + " --since yesterday": "neither a day", alice + " --since 2999-01-01": "after the audit", "ALICE --op transfer": "key:KEY",
	} {
		s.says(1, s.explain(strings.Fields(question)...), words)
	}
	mistyped := filepath.Join(s.TempDir(), "ruling.json")
	s.says(2, s.explain("key:"+sig.GenerateKey().Public().String(), "--rule", "stolen", "--ruling", mistyped), "never names this key")
	if _, err := os.Stat(mistyped); err == nil {
		t.Error("a ruling on a key that the log never names was written")
	}
	s.says(0, s.explain("key:"+s.shellKey.Public().String(), "--op", "enrol", "--rule", "void", "--ruling", filepath.Join(s.TempDir(), "shell.json")), `"SHELL": 3 changes undone`, "is not enrolled")
	enrolled := `: enrol a holder (handle="SHELL")`
	s.says(0, s.explain(registrar, "--holder", "holder:SHELL", "--rule", "stolen", "--ruling", filepath.Join(s.TempDir(), "registrar.json")), "LEFT STANDING", enrolled)
	s.says(0, s.explain("SHELL"), "STANDING, although a key ruled stolen approved them", enrolled)
	// The sale falls in the findings now, but only under that other ruling.
	s.says(0, s.explain(fmt.Sprint(s.sale), "--rule", "void", "--ruling", mistyped), "rightful holders: 256 IPv4 addresses")

	ruling := site.Must(ruling.ParseDraft(site.Must(os.ReadFile(s.rule()))))
	if got := ruling.Stolen; len(got) != 1 || got[0].Key != s.key.Public() || *got[0].From != s.sale || !slices.Equal(got[0].Except, []uint64{s.genuine}) {
		t.Errorf("the ruling is %+v", got)
	}
	s.says(0, s.explain("holder:"), `"BUYER": 1 change undone; gives up 128 IPv4 addresses`)
	page := string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "report.html"))))
	first, _, _ := strings.Cut(page, `<h1 class="details">`)
	for _, words := range []string{"it began <b>", "256 IPv4 addresses", "a key of &#34;ALICE&#34;", "Left without a key (1)", "Victims (1)", "voided change (1)"} {
		if !strings.Contains(first, words) {
			t.Errorf("the report's first page lacks %q", words)
		}
	}
}

// next runs a recovery, and returns the commands that it prints.
func (s *theft) next(status int, args ...string) (commands [][]string) {
	var reply struct{ Next []struct{ Commands []string } }
	s.Check(json.Unmarshal(s.JSON(status, args...).All, &reply))
	for _, step := range reply.Next {
		for _, line := range step.Commands {
			commands = append(commands, strings.Fields(line)[1:])
		}
	}
	return commands
}

// relay passes one file from trustee to trustee, each of whom runs the printed command, and back to the inbox.
func (s *theft) relay(printed []string, words ...string) {
	mailed := filepath.Join(s.TempDir(), "mailed")
	s.Check(os.WriteFile(mailed, site.Must(os.ReadFile(filepath.Join(s.AuditDir, printed[2]))), 0o644))
	for _, key := range s.Keys.Trustees[:3] {
		args := append(slices.Clone(printed), "--yes")
		args[2], args[4], args[6] = mailed, s.Trust, key
		if dir := slices.Index(args, "--dir"); dir >= 0 {
			args[dir+1] = s.TempDir()
		}
		s.says(0, args, words...)
	}
	s.Check(os.Rename(mailed, filepath.Join(s.AuditDir, "signed", printed[2])))
}

func TestATrusteeIsToldWhatARulingVoidsByNameAndWhatItLeavesStanding(t *testing.T) {
	s := newTheft(t)
	ruling := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}], "void": [{"index": %d}]}`, s.Registrar().Public(), s.sale, s.genuine))
	commands := s.next(3, "recover", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", ruling, "--new-keys", s.TempDir())
	unsigned := filepath.Join(s.AuditDir, "signed", "unsigned")
	s.Check(os.WriteFile(unsigned, site.Must(os.ReadFile(filepath.Join(s.AuditDir, "fence"))), 0o644))
	s.says(3, commands[1], unsigned+" has no trustee's signature")
	s.relay(commands[0])
	if out := s.says(3, commands[1], "trustee check record --trust trust --key mine.key --dir mine"); strings.Contains(out, "trustee sign") {
		t.Errorf("the trustees are also told to sign without checking:\n%s", out)
	}
	s.says(0, []string{"trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust},
		fmt.Sprintf("by name:\n  entry %d: set descr=\"Alice Ltd\" on \"ALICE\"", s.genuine),
		fmt.Sprintf("stolen key approved:\n  entry %d: transfer 100.64.1.0/24 from \"ALICE\" to \"SHELL\"", s.sale))
}

func TestATrusteeCanLeaveOutAMirrorAndIsToldSo(t *testing.T) {
	s := newTheft(t)
	commands := s.next(3, "recover", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.rule(), "--new-keys", s.TempDir())
	s.relay(commands[0])
	s.next(3, commands[1]...)
	check := []string{"trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust, "--source", s.Disk, "--skip-mirror"}
	s.says(0, append(check, s.Mirrors[0].Name), "RECOMPUTED", "WARNING: you left out the copy of "+s.Mirrors[0].Name)
	s.says(1, append(check, "nobody"), `no epoch has a mirror named "nobody"`)
}

func TestThePrintedCommandsLeadFromARulingToAMembersNewKey(t *testing.T) {
	s := newTheft(t)
	keys, newKey := filepath.Join(s.TempDir(), "keys"), sig.GenerateKey()
	commands := s.next(3, "recover", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.rule(), "--new-keys", keys, "--member-key", "ALICE="+newKey.Public().String())
	s.relay(commands[0])
	s.Check(os.WriteFile(filepath.Join(s.AuditDir, "signed", "letter"), []byte("Dear operations"), 0o644))
	commands = s.next(3, commands[1]...)

	record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "record")))))
	trueRoot, forged := record.StateRoot, filepath.Join(s.TempDir(), "record")
	record.StateRoot[0]++
	s.Check(os.WriteFile(forged, trust.MarshalDraft(record), 0o644))
	var checked struct {
		StateRoot entry.Hash `json:"state_root"`
	}
	s.Check(json.Unmarshal(s.JSON(4, "trustee", "check", forged, "--trust", s.Trust, "--key", s.Keys.Trustees[0], "--yes").All, &checked))
	if checked.StateRoot != trueRoot || !bytes.Equal(site.Must(os.ReadFile(forged)), trust.MarshalDraft(record)) {
		t.Fatalf("a record with a false state root was signed, or recomputed as %s", checked.StateRoot)
	}

	record.StateRoot = trueRoot
	record.VerdictIndex[0]++
	s.Check(os.WriteFile(forged, trust.MarshalDraft(record), 0o644))
	if out := s.JSON(4, "trustee", "check", forged, "--trust", s.Trust, "--key", s.Keys.Trustees[0], "--yes").All; !bytes.Contains(out, []byte("verdict index")) {
		t.Fatalf("a record with a false index of verdicts is refused with %s", out)
	}

	// From here on the command waits, and needs no further run.
	waiting := s.Command(append(commands[1], "--wait")...)
	var out bytes.Buffer
	waiting.Stdout, waiting.Stderr = &out, &out
	s.Check(waiting.Start())
	registrar := site.Must(sig.ReadKeyFile(filepath.Join(keys, "registrar-1.key")))
	s.relay(commands[0], "RECOMPUTED", `"ALICE": 1 change undone; gets back 256 IPv4 addresses`, `"ALICE" gets the key `+newKey.Public().String(), registrar.Public().String())
	s.Check(waiting.Wait())
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "report.html")))),
		`recovery has finished.*\n.*Epoch 2 opened at 2.*\n.*signed by <bdi>trustee-1</bdi>, <bdi>trustee-2</bdi>, <bdi>trustee-3</bdi>\.`)
	s.StopReplicas()
	s.NewLogKey, s.NewPoolKey = filepath.Join(keys, "log.key"), filepath.Join(keys, "registrar-1.key")
	s.Serve()
	if !strings.Contains(out.String(), "cadastre replica --trust") || strings.Contains(out.String(), "more of the trustees") {
		t.Errorf("the last steps are:\n%s", &out)
	}
	if !strings.Contains(out.String(), "replicas can start from") || strings.Contains(out.String(), "writes stop now") {
		t.Errorf("it never says that replicas can start, or says that writes stop only now:\n%s", &out)
	}
	commands = s.next(0, commands[1]...)
	s.says(0, commands[slices.IndexFunc(commands, func(words []string) bool { return words[0] == "notices" })], "ALICE-")
	s.JSON(0, commands[slices.IndexFunc(commands, func(words []string) bool { return words[0] == "change" })]...)
	edit := &entry.SetFields{Holder: s.alice, Fields: entry.NewFields(map[string]string{"descr": "Alice again"})}
	site.Must(s.Client().Do(s.Context(), edit, site.Keys{newKey}))

	// A signed record checks too, after the registry has moved on, and an outsider's audit tells of it.
	own := s.TempDir()
	s.Check(json.Unmarshal(s.JSON(0, "trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust, "--dir", own).All, &checked))
	if checked.StateRoot != trueRoot {
		t.Errorf("the signed record was recomputed as %s", checked.StateRoot)
	}
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", own)
	for _, words := range []string{"No new forgery", "Earlier recoveries", fmt.Sprint("stolen from entry ", s.sale)} {
		if !bytes.Contains(site.Must(os.ReadFile(filepath.Join(own, "report.html"))), []byte(words)) {
			t.Errorf("a later audit's report lacks %q", words)
		}
	}
}
