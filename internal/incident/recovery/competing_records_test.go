package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/trust"
)

// twoRecords has the trustees sign two records for epoch 2, with a ruling each or none. It returns the attempts, and their chains.
func (s *scene) twoRecords(cuts ...*checkpoint.Tree) (attempts [2]recovery.Options, chains [2]*trust.Chain) {
	return s.twoRecordsUnder([2]*trust.Config{}, cuts...)
}

// twoRecordsUnder is twoRecords, with each record's roster, or nil for the old one.
func (s *scene) twoRecordsUnder(rosters [2]*trust.Config, cuts ...*checkpoint.Tree) (attempts [2]recovery.Options, chains [2]*trust.Chain) {
	for i, name := range []string{"a", "b"} {
		s.options = s.attempt(name, s.options.Sources.Locations...)
		s.options.Config = rosters[i]
		if len(cuts) > 0 {
			s.options.CutAt = cuts[i]
		}
		for j := range s.options.Signatures.AtHand {
			s.options.Signatures.AtHand[j].Ledger += name // as on a second machine
		}
		if s.OldKind { // Only in that kind of epoch can a few cosigners sign an opening.
			s.draftOfTheOldKind()
		}
		s.options.Patience = time.Nanosecond
		s.onLog(func(line string) {
			if strings.Contains(line, "opening epoch") {
				setDown(true, slices.Concat(s.witnesses, s.mirrors)...)
			}
		})
		if _, err := recovery.Run(s.Context(), s.options); err == nil {
			s.Fatal("it opened with every cosigner down")
		}
		setDown(false, slices.Concat(s.witnesses, s.mirrors)...)
		s.options.Log, s.options.Patience = nil, 0
		record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(s.options.Dir, recovery.RecordFile)))))
		attempts[i], chains[i] = s.options, must(s.chain.Extend(record))
	}
	return attempts, chains
}

func (s *scene) teach(chain *trust.Chain, nodes ...*node) {
	for _, n := range nodes {
		cosigner, _ := chain.Current().Cosigner(n.name)
		s.check(s.options.Client.OpenEpoch(s.Context(), cosigner, chain))
	}
}

func TestARecoveryGetsPastTwoRecordsThatSplitTheCosigners(t *testing.T) {
	s := startOld(t, history.Standard)
	_, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses[:20]...)
	s.teach(chains[1], slices.Concat(s.witnesses[20:], s.mirrors)...)
	s.options = s.attempt("third", s.options.Sources.Locations...)
	s.options.Chain = chains[0]
	if record := s.recover().Record; record.Previous != chains[0].Current().Digest || record.Head != s.Head {
		t.Fatalf("the record follows %s, with a head of %d entries", record.Previous, record.Head.Size)
	}
	s.certified()
}

func TestARecordThatOpenedIsNotLeftForItsRival(t *testing.T) {
	s := startOld(t, history.Standard)
	attempts, chains := s.twoRecords()
	s.options = attempts[1]
	s.recover()
	s.options = s.attempt("third", s.options.Sources.Locations...)
	s.options.Chain = chains[0]
	if _, err := recovery.Run(s.Context(), s.options); err == nil || !strings.Contains(err.Error(), "nothing was fenced") {
		t.Fatalf("got %v", err)
	}
}

func TestARecordThatMayHaveOpenedIsNotLeftWhileWitnessesAreSilent(t *testing.T) {
	s := startOld(t, history.Standard)
	attempts, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses[25:]...)
	s.options = attempts[1]
	s.recover()
	setDown(true, s.witnesses[0])
	s.options = s.attempt("third", s.options.Sources.Locations...)
	s.options.Chain = chains[0]
	if _, err := recovery.Run(s.Context(), s.options); err == nil || !strings.Contains(err.Error(), "nothing was fenced") {
		t.Fatalf("got %v", err)
	}
}

func TestACosignerThatLeftItsRecordServesTheOneThatItTook(t *testing.T) {
	s := startOld(t, history.Standard)
	_, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses[:20]...)
	s.teach(chains[1], slices.Concat(s.witnesses[20:], s.mirrors)...)
	moved, _ := s.chain.Current().Cosigner(s.witnesses[39].name)
	must(s.options.Client.Statements(s.Context(), moved, s.chain))
	s.options = s.attempt("third", s.options.Sources.Locations...)
	s.options.Chain = chains[0]
	next := must(chains[0].Extend(s.recover().Record))
	s.teach(next, s.witnesses[39])
	if b, err := s.options.Client.Statements(s.Context(), moved, s.chain); err != nil || len(b.Records) != 2 || b.Records[0].Digest() != chains[0].Current().Digest {
		t.Fatalf("its %d records are not those of the chain that it took: %v", len(b.Records), err)
	}
}

func TestAMadeUpBranchExcusesNoRoundThatWasNeverSaved(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 7, s.witnesses[:20]...)
	s.options.Sources.Locations = []string{open.dir}
	s.options.CutAt = &saved.Tree
	s.wantHead(saved)
	s.options.CutAt = &open.Tree
	for _, madeUp := range []checkpoint.Tree{checkpoint.EmptyTree(), {Size: 5, Root: checkpoint.Hash{1}}} {
		faults := s.faultsOf(func(r *trust.Record) { r.Head, r.Unsaved, r.Abandoned = open.Tree, nil, []checkpoint.Tree{madeUp} }, open.dir)
		if !strings.Contains(strings.Join(faults.Wrong, "\n"), "the answers settle a head of "+fmt.Sprint(s.Head.Size)) {
			t.Errorf("with a branch of size %d, the faults are %q", madeUp.Size, faults.Wrong)
		}
	}
}

func TestARecordThatAQuorumHoldsOpensThoughASourceHoldsItsRival(t *testing.T) {
	s := startOld(t, history.Standard)
	attempts, chains := s.twoRecords()
	s.teach(chains[0], slices.Concat(s.witnesses[:25], s.mirrors)...)
	s.teach(chains[1], s.witnesses[25:]...)
	for i, opens := range []bool{false, true} {
		own, other := attempts[1-i], attempts[i]
		// A run that was stopped before it made the certificate asks for the newest records.
		s.check(os.Remove(filepath.Join(own.Dir, recovery.CertificateFile+".partial")))
		own.Sources.Locations = append(slices.Clone(own.Sources.Locations), filepath.Join(other.Dir, "seed.partial"))
		_, err := recovery.Run(s.Context(), own)
		if opens && err != nil || !opens && (err == nil || !strings.Contains(err.Error(), "another record")) {
			t.Fatalf("with a quorum is %v, and it ends in %v", opens, err)
		}
	}
}
