package irregular

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

// A scene is a registry in which ACME holds 10.200.0.0/22, and BUYER nothing.
type scene struct {
	*site.Site
	acme, buyer       entry.HolderID
	acmeKey, buyerKey *sig.PrivateKey
}

func found(t *testing.T) *scene { return withMembers(site.FoundSmall(t)) }

func withMembers(founded *site.Site) *scene {
	s := &scene{Site: founded}
	member := s.Client()
	s.acme, s.acmeKey = s.Enrol(member, "ACME")
	s.buyer, s.buyerKey = s.Enrol(member, "BUYER")
	s.Allocate(member, s.acme, s.acmeKey, "10.200.0.0/22")
	return s
}

func (s *scene) sale(r string, expires time.Time) *entry.Transfer {
	return &entry.Transfer{From: s.acme, To: s.buyer, Range: site.Block(r), Expires: uint64(expires.Unix())}
}

// justLapsed returns a sale that lapses while the log is idle.
func (s *scene) justLapsed() *entry.Transfer {
	sale := s.sale("10.200.0.0/24", time.Now())
	time.Sleep(time.Until(time.Unix(int64(sale.Expires)+1, 0)))
	return sale
}

// forge has one change witnessed without a leader's checks, and returns its index.
func (s *scene) forge(op entry.Op, signers ...*sig.PrivateKey) (index uint64) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		site.Must(in.Log(op, signers))
	})
	return index
}

func (s *scene) findings() *findings.Findings { return site.Must(findings.Read(s.AuditDir)) }

// wantIrregular compares the findings' list with each entry's kind and decision.
func (s *scene) wantIrregular(want map[uint64]string) {
	s.Helper()
	got := map[uint64]string{}
	for _, c := range s.findings().Irregular {
		got[c.Index] = strings.TrimSpace(fmt.Sprint(c.Irregular, " ", c.Decision))
	}
	if !maps.Equal(got, want) {
		s.Fatalf("the irregular changes are %v, not %v", got, want)
	}
}

func (s *scene) has(name string) bool {
	_, err := os.Stat(filepath.Join(s.AuditDir, name))
	return err == nil
}

// says runs cadastre, and fails unless it exits with this status and prints these words.
func (s *scene) says(status int, words string, args ...string) string {
	s.Helper()
	text, got := s.Text(args...)
	if got != status || !strings.Contains(text, words) {
		s.Fatalf("want status %d and %q from %s, got %d:\n%s", status, words, args[0], got, text)
	}
	return text
}

func (s *scene) auditArgs(more ...string) []string {
	return append([]string{"audit", "--trust", s.Trust, "--dir", s.AuditDir}, more...)
}

func (s *scene) wantHolders(want map[string]string) {
	s.Helper()
	for r, handle := range want {
		if got := s.HolderOf(s.Client(), r); got != handle {
			s.Errorf("%s is held by %s, not %s", r, got, handle)
		}
	}
}

func TestNoRecordIsDraftedUntilEachIrregularChangeIsDecided(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	squatter := sig.GenerateKey()
	lapsed := s.forge(s.sale("10.200.0.0/24", time.Now().AddDate(-1, 0, 0)), s.acmeKey, s.buyerKey, s.Registrar())
	unapproved := s.forge(s.sale("10.200.1.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey)
	twin := s.forge(site.Enrolment("acme", squatter, entry.Hash{}, false), squatter, s.Registrar())
	s.says(findings.FoundStatus, "IRREGULAR:   3", s.auditArgs()...)
	s.wantIrregular(map[uint64]string{lapsed: "lapsed", unapproved: "unapproved", twin: "taken-handle"})

	s.Refused(findings.UndecidedIrregular, []string{"3 changes", "Nothing has been fenced"})
	// An honest round can stall, so nothing proves the lapsed sale dishonest.
	s.Refused(findings.UndecidedIrregular, []string{fmt.Sprintf("%d (lapsed)", lapsed)}, "--irregular", "void")
	s.says(0, "voided", "explain", "--dir", s.AuditDir, "10.200.1.0/24")
	s.says(0, "TO REVIEW: it is irregular", "explain", "--dir", s.AuditDir, "10.200.0.0/24")
	s.Refused(findings.UnmatchedRuling, []string{"keeps entry 1,"}, "--ruling", s.Ruling(`{"keep": [1]}`))
	if s.has(recovery.FenceFile) {
		t.Fatal("a fence was drafted before the decision")
	}
	r := s.Recover(0, "--irregular", "void", "--take-back", "keep:1", "--ruling", s.Ruling(fmt.Sprintf(`{"keep": [%d]}`, lapsed)))
	s.wantIrregular(map[uint64]string{lapsed: "lapsed keep", unapproved: "unapproved void", twin: "taken-handle void"})
	if r.Quarantined != 2 {
		t.Errorf("%d are quarantined, not 2", r.Quarantined)
	}
	s.Verify(0, "--log", s.Disk)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.0.0/24": "BUYER", "10.200.1.0/24": "ACME"})
	s.says(0, "Replayed:", s.auditArgs()...) // what was kept raises no alarm again
}

func TestKeepingTheRestKeepsNoLapsedSaleInAVoidedStretch(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	lapsed := s.forge(s.sale("10.200.0.0/24", time.Now().AddDate(-1, 0, 0)), s.acmeKey, s.buyerKey, s.Registrar())
	s.says(findings.FoundStatus, "IRREGULAR:   1", s.auditArgs()...)
	stretch := fmt.Sprintf(`"void_irregular": {"first": %d, "end": %d}, "irregular": "keep"`, lapsed, lapsed+1)
	s.Refused(findings.UndecidedIrregular, []string{fmt.Sprintf("%d (lapsed)", lapsed), "in its stretch"}, "--ruling", s.Ruling("{"+stretch+"}"))
	if r := s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{%s, "void": [{"index": %d}]}`, stretch, lapsed))); r.Quarantined != 1 {
		t.Errorf("%d are quarantined, not 1", r.Quarantined)
	}
}

func TestTrusteesSeeWhatTheyKeepAndCanAskForAnotherDraft(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	unapproved := s.forge(s.sale("10.200.1.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey)
	s.Refused(findings.UndecidedIrregular, []string{"--irregular keep"}) // no audit has run, so this fences
	if s.has(recovery.RecordFile) {
		t.Fatal("a record was drafted before the decision")
	}
	apart := []string{"recover", "--trust", s.Trust, "--dir", s.AuditDir, "--log-key", s.NewLogKey, "--pool-key", s.NewPoolKey}
	shown := func(decision string) string {
		s.JSON(3, append(apart, "--irregular", decision)...)
		text, _ := s.Text("trustee", "show", filepath.Join(s.AuditDir, recovery.RecordFile), "--trust", s.Trust)
		return text
	}
	if text := shown("void"); !strings.Contains(text, fmt.Sprintf("at entry %d.", unapproved)) {
		t.Errorf("the trustees do not see what they void:\n%s", text)
	}
	if text := shown("keep"); !strings.Contains(text, "KEEPS 1 irregular") || strings.Contains(text, "VOIDS") {
		t.Errorf("the trustees do not see what they keep:\n%s", text)
	}
	s.Recover(0)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.1.0/24": "BUYER"})
}

func TestVoidLeavesAChangeThatLooksIrregularOnlyOnceAForgeryIsGone(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	// Unapproved, ACME gives up its handle. An honest leader then gives it to a newcomer.
	rename := s.forge(&entry.SetFields{Holder: s.acme, Fields: entry.Fields{}.With(entry.FieldHandle, "OTHER")}, s.acmeKey)
	key := sig.GenerateKey()
	newcomer := s.forge(site.Enrolment("ACME", key, entry.Hash{}, true), key, s.Registrar())
	s.Refused(findings.UndecidedIrregular, []string{"honest leader may have"}, "--irregular", "void")
	s.wantIrregular(map[uint64]string{rename: "unapproved void", newcomer: "taken-handle"})
}

func TestTheMonitorRaisesAnAlarmAtAnIrregularChange(t *testing.T) {
	for kind, forge := range map[string]func(*scene){
		"unapproved: transfer": func(s *scene) { s.forge(s.sale("10.200.0.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey) },
		"unapproved-fact: set": func(s *scene) { s.forge(s.rename("A Central Bank"), s.acmeKey) },
		"false-claim: create": func(s *scene) {
			s.forge(s.create(entry.KindAssignment, "10.200.0.0/22", "status", "LEGACY"), s.acmeKey)
		},
		"lapsed: transfer": func(s *scene) {
			s.forge(s.justLapsed(), s.acmeKey, s.buyerKey, s.Registrar())
		},
	} {
		t.Run(kind, func(t *testing.T) {
			s := found(t)
			s.StopReplicas()
			monitor := s.Command(s.auditArgs("--follow")...)
			output := site.Must(monitor.StderrPipe())
			s.Check(monitor.Start())
			defer time.AfterFunc(time.Minute, func() { _ = monitor.Process.Kill() }).Stop()
			var said []byte
			for b := make([]byte, 1<<10); !strings.Contains(string(said), "following from"); {
				said = append(said, b[:site.Must(output.Read(b))]...)
			}
			forge(s)
			said = site.Must(io.ReadAll(output))
			_ = monitor.Wait() // the status says it all
			if monitor.ProcessState.ExitCode() != findings.FoundStatus || !strings.Contains(string(said), ", "+kind) {
				t.Fatalf("status %d: %s", monitor.ProcessState.ExitCode(), said)
			}
			s.Refused(findings.UndecidedIrregular, []string{"Nothing has been fenced"})
		})
	}
}

// flood has a holder of one address log 4,000 records whose names cover ACME's block.
func (s *scene) flood() {
	member := s.Client()
	small, smallKey := s.Enrol(member, "SMALL")
	s.Allocate(member, small, smallKey, "10.201.0.0/32")
	fields := map[string]string{}
	for i := range 8 {
		fields[fmt.Sprint("note", i)] = strings.Repeat("x", 1000)
	}
	var crowd [][]byte
	for i := range 4000 {
		name := entry.Name{Kind: entry.KindAssignment, Range: site.Block(fmt.Sprintf("10.201.0.0-128.0.%d.%d", i/256, i%256))}
		op := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: small, Name: name, Addresses: site.Block("10.201.0.0/32"), Fields: entry.NewFields(fields)}
		if i == 2000 { // an ordinary change in their midst
			op.Name.Range = op.Addresses
		}
		c := member.DraftAt(member.Head(), op)
		c.Sign(smallKey)
		crowd = append(crowd, c.Bytes())
	}
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(crowd...)) })
}

func TestAFloodOfWideRecordsIsVoidedByOneLineAndStopsNobodysLookups(t *testing.T) {
	s := found(t)
	s.flood()
	if r := s.Recover(0, "--source", s.Disk, "--irregular", "void"); r.Quarantined != 3999 {
		t.Errorf("%d are quarantined, not 3999", r.Quarantined)
	}
	record := string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, recovery.RecordFile))))
	if !strings.Contains(record, "\nvoid-irregular ") || strings.Contains(record, "\nvoid ") {
		t.Error("the record names the changes one by one")
	}
	s.Verify(0, "--log", s.Disk)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.0.0/24": "ACME"})
	if size := len(site.Get(s.Replicas[0].URL + api.PathLookup + "?q=10.200.0.0/24")); size > 1<<20 {
		t.Errorf("the answer for ACME's block has %d bytes", size)
	}
	// A second recovery, whose ruling reaches back before the flood, keeps it voided.
	s.StopReplicas()
	s.NewAttempt("second")
	ruling := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": 0}]}`, s.buyerKey.Public()))
	if r := s.Recover(0, "--ruling", ruling); r.Quarantined != 3999+1 {
		t.Errorf("%d are quarantined, not the flood and BUYER's enrolment", r.Quarantined)
	}
}
