package audit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/clock"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A sighting is a checkpoint that a witness retains, so many seconds after dawn.
type sighting struct{ epoch, size, second uint64 }

var dawn = time.Unix(1_700_000_000, 0)

func forty(t *testing.T) *trust.Chain { return trusttest.Found(t, trusttest.Founding(40, 25, 0)) }

// retaining serves a chain's witnesses, each with the checkpoints that saw gives it. Each calls before ahead of a reply.
func retaining(t *testing.T, chain *trust.Chain, saw func(witness int) []sighting, before func(witness int, r *http.Request)) *Auditor {
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for i, member := range chain.Current().Config.Witnesses.Members {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			before(i, r)
			var rows []clock.Row
			for _, s := range saw(i) {
				rows = append(rows, clock.Row{Epoch: uint32(s.epoch), Tree: checkpoint.Tree{Size: s.size}, Time: dawn.Unix() + int64(s.second)})
			}
			q, _ := clock.ParseQuery(r.URL.Query())
			_, _ = w.Write(q.Sign(chain.ID(), q.Select(rows), trusttest.Key(member.Name)))
		}))
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		addresses.Cosigners[member.Name] = server.URL
	}
	a := &Auditor{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(addresses)}
	t.Cleanup(a.Client.Close)
	return a
}

func all(seen []sighting) func(int) []sighting { return func(int) []sighting { return seen } }

// hang has the first n witnesses never answer, and counts the calls to them.
func hang(n int, calls *atomic.Int32) func(int, *http.Request) {
	return func(witness int, r *http.Request) {
		if witness < n {
			calls.Add(1)
			<-r.Context().Done()
		}
	}
}

// stillWaitsFor returns how many witnesses a set has not given up on.
func stillWaitsFor(ctx context.Context, witnesses *snapshots.Set) int {
	return witnesses.Enough(ctx).Outstanding
}

// sized is a head that contains every tree up to its size.
type sized uint64

func (s sized) Size() uint64                                 { return uint64(s) }
func (s sized) Contains(size uint64, _ checkpoint.Hash) bool { return size <= uint64(s) }

func (a *Auditor) snapshotsIn(dir string, size uint64) *snapshots.Set {
	return snapshots.New(snapshots.Options{Client: a.Client, Chain: a.Chain, Dir: dir, Head: sized(size), Up: len(a.Chain.Current().Config.Witnesses.Members)})
}

// salesExpiring replays a sale for each of these seconds after dawn. They follow one another, from index first on.
func salesExpiring(t *testing.T, seconds ...uint64) (r *replay.Result, first uint64) {
	var l incidenttest.Log
	key := sig.KeyFromSeed([32]byte{2})
	holder := l.Enrol("BUYER", key)
	asn := func(i int) number.Range { return number.Single(number.ASN, number.From64(uint64(64500+i))) }
	for i := range seconds {
		l.Add(&entry.AddNumbers{Range: asn(i)}, incidenttest.RegistrarsKey)
	}
	first = uint64(len(l.Entries))
	for i, second := range seconds {
		l.Add(&entry.Transfer{From: entry.Pool, To: holder, Range: asn(i), Expires: uint64(dawn.Unix()) + second}, incidenttest.RegistrarsKey, key)
	}
	return l.Replay(t), first
}

func TestABranchThatWasGivenUpDatesNoLaterSale(t *testing.T) {
	r, first := salesExpiring(t, 2000, 2000)
	chain, dir := forty(t), t.TempDir()
	seen := []sighting{{1, 1, 0}}
	for n := range uint64(72) {
		seen = append(seen, sighting{1, 2 + n, 10 + n})
	}
	retaining(t, chain, all(seen), func(int, *http.Request) {}).snapshotsIn(dir, 73).All(t.Context())

	// The directory still holds the branch.
	chain = trusttest.Extend(t, chain, trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: 1, Root: checkpoint.Hash{1}}))
	seen = []sighting{{1, 1, 0}, {2, first, 1000}, {2, first + 1, 1990}, {2, first + 2, 2010}, {2, first + 3, 3000}}
	witnesses := retaining(t, chain, all(seen), func(int, *http.Request) {}).snapshotsIn(dir, first+3)
	if lapsed, left := findLapsed(t.Context(), witnesses, r, 0, t.TempDir()); lapsed.Get(first) || !lapsed.Get(first+1) || left.all > 0 {
		t.Errorf("the timely sale has lapsed: %t; the late one: %t; %d are undated", lapsed.Get(first), lapsed.Get(first+1), left.all)
	}
	if got := witnesses.Most(t.Context()).Around(first).Enclosing(); got.After.Sub(dawn) != 1000*time.Second || got.Before.Sub(dawn) != 1990*time.Second {
		t.Errorf("the timely sale was logged %v", got)
	}
}

func TestNoLapsedSaleWaitsForAWitnessThatCannotClearIt(t *testing.T) {
	r, first := salesExpiring(t, 5, 5, 5)
	seen := []sighting{{1, first, 0}, {1, first + 1, 10}, {1, first + 2, 20}, {1, first + 3, 30}}
	witnesses := retaining(t, forty(t), all(seen), hang(1, new(atomic.Int32))).snapshotsFrom(0)
	lapsed, _ := findLapsed(t.Context(), witnesses, r, 0, t.TempDir())
	if !lapsed.Get(first) || !lapsed.Get(first+1) || !lapsed.Get(first+2) || stillWaitsFor(t.Context(), witnesses) == 0 {
		t.Error("a late sale passed, or the silent witness was waited out")
	}
}

// The quick witnesses were away for both sales, and came back between the two expiries.
func TestQuickWitnessesThatMissedASaleDoNotMakeItLapse(t *testing.T) {
	testenv.Slow(t)
	const quick = 15 + 9 // With one more they are a quorum, which is not enough.
	for name, expiries := range map[string][]uint64{"alone": {50}, "before a later one": {50, 500}} {
		r, first := salesExpiring(t, expiries...)
		a := retaining(t, forty(t), func(witness int) []sighting {
			if witness < quick { // those that were away, and liars
				return []sighting{{1, first, 0}, {1, first + 2, 100}}
			}
			return []sighting{{1, first, 0}, {1, first + 1, 10}, {1, first + 2, 20}}
		}, func(witness int, _ *http.Request) {
			if witness > quick {
				time.Sleep(1500 * time.Millisecond)
			}
		})
		if lapsed, left := findLapsed(t.Context(), a.snapshotsFrom(0), r, 0, t.TempDir()); lapsed.Get(first) || left.all > 0 {
			t.Errorf("%s, it has lapsed: %t; %d are undated", name, lapsed.Get(first), left.all)
		}
	}
}

func TestWitnessesThatHangAreAskedOnceAboutAFloodOfSales(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const sales, hung = 128, 3
	r, first := salesExpiring(t, slices.Repeat([]uint64{5}, sales)...)
	seen := []sighting{{1, first, 0}}
	for n := range uint64(sales) {
		seen = append(seen, sighting{1, first + 1 + n, 10 + n})
	}
	var calls atomic.Int32
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(10, 6, 0)), all(seen), hang(hung, &calls)).snapshotsFrom(0)
	lapsed, _ := findLapsed(t.Context(), witnesses, r, 0, t.TempDir())
	// A call that takes a minute is made a second time beside itself.
	if !lapsed.Get(first) || !lapsed.Get(first+sales-1) || calls.Load() > 2*hung || stillWaitsFor(t.Context(), witnesses) > 0 {
		t.Errorf("a late sale passed, or they are still waited for after %d calls", calls.Load())
	}
}

func TestARulingsDatesAskEachWitnessOnceAndStayAsTheyWere(t *testing.T) {
	const keys, every = 3, 96
	var seen []sighting
	for n := range uint64(keys * every) {
		seen = append(seen, sighting{1, 1 + n, 10 * n})
	}
	var calls atomic.Int32
	var wellKept atomic.Bool
	a := retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []sighting {
		if wellKept.Load() {
			return seen
		}
		return slices.Delete(slices.Clone(seen), every+4, every+5)
	}, func(int, *http.Request) { calls.Add(1) })
	var d Draft
	for n := range keys {
		d.Stolen = append(d.Stolen, DraftTheft{Since: new(dawn.Add(time.Duration(10*(n*every+5)) * time.Second))})
	}
	dir := t.TempDir()
	dates, err := d.dates(t.Context(), a.snapshotsIn(dir, keys*every), keys*every)
	if err != nil || calls.Load() != 7 || dates[1].From != every+4 || dates[2].From != 2*every+5 {
		t.Fatalf("after %d calls the dates are %+v, %v", calls.Load(), dates, err)
	}
	// Witnesses that know better would move the second date.
	wellKept.Store(true)
	for _, w := range a.Chain.Current().Config.Witnesses.Members {
		incidenttest.Check(t, os.Remove(filepath.Join(dir, w.Key.String())))
	}
	for dir, want := range map[string]uint64{dir: every + 4, t.TempDir(): every + 5} {
		if again, err := d.dates(t.Context(), a.snapshotsIn(dir, keys*every), keys*every); err != nil || again[1].From != want {
			t.Errorf("got %+v, want %d: %v", again, want, err)
		}
	}
}

func TestADirectoryKeepsItsDatesAndAsksOnlyForNewOnes(t *testing.T) {
	var seen atomic.Pointer[[]sighting]
	var calls, fromTheStart atomic.Int32
	a := retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []sighting { return *seen.Load() }, func(_ int, r *http.Request) {
		if calls.Add(1); r.FormValue("from") == "0" {
			fromTheStart.Add(1)
		}
	})
	dir := t.TempDir()
	calendar := func(size uint64, wantCalls, wantFromTheStart int32) dating.Calendar {
		t.Helper()
		c := a.snapshotsIn(dir, size).All(t.Context()).Calendar(size)
		if got, whole := calls.Swap(0), fromTheStart.Swap(0); got != wantCalls || whole != wantFromTheStart {
			t.Fatalf("%d calls, of which %d for everything", got, whole)
		}
		return c
	}
	seen.Store(&[]sighting{{1, 10, 0}, {1, 20, 10}, {1, 30, 20}})
	first := calendar(30, 7, 7)
	if again := calendar(30, 0, 0); len(first) != 3 || !slices.Equal(first, again) {
		t.Errorf("%v, and then %v", first, again)
	}
	// The witnesses thin their history, and one file is damaged.
	seen.Store(&[]sighting{{1, 10, 0}, {1, 40, 30}})
	damaged := filepath.Join(dir, a.Chain.Current().Config.Witnesses.Members[0].Key.String())
	incidenttest.Check(t, os.Truncate(damaged, 150))
	if later := calendar(40, 7, 1); len(later) != 4 || !slices.Equal(later[:3], first) {
		t.Errorf("%v, and then %v", first, later)
	}
}

func TestADenseBranchThatWasGivenUpCrowdsOutNoCheckpoint(t *testing.T) {
	const dead, live, apart = 960, 16, 50
	founding := trusttest.Found(t, trusttest.Founding(1, 1, 0))
	branch, log := trusttest.NewLog(dead, 1), trusttest.NewLog(dead, dead)
	store, err := witness.OpenSimulated(t.TempDir(), trusttest.Key("witness-0"), founding)
	incidenttest.Check(t, err)
	defer store.Close()
	grow := func(e *trust.Epoch, l trusttest.Log, old, size uint64) {
		_, err := store.Add(gate.Request{Old: old, Proof: l.Proof(old, size), Signed: trusttest.Sign(e, l.Tree(size))}, dawn)
		incidenttest.Check(t, err)
	}
	for size := range uint64(dead) {
		grow(founding.Current(), branch, size, size+1)
	}
	chain := trusttest.Extend(t, founding, trusttest.Recovery(founding.Current(), log.Tree(1)))
	incidenttest.Check(t, store.Learn(trust.Bundle{Records: chain.Records(1)}))
	for n := range uint64(live) {
		grow(chain.Current(), log, 1+n*apart, 1+(n+1)*apart)
	}
	mux := http.NewServeMux()
	witness.Routes(mux, store)
	server := httptest.NewServer(mux)
	defer server.Close()
	a := Auditor{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{"witness-0": server.URL}})}
	defer a.Client.Close()
	marks := a.snapshotsFrom(0).All(t.Context()).Witnesses[0]
	if len(marks) != 1+live || marks[2].Size != 1+2*apart {
		t.Errorf("the witness shows %v", marks)
	}
}

func TestTheQuickestWitnessesDoNotPostdateATheft(t *testing.T) {
	const theft, quick = 10, 19
	a := retaining(t, forty(t), func(witness int) []sighting {
		if witness < quick {
			return []sighting{{1, theft, 500}, {1, theft + 1, 1000}}
		}
		return []sighting{{1, theft, 95}, {1, theft + 1, 100}}
	}, func(witness int, _ *http.Request) {
		if witness >= quick {
			time.Sleep(1500 * time.Millisecond)
		}
	})
	if got := a.snapshotsFrom(0).Quorum(t.Context()).Calendar(theft + 1).When(theft); got.After.Sub(dawn) != 95*time.Second {
		t.Errorf("it was saved %v", got)
	}
}

func TestAFencedRecoveryDoesNotWaitOutWitnessesForItsCalendar(t *testing.T) {
	witnesses := retaining(t, forty(t), all([]sighting{{1, 1, 0}}), hang(16, new(atomic.Int32))).snapshotsFrom(0)
	if hearForCalendar(t.Context(), witnesses, true).Outstanding < 16 {
		t.Error("it waited until those that hang were given up")
	}
}
