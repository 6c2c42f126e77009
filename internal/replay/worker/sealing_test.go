package worker_test

import (
	"context"
	"net/http"
	"os"
	"reflect"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A sealWay is a way in which an audit checks seals.
type sealWay func(context.Context, replay.Log) []replay.CheckedSeals

func onTheWay(ctx context.Context, job replay.Log) []replay.CheckedSeals {
	return must(replay.Replay(ctx, job, replay.Options{SealsOnTheWay: []rules.Stretch{{End: job.Size}}})).Sealed
}

// afterARulingsReach goes on from a state, in a replay that gives no other.
func afterARulingsReach(ctx context.Context, job replay.Log) []replay.CheckedSeals {
	const reach = 100_000
	here := job.EndingAt(reach)
	here.Fleet = nil
	before := must(replay.Replay(ctx, here, replay.Options{}))
	o := replay.SealOptions{First: reach, Signatures: before, Before: before}
	return []replay.CheckedSeals{must(replay.CheckSealsWithin(ctx, job, o, reach, replay.Cost{Reads: 1 << 40, Bytes: 1 << 30}))}
}

func (s *scene) checkSeals(ctx context.Context, way sealWay) []replay.CheckedSeals {
	pool := s.dial(ctx)
	log := must(s.open(ctx, pool)).log
	return way(ctx, replay.Log{
		Size: s.expected.Head.Size, Epochs: s.chain.Effects(), Machine: replay.Machine{Workers: 2, Shards: len(s.machines)},
		Stored: log.Stored(), NewReader: log.NewReader, Fleet: pool.For(log),
	})
}

// falseSeals are those that one machine finds. The replicas applied the forgeries.
var falseSeals = sync.OnceValue(func() replay.FalseSeals {
	s := &scene{expected: must(generate()), chain: must(trust.Parse(must(os.ReadFile(shared.Trust())))), locations: []string{shared.Copy("mirror0")}}
	return s.checkSeals(context.Background(), onTheWay)[0].False
})

// expectSeals checks them, and wants the outcome of one machine. The workers may be given up only if the words say so.
func (s *scene) expectSeals(way sealWay, words string) {
	s.Helper()
	got, want := s.checkSeals(s.Context(), way), falseSeals()
	if len(got) != 1 || got[0].End != s.expected.Head.Size || got[0].False != want || want.Count == 0 {
		s.Errorf("the workers found %+v, and one machine %+v", got, want)
	}
	s.needsFault()
	if text := s.text(); !strings.Contains(text, words) || strings.Contains(text, "alone") != strings.Contains(words, "alone") || strings.Contains(text, " 0.0 of writes") {
		s.Errorf("the workers did not check them, or it never said %q:\n%s", words, text)
	}
}

func TestWorkersFindTheSameFalseSealsWhateverBefallsThem(t *testing.T) {
	testenv.Slow(t)
	for name, way := range map[string]sealWay{"on the way": onTheWay, "after a ruling's reach": afterARulingsReach} {
		lose := func(moment string, workers int, words string) func(*testing.T) {
			return func(t *testing.T) {
				withFault(t, func(s *scene) {
					s.before = s.at(moment, func(m *machine) { m.stop() })
					s.locations = []string{shared.Copy("mirror0")}
					s.add(workers, s.locations...)
					s.expectSeals(way, words)
				})
			}
		}
		t.Run(name+", one lost as it scans", lose("scan", 3, "failed"))
		t.Run(name+", one lost amid its writes", lose("mid-apply", 3, "rebuilding shard"))
		t.Run(name+", all lost", lose("mid-apply", 1, "alone: no worker is left"))
		t.Run(name+", one stalled amid its writes", func(t *testing.T) {
			withFault(t, func(s *scene) {
				strike := s.at("mid-apply", func(*machine) {})
				s.before = func(m *machine, r *http.Request) {
					if strike(m, r); m.number == 0 && is(r, "mid-apply") {
						hang(r, nil)
					}
				}
				s.locations = []string{shared.Copy("mirror0")}
				s.add(3, s.locations...)
				s.expectSeals(way, "rebuilding shard")
			})
		})
	}
}

func TestWorkersCheckTheSealsBeforeADraftRulingOnTheirWay(t *testing.T) {
	s := newScene(t)
	s.locations = []string{shared.Copy("mirror0")}
	s.add(2, s.locations...)
	const reach = 3*replay.ChunkSize + 5
	got := s.checkSeals(s.Context(), func(ctx context.Context, job replay.Log) []replay.CheckedSeals {
		o := replay.Options{SealsOnTheWay: []rules.Stretch{{End: job.Size}}}
		o.Pending.Stolen, o.Second = []rules.Theft{{Key: trusttest.Key("unused").Public(), From: reach}}, &replay.Cost{Reads: 1 << 40, Bytes: 1 << 40}
		return must(replay.Replay(ctx, job, o)).Sealed
	})
	if want := []replay.CheckedSeals{{Stretch: rules.Stretch{End: 3 * replay.ChunkSize}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("they checked %+v, and not %+v", got, want)
	}
}
