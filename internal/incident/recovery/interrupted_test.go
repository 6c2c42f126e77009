package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// savedWithoutANote saves a round whose fully cosigned note is in no source, and has the fence signed apart.
func savedWithoutANote(t *testing.T) (*scene, round) {
	s := startOnMirrors(t)
	base := s.planted()
	saved := s.escrow(s.grow(base, "saved", 7), s.mirrors...)
	s.cosign(base, saved, s.witnesses...)
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	return s, saved
}

func (s *scene) changeRegistrar(name string) {
	s.options.Pool.Contacts = []entry.Contact{{Key: s.Key(name).Public(), Roles: entry.AllRoles}}
}

func (s *scene) keptAnswers() []string {
	var form struct{ Answers []string }
	if file, err := os.ReadFile(s.file(workdir.AnswersFile)); err == nil {
		s.check(json.Unmarshal(file, &form))
	}
	return form.Answers
}

func TestARedraftFindsItsHeadThoughTheKeptAnswersLackTheirEscrow(t *testing.T) {
	s, saved := savedWithoutANote(t)
	// Release 0.11.0 wrote the record's own answers over the file.
	var bare []string
	for _, answer := range must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0))).Answers {
		bare = append(bare, string(answer.Marshal()))
	}
	s.check(os.WriteFile(s.file(workdir.AnswersFile), must(json.Marshal(map[string]any{"version": 1, "answers": bare})), 0o644))
	s.changeRegistrar("another")
	s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
	s.wantHead(saved)
}

// runUntil runs the recovery as --wait does, and stops it at the nth line of its progress, or when it has to wait.
func (s *scene) runUntil(n int32) {
	s.Helper()
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	var logged atomic.Int32
	s.onLog(func(string) {
		if logged.Add(1) == n {
			stop()
		}
	})
	options, before := s.options, s.keptAnswers()
	s.options.Log = nil
	options.Await = func(_ *recovery.Outcome, _ *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		meanwhile()
		return nil
	}
	_, err := recovery.Run(ctx, options)
	if _, waits := errors.AsType[*ceremony.Waiting](err); err != nil && !waits && ctx.Err() == nil {
		s.Fatal(err)
	}
	after := s.keptAnswers()
	if i := slices.IndexFunc(before, func(answer string) bool { return !slices.Contains(after, answer) }); i >= 0 {
		s.Fatalf("the directory has lost all or some of %.60q", before[i])
	}
}

func TestARecoveryThatIsStoppedMovedAndRedraftedAtRandomEndsOnTheSameHead(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, saved := savedWithoutANote(t)
			dice := rand.New(rand.NewPCG(seed, 0))
			interrupt := func() {
				if dice.IntN(5) == 0 {
					s.options.Dir = s.TempDir()
				}
				s.runUntil(1 + dice.Int32N(30))
			}
			for n := range 7 {
				if dice.IntN(3) == 0 {
					s.changeRegistrar(fmt.Sprint("registrar ", n))
				}
				interrupt()
			}
			s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
			interrupt()
			interrupt()
			s.wantHead(saved)
		})
	}
}
