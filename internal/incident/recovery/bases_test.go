package recovery_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func (s *scene) vouch(base trust.BaseID) {
	v := s.chain.Vouch(s.chain.Current().Record, base)
	for i := range history.TrusteeQuorum {
		v.Sign(s.Key(history.Name("trustee", i)))
	}
	for _, m := range s.mirrors {
		s.check(basestore.Remote{URL: m.url}.AddVouches(s.Context(), v))
	}
}

// vouchBothWays has a quorum vouch for a made-up base at each size, and for the true one, which an audit then names.
func (s *scene) vouchBothWays(sizes ...uint64) (truths []trust.BaseID) {
	for _, size := range sizes {
		s.vouch(trusttest.Base(size))
	}
	for _, b := range must(s.audit(s.Context())).Findings.Bases.False {
		truths = append(truths, trust.BaseID{Size: b.Size, Digest: b.Want})
		s.vouch(truths[len(truths)-1])
	}
	if len(truths) != len(sizes) {
		s.Fatalf("the audit names %v", truths)
	}
	return truths
}

// readsOnlyVersion2 has a node answer the roll call as releases before 0.16.0 did.
func (n *node) readsOnlyVersion2() {
	inner := *n.handler.Load()
	n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has(cosign.ProbeParameter) {
			inner.ServeHTTP(w, r)
			return
		}
		reply, status := httptest.NewRecorder(), map[string]json.RawMessage{}
		inner.ServeHTTP(reply, r)
		_ = json.Unmarshal(reply.Body.Bytes(), &status) // an error leaves it empty, which the caller refuses
		status["lines"] = json.RawMessage("2")
		_ = json.NewEncoder(w).Encode(status)
	}))
}

func listed(r *trust.Record) (ids []trust.BaseID) {
	for _, b := range r.Bases {
		ids = append(ids, b.BaseID)
	}
	return ids
}

func TestARecoveryCarriesOnTheTrueBasesThatItGatheredBeforeItsFence(t *testing.T) {
	s := start(t, history.Standard)
	truths := s.vouchBothWays(100, 200, 400)
	trustees := s.options.Signatures.AtHand

	s.options.DropBases = baselist.Drop{trusttest.Base(101).Digest.String()}
	if _, err := recovery.Run(s.Context(), s.options); err == nil || !strings.Contains(err.Error(), "no vouched base") || s.fenced() > 0 {
		t.Fatalf("a mistyped digest, with %d fenced: %v", s.fenced(), err)
	}
	s.options.DropBases, s.options.Signatures.AtHand = baselist.Drop{"none"}, nil
	var warned atomic.Bool
	s.onLog(func(line string) {
		warned.CompareAndSwap(false, strings.Contains(line, "must upgrade BEFORE they sign the fence"))
	})
	fence := s.waiting(recovery.FenceFile, 0)
	if !warned.Load() {
		t.Error("nobody is told that a trustee on an earlier release can sign the fence, and then not the record")
	}
	s.signApart(fence, 0, 1, 2)
	if draft := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0))); !slices.Equal(listed(draft), truths) {
		t.Fatalf("the draft lists %v", listed(draft))
	}

	for _, m := range s.mirrors {
		inner := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == basestore.VouchesPath {
				http.NotFound(w, r)
				return
			}
			inner.ServeHTTP(w, r)
		}))
	}
	s.options.DropBases = baselist.Drop{truths[1].Digest.String()}
	s.waiting(recovery.RecordFile, 0)
	s.options.DropBases, s.options.Signatures.AtHand = nil, trustees
	if record := s.recover().Record; record.Version() != 3 || !slices.Equal(listed(record), []trust.BaseID{truths[0], truths[2]}) {
		t.Errorf("a record of version %d lists %v", record.Version(), listed(record))
	}
	s.checkPlanted()
}

func TestAMirrorThatIsNotUpgradedCostsARecoveryOnlyItsBases(t *testing.T) {
	s := start(t, history.Standard)
	s.vouchBothWays(100)
	s.mirrors[0].readsOnlyVersion2()
	if record := s.recover().Record; record.Version() != 2 || len(record.Bases) > 0 {
		t.Errorf("a record of version %d lists %v", record.Version(), listed(record))
	}
}

func TestAMirrorThatGoesDownBetweenTwoRunsCostsNoBase(t *testing.T) {
	s := start(t, history.Standard)
	truths := s.vouchBothWays(100)
	trustees := s.options.Signatures.AtHand
	s.options.Signatures.AtHand = nil
	s.waiting(recovery.FenceFile, 0)

	setDown(true, s.mirrors[0])
	s.options.Signatures.AtHand = trustees
	if record := s.recover().Record; record.Version() != 3 || !slices.Equal(listed(record), truths) {
		t.Errorf("a record of version %d lists %v", record.Version(), listed(record))
	}
}

func TestANewRegistryKeepsItsBasesThoughManyCosignersAreDown(t *testing.T) {
	s := start(t, history.Standard)
	truths := s.vouchBothWays(100)
	setDown(true, s.witnesses[:12]...)
	setDown(true, s.mirrors[0])
	if record := s.recover().Record; record.Version() != 3 || !slices.Equal(listed(record), truths) {
		t.Errorf("a record of version %d lists %v", record.Version(), listed(record))
	}
}

func TestTheRecordHasTheVersionThatWasProposed(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*scene)
		want    int
	}{
		"the only base proves false": {func(s *scene) { s.vouch(trusttest.Base(100)) }, 3},
		"entries before the base may be given up": {func(s *scene) {
			s.vouchBothWays(100)
			s.options.Ruling = new(ruling.Draft)
			s.options.Ruling.GiveUp.Entries = []stitch.Span{{First: 50, End: 51}}
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, history.Standard)
			c.prepare(s)
			proposed := 0
			s.options.Signatures.AtHand = nil
			s.options.Propose = func(p *board.Proposal) error {
				proposed = max(p.RecordVersion, 2)
				return nil
			}
			s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
			atFence := proposed
			if draft := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0))); atFence != c.want || draft.Version() != c.want {
				t.Errorf("version %d was proposed, and the record has %d: want %d", atFence, draft.Version(), c.want)
			}
		})
	}
}
