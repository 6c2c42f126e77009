package recovery_test

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// votedFor stops a recovery, which four trustees signed, once a quorum has voted for its opening. It then loses the directory.
func votedFor(t *testing.T) (*scene, *trust.Record) {
	s, _ := savedWithoutANote(t)
	s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2, 3)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var stopped atomic.Bool
	intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/add-votes" && !stopped.Load() {
			stop()
			panic(http.ErrAbortHandler)
		}
		return false
	}, s.mirrors...)
	outcome, err := recovery.Run(ctx, s.options)
	if stopped.Store(true); ctx.Err() == nil {
		t.Fatalf("no mirror was sent votes: %v", err)
	}
	s.options.Dir = s.TempDir()
	return s, outcome.Record
}

func withSignatures(record *trust.Record, signatures trust.Approvals) *trust.Record {
	other := *record
	other.Signatures = signatures
	return &other
}

// showRecord puts a copy of a record on a suspect's disk, and has nine witnesses serve it.
func (s *scene) showRecord(record *trust.Record) {
	dir := s.planted().dir
	a := must(archive.Open(dir, archive.Options{}))
	s.check(a.PutRecord(record.Epoch, record.Marshal()))
	s.check(a.Close())
	s.options.Sources.Locations = []string{dir}
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		asked := r.Method == http.MethodGet && r.URL.Path == "/epochs"
		if asked {
			_, _ = w.Write(record.Marshal())
		}
		return asked
	}, s.witnesses[:9]...)
}

func (s *scene) wantSignatures(offered *trust.Record) {
	s.Helper()
	if got := s.recover().Record.Signatures; !slices.Equal(got, offered.Signatures) {
		s.Errorf("the record has %d signatures, and %d were voted for", len(got), len(offered.Signatures))
	}
}

func TestANewDirectoryOffersTheOpeningThatWasVotedFor(t *testing.T) {
	for name, mislead := range map[string]func(*scene, *trust.Record){
		"liars add a signature": func(s *scene, r *trust.Record) {
			s.showRecord(withSignatures(r, append(slices.Clip(r.Signatures), trust.Approval{Key: sig.PublicKey{0xff, 0xff, 0xff}})))
		},
		"liars drop one": func(s *scene, r *trust.Record) { s.showRecord(withSignatures(r, r.Signatures[1:])) },
		"the operator has lost one": func(s *scene, r *trust.Record) {
			s.options.Signatures.Copies = s.options.Signatures.Copies[1:]
			s.showRecord(withSignatures(r, r.Signatures[1:]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, offered := votedFor(t)
			mislead(s, offered)
			s.wantSignatures(offered)
		})
	}
}

func TestADirectoryThatHasMadeAnotherOpeningGoesOverToTheOneThatWasVotedFor(t *testing.T) {
	s, offered := votedFor(t)
	s.check(os.WriteFile(s.file("record.final"), withSignatures(offered, offered.Signatures[1:]).Marshal(), 0o644))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var hidden atomic.Bool
	intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
		return hidden.Load() && r.URL.Path == "/status"
	}, s.witnesses...)
	s.onLog(func(line string) {
		if strings.Contains(line, "replayed") {
			hidden.Store(true)
		} else if strings.Contains(line, "opening epoch") {
			stop()
		}
	})
	_, _ = recovery.Run(ctx, s.options)
	must(os.Stat(s.file("certificate.partial")))
	hidden.Store(false)
	s.options.Log = nil
	s.wantSignatures(offered)
}
