package recovery_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/recovery"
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

func TestAFenceOfAClosedEpochThatReachedNobodyIsDraftedAgain(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	// The next incident's team has only the founding trust file, and at first no network.
	s.options = s.attempt("second", s.options.Sources.Locations...)
	everyone := slices.Concat(s.witnesses, s.mirrors)
	setDown(true, everyone...)
	_, _ = s.refused(audit.NoQuorum)
	if order := must(trust.ParseFence(must(os.ReadFile(s.file(recovery.FenceFile))))); order.Epoch != 1 {
		t.Fatalf("it learnt of epoch %d with no network", order.Epoch)
	}
	setDown(false, everyone...)
	if record := s.recover().Record; record.Epoch != 3 {
		t.Fatalf("it opened epoch %d", record.Epoch)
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
