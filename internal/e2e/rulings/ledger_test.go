package rulings

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
)

// undoes reports whether the ruling's file, as it is now, undoes an entry.
func (s *inquest) undoes(index string) bool {
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling)
	return site.Must(findings.Read(s.AuditDir)).Skipped(indexOf(index)) != nil
}

// wantNoLoss checks that a recovery would take the ruling's file with no --take-back.
func (s *inquest) wantNoLoss() {
	s.Helper()
	if out, _ := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling); strings.Contains(out, "--take-back") {
		s.Fatalf("the ruling is said to lose a decision:\n%s", out)
	}
}

func TestAVoidThatBecameATheftBarsNoDispute(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--not-mine", first)
	s.edit(func(file *ruling.Draft) { file.Void = []ruling.DraftVoid{{Index: new(indexOf(first))}} })
	s.TakeBackFor(s.ruling)
	s.edit(func(file *ruling.Draft) {
		*file = ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.sellersKey.Public(), From: new(indexOf(first))}}}
	})
	s.TakeBackFor(s.ruling)
	args := []string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}
	out, _ := s.Text(append(args, dispute)...)
	s.Text(append(args, "--stolen", at(s.sellersKey, second))...)
	if isOverruled, stands := strings.Contains(out, "OVERRULED"), !s.undoes(first); isOverruled || stands {
		t.Fatalf("a dispute that agrees with the ruling is overruled (%t), and a later start lets the disowned sale stand (%t)", isOverruled, stands)
	}
	s.wantNoLoss()
}

func TestNoDisputeVoidsWhatWasTakenOutOfDisownedInASecondEdit(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
	s.rule(dispute)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].From = new(indexOf(theft)) })
	s.TakeBackFor(s.ruling)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].Disowned = nil })
	s.TakeBackFor(s.ruling)
	if s.undoes(honest) {
		t.Fatal("the trustees' edits do not spare the sale")
	}
	s.Text("rule", "--dir", s.AuditDir, "--ruling", s.ruling, dispute)
	if s.undoes(honest) {
		t.Fatalf("the repeated dispute voids entry %s, which the trustees had spared", honest)
	}
}

func TestARulingCanBePutBackAfterARefusedSlip(t *testing.T) {
	s := newInquest(t)
	theft, honest := s.sell(s.sellersKey), s.sell(s.sellersKey)
	except := func(indexes ...uint64) {
		s.edit(func(file *ruling.Draft) {
			file.Stolen = []ruling.DraftTheft{{Key: s.sellersKey.Public(), From: new(indexOf(theft)), Except: indexes}}
		})
	}
	except(indexOf(honest))
	s.TakeBackFor(s.ruling)
	except()
	s.wantRecovery(1, "--take-back", "--ruling", s.ruling)
	except(indexOf(honest))
	s.wantNoLoss()
	except()
	s.wantRecovery(1, "--take-back", "--ruling", s.ruling)
}
