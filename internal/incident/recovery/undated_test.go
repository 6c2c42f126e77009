package recovery_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/rules"
)

func TestARecoveryDoesNotCertifyASaleThatWitnessesFailedToDate(t *testing.T) {
	s, in, _ := breakIn(t)
	sale := &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: s.Probe.Stolen, Expires: 1}
	must(in.Log(sale, keys(s.Key(history.VictimKey), s.Key("first registrar"))))
	s.save(in)
	var mute atomic.Bool
	mute.Store(true)
	for _, w := range s.witnesses {
		honest := *w.handler.Load()
		w.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if mute.Load() && r.URL.Path == "/clock" {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.options = s.attempt("second")
	_, _ = s.refused(findings.NoQuorum)
	mute.Store(false)
	if _, f := s.refused(findings.UndecidedIrregular); f.Irregulars.Kinds[rules.Lapsed] != 1 {
		t.Errorf("the irregular changes are %+v", f.Irregulars)
	}
}

// undatedSale logs a lapsed sale. All but the tolerated liars then show only the checkpoints after it, or only those before.
func undatedSale(t *testing.T, showsLater bool) (*scene, uint64) {
	s, in, _ := breakIn(t)
	// The witnesses' earlier checkpoints are all from before the expiry.
	sale := &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: s.Probe.Stolen, Expires: uint64(time.Now().Unix()) + 2}
	for !rules.HasLapsed(sale, time.Now()) {
		time.Sleep(50 * time.Millisecond)
	}
	index := must(in.Log(sale, keys(s.Key(history.VictimKey), s.Key("first registrar")))).Index
	s.save(in)
	s.showOnly(func(r clock.Row) bool { return r.Tree.Size > index == showsLater }, s.witnesses[s.chain.Current().Config.Witnesses.Liars():]...)
	s.options = s.attempt("second")
	return s, index
}

// Every witness answers, so waiting would not help.
func TestASaleThatNoAnswerCanDateIsListedAndCanBeVoided(t *testing.T) {
	for name, showsLater := range map[string]bool{"too few cosigned its round": false, "most joined since": true} {
		t.Run(name, func(t *testing.T) {
			s, index := undatedSale(t, showsLater)
			s.options.Irregular = findings.Void
			_, f := s.refused(findings.UndecidedIrregular)
			if f.Irregulars.Undated != 1 || f.Irregular[0].Index != index || f.FirstAlarm(f.Chain()) != nil {
				t.Errorf("the irregular changes are %+v, and the alarm is %v", f.Irregulars, f.FirstAlarm(f.Chain()))
			}
			s.options.Ruling = new(voiding(index))
			if s.recover().Findings.Skipped(index) == nil {
				t.Error("the voided sale stands")
			}
		})
	}
}

func TestASaleThatNoAnswerCanDateIsCertifiedOnlyOnceItIsKept(t *testing.T) {
	s, index := undatedSale(t, false)
	if _, f := s.refused(findings.UndecidedIrregular); f.Irregulars.Undated != 1 {
		t.Errorf("the irregular changes are %+v", f.Irregulars)
	}
	s.options.Irregular = findings.Keep
	if s.recover().Findings.Skipped(index) != nil {
		t.Error("the kept sale falls")
	}
}

func TestASaleIsDatedByWitnessesThatAreSlowerThanThoseWhoCannot(t *testing.T) {
	s, in, _ := breakIn(t)
	sale := &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: s.Probe.Stolen, Expires: uint64(time.Now().Unix()) + 2}
	for !rules.HasLapsed(sale, time.Now()) {
		time.Sleep(50 * time.Millisecond)
	}
	index := must(in.Log(sale, keys(s.Key(history.VictimKey), s.Key("first registrar")))).Index
	s.save(in)
	credible := s.chain.Current().Config.Witnesses.Credible()
	s.showOnly(func(r clock.Row) bool { return r.Tree.Size <= index }, s.witnesses[credible:]...) // they missed the last round
	intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/clock" {
			time.Sleep(4 * cosigners.Grace)
		}
		return false
	}, s.witnesses[:credible]...)
	s.options = s.attempt("second")
	if _, f := s.refused(findings.UndecidedIrregular); f.Irregulars.Kinds[rules.Lapsed] != 1 {
		t.Errorf("the irregular changes are %+v", f.Irregulars)
	}
}
