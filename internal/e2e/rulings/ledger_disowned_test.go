package rulings

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/incident/ruling"
)

func TestNoDisputeBringsBackTheVoidOfASparedSale(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
	s.rule("--void", honest)
	s.edit(func(file *ruling.Draft) { *file = ruling.Draft{} })
	s.TakeBackFor(s.ruling)
	args := []string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}
	out, _ := s.Text(append(args, dispute)...)
	s.Text(append(args, "--stolen", at(s.sellersKey, theft))...)
	if isSilent, falls := !strings.Contains(out, "OVERRULED"), s.undoes(honest); isSilent || falls {
		t.Fatalf("a dispute of a spared sale is not overruled (%t), and a later start voids that sale by name (%t)", isSilent, falls)
	}
}

func TestNoDisputeVoidsASaleThatATimeHasPassed(t *testing.T) {
	s := newInquest(t)
	honest := s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
	time.Sleep(2 * time.Second) // the log's dates are in seconds
	since := time.Now()
	time.Sleep(2 * time.Second)
	s.sell(s.sellersKey)
	s.rule(dispute)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].From, file.Stolen[0].Since = nil, &since })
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

func TestMovingADisownedSaleToVoidIsAccepted(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--not-mine", first))
	s.edit(func(file *ruling.Draft) { file.Stolen[0].From = new(indexOf(second)) })
	s.TakeBackFor(s.ruling)
	s.edit(func(file *ruling.Draft) {
		file.Stolen[0].Disowned, file.Void = nil, []ruling.DraftVoid{{Index: new(indexOf(first))}}
	})
	if out, _ := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling); strings.Contains(out, "no-void:") {
		t.Fatal("the void that the audit advised counts as one that was taken back")
	}
}

func TestNoDisputeVoidsWhatWasTakenOutOfDisownedBeforeTheStartPassedIt(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
	s.rule(dispute)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].Disowned = nil })
	s.rule("--stolen", at(s.sellersKey, theft))
	out, _ := s.Text("rule", "--dir", s.AuditDir, "--ruling", s.ruling, dispute)
	if s.undoes(honest) || !strings.Contains(out, "--void "+honest) {
		t.Fatalf("the repeated dispute voids entry %s, which the trustees had spared, or does not ask:\n%s", honest, out)
	}
}

func TestNoDisputeVoidsASparedSaleInAnyOrderOfEdits(t *testing.T) {
	for _, order := range []string{
		"move let-go dispute take-back",
		"let-go move start dispute take-back",
		"let-go dispute start",
		"except move let-go take-back dispute",
		"except start let-go dispute",
	} {
		t.Run(order, func(t *testing.T) {
			s := newInquest(t)
			honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
			dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
			s.rule(dispute)
			var out string
			for step := range strings.FieldsSeq(order) {
				switch step {
				case "move":
					s.edit(func(file *ruling.Draft) { file.Stolen[0].From = new(indexOf(theft)) })
				case "let-go":
					s.edit(func(file *ruling.Draft) {
						file.Stolen[0].Disowned, file.Stolen[0].Except, file.Stolen[0].Genuine = nil, nil, nil
					})
				case "start":
					s.rule("--stolen", at(s.sellersKey, theft))
				case "except":
					s.rule("--except", at(s.sellersKey, honest))
				case "take-back":
					s.TakeBackFor(s.ruling)
				case "dispute":
					out, _ = s.Text("rule", "--dir", s.AuditDir, "--ruling", s.ruling, dispute)
				}
			}
			if s.undoes(honest) || !s.undoes(theft) || !strings.Contains(out, "--void "+honest) {
				t.Fatalf("the repeated dispute voids entry %s, which the trustees had spared, or does not ask:\n%s", honest, out)
			}
			s.wantNoLoss()
		})
	}
}

func TestARecoveryAsksBeforeAnOlderFileVoidsASparedSale(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest))
	s.edit(func(file *ruling.Draft) { file.Stolen[0].Disowned = nil })
	s.TakeBackFor(s.ruling)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].Disowned = []uint64{indexOf(honest)} })
	s.rule("--stolen", at(s.sellersKey, theft))
	s.wantRecovery(1, "no-void:"+honest, "--ruling", s.ruling)
}
