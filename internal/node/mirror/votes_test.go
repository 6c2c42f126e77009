package mirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// setUpVoting is setUp for an epoch that escrows, with 5 of 7 witnesses and 2 of 3 mirrors.
func setUpVoting(t testing.TB) *fixture {
	t.Helper()
	founding := trusttest.Founding(7, 5, 3)
	founding.V2 = true
	return setUpFrom(t, founding)
}

func (f *fixture) voters() []trust.Cosigner { return f.chain.Current().Config.Witnesses.Members }

// pushWith appends entries at the leader, and pushes them with other votes than the round's.
func (f *fixture) pushWith(votes func(context.Context) ([]byte, error), entries ...[]byte) error {
	must(f.t, f.leader.Log.Append(entries))
	r := f.round()
	r.Votes = votes
	_, err := f.pusher.Push(f.t.Context(), r)
	return err
}

// lose gives the mirror a round that gets no votes, and drops it at a new leader.
func (f *fixture) lose(entries ...[]byte) checkpoint.Tree {
	f.t.Helper()
	size := f.leader.Log.Size()
	if err := f.pushWith(nil, entries...); !errors.Is(err, ErrNeedsVotes) {
		f.t.Fatalf("with no votes: %v", err)
	}
	lost := f.signed().Tree
	must(f.t, f.leader.Log.Truncate(size))
	f.changeLeader()
	return lost
}

// full returns the leader's tip, fully cosigned by a quorum that leaves this mirror out.
func (f *fixture) full(at time.Time) *checkpoint.Signed {
	return trusttest.Cosign(f.signed(), at, slices.Concat(f.voters(), f.chain.Current().Config.Mirrors.Members[1:])...)
}

func (f *fixture) last() checkpoint.Tree { return f.mirror.store.State().Last }

// serves reports whether a reader finds t under /log.
func (f *fixture) serves(t checkpoint.Tree) bool {
	log, err := tiles.Dial(f.t.Context(), f.url+"/log", http.DefaultClient)
	must(f.t, err)
	root, err := merkle.Root(log, t.Size)
	return err == nil && root == t.Root
}

// watch shows see the path of each call, before the mirror serves it and after.
func (f *fixture) watch(see func(path string, served bool)) {
	honest := f.mirror.Handler()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		see(r.URL.Path, false)
		honest.ServeHTTP(w, r)
		see(r.URL.Path, true)
	}))))
}

// countCalls returns a function that tells how many calls a path has had.
func (f *fixture) countCalls() func(path string) int {
	var mu sync.Mutex
	calls := map[string]int{}
	f.watch(func(path string, served bool) {
		mu.Lock()
		defer mu.Unlock()
		if !served {
			calls[path]++
		}
	})
	return func(path string) int {
		mu.Lock()
		defer mu.Unlock()
		return calls[path]
	}
}

func TestMirrorCosignsOnlyOnAQuorumOfVotesForThatTree(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("first"))
	saved, earlier := f.last(), trusttest.Vote(f.signed(), f.voters()...)
	change, k := f.evidence()
	if err := f.pushWith(nil, change); !errors.Is(err, ErrNeedsVotes) || !f.serves(f.signed().Tree) || !f.holds(k) {
		t.Fatalf("the entries and documents must be taken without votes: %v", err)
	}
	four := trusttest.Vote(f.signed(), f.voters()[:4]...)
	for name, votes := range map[string]*checkpoint.Signed{
		"too few":                  four,
		"one witness twice":        trusttest.Cosign(four, time.Now(), f.voters()[0]),
		"a mirror for the fifth":   trusttest.Cosign(four, time.Now(), f.chain.Current().Config.Mirrors.Members[1]),
		"the earlier round's":      earlier,
		"lines of another's votes": f.signed().With(earlier.Signatures[1:]...),
	} {
		_, _ = f.pusher.post(t.Context(), addVotesPath, votes.Bytes()) // What counts is the state that it leaves.
		if err := f.pushWith(nil); !errors.Is(err, ErrNeedsVotes) || f.last() != saved {
			t.Fatalf("%s: %v", name, err)
		}
	}
	wantStatus(t, f.pushWith(given(four)), http.StatusForbidden)
	f.save()
}

func TestTheLaterOfVotesAndEntriesGetsTheCosignatureInOneCall(t *testing.T) {
	t.Parallel()
	for first, second := range map[string]string{addVotesPath: addEntriesPath, addEntriesPath: addVotesPath} {
		f := setUpVoting(t)
		served := make(chan struct{})
		f.watch(func(path string, done bool) {
			if path == first && done {
				close(served) // A second call would panic.
			}
			if path == second {
				<-served
			}
		})
		must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 5)))
		r := f.round()
		r.Slack = time.Hour // so that no call is repeated for being late
		_, err := f.pusher.Push(t.Context(), r)
		must(t, err)
	}
}

func TestLateVotesCostOneCall(t *testing.T) {
	t.Parallel()
	late := errors.New("the witnesses are slow")
	notYet := func(context.Context) ([]byte, error) { return nil, late }
	for name, meanwhile := range map[string]func(*fixture){
		"and no more":           nil,
		"or more after a start": func(f *fixture) { f.restart(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := setUpVoting(t)
			f.save([]byte("first"))
			if err := f.pushWith(notYet, []byte("second")); !errors.Is(err, late) {
				t.Fatal(err)
			}
			if meanwhile != nil {
				meanwhile(f)
			} else {
				f.watch(func(path string, _ bool) {
					if path != addVotesPath {
						t.Errorf("the votes came with a call to %s", path)
					}
				})
			}
			must(t, f.pushWith(given(trusttest.Vote(f.signed(), f.voters()...))))
			if f.last() != f.signed().Tree {
				t.Error("the mirror has not cosigned")
			}
		})
	}
}

func TestRivalWithLateVotesReplacesALostRound(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUpVoting(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	lost := f.lose(logtest.Tiny(9, 10, 50)...)
	f.forgetPending()
	never := func(ctx context.Context) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if err := f.pushWith(never, logtest.Tiny(0, 10, 30)...); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if f.save(); f.serves(lost) {
		t.Error("the mirror still serves the lost round")
	}
}

func TestMirrorThatVotesNeverWantsThePreviousRound(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	for range 3 {
		f.previous = nil
		f.save([]byte("another"))
	}
}

func TestFullyCosignedNoteStandsForTheVotes(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 5)))
	must(t, f.pushWith(given(f.full(time.Now()))))
	must(t, f.leader.Log.Append(logtest.Tiny(0, 5, 9)))
	f.previous = f.full(time.Now()).Bytes() // as a replica that starts from a seed has it, with no votes
	must(t, f.pushWith(nil))
}

func TestStockWitnessesCosignaturesMakeUpTheVotes(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 5)))
	must(t, f.pushWith(given(trusttest.Cosign(trusttest.Vote(f.signed(), f.voters()[:4]...), time.Now(), f.voters()[4]))))
}

func TestRefreshNeedsNoVotesAndReachesTheMirrorsReaders(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("first"))
	f.save()
	f.restart(func() {})
	f.previous = f.full(time.Now().Add(time.Minute)).Bytes()
	never := func(ctx context.Context) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	must(t, f.pushWith(never))
	if served := f.mirror.archive.Checkpoint(); string(served) != string(f.previous) {
		t.Fatalf("it serves %s", served)
	}
}

func TestNewLeaderFindsItsTipCosignedWithNoFurtherTrip(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("saved"))
	_, err := f.try([]byte("cosigned for the last leader"))
	must(t, err)
	f.changeLeader()
	calls, r := f.countCalls(), f.round()
	r.Slack = time.Hour // so that no call is repeated for being late
	r.Votes, r.Term = nil, gate.NewTerm(2, f.chain.Current().Origin, f.config.Key.Public(), trusttest.Key("log-1"))
	_, err = f.pusher.Push(t.Context(), r)
	if err != nil || calls(addCheckpointPath) != 1 || calls(addEntriesPath) != 1 {
		t.Fatalf("%d calls for the checkpoint and %d for the entries: %v", calls(addCheckpointPath), calls(addEntriesPath), err)
	}
}

func TestOnlyARivalWithVotesReplacesALostRound(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 40, 700} { // shorter than the lost round, as long, and longer
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(size, restart), func(t *testing.T) {
				t.Parallel()
				f := setUpVoting(t)
				f.save(logtest.Tiny(0, 0, 10)...)
				lost := f.lose(logtest.Tiny(9, 10, 50)...)
				if restart {
					f.restart(func() {})
				}
				f.forgetPending()
				if err := f.pushWith(nil, logtest.Tiny(0, 10, 10+size)...); !errors.Is(err, ErrNeedsVotes) || !f.serves(lost) {
					t.Fatalf("a rival with no votes: %v", err)
				}
				if restart {
					f.restart(func() {})
				}
				if f.save(); f.serves(lost) || f.branches() != 1 {
					t.Fatalf("the mirror has %d entries and %d dead branches", f.mirror.archive.Log.Size(), f.branches())
				}
				f.save([]byte("the next round"))
			})
		}
	}
}

// Otherwise the votes for the first round after a loss would go without a copy.
func TestARivalThatTheLeaderNamesIsStoredBeforeItsVotes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 40, 700} { // shorter than the lost round, as long, and longer
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			f := setUpVoting(t)
			f.save(logtest.Tiny(0, 0, 10)...)
			saved, lost := f.last(), f.lose(logtest.Tiny(9, 10, 50)...)
			must(t, f.leader.Log.Append(logtest.Tiny(0, 10, 10+size)))
			for _, replaces := range []bool{false, true} { // The second leader finds a rewind allowed already.
				f.forgetPending()
				r, fed := f.round(), false
				r.Votes, r.Replaces, r.Uploaded = nil, replaces, func() { fed = true }
				if _, err := f.pusher.Push(t.Context(), r); !errors.Is(err, ErrNeedsVotes) || !fed {
					t.Fatalf("the push ends with %v; the leader hears that only the votes are lacking: %t", err, fed)
				}
				if f.serves(f.signed().Tree) != replaces || f.serves(lost) == replaces || f.last() != saved {
					t.Fatalf("with Replaces %t, the mirror has %d entries, and has cosigned %d", replaces, f.mirror.archive.Log.Size(), f.last().Size)
				}
				f.changeLeader()
			}
			f.save()
		})
	}
}

func TestNamingARivalCutsNothingThatIsCosigned(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	_, err := f.try(logtest.Tiny(9, 10, 20)...)
	must(t, err)
	cosigned := f.last()
	must(t, errors.Join(f.leader.Log.Truncate(10), f.leader.Log.Append(logtest.Tiny(0, 10, 30))))
	s := f.signed()
	if err := f.pusher.rewind(t.Context(), s, 10, fmt.Sprintf("?%s=%x", rivalParameter, s.Root[:])); gate.StatusOf(err) != http.StatusForbidden || !f.serves(cosigned) {
		t.Errorf("the rewind ends with %v", err)
	}
	for _, root := range []string{"zz", "00"} {
		if err := f.pusher.rewind(t.Context(), s, 20, "?"+rivalParameter+"="+root); gate.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("the root %q gets %v", root, err)
		}
	}
}

func TestNextRoundIsStoredWhileTheLastOnesVotesAreOnTheirWay(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("saved"))
	arrive, followed := make(chan struct{}), make(chan struct{})
	f.watch(func(path string, _ bool) {
		if path == addVotesPath {
			<-arrive
		}
	})
	must(t, f.leader.Log.Append([][]byte{[]byte("first")}))
	r, first := f.round(), f.signed()
	r.Followed, r.Uploaded, r.Slack = followed, func() { close(followed) }, time.Hour
	_, err := f.pusher.Push(t.Context(), r)
	later, deferred := errors.AsType[*cosign.Deferred](err)
	if err = f.pushWith(nil, []byte("second")); !deferred || !errors.Is(err, ErrNeedsVotes) || !f.serves(f.signed().Tree) {
		t.Errorf("the first push is deferred: %t; the second ends with %v", deferred, err)
	}
	if close(arrive); deferred && (later.Lines() == nil || f.last() != first.Tree) {
		t.Errorf("the mirror has cosigned size %d", f.last().Size)
	}
	f.save()
}

func TestLookShowsWhatAMirrorHasCosignedAndStored(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("saved"))
	saved := f.last()
	f.lose([]byte("stored"))
	for name, stores := range map[string]bool{"stored": true, "its rival": false} {
		must(t, errors.Join(f.leader.Log.Truncate(saved.Size), f.leader.Log.Append([][]byte{[]byte(name)})))
		leaf, err := f.leader.Log.Hash(0, saved.Size)
		must(t, err)
		g, err := Look(t.Context(), nil, trust.Cosigner{URL: f.url}, f.chain.Current().Origin, saved.Size, leaf)
		if err != nil || g.Stores != stores || g.Cosigned.Tree != saved {
			t.Errorf("%s: %+v, %v", name, g, err)
		}
	}
}

// forgetPending stands for a new term, or for the time in which a pending checkpoint binds the next.
func (f *fixture) forgetPending() {
	f.mirror.mu.Lock()
	defer f.mirror.mu.Unlock()
	f.mirror.pending = pending{}
}

func TestLimitOnDeadBranchesStrandsNoMirrorThatVotes(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("first"))
	for i := range maxBranches {
		must(t, os.MkdirAll(filepath.Join(f.config.Dir, branchesDir, fmt.Sprintf("%03d-before-epoch-1", i+1), "log"), 0o755))
	}
	f.lose([]byte("lost"))
	f.forgetPending()
	if f.save([]byte("second")); f.branches() != maxBranches {
		t.Fatalf("there are %d branches", f.branches())
	}
}

func TestNoVotesMakeAMirrorDropWhatItCosigned(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("first"))
	_, err := f.try([]byte("cosigned here alone"))
	must(t, err)
	cosigned := f.last()
	must(t, f.leader.Log.Truncate(1))
	for range 2 {
		f.changeLeader()
		_, err = f.try([]byte("a rival, with the votes of too many liars"))
		wantStatus(t, err, http.StatusUnprocessableEntity)
		wantStatus(t, f.rewind(1), http.StatusForbidden)
		if !f.serves(cosigned) || f.last() != cosigned {
			t.Fatal("the cosigned round is gone")
		}
		f.restart(func() {})
	}
}

func TestRecoveryOpensOverADeadBranchWithVotesAndNoTerm(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	_, err := f.try(logtest.Tiny(9, 10, 50)...)
	must(t, err)
	f.recoverAt(10)
	if f.save([]byte("the record")); f.branches() != 1 {
		t.Fatalf("there are %d branches", f.branches())
	}
}

func TestVotesSpareNoDocument(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	change, _ := logtest.Evidence(0)
	_, err := f.try(change)
	wantStatus(t, err, statusNeedsDocument)

	must(t, errors.Join(f.leader.Log.Truncate(0), f.leader.Log.Append(logtest.Tiny(9, 0, 100))))
	f.previous = f.full(time.Now()).Bytes() // of another branch
	must(t, f.leader.Log.Truncate(0))
	f.changeLeader()
	if _, err := f.try(change); !errors.Is(err, ErrNeedsPrevious) || f.last().Size > 0 {
		t.Fatalf("it has cosigned %d entries: %v", f.last().Size, err)
	}
}

func TestMirrorOnAnEmptyDiskCosignsNothingBelowTheWitnessesFloor(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	witnesstest.Wait(f.witnesses...)
	for _, w := range f.witnesses {
		_, err := w.Witness.Store().Add(gate.Request{Signed: trusttest.Escrow(f.chain.Current(), f.last())}, time.Now())
		must(t, err)
	}
	f.restart(func() { f.config.Dir = t.TempDir() })
	must(t, f.leader.Log.Truncate(5))
	f.changeLeader()
	f.previous = nil
	if _, err := f.try(logtest.Tiny(9, 5, 20)...); gate.StatusOf(err) != http.StatusUnprocessableEntity || f.last().Size > 0 {
		t.Fatalf("a fork below the floor: %v", err)
	}
	must(t, f.leader.Log.Truncate(5))
	f.changeLeader()
	f.save(logtest.Tiny(0, 5, 20)...)
}

func TestVotesMoveNoMirrorPastAFenceOrALaterLeader(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("first"))
	saved, e := f.last(), f.chain.Current()
	term := func(n uint64) gate.Term {
		return gate.NewTerm(n, e.Origin, f.config.Key.Public(), trusttest.Key("log-1"))
	}
	later := gate.Request{Old: saved.Size, Signed: f.signed(), Term: term(3)}
	must(t, f.leader.Log.Append([][]byte{[]byte("second")}))
	r := f.round()
	votes, _ := r.Votes(t.Context())
	r.Votes, r.Term = nil, term(2)
	if _, err := f.pusher.Push(t.Context(), r); !errors.Is(err, ErrNeedsVotes) {
		t.Fatal(err)
	}
	must(t, f.mirror.addCheckpoint(later))
	_, err := f.pusher.post(t.Context(), addVotesPath, votes)
	wantStatus(t, err, http.StatusPreconditionFailed)
	must(t, f.mirror.store.Learn(trust.Bundle{Fence: trusttest.Approve(e.Fence("test"))}))
	_, err = f.pusher.post(t.Context(), addVotesPath, votes)
	if wantStatus(t, err, http.StatusGone); f.last() != saved {
		t.Fatal("it cosigned")
	}
}

func TestAMirrorCosignsNoUnwitnessedRoundOfTheOldKind(t *testing.T) {
	t.Parallel()
	f := setUpFrom(t, trusttest.Founding(1, 1, 1))
	if lines := f.mirror.store.Status(trust.Hash{}).Lines; lines < trust.LinesV2 {
		t.Errorf("its status says %d", lines)
	}
	if err := f.pushWith(nil, []byte("first")); !errors.Is(err, ErrNeedsVotes) {
		t.Fatalf("with no witness: %v", err)
	}
	must(t, f.pushWith(given(f.witnessed())))
}

// votedBy returns an epoch with so many witnesses, and a checkpoint with a bare quorum of their votes.
func votedBy(t testing.TB, witnesses, quorum int) (*trust.Epoch, *checkpoint.Signed) {
	founding := trusttest.Founding(witnesses, quorum, 3)
	founding.V2 = true
	e := trusttest.Found(t, founding).Current()
	return e, trusttest.Vote(trusttest.Sign(e, checkpoint.Tree{Size: 1}), e.Config.Witnesses.Members[:quorum]...)
}

func TestVotesInABatchCountAsTheyDoOneByOne(t *testing.T) {
	t.Parallel()
	e, bare := votedBy(t, 7, 5)
	others := e.Config.Witnesses.Members[4:]
	all := trusttest.Cosign(trusttest.Vote(bare, others...), time.Now(), others...).Signatures
	random, passed := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		s := &checkpoint.Signed{Checkpoint: bare.Checkpoint, Signatures: all[:1:1]}
		for _, i := range random.Perm(len(all) - 1) {
			line := all[1+i]
			switch line.Data = slices.Clone(line.Data); random.IntN(9) {
			case 0:
				continue
			case 1:
				line.Data[random.IntN(len(line.Data))] ^= 1
			case 2:
				line.Data = line.Data[1:]
			}
			s.Signatures = append(s.Signatures, line)
		}
		want := e.CheckVotes(s)
		if got := checkVotes(e, s); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("in a batch: %v; one by one: %v", got, want)
		}
		if want == nil {
			passed++
		}
	}
	if passed == 0 || passed == 200 {
		t.Fatalf("%d of 200 pass", passed)
	}
}

func BenchmarkCheckVotes(b *testing.B) {
	for _, size := range [][2]int{{40, 25}, {1000, 625}} {
		e, s := votedBy(b, size[0], size[1])
		for name, check := range map[string]func(*trust.Epoch, *checkpoint.Signed) error{"batch": checkVotes, "each": (*trust.Epoch).CheckVotes} {
			b.Run(fmt.Sprint(size[1], "/", name), func(b *testing.B) {
				for b.Loop() {
					must(b, check(e, s))
				}
			})
		}
	}
}
