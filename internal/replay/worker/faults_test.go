package worker_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

const spans = 9

// moments are the calls at which a fault can begin. A shard's "apply" comes before any span is scanned.
var moments = []string{"open", "scan", "batches", "apply", "effects", "mid-apply", "finish", "mid-finish"}

func TestAnyNumberOfWorkersGivesTheSameRoots(t *testing.T) {
	for _, count := range []int{1, 3, 16, 64} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			s := newScene(t)
			s.locations = []string{shared.Copy("replica0"), shared.Copy("mirror0")}
			s.add(count)
			s.expectRight()
		})
	}
}

func TestKilledWorkerCostsOnlyItsOwnWork(t *testing.T) {
	for _, moment := range moments {
		t.Run(moment, func(t *testing.T) {
			withFault(t, func(s *scene) {
				s.before = s.at(moment, func(m *machine) { m.stop() })
				s.locations = []string{shared.Copy("mirror0")}
				s.add(4, s.locations...)
				s.expectRight(s.machines[0].Addr + " failed")
			})
		})
	}
}

func TestAShardThatWentOnFromAStateIsRebuiltFromIt(t *testing.T) {
	for _, moment := range []string{"apply", "effects", "mid-finish"} {
		t.Run(moment, func(t *testing.T) {
			withFault(t, func(s *scene) {
				s.before = s.at(moment, func(m *machine) { m.stop() })
				s.locations, s.midway = []string{shared.Copy("mirror0")}, 100_000
				s.add(4, s.locations...)
				s.expectRight("rebuilding shard")
			})
		})
	}
}

func TestLosingAllWorkersKeepsTheTalliesOfTheEntriesBeforeTheirs(t *testing.T) {
	withFault(t, func(s *scene) {
		s.before = s.at("finish", func(m *machine) { m.stop() })
		s.locations, s.midway = []string{shared.Copy("mirror0")}, 300_000
		s.add(1, s.locations...)
		if got, want := s.expectRight("alone").log.Used(0), alone().log.Used(0); got != want {
			s.Errorf("the source is said to have given %d entries of %d", got, want)
		}
	})
}

func TestFirstOfSeveralSlowWorkersDoesNotGetEveryShard(t *testing.T) {
	s := newScene(t)
	s.before = func(m *machine, r *http.Request) {
		if is(r, "open") && is(r, "replay") {
			time.Sleep(3*time.Second + time.Duration(m.number)*100*time.Millisecond)
		}
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(2, s.locations...)
	s.expectRight("replaying on 2 workers")
}

func TestShardLostAtTheEndIsRebuiltFromKeptBatches(t *testing.T) {
	withFault(t, func(s *scene) {
		var before, its atomic.Int32
		kill := s.at("finish", func(m *machine) {
			before.Store(s.scans.Load())
			m.stop()
		})
		s.before = func(m *machine, r *http.Request) {
			if m.number == 0 && is(r, "scan") {
				its.Add(1)
			}
			kill(m, r)
		}
		s.locations = []string{shared.Copy("mirror0")}
		s.add(4, s.locations...)
		s.expectRight("rebuilding shard")
		// Each of its spans may be tried by all three others, if they seem slow.
		if again := s.scans.Load() - before.Load(); again == 0 || again > 3*its.Load() || its.Load() >= spans {
			s.needsEvenShares()
			s.Errorf("%d spans were scanned again, and the lost worker had %d of %d", again, its.Load(), spans)
		}
	})
}

func TestFrozenWorkerIsPassedOverAndUsedAgainWhenItWakes(t *testing.T) {
	for _, moment := range moments[1:] {
		t.Run(moment, func(t *testing.T) {
			withFault(t, func(s *scene) {
				var frozen atomic.Bool
				wake := make(chan struct{})
				isBack := func() bool { // one that was only late for the start is called back too
					_, since, _ := strings.Cut(s.text(), "stopped answering")
					return strings.Contains(since, "is back")
				}
				freeze := s.at(moment, func(*machine) { frozen.Store(true) })
				s.before = func(m *machine, r *http.Request) {
					freeze(m, r)
					if m.number == 0 && frozen.Load() {
						hang(r, wake)
					}
					// The replay must last until the worker has been missed, and has come back.
					ending := is(r, "finish") || is(r, "mid-finish")
					for ending && frozen.Load() && !isBack() && r.Context().Err() == nil {
						time.Sleep(10 * time.Millisecond)
					}
				}
				go func() {
					defer close(wake)
					for !strings.Contains(s.text(), "stopped answering") && s.Context().Err() == nil {
						time.Sleep(10 * time.Millisecond)
					}
				}()
				s.locations = []string{shared.Copy("mirror0")}
				s.add(3, s.locations...)
				s.expectRight("stopped answering", "is back")
			})
		})
	}
}

// With no other worker's answer to measure its silence against, it is dropped without first being passed over.
func TestFrozenWorkerThatIsDroppedIsSaidToHaveStoppedAnswering(t *testing.T) {
	withFault(t, func(s *scene) {
		var frozen atomic.Bool
		freeze := s.at("scan", func(*machine) { frozen.Store(true) })
		s.before = func(m *machine, r *http.Request) {
			freeze(m, r)
			if frozen.Load() {
				hang(r, nil)
			}
		}
		s.locations = []string{shared.Copy("mirror0")}
		s.add(1, s.locations...)
		s.expectRight("stopped answering", "alone")
	})
}

func TestAHugeChunkIsLeftToTheCoordinator(t *testing.T) {
	s := newScene(t)
	// The last chunk is partial, so it comes through a reader.
	s.readAs = func(read replay.Reader) replay.Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			if first%replay.ChunkSize == 0 {
				replay.AwaitTurn(ctx)
			}
			return read(ctx, first, min(count, 100))
		}
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(2, s.locations...)
	s.expectRight("alone: a chunk of the log takes over")
}

func TestWorkerThatAnswersButNeverFinishesHasItsWorkDuplicated(t *testing.T) {
	for _, moment := range []string{"scan", "apply", "mid-apply", "finish", "mid-finish"} {
		t.Run(moment, func(t *testing.T) {
			s := newScene(t)
			s.before = func(m *machine, r *http.Request) {
				if m.number == 0 && is(r, moment) {
					_, _ = r.Body.Read(make([]byte, 1<<16)) // or the server would not see its caller leave
					hang(r, nil)
				}
			}
			s.locations = []string{shared.Copy("mirror0")}
			s.add(3, s.locations...)
			s.expectRight()
		})
	}
}

func TestBusyWorkerIsNotTakenForDead(t *testing.T) {
	withFault(t, func(s *scene) {
		s.before = s.at("scan", func(*machine) { time.Sleep(4 * time.Second) })
		s.locations = []string{shared.Copy("mirror0")}
		s.add(1, s.locations...)
		s.expectRight()
		if strings.Contains(s.text(), "failed") {
			s.Error(s.text())
		}
	})
}

func TestWorkerRestartedEmptyJoinsAgain(t *testing.T) {
	withFault(t, func(s *scene) {
		var opened atomic.Int32
		restart := s.at("mid-apply", func(m *machine) {
			m.stop()
			s.start(m)
		})
		s.before = func(m *machine, r *http.Request) {
			if m.number == 0 && is(r, "open") && is(r, "replay") {
				opened.Add(1)
			}
			restart(m, r)
			for is(r, "finish") && s.struck.Load() && opened.Load() < 2 && r.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
		s.locations = []string{shared.Copy("mirror0")}
		s.add(3, s.locations...)
		s.expectRight(s.machines[0].Addr + " failed")
	})
}

func TestWorkerCutOffFromItsFellowsOneWayIsSetAside(t *testing.T) {
	for _, way := range []string{"inwards", "outwards"} {
		t.Run(way, func(t *testing.T) {
			s := newScene(t)
			s.before = func(m *machine, r *http.Request) {
				if is(r, "batches") && (way == "inwards" && m.number == 0 || way == "outwards" && peer.CallerKey(r) == s.machines[0].Key) {
					hang(r, nil)
				}
			}
			s.locations = []string{shared.Copy("mirror0")}
			s.add(4, s.locations...)
			s.expectRight()
		})
	}
}

func TestReplayFinishesAloneWhenNoWorkerIsLeft(t *testing.T) {
	for _, moment := range []string{"scan", "apply", "mid-apply", "finish", "mid-finish"} {
		t.Run(moment, func(t *testing.T) {
			withFault(t, func(s *scene) {
				s.before = s.at(moment, func(*machine) {
					s.machines[1].stop()
					s.machines[0].stop()
				})
				s.locations = []string{shared.Copy("mirror0")}
				s.add(2)
				s.expectRight("alone: no worker is left")
			})
		})
	}
}

// A pause of the coordinator ends every worker's session at once.
func TestWorkersThatAllLostTheirSessionsGetNewOnes(t *testing.T) {
	for _, moment := range []string{"scan", "apply", "finish"} {
		t.Run(moment, func(t *testing.T) {
			withFault(t, func(s *scene) {
				s.before = s.at(moment, func(m *machine) { m.orphan() })
				s.locations = []string{shared.Copy("mirror0")}
				s.add(1, s.locations...)
				s.expectRight()
			})
		})
	}
}

// The log's tallies and holes are dropped only for a replay that is made again.
func TestWorkersLostAfterTheirLastRecordsCostNoTally(t *testing.T) {
	s := newScene(t)
	s.finished = func() {
		s.machines[0].stop()
		time.Sleep(time.Second) // a coordinator that still listened would miss it by now
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(1, s.locations...)
	if used := s.expectRight().log.Used(0); used == 0 {
		t.Error("no entry counts as read")
	}
}

func TestWorkersServeACoordinatorThatStartsAgain(t *testing.T) {
	withFault(t, func(s *scene) {
		ctx, cut := context.WithCancel(s.Context())
		stop := s.at("mid-apply", func(*machine) { cut() })
		s.before = func(m *machine, r *http.Request) {
			if stop(m, r); is(r, "close") { // one that loses power says no goodbye
				panic(http.ErrAbortHandler)
			}
		}
		s.add(3, shared.Copy("mirror0"))
		_, err := s.replay(ctx)
		s.needsFault()
		if err == nil {
			s.Fatal("the first replay was not cut short")
		}
		s.expectRight()
	})
}

// spoil replaces the first segment of a private copy with one whose bytes are wrong throughout.
func spoil(dir string) {
	path := filepath.Join(archive.LogDir(dir), segment.Name(0))
	b := must(os.ReadFile(path))
	for i := len(b) / 100; i < len(b); i += 50_000 {
		b[i]++
	}
	must(0, os.WriteFile(path+".new", b, 0o644))
	must(0, os.Rename(path+".new", path))
}

func TestSourceThatDiesOrChangesBetweenReadsChangesNoVerdict(t *testing.T) {
	for name, fault := range map[string]func(dir string){
		"dies":    func(dir string) { must(0, os.RemoveAll(dir)) },
		"changes": spoil,
	} {
		t.Run(name, func(t *testing.T) {
			withFault(t, func(s *scene) {
				dir := s.copyOf("mirror0")
				// The loss of a worker has its spans read a second time.
				s.before = s.at("finish", func(m *machine) {
					fault(dir)
					m.stop()
				})
				s.locations = []string{shared.Copy("mirror1")}
				s.add(3, dir)
				s.expectRight("rebuilding shard")
			})
		})
	}
}

func TestOnlyCopyThatChangesBetweenReadsIsNeverMixed(t *testing.T) {
	withFault(t, func(s *scene) {
		s.locations = []string{s.copyOf("mirror0")}
		s.before = s.at("finish", func(m *machine) {
			spoil(s.locations[0])
			m.stop()
		})
		s.add(2, s.locations...)
		got := must(s.replay(s.Context()))
		s.needsFault()
		s.machines = nil
		want := must(s.replay(s.Context()))
		if len(want.log.NewHoles()) == 0 || !strings.Contains(s.text(), "changed between two reads") {
			if intact := alone(); got.State.Root() != intact.State.Root() || got.Ledger.Root() != intact.Ledger.Root() {
				s.Error("the result is not that of the copy as it was")
			}
			s.needsEvenShares()
			s.Fatalf("the damage went unseen:\n%s", s.text())
		}
		if got.State.Root() != want.State.Root() || got.Ledger.Root() != want.Ledger.Root() || len(got.log.NewHoles()) != len(want.log.NewHoles()) {
			s.Error("the result is not that of the copy as it is now")
		}
	})
}

func TestCoordinatorNeedsNoCopyOfItsOwn(t *testing.T) {
	s := emptyScene(t) // not beside others: a worker that is slow to greet has its disks left unread
	// One disk has only the segment, which is damaged, one only the tail, and one a good segment.
	without := func(dir, pattern string) string {
		for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
			must(0, os.Remove(path))
		}
		return dir
	}
	s.add(1, without(s.copyOf("replica0"), "log/*.tail"))
	s.add(1, without(s.copyOf("mirror0"), "log/*.seg"))
	s.add(1, without(s.copyOf("mirror1"), "log/*.tail"))
	s.add(2)
	got := s.expectRight()
	if len(got.copies.Opened) != 3 || len(got.copies.Unread()) > 0 || len(got.copies.Locations()) > 0 {
		t.Errorf("%d disks opened; unread: %v; named for replicas: %v", len(got.copies.Opened), got.copies.Unread(), got.copies.Locations())
	}
	if len(got.log.Failed(2)) > 0 || got.log.Used(0)+got.log.Used(2) == 0 {
		t.Errorf("the good disk failed at %v, and gave %d entries", got.log.Failed(2), got.log.Used(2))
	}
}

func TestDisksOfASilentWorkerCountAsUnread(t *testing.T) {
	s := newScene(t)
	s.add(2, shared.Copy("mirror0"))
	s.machines[1].stop()
	if unread := s.expectRight().copies.Unread(); len(unread) != 1 || !strings.Contains(unread[0].Name, s.machines[1].Addr) {
		t.Errorf("unread: %v", unread)
	}
}

func TestTheReplayWithoutARulingReusesTheScansThoughAWorkerIsLost(t *testing.T) {
	withFault(t, func(s *scene) {
		s.locations = []string{shared.Copy("mirror0")}
		s.add(3, s.locations...)
		pool, allowance := s.dial(s.Context()), replay.Cost{Reads: 1 << 40, Bytes: 1 << 40}
		log := must(s.open(s.Context(), pool)).log
		job := replay.Log{Size: s.expected.Head.Size, Epochs: s.chain.Effects(), Machine: replay.Machine{Shards: 3}, NewReader: log.NewReader, Fleet: pool.For(log)}
		ruling := rules.Ruling{Stolen: []rules.Theft{{Key: trusttest.Key("unused").Public(), From: 100_000}}}
		first := must(replay.Replay(s.Context(), job, replay.Options{Pending: ruling, Second: &allowance}))

		s.machines[0].stop()
		prior := replay.Prior{From: first.OnlySignatures(), Fallback: first.TakeRulingStart()}
		again := log.Again()
		job.NewReader, job.Fleet = again.NewReader, pool.For(again)
		got := must(replay.WithoutRuling(s.Context(), job, replay.UnruledOptions{Allowance: allowance, CountFrom: ruling.Reach(), Prior: prior}))
		if got.State.Root() != alone().State.Root() || got.Ledger.Root() != alone().Ledger.Root() || strings.Contains(s.text(), "alone") {
			s.Errorf("the workers did not give the plain result:\n%s", s.text())
		}
		// Only a span's first scan is tallied, and any reading of the last chunk.
		if used := again.Used(0); used > replay.ChunkSize {
			s.Errorf("%d entries were scanned as if for the first time", used)
		}
	})
}
