package recovery_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// startOnMirrors starts a scene whose only sources are the mirrors.
func startOnMirrors(t *testing.T) *scene {
	s := start(t, history.Standard)
	s.options.Sources.Locations = nil
	return s
}

// escrow has mirrors cosign a round on every witness's vote, and returns it with their lines.
func (s *scene) escrow(r round, mirrors ...*node) round {
	voted := r.Signed
	for _, w := range s.witnesses {
		voted = voted.With(trust.SignVote(r.Checkpoint, w.name, s.Key(w.name)))
	}
	lines := s.push(r, func(context.Context) ([]byte, error) { return voted.Bytes(), nil }, mirrors)
	return round{r.dir, must(checkpoint.Parse(slices.Concat(r.Bytes(), lines)))}
}

// cosign has witnesses that are at from cosign an escrowed round. Nobody is shown their lines.
func (s *scene) cosign(from, escrowed round, witnesses ...*node) {
	a := must(archive.Open(escrowed.dir, archive.Options{}))
	defer func() { s.check(a.Close()) }()
	request := gate.Request{Old: from.Size, Proof: must(a.Log.ProveConsistency(from.Size, escrowed.Size)), Signed: escrowed.Signed}
	for _, w := range witnesses {
		must(s.add(w, request))
	}
}

// awaits wants a refusal that names the mirrors which signed, and offers to give nothing up.
func (s *scene) awaits(mirrors ...*node) {
	s.Helper()
	refusal, _ := s.refused(findings.MissingEntries)
	if len(refusal.Mirrors) != len(mirrors) || slices.ContainsFunc(mirrors, func(m *node) bool { return !slices.Contains(refusal.Mirrors, m.name) }) ||
		!strings.HasPrefix(refusal.WayOn, "The mirrors") || refusal.Cuts != nil || refusal.GiveUp != nil {
		s.Fatalf("it waits for %v, and offers %v: %v", refusal.Mirrors, refusal.Cuts, refusal)
	}
}

func TestAFenceAtAnyPointOfAnEscrowedRoundLeavesNothingInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		cosigners, liars int
		isKept           bool
	}{
		"no witness has cosigned it":          {0, 0, false},
		"too few have for it to matter":       {15, 0, false},
		"half have":                           {20, 0, true},
		"ten have, and nine answer junk":      {10, 9, true},
		"it is saved, and nine would deny it": {25, 9, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startOnMirrors(t)
			base := s.planted()
			open := s.escrow(s.grow(base, "open", 7), s.mirrors[:2]...)
			s.cosign(base, open, s.witnesses[:test.cosigners]...)
			junk := s.grow(base, "junk", 3)
			s.claim(junk, s.witnesses[len(s.witnesses)-test.liars:]...)
			s.options.Sources.Locations = []string{junk.dir}
			f := s.recover().Findings
			// A run may go by the quickest quorum, which can include a witness that has cosigned the round.
			_, v := s.certified()
			if isKept := v.Record.Head == open.Tree; test.isKept && !isKept || test.cosigners == 0 && isKept || !isKept && v.Record.Head != base.Tree {
				t.Fatalf("the head has %d entries", v.Record.Head.Size)
			}
			if f.InDoubt > 0 || !v.Vouched || v.Record.GivesUp() || !v.HeadHoldsEverySavedUpdate() || !v.Record.V2 || v.Record.Escrow == nil {
				t.Errorf("%d entries are in doubt, and not proven: %q", f.InDoubt, v.NotProven())
			}
			if faults := s.faultsOf(unedited); len(faults.Wrong)+len(faults.Warnings) > 0 {
				t.Errorf("the check finds: %+v", faults)
			}
		})
	}
}

func TestLiarsAmongABareQuorumOnlyMakeARecoveryWaitForMoreAnswers(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	junk := s.grow(base, "junk", 3)
	s.claim(junk, s.witnesses[31:]...)
	s.options.Sources.Locations = []string{junk.dir}
	setDown(true, s.witnesses[:7]...)
	if refusal, _ := s.refused(findings.NoQuorum); !strings.HasPrefix(refusal.WayOn, "Bring online") {
		t.Fatal(refusal)
	}
	setDown(false, s.witnesses[0])
	s.recoverAt(base)
}

// See journal/bugs/bare-copy-is-weighed-only-at-its-end.md, and the two bugs of replicas beside it.
func TestARecoveryWaitsForTheMirrorsThatSignedAndTakesAnyCopyOfTheirRound(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.escrow(s.grow(base, "saved", 5), s.mirrors[1:]...)
	s.cosign(base, saved, s.witnesses...)
	falsify(s.mirrors[1], saved.Size-1)
	var asked atomic.Int32
	s.listReplica(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/log/") {
			asked.Add(1)
		}
		w.WriteHeader(http.StatusNotFound)
	}))
	setDown(true, s.mirrors[2])
	s.awaits(s.mirrors[1:]...)
	s.options.Sources.Locations = []string{s.grow(saved, "refused", 900).dir}
	s.recoverAt(saved)
	if faults := s.faultsOf(unedited, saved.dir); len(faults.Wrong) > 0 || asked.Load() > 0 {
		t.Errorf("a replica got %d requests, and the check finds: %q", asked.Load(), faults.Wrong)
	}
}

// See journal/bugs/holes-are-agreed-to-by-size.md.
func TestAMirrorThatHidesWhereTheSavedLogEndsOnlyMakesARecoveryWaitForTheOther(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.escrow(s.grow(base, "saved", int(segment.TileSize-base.Size%segment.TileSize)+16), s.mirrors[1:]...)
	s.cosign(base, saved, s.witnesses...)
	long := s.escrow(s.grow(saved, "long", 700), s.mirrors[:2]...)
	s.cosign(saved, long, s.witnesses...)
	hideTile(s.mirrors[0], saved.Size)
	setDown(true, s.mirrors[1])
	if refusal, _ := s.refused(findings.MissingEntries); refusal.GiveUp != nil || refusal.Cuts != nil || !strings.Contains(refusal.WayOn, s.mirrors[1].name) {
		t.Fatalf("it offers %+v and %v: %v", refusal.GiveUp, refusal.Cuts, refusal)
	}
	setDown(false, s.mirrors[1])
	s.recoverAt(long)
}

func TestOnlyACutGetsPastTheLossOfBothMirrorsThatSigned(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.escrow(s.grow(base, "saved", 5), s.mirrors[1:]...)
	s.cosign(base, saved, s.witnesses...)
	s.withoutHonestMirrors()
	s.announces(s.offered(findings.MissingEntries, plain(base)), base, saved)
	s.draftCut(base.Tree)
	setDown(false, s.mirrors...) // to open the epoch; their copies stay skipped
	if wrong := s.faultsOf(unedited).Wrong; len(wrong) != 1 || !strings.Contains(wrong[0], saved.Root.String()) {
		t.Errorf("once the mirrors are back, the check finds: %q", wrong)
	}
	if record := s.cutAt(base); !slices.Contains(record.Abandoned, saved.Tree) {
		t.Errorf("the record names only %v", record.Abandoned)
	}
}

// signedBy adds the cosignatures of some nodes' keys to a round, and shows those nodes nothing.
func (s *scene) signedBy(r round, nodes ...*node) round {
	for _, n := range nodes {
		r.Signed = r.With(checkpoint.NewSigner(n.name, s.Key(n.name)).Cosign(r.Checkpoint, time.Now()))
	}
	return r
}

// atOneHonestMirror has every witness cosign a round that the first mirror holds, and that the second has only signed for.
func atOneHonestMirror(t *testing.T) (*scene, round) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.signedBy(s.escrow(s.grow(base, "saved", 7), s.mirrors[0]), s.mirrors[1])
	s.cosign(base, saved, s.witnesses...)
	return s, saved
}

func TestASignedRecordOutlivesTheOneHonestMirrorThatEscrowedItsHead(t *testing.T) {
	s, saved := atOneHonestMirror(t)
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
	setDown(true, s.mirrors[0])
	s.wantHead(saved)
}

func TestAnEscrowedHeadOutlastsTwoRecordsThatNeverOpened(t *testing.T) {
	s, saved := atOneHonestMirror(t)
	_, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses[:20]...)
	s.teach(chains[1], slices.Concat(s.witnesses[20:], s.mirrors)...)
	s.options = s.attempt("third")
	s.options.Chain = chains[0]
	s.wantHead(saved)
	s.certified()
}

func TestACheckRefusesARecordThatLacksASavedRoundWhichNineDeny(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.escrow(s.grow(base, "saved", 7), s.mirrors[:2]...)
	s.cosign(base, saved, s.witnesses[:16]...)
	s.draft()
	for name, edit := range map[string]func(*trust.Record){
		"and says nothing":     unedited,
		"and calls it unsaved": func(r *trust.Record) { r.Unsaved = []checkpoint.Tree{saved.Tree} },
		"and gives it up":      func(r *trust.Record) { r.Abandoned = []checkpoint.Tree{saved.Tree} },
	} {
		var malformed error // which stops a check before it reads the log
		check := s.checker(func(r *trust.Record) {
			r.Head, r.Proofs, r.Escrow = base.Tree, nil, s.signedBy(base, s.mirrors...).Signed
			edit(r)
			malformed = s.chain.Current().CheckNext(r)
		})
		if isCut := name == "and gives it up"; (malformed == nil) != isCut {
			t.Errorf("it lacks the round %s, and a client finds: %v", name, malformed)
		}
		for _, typed := range []*checkpoint.Tree{nil, &base.Tree} {
			if faults := check(typed); malformed == nil && len(faults.Wrong) == 0 {
				t.Errorf("it lacks the round %s, and passes with the cut %v: %+v", name, typed, faults)
			}
		}
	}
}

// asRelease7 has nodes say, as those of release 0.7.0 do, that they read no record of version 2.
func asRelease7(nodes ...*node) { sayInStatus("lines", "1", nodes...) }

func sayInStatus(field, value string, nodes ...*node) {
	for _, n := range nodes {
		honest := *n.handler.Load()
		intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/status" {
				return false
			}
			reply := httptest.NewRecorder()
			honest.ServeHTTP(reply, r)
			var status map[string]json.RawMessage
			if json.Unmarshal(reply.Body.Bytes(), &status) != nil {
				return false
			}
			status[field] = []byte(value)
			return json.NewEncoder(w).Encode(status) == nil
		}, n)
	}
}

func TestARecoveryLeavesTheOldKindOrIsRefusedBeforeItsFence(t *testing.T) {
	s := startOld(t, history.Standard)
	upgraded := *s.mirrors[1].handler.Load()
	asRelease7(slices.Concat(s.mirrors[:2], s.witnesses[:4])...)
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "upgrade it") || s.fenced() > 0 {
		t.Fatalf("with no quorum of upgraded mirrors, %d witnesses are fenced: %v", s.fenced(), err)
	}
	s.mirrors[1].serve(upgraded)
	if err := s.recover().Record.CheckWritable(); err != nil {
		t.Error(err)
	}
	s.checkPlanted()
}

func TestNothingIsFencedWhileTheMirrorsWouldRefuseTheVerdicts(t *testing.T) {
	underRuling(t, false, func(s *scene) *findings.Findings {
		upgraded := *s.mirrors[1].handler.Load()
		sayInStatus("rules", "0", s.mirrors[:2]...)
		if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "upgrade it") || s.fencedAgain() {
			t.Fatalf("with no quorum of upgraded mirrors, fenced is %v: %v", s.fencedAgain(), err)
		}
		s.mirrors[1].serve(upgraded)
		s.recover()
		return must(findings.Read(s.options.Dir))
	})
}

func TestEarlierMirrorsStopNoRecoveryWhoseVerdictsTheyRead(t *testing.T) {
	s := start(t, history.Standard)
	sayInStatus("rules", "0", s.mirrors...)
	s.recover()
	s.checkPlanted()
}
