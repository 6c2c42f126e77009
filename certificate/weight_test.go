package certificate

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// answering replaces a record's answers by those of the first witnesses and mirrors, at these sizes.
func answering(e *trust.Epoch, r *trust.Record, witnesses map[uint64]int, mirrors ...uint64) {
	log := logOf("true", 110)
	r.Answers = nil
	for size, n := range witnesses {
		for range n {
			r.Answers = append(r.Answers, answer(e, r.Fence, e.Config.Witnesses.Members[len(r.Answers)].Name, treeOf(log, size)))
		}
	}
	for i, size := range mirrors {
		r.Answers = append(r.Answers, answer(e, r.Fence, e.Config.Mirrors.Members[i].Name, treeOf(log, size)))
	}
}

func TestMirrorsAndAFewWitnessesDoNotProveAHeadWitnessed(t *testing.T) {
	for name, edit := range map[string]func(*trust.Epoch, *trust.Record){
		"mirrors": func(e *trust.Epoch, r *trust.Record) { answering(e, r, map[uint64]int{90: 40}, 100, 100) },
		"a liar":  func(e *trust.Epoch, r *trust.Record) { answering(e, r, map[uint64]int{90: 24, 100: 1}) },
		"24":      func(e *trust.Epoch, r *trust.Record) { answering(e, r, map[uint64]int{90: 16, 100: 24}, 100) },
		"a note before": func(e *trust.Epoch, r *trust.Record) {
			answering(e, r, map[uint64]int{50: 9, 100: 24})
			r.Cosigned = trusttest.Cosign(trusttest.Sign(e, treeOf(logOf("true", 90), 90)), time.Unix(1e9, 0), e.Config.Witnesses.Members[:25]...)
		},
	} {
		chain, c := issue(t, 1, edit)
		v, err := verify(c, chain)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if doubts := strings.Join(v.NotProven(), "\n"); v.Vouched || !strings.Contains(doubts, "last entries were witnessed") || !strings.Contains(doubts, "ntries 90 to 99") {
			t.Errorf("%s: %s", name, doubts)
		}
	}
}

func TestARoundProvenUnsavedIsNotCalledGivenUp(t *testing.T) {
	log := logOf("true", 110)
	open := treeOf(log, 110)
	chain, c := issue(t, 1, func(e *trust.Epoch, r *trust.Record) {
		answering(e, r, map[uint64]int{100: 20, 110: 20}, 100, 100, 90)
		branch, err := trust.ProveBranch(open, log, 100)
		if err != nil {
			t.Fatal(err)
		}
		r.Unsaved, r.Branches = []checkpoint.Tree{open}, []trust.Branch{branch}
	})
	v, err := verify(c, chain)
	if err != nil {
		t.Fatal(err)
	}
	doubts := strings.Join(v.NotProven(), "\n")
	if !v.Vouched || !v.HeadHoldsEverySavedUpdate() || v.Record.GivesUp() || strings.Contains(doubts, "branch") {
		t.Errorf("%+v: %s", v.Weight, doubts)
	}
}
