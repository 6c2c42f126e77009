package recovery_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

func TestAStoppedRunSignsNoFence(t *testing.T) {
	s := start(t, history.Standard)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if _, err := recovery.Run(ctx, s.options); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(s.file(recovery.FenceFile)); err == nil {
		t.Fatal("it drafted a fence, though it could not ask which epoch is the newest")
	}
}

func TestAFenceThatReachedNobodyIsDraftedAgainAfterAnUpkeep(t *testing.T) {
	s, in, replica := breakInOld(t)
	s.save(in)
	s.check(in.Close())
	old := must(trust.Parse(must(os.ReadFile(s.file(recovery.PublicTrustFile))))).WithAddresses(s.chain.Addresses())
	s.upkeep(old, replica)
	// The team has only the trust file from before the upkeep, and at first no network.
	s.options = s.attempt("second")
	s.options.Chain = old
	everyone := slices.Concat(s.witnesses, s.mirrors)
	setDown(true, everyone...)
	_, _ = s.refused(findings.NoQuorum)
	if order := must(trust.ParseFence(must(os.ReadFile(s.file(recovery.FenceFile))))); order.Epoch != 2 {
		t.Fatalf("it learnt of epoch %d with no network", order.Epoch)
	}
	setDown(false, everyone...)
	if record := s.recover().Record; record.Epoch != 4 {
		t.Fatalf("it opened epoch %d", record.Epoch)
	}
}

// upkeep opens the epoch after chain's on a stopped replica's log, with another log key.
func (s *scene) upkeep(chain *trust.Chain, replica string) {
	approve := func(statement trust.Statement) {
		for _, trustee := range s.options.Signatures.AtHand {
			statement.Sign(trustee.Key)
		}
	}
	order, next := chain.Current().Fence("upkeep"), s.Key("upkeep log")
	approve(order)
	fencing := cosigners.Fence(s.Context(), s.options.Client, chain, order, nil)
	fencing.Hear(true)
	head := must(checkpoint.Parse(archive.ReadCheckpoint(replica))).Tree
	record := chain.Current().Draft(trust.Upkeep, head, order, fencing.Answers())
	record.Config.LogKey = next.Public()
	approve(record)
	s.check(archive.PutRecord(replica, record.Epoch, record.Marshal()))
	leader := must(intruder.Break(replica, must(chain.Extend(record)), next))
	s.check(leader.Raw(entry.EpochParts(record.Marshal())...))
	s.save(leader)
	s.check(leader.Close())
}

func TestAFenceWhoseAnswersWereNotSavedDoesNotStopALaterRecoverysEpoch(t *testing.T) {
	s := start(t, history.Standard)
	first := s.options
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, "have answered") {
			stop()
		}
	})
	if _, err := recovery.Run(ctx, s.options); err == nil {
		t.Fatal("the stopped run went on to its end")
	}
	s.check(os.Remove(s.file("answers"))) // as if it was killed a moment earlier
	s.options = s.attempt("second", first.Sources.Locations...)
	s.recover()
	_, err := recovery.Run(t.Context(), first)
	if err == nil || !strings.Contains(err.Error(), "which is closed") || s.fencedAgain() {
		t.Fatalf("it ended with %v; the recovered epoch is fenced: %t", err, s.fencedAgain())
	}
}

// runBlind runs the recovery with no network.
func (s *scene) runBlind() {
	s.Helper()
	everyone := slices.Concat(s.witnesses, s.mirrors)
	setDown(true, everyone...)
	defer setDown(false, everyone...)
	_, _ = s.refused(findings.NoQuorum)
	if order := must(trust.ParseFence(must(os.ReadFile(s.file(recovery.FenceFile))))); order.Epoch != 1 {
		s.Fatalf("it learnt of epoch %d with no network", order.Epoch)
	}
}

func TestAFenceThatReachedNobodyIsDraftedAgainIfTheRecoveryWasEarlier(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	// The short time that a recovery gives the mirrors for this may not do on a loaded machine.
	c, _ := s.certified()
	must(certificates.Publish(t.Context(), s.chain, c, s.options.LogKey))
	time.Sleep(time.Second) // cosignatures are dated in whole seconds
	// The next incident's team has only the founding trust file, and at first no network.
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.runBlind()
	s.runBlind()
	if record := s.recover().Record; record.Epoch != 3 {
		t.Fatalf("it opened epoch %d", record.Epoch)
	}
}

func TestASlowCertificateStillShowsThatTheRecoveryWasEarlier(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	c, _ := s.certified()
	must(certificates.Publish(t.Context(), s.chain, c, s.options.LogKey))
	time.Sleep(time.Second) // cosignatures are dated in whole seconds
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.runBlind()
	for _, n := range s.mirrors {
		honest := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != certificates.Path+"2" || sleep.For(r.Context(), 11*time.Second) {
				honest.ServeHTTP(w, r)
			}
		}))
	}
	if record := s.recover().Record; record.Epoch != 3 {
		t.Fatalf("it opened epoch %d", record.Epoch)
	}
}

func TestAFenceThatReachedNobodyDoesNotStopTheEpochOfARecoverySince(t *testing.T) {
	s := start(t, history.Standard)
	first := s.options
	s.runBlind()
	s.options = s.attempt("colleagues", first.Sources.Locations...)
	s.recover()
	time.Sleep(time.Second) // so that a run which forgot the first one's time would be later than the recovery
	s.options = first
	s.runBlind()
	_, err := recovery.Run(t.Context(), first)
	if err == nil || !strings.Contains(err.Error(), "which is closed") || s.fencedAgain() {
		t.Fatalf("it ended with %v; the recovered epoch is fenced: %t", err, s.fencedAgain())
	}
}

func TestSignedCopiesOfAReplacedFenceAreNamedAndCanStillBeUsed(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Signatures.AtHand, s.options.Reason = nil, "first"
	old, inbox := must(trust.ParseFence(s.waiting(recovery.FenceFile, 0))), t.TempDir()
	s.options.Reason = "second"
	s.waiting(recovery.FenceFile, 0)
	for i := range history.TrusteeQuorum {
		old.Sign(s.Key(history.Name("trustee", i)))
	}
	s.check(os.WriteFile(filepath.Join(inbox, "late"), old.Marshal(), 0o644))
	_, err := recovery.Run(t.Context(), s.options)
	waiting, _ := errors.AsType[*ceremony.Waiting](err)
	if _, useless := waiting.Returned(inbox); len(useless) != 1 || !strings.Contains(useless[0], "--signed") {
		t.Fatalf("of the late copy it says %q", useless)
	}
	s.options.Signatures.Copies = []trust.Statement{old}
	if record := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0))); record.Fence.Reason != "first" {
		t.Fatalf("the record's fence has the reason %q", record.Fence.Reason)
	}
}

func TestAnotherReasonReplacesAFenceThatNobodyHasSigned(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Signatures.AtHand = nil
	var told bool
	s.onLog(func(line string) { told = told || strings.Contains(line, `"third" is not used`) })
	draftWith := func(reason, want string, signatures int) []byte {
		t.Helper()
		s.options.Reason = reason
		file := s.waiting(recovery.FenceFile, signatures)
		if got := must(trust.ParseFence(file)).Reason; got != want {
			t.Fatalf("with the reason %q, the fence has %q, want %q", reason, got, want)
		}
		return file
	}
	draftWith("first", "first", 0)
	draftWith("second", "second", 0)
	s.signApart(draftWith("", "second", 0), 0)
	// The copy lies in the inbox, which is read once the run has said what it waits for.
	s.options.Signatures.Returned, s.options.Signatures.Copies = s.options.Signatures.Copies, nil
	if draftWith("third", "second", 0); !told {
		t.Fatal("nothing says that the signed reason stays")
	}
}
