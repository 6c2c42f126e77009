package irregular

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func theft(key sig.PublicKey, rest string) string {
	return fmt.Sprintf(`{"stolen": [{"key": %q, %s}]}`, key, rest)
}

func TestWhatAStolenKeyOnlyApprovedIsListedAndCanBeUndone(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	key := sig.GenerateKey()
	enrolment := s.forge(site.Enrolment("SHELL", key, entry.Hash{}, false), key, s.Registrar())
	ruling := s.Ruling(theft(s.Registrar().Public(), fmt.Sprintf(`"from": %d`, enrolment)))
	s.says(0, "REVIEW:      1 changes STAND", s.auditArgs("--ruling", ruling)...)
	review := s.findings().Review
	shell := review[len(review)-1].ID
	sale := s.forge(&entry.Transfer{From: s.acme, To: shell, Range: site.Block("10.200.0.0/24")}, s.acmeKey, key, s.Registrar())
	s.says(0, "REVIEW:      2 changes STAND", s.auditArgs("--ruling", ruling)...)
	var listed []uint64
	for _, c := range s.findings().Review {
		if c.StolenApproval {
			listed = append(listed, c.Index)
		}
	}
	if !slices.Equal(listed, []uint64{enrolment, sale}) {
		t.Errorf("listed for review: %v", listed)
	}
	if text := s.says(0, "a key that is ruled stolen approved it", "explain", "--dir", s.AuditDir, "10.200.0.0/24"); strings.Contains(text, "Legitimately") {
		t.Errorf("explain vouches for SHELL's title:\n%s", text)
	}
	s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}], "void": [{"index": %[2]d}]}`, s.Registrar().Public(), enrolment)))
	s.Serve()
	s.wantHolders(map[string]string{"10.200.0.0/24": "ACME"})
}

func TestAProvenForgeryIsShownAsProvenWhenItsKeyIsRuledStolen(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	forged := s.forge(&entry.AddContact{Holder: s.acme, Contact: entry.Contact{Key: sig.GenerateKey().Public(), Roles: entry.AllRoles}}, s.Registrar())
	s.says(findings.FoundStatus, "and a proven forgery", s.auditArgs("--ruling", s.Ruling(theft(s.Registrar().Public(), fmt.Sprintf(`"from": %d`, forged))))...)
	f := s.findings()
	if c := f.Skipped(forged); f.Forged != 1 || c.Class != verdict.Voided || c.Forged != rules.NoAuthority {
		t.Errorf("%d are proven, and the verdict is %+v", f.Forged, c)
	}
	page := string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, report.File))))
	if strings.Contains(page, `"good">0</b>unauthorized`) || !strings.Contains(page, "1</b>proven forgeries") {
		t.Error("the report shows no proven forgery")
	}
}

func TestAKeyRuledStolenKeepsNoRole(t *testing.T) {
	s := found(t)
	config := s.Founding.Current().Config
	for role, key := range map[string]sig.PublicKey{"trustee": config.Trustees[4].Key, "witness": config.Witnesses.Members[0].Key, "mirror": config.Mirrors.Members[0].Key} {
		s.says(1, "would be "+role, s.RecoverArgs("--ruling", s.Ruling(theft(key, `"from": 0`)))...)
	}
	if s.has(recovery.FenceFile) {
		t.Fatal("a fence was drafted")
	}
}

func TestARulingThatMatchesNothingInTheLogOpensNoEpoch(t *testing.T) {
	s := found(t)
	key := s.acmeKey.Public()
	for rest, words := range map[string]string{
		`"from": 1000000`:              "the log has only",
		`"from": 0, "except": [1]`:     "signed no change there",
		`"from": 0, "except": [99999]`: "signed no change there",
		fmt.Sprintf(`"since": %q`, time.Now().AddDate(1, 0, 0).Format(time.RFC3339)): "in the future",
	} {
		s.says(1, words, s.RecoverArgs("--ruling", s.Instead(theft(key, rest)))...)
	}
	key[31] ^= 1
	s.Refused(findings.UnmatchedRuling, []string{"never names this key"}, "--ruling", s.Instead(theft(key, `"from": 0`)))
	if s.has(recovery.RecordFile) {
		t.Fatal("a record was drafted")
	}
	s.Recover(0, "--ruling", s.Instead(theft(key, `"from": 0, "unused": true`)))
}
