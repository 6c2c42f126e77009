package recovery_test

import (
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

func TestARewriteOfEveryCopyIsFoundAtItsExactEntry(t *testing.T) {
	s := start(t, "rewrite")
	for _, i := range s.Down {
		setDown(true, s.witnesses[i])
	}
	f := s.recover().Findings
	s.options.Sources.Locations = nil // the seed alone must do
	s.checkPlanted()
	for _, planted := range s.Sources {
		i := slices.IndexFunc(f.Sources, func(found findings.Source) bool { return filepath.Base(found.Name) == planted.Name })
		if i < 0 {
			continue // a mirror, which goes by its URL
		}
		found := f.Sources[i]
		if !found.Rewritten || found.Agreed != planted.Agreed || found.Probes > bits.Len64(s.Head.Size)+2 || found.RoundTrips != 1 {
			t.Errorf("%s departs at %d, but got %+v", planted.Name, planted.Agreed, found)
		}
		if found.LastAgreed == nil || found.LastAgreed.Size > found.Agreed || !found.When.After.Before(found.When.Before) {
			t.Errorf("%s is not placed among the witnesses' checkpoints: %+v", planted.Name, found)
		}
	}
	var unwitnessed []entry.ID
	for _, c := range f.Unwitnessed {
		unwitnessed = append(unwitnessed, c.ID)
	}
	if wrong := history.CompareUnwitnessed(s.Unwitnessed, unwitnessed, true); len(wrong) > 0 {
		t.Error(wrong)
	}
}

func TestTheResultIsTheSameOnOneCoreAndInAnyOrderOfSources(t *testing.T) {
	s := start(t, "no-good-copy")
	forwards := must(s.audit(t.Context())).Findings
	slices.Reverse(s.options.Sources.Locations)
	s.options.Dir, s.options.Workers = t.TempDir(), 1
	backwards := s.recover().Findings
	if forwards.HeadStateRoot != backwards.HeadStateRoot || forwards.QuarantineRoot != backwards.QuarantineRoot {
		t.Fatal("the roots differ")
	}
	s.checkPlanted()
}

func TestNineLiarsChangeNothing(t *testing.T) {
	s := startOld(t, history.LyingWitnesses)
	modes := []liar.Mode{liar.Stale, liar.Phantom, liar.Forked, liar.Forked, liar.Replay, liar.BadSignature, liar.Garbage, liar.Hanging}
	for n, i := range s.Liars {
		w := s.witnesses[i]
		if n == len(modes) { // one honest witness, answering at a second address
			w.serve(s.witnesses[slices.IndexFunc(s.witnesses, func(o *node) bool { return o != w })].witness.Handler())
			continue
		}
		w.serve(must(liar.Handler(w.witness, liar.Config{Mode: modes[n], Key: s.Key(w.name), LogKey: s.Key("log")})))
	}
	for _, i := range s.Down {
		setDown(true, s.witnesses[i])
	}
	f := s.recover().Findings
	s.checkPlanted()
	if len(f.Witnesses.Outside) < 3 {
		t.Errorf("the phantom, the fork and the tail are not all reported: %+v", f.Witnesses.Outside)
	}
}

func TestAlteredEvidenceIsRestoredAndLostEvidenceIsReported(t *testing.T) {
	s := generate(t, history.Standard, history.MinChanges)
	var held []document.Key
	truth := must(archive.OpenCopy(t.Context(), s.history.Copy("mirror0"), nil))
	s.check(truth.ScanDocuments(0, s.Head.Size, func(k document.Key, _ []byte) { held = append(held, k) }))
	lost := held[slices.IndexFunc(held, func(k document.Key) bool { return !slices.Contains(s.Altered, k.Index) })]
	for _, source := range s.Sources {
		s.withCopy(source.Name, func(a *archive.Archive) { s.check(a.Documents.Erase(lost)) })
	}
	s.startWitnesses()
	s.startMirrors()
	docs := s.recover().Findings.Documents
	if len(docs.Missing) != 1 || docs.Missing[0].Key() != lost {
		t.Errorf("missing: %+v, want %v", docs.Missing, lost)
	}
	seed := must(archive.OpenCopy(t.Context(), s.seed(), nil))
	for _, index := range s.Altered {
		i := slices.IndexFunc(docs.Restored, func(d findings.Document) bool { return d.Index == index })
		if i < 0 {
			t.Fatalf("the evidence of entry %d is not listed as restored", index)
		}
		if _, err := seed.Document(docs.Restored[i].Key()); err != nil {
			t.Errorf("the seed lacks restored evidence: %v", err)
		}
	}
}

func TestAnAuditShowsARulingsEffectAndSparesTheRecoveryItsWork(t *testing.T) {
	s := start(t, history.StolenKeys)
	f := must(s.audit(t.Context())).Findings
	if wrong := history.CompareVerdicts(s.Unruled(), f.Verdicts()); len(wrong) > 0 {
		t.Fatalf("without a ruling: %q", wrong)
	}
	for _, index := range s.Review {
		if !slices.ContainsFunc(f.Review, func(c findings.Change) bool { return c.Index == index }) {
			t.Errorf("entry %d is not listed for review", index)
		}
	}
	s.options.Ruling = new(ruling.DraftOf(s.Ruling))
	f = must(s.audit(t.Context())).Findings
	if wrong := history.CompareVerdicts(s.Verdicts, f.Verdicts()); len(wrong) > 0 || f.Resumed != s.Head.Size {
		t.Fatalf("with the draft, resuming at %d: %q", f.Resumed, wrong)
	}
	if s.fenced() > 0 {
		t.Fatal("an audit fenced a witness")
	}
	if f = s.recover().Findings; f.Resumed != s.Head.Size {
		t.Errorf("the recovery resumed at %d of %d", f.Resumed, s.Head.Size)
	}
	s.checkPlanted()
}

func TestLiarsCannotMoveTheDateOfATheft(t *testing.T) {
	s := start(t, history.Standard)
	points := must(s.options.Client.Retained(t.Context(), s.chain.Current().Config.Witnesses.Members[0], s.chain, 0, checkpoint.MaxSize, 9))
	at := points[len(points)/2]
	for i, w := range s.witnesses[:9] {
		mode := []liar.Mode{liar.Stale, liar.Phantom, liar.Forked}[i%3]
		w.serve(must(liar.Handler(w.witness, liar.Config{Mode: mode, Key: s.Key(w.name), LogKey: s.Key("log"), After: 10})))
	}
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("any").Public(), Since: new(at.Time.Add(time.Second))}}}
	f := must(s.audit(t.Context())).Findings
	if d := f.Dates[0]; d.From != at.Tree.Size || d.Until <= d.From || f.Ruling.Stolen[0].From != d.From {
		t.Fatalf("the log had %d entries just before, but got %+v", at.Tree.Size, d)
	}
}

func TestASourceThatChangesDuringTheRunIsNeverUsed(t *testing.T) {
	s := start(t, history.Standard)
	s.onLog(func(line string) {
		if !strings.Contains(line, "head: ") {
			return
		}
		for _, dir := range s.options.Sources.Locations { // each becomes the rewritten backup
			if from := s.history.Copy("backup1"); dir != from {
				s.check(os.RemoveAll(dir))
				s.check(archive.Clone(from, dir))
			}
		}
	})
	s.recover()
	s.checkPlanted()
}

func TestMistakesInTheOptionsAreCaughtBeforeTheFence(t *testing.T) {
	s := start(t, history.Standard)
	founding := s.chain.Current().Record
	for want, spoil := range map[string]func(*recovery.Options){
		"was the log's":         func(o *recovery.Options) { o.LogKey = s.Key("log") },
		"or the registrar's":    func(o *recovery.Options) { o.Pool = founding.Pool },
		"--pool-key":            func(o *recovery.Options) { o.Pool = entry.Setup{} },
		"too few new keys":      func(o *recovery.Options) { o.Pool.TransferThreshold = 2 },
		"is not a base URL":     func(o *recovery.Options) { o.Replicas = []string{"replica0"} },
		"is not a directory":    func(o *recovery.Options) { o.Sources.Locations = []string{filepath.Join(o.Dir, "typo")} },
		"not that of a trustee": func(o *recovery.Options) { o.Signatures.AtHand = []ceremony.Trustee{{Key: s.Key("log")}} },
		"half or less": func(o *recovery.Options) {
			o.Config = new(founding.Config.Clone())
			o.Config.Witnesses.Quorum = 20
		},
	} {
		options := s.attempt("first", s.options.Sources.Locations...)
		spoil(&options)
		if _, err := recovery.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), want) || s.fenced() > 0 {
			t.Fatalf("want an error with %q and no fence, got %v and %d fenced", want, err, s.fenced())
		}
	}
}
