package recovery_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// cosignOpeningAt resumes an attempt while only some nodes are up, until each has cosigned its opening.
func (s *scene) cosignOpeningAt(attempt recovery.Options, chain *trust.Chain, nodes ...*node) {
	all := slices.Concat(s.witnesses, s.mirrors)
	setDown(true, all...)
	defer setDown(false, all...)
	setDown(false, nodes...)
	for _, m := range s.mirrors { // Those of earlier releases needed no votes.
		honest := *m.handler.Load()
		defer m.serve(honest)
		intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body) // the mirror refuses one that is cut short
			r.Body = io.NopCloser(bytes.NewReader(body))
			if req, err := gate.ParseRequest(body); err == nil && r.URL.Path == "/add-checkpoint" {
				honest.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/add-votes", bytes.NewReader(s.withEveryVote(req.Signed))))
			}
			return false
		}, m)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	attempt.Patience = time.Hour
	running.Go(func() {
		defer cancel()
		_, _ = recovery.Run(ctx, attempt) // It has no quorum.
	})
	e := chain.Current()
	for _, n := range nodes {
		cosigner, _ := e.Cosigner(n.name)
		for {
			status, err := attempt.Client.Status(ctx, cosigner, chain)
			if last, _ := status.Last(e); err == nil && last.Size > e.Record.Head.Size {
				break
			}
			if !sleep.For(ctx, 20*time.Millisecond) {
				s.Fatalf("%s never cosigns the opening", n.name)
			}
		}
	}
}

func TestACutGetsPastTwoOpeningsOnHeadsOfOneSize(t *testing.T) {
	getPastTwoOpenings(t, false)
}

func TestNoRecordIsDraftedWhileTheMirrorsOnAnotherOpeningAreSilent(t *testing.T) {
	getPastTwoOpenings(t, true)
}

// getPastTwoOpenings recovers from the first of two openings. With silentSide, only mirrors have
// taken the second, and they are down at first.
func getPastTwoOpenings(t *testing.T, silentSide bool) {
	s := startOld(t, history.Standard)
	rounds, cuts := s.twoHeads()
	attempts, chains := s.twoRecords(cuts...)
	s.cosignOpeningAt(attempts[0], chains[0], slices.Concat(s.witnesses[:20], s.mirrors[:1])...)
	otherSide := s.mirrors[1:]
	if !silentSide {
		otherSide = slices.Concat(s.witnesses[20:], otherSide)
	}
	s.cosignOpeningAt(attempts[1], chains[1], otherSide...)

	s.options = s.attempt("third", rounds[0].dir, filepath.Join(attempts[0].Dir, "seed.partial"))
	s.options.Chain = chains[0]
	if silentSide {
		setDown(true, otherSide...)
		_ = s.refusedForQuorum() // by the roll call
		s.options.FenceAnyway = true
		_, _ = s.refused(findings.NoQuorum)
		setDown(false, otherSide...)
	}
	refusal, _ := s.refused(findings.RivalOpening)
	s.options.CutAt = &refusal.Cuts[0].Tree
	record := s.recover().Record
	if record.Previous != chains[0].Current().Digest || !slices.Contains(record.Abandoned, rounds[1].Tree) {
		t.Errorf("the record follows %s, and gives up %v", record.Previous, record.Abandoned)
	}
	if _, v := s.certified(); v.HeadHoldsEverySavedUpdate() {
		t.Errorf("the other opening may have saved its head, and the certificate says %q", v.Proven()[0])
	}
}

// twoHeads splits the witnesses between two rounds of one size, and returns the cut that keeps each.
func (s *scene) twoHeads() (rounds []round, cuts []*checkpoint.Tree) {
	base := s.planted()
	rounds = []round{s.grow(base, "x", 2, s.witnesses[:20]...), s.grow(base, "y", 2, s.witnesses[20:]...)}
	s.feed(rounds[0], s.mirrors[0])
	s.feed(rounds[1], s.mirrors[1])
	s.options.Sources.Locations = []string{rounds[0].dir, rounds[1].dir}
	scattered, _ := s.refused(findings.Scattered)
	for _, r := range rounds {
		at := slices.IndexFunc(scattered.Cuts, func(c head.Cut) bool { return c.Tree == r.Tree })
		cuts = append(cuts, &scattered.Cuts[at].Tree)
	}
	return rounds, cuts
}

// The winner's quorum has one witness that the loser does not name, so it leaves room for the loser's.
func TestCosignersLeaveALosingRecordThatNamesOtherWitnesses(t *testing.T) {
	s := startOld(t, history.Standard)
	rounds, cuts := s.twoHeads()
	fewer := s.chain.Current().Config.Clone()
	fewer.Witnesses.Members = slices.DeleteFunc(fewer.Witnesses.Members, func(w trust.Cosigner) bool { return w.Name == s.witnesses[0].name })
	attempts, chains := s.twoRecordsUnder([2]*trust.Config{nil, &fewer}, cuts...)
	losers := s.witnesses[25:]
	s.cosignOpeningAt(attempts[1], chains[1], losers...)
	setDown(true, losers...)
	s.options = attempts[0]
	s.recover()
	setDown(false, losers...)

	s.options = s.attempt("third", filepath.Join(attempts[0].Dir, "seed"))
	s.options.Chain = chains[0]
	refusal, _ := s.refused(findings.RivalOpening)
	s.options.CutAt = &refusal.Cuts[0].Tree
	record := s.recover().Record
	if !slices.Contains(record.Abandoned, rounds[1].Tree) {
		t.Errorf("the record gives up %v, and not the other opening's head", record.Abandoned)
	}
	s.teach(must(chains[0].Extend(record)), losers...)
}
