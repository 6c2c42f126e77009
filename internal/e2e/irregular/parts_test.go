package irregular

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
)

func TestARecoveryUndoesTheSplittingOfARecordThatHidANeighbour(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	s.forge(s.sale("10.200.3.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey, s.Registrar())
	name := entry.Name{Kind: entry.KindAssignment, Range: site.Block("10.200.0.0-10.200.2.255")}
	long := strings.Repeat("x", 8000)
	fields := entry.NewFields(map[string]string{"a": long, "b": long, "c": long, "d": long})
	s.forge(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.acme, Name: name, Addresses: name.Range, Fields: fields}, s.acmeKey)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for i := range 150 {
			at := site.Block(fmt.Sprintf("10.200.%d.%d", i/100, 2*(i%100)+1))
			edit := &entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.acme, Name: name, Addresses: at, Fields: entry.Fields{}.With("note", "x")}
			site.Must(in.Log(edit, site.Keys{s.acmeKey}))
		}
	})
	// The first edit leaves three copies of the fields, which an honest leader allows.
	s.says(findings.FoundStatus, "IRREGULAR:   149", s.auditArgs()...)
	if r := s.Recover(0, "--irregular", "void"); r.Quarantined != 149 {
		t.Errorf("%d are quarantined", r.Quarantined)
	}
	s.Verify(0, "--log", s.Disk)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.3.1": "BUYER"})
}

func TestARecoveryUndoesApprovedSalesThatSplitARecordAndHidANeighbour(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	name := entry.Name{Kind: entry.KindHolding, Range: site.Block("10.200.0.0/22")}
	long := strings.Repeat("x", 8000)
	fields := entry.NewFields(map[string]string{"a": long, "b": long, "c": long, "d": long})
	s.forge(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.acme, Name: name, Addresses: name.Range, Fields: fields}, s.acmeKey)
	var excess []string
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for i := range 300 {
			if i >= 31 { // an honest leader allows 32 copies of the fields
				excess = append(excess, fmt.Sprintf(`{"index": %d}`, in.Size()))
			}
			sale := s.sale(fmt.Sprintf("10.200.%d.%d", i/100, 2*(i%100)+1), time.Now().AddDate(1, 0, 0))
			site.Must(in.Log(sale, site.Keys{s.acmeKey, s.buyerKey, s.Registrar()}))
		}
	})
	s.says(findings.FoundStatus, "269 swells-answers", s.auditArgs()...)
	s.Refused(findings.UndecidedIrregular, []string{"(swells-answers)"}, "--irregular", "void")
	if r := s.Recover(0, "--ruling", s.Ruling(`{"void": [`+strings.Join(excess, ",")+`]}`)); r.Quarantined != len(excess) {
		t.Errorf("%d are quarantined", r.Quarantined)
	}
	s.Verify(0, "--log", s.Disk)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.0.1": "BUYER", "10.200.2.1": "ACME"})
}

// No stretch takes them, so exceptions would only use up the room that a ruling has for those.
func TestAVoidedStretchExceptsNoChangeThatSwellsAnswers(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	name := entry.Name{Kind: entry.KindHolding, Range: site.Block("10.200.0.0/22")}
	long := strings.Repeat("x", 8000)
	fields := entry.NewFields(map[string]string{"a": long, "b": long, "c": long, "d": long})
	first := s.forge(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.acme, Name: name, Addresses: name.Range, Fields: fields}, s.acmeKey)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for i := range 40 {
			sale := s.sale(fmt.Sprintf("10.200.0.%d", 2*i+1), time.Now().AddDate(1, 0, 0))
			site.Must(in.Log(sale, site.Keys{s.acmeKey, s.buyerKey, s.Registrar()}))
		}
	})
	unapproved := s.forge(s.sale("10.200.3.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey)
	ruling := s.Ruling(fmt.Sprintf(`{"void_irregular": {"first": %d, "end": %d}}`, first, unapproved))
	s.Refused(findings.UndecidedIrregular, []string{"(swells-answers)"}, "--irregular", "void", "--ruling", ruling)
	if stretch := s.findings().Ruling.VoidIrregular; !stretch.Contains(unapproved) || len(stretch.Except) > 0 {
		t.Errorf("the ruling voids %+v", stretch)
	}
}
