package ruling

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// stillWaitsFor returns how many witnesses a set has not given up on.
func stillWaitsFor(ctx context.Context, witnesses *snapshots.Set) int {
	return witnesses.Enough(ctx).Outstanding
}

// lapsedIn returns the indexes of the lapsed transfers, and how many are undated.
func lapsedIn(t *testing.T, witnesses *snapshots.Set, r *replay.Result) (lapsed map[uint64]bool, undated int) {
	timings, _ := findLapsed(t.Context(), witnesses, clockOf(t.Context(), witnesses), r, 0, t.TempDir())
	lapsed = map[uint64]bool{}
	for c := range findIrregular(r, 0, timings) {
		if lapsed[c.index] = c.kind == rules.Lapsed; c.kind == rules.Undated {
			undated++
		}
	}
	return lapsed, undated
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
		l.Add(&entry.Transfer{From: entry.Pool, To: holder, Range: asn(i), Expires: uint64(incidenttest.Dawn.Unix()) + second}, incidenttest.RegistrarsKey, key)
	}
	return l.Replay(t), first
}

func TestABranchThatWasGivenUpDatesNoLaterSale(t *testing.T) {
	r, first := salesExpiring(t, 2000, 2000)
	chain, dir := incidenttest.Forty(t), t.TempDir()
	seen := []incidenttest.Sighting{{Epoch: 1, Size: 1, Second: 0}}
	for n := range uint64(72) {
		seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: 2 + n, Second: 10 + n})
	}
	incidenttest.Retaining(t, chain, incidenttest.Alike(seen), func(int, *http.Request) {}).SnapshotsIn(dir, 73).All(t.Context())

	// The directory still holds the branch.
	chain = trusttest.Extend(t, chain, trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: 1, Root: checkpoint.Hash{1}}))
	seen = []incidenttest.Sighting{{Epoch: 1, Size: 1, Second: 0}, {Epoch: 2, Size: first, Second: 1000}, {Epoch: 2, Size: first + 1, Second: 1990}, {Epoch: 2, Size: first + 2, Second: 2010}, {Epoch: 2, Size: first + 3, Second: 3000}}
	witnesses := incidenttest.Retaining(t, chain, incidenttest.Alike(seen), func(int, *http.Request) {}).SnapshotsIn(dir, first+3)
	if lapsed, undated := lapsedIn(t, witnesses, r); lapsed[first] || !lapsed[first+1] || undated > 0 {
		t.Errorf("the timely sale has lapsed: %t; the late one: %t; %d are undated", lapsed[first], lapsed[first+1], undated)
	}
	if got := witnesses.Most(t.Context()).Around(first).Enclosing(); got.After.Sub(incidenttest.Dawn) != 1000*time.Second || got.Before.Sub(incidenttest.Dawn) != 1990*time.Second {
		t.Errorf("the timely sale was logged %v", got)
	}
}

func TestNoLapsedSaleWaitsForAWitnessThatCannotClearIt(t *testing.T) {
	r, first := salesExpiring(t, 5, 5, 5)
	seen := []incidenttest.Sighting{{Epoch: 1, Size: first, Second: 0}, {Epoch: 1, Size: first + 1, Second: 10}, {Epoch: 1, Size: first + 2, Second: 20}, {Epoch: 1, Size: first + 3, Second: 30}}
	witnesses := incidenttest.Retaining(t, incidenttest.Forty(t), incidenttest.Alike(seen), incidenttest.Hang(1, new(atomic.Int32))).SnapshotsFrom(0)
	lapsed, _ := lapsedIn(t, witnesses, r)
	if !lapsed[first] || !lapsed[first+1] || !lapsed[first+2] || stillWaitsFor(t.Context(), witnesses) == 0 {
		t.Error("a late sale passed, or the silent witness was waited out")
	}
}

// The quick witnesses were away for both sales, and came back between the two expiries.
func TestQuickWitnessesThatMissedASaleDoNotMakeItLapse(t *testing.T) {
	testenv.Slow(t)
	const quick = 15 + 9 // With one more they are a quorum, which is not enough.
	for name, expiries := range map[string][]uint64{"alone": {50}, "before a later one": {50, 500}} {
		r, first := salesExpiring(t, expiries...)
		a := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
			if witness < quick { // those that were away, and liars
				return []incidenttest.Sighting{{Epoch: 1, Size: first, Second: 0}, {Epoch: 1, Size: first + 2, Second: 100}}
			}
			return []incidenttest.Sighting{{Epoch: 1, Size: first, Second: 0}, {Epoch: 1, Size: first + 1, Second: 10}, {Epoch: 1, Size: first + 2, Second: 20}}
		}, func(witness int, _ *http.Request) {
			if witness > quick {
				time.Sleep(1500 * time.Millisecond)
			}
		})
		if lapsed, undated := lapsedIn(t, a.SnapshotsFrom(0), r); lapsed[first] || undated > 0 {
			t.Errorf("%s, it has lapsed: %t; %d are undated", name, lapsed[first], undated)
		}
	}
}

func TestWitnessesThatHangAreAskedOnceAboutAFloodOfSales(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const sales, hung = 128, 3
	r, first := salesExpiring(t, slices.Repeat([]uint64{5}, sales)...)
	seen := []incidenttest.Sighting{{Epoch: 1, Size: first, Second: 0}}
	for n := range uint64(sales) {
		seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: first + 1 + n, Second: 10 + n})
	}
	var calls atomic.Int32
	witnesses := incidenttest.Retaining(t, trusttest.Found(t, trusttest.Founding(10, 6, 0)), incidenttest.Alike(seen), incidenttest.Hang(hung, &calls)).SnapshotsFrom(0)
	lapsed, _ := lapsedIn(t, witnesses, r)
	// A call that takes a minute is made a second time beside itself.
	if !lapsed[first] || !lapsed[first+sales-1] || calls.Load() > 2*hung || stillWaitsFor(t.Context(), witnesses) > 0 {
		t.Errorf("a late sale passed, or they are still waited for after %d calls", calls.Load())
	}
}

func TestARulingsDatesAskEachWitnessOnceAndStayAsTheyWere(t *testing.T) {
	const keys, every = 3, 96
	var seen []incidenttest.Sighting
	for n := range uint64(keys * every) {
		seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: 1 + n, Second: 10 * n})
	}
	var calls atomic.Int32
	var wellKept atomic.Bool
	a := incidenttest.Retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []incidenttest.Sighting {
		if wellKept.Load() {
			return seen
		}
		return slices.Delete(slices.Clone(seen), every+4, every+5)
	}, func(int, *http.Request) { calls.Add(1) })
	var d Draft
	for n := range keys {
		d.Stolen = append(d.Stolen, DraftTheft{Since: new(incidenttest.Dawn.Add(time.Duration(10*(n*every+5)) * time.Second))})
	}
	dir := t.TempDir()
	dates, err := d.Dates(t.Context(), a.SnapshotsIn(dir, keys*every), keys*every)
	if err != nil || calls.Load() != 7 || dates[1].From != every+4 || dates[2].From != 2*every+5 {
		t.Fatalf("after %d calls the dates are %+v, %v", calls.Load(), dates, err)
	}
	// Witnesses that know better would move the second date.
	wellKept.Store(true)
	for _, w := range a.Chain.Current().Config.Witnesses.Members {
		incidenttest.Check(t, os.Remove(filepath.Join(dir, w.Key.String())))
	}
	for dir, want := range map[string]uint64{dir: every + 4, t.TempDir(): every + 5} {
		if again, err := d.Dates(t.Context(), a.SnapshotsIn(dir, keys*every), keys*every); err != nil || again[1].From != want {
			t.Errorf("got %+v, want %d: %v", again, want, err)
		}
	}
}

func TestADirectoryKeepsItsDatesAndAsksOnlyForNewOnes(t *testing.T) {
	var seen atomic.Pointer[[]incidenttest.Sighting]
	var calls, fromTheStart atomic.Int32
	a := incidenttest.Retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []incidenttest.Sighting { return *seen.Load() }, func(_ int, r *http.Request) {
		if calls.Add(1); r.FormValue("from") == "0" {
			fromTheStart.Add(1)
		}
	})
	dir := t.TempDir()
	calendar := func(size uint64, wantCalls, wantFromTheStart int32) dating.Calendar {
		t.Helper()
		c := a.SnapshotsIn(dir, size).All(t.Context()).Calendar(size)
		if got, whole := calls.Swap(0), fromTheStart.Swap(0); got != wantCalls || whole != wantFromTheStart {
			t.Fatalf("%d calls, of which %d for everything", got, whole)
		}
		return c
	}
	seen.Store(&[]incidenttest.Sighting{{Epoch: 1, Size: 10, Second: 0}, {Epoch: 1, Size: 20, Second: 10}, {Epoch: 1, Size: 30, Second: 20}})
	first := calendar(30, 7, 7)
	if again := calendar(30, 0, 0); len(first) != 3 || !slices.Equal(first, again) {
		t.Errorf("%v, and then %v", first, again)
	}
	// The witnesses thin their history, and one file is damaged.
	seen.Store(&[]incidenttest.Sighting{{Epoch: 1, Size: 10, Second: 0}, {Epoch: 1, Size: 40, Second: 30}})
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
		_, err := store.Add(gate.Request{Old: old, Proof: l.Proof(old, size), Signed: trusttest.Sign(e, l.Tree(size))}, incidenttest.Dawn)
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
	mux := witness.NewPort(witness.UploadRoom, witness.Routes(store))
	server := httptest.NewServer(mux)
	defer server.Close()
	a := incidenttest.Retainers{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{"witness-0": server.URL}})}
	defer a.Client.Close()
	marks := a.SnapshotsFrom(0).All(t.Context()).Witnesses[0]
	if len(marks) != 1+live || marks[2].Size != 1+2*apart {
		t.Errorf("the witness shows %v", marks)
	}
}

func TestTheQuickestWitnessesDoNotPostdateATheft(t *testing.T) {
	testenv.Slow(t)
	const theft, quick = 10, 19
	a := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
		if witness < quick {
			return []incidenttest.Sighting{{Epoch: 1, Size: theft, Second: 500}, {Epoch: 1, Size: theft + 1, Second: 1000}}
		}
		return []incidenttest.Sighting{{Epoch: 1, Size: theft, Second: 95}, {Epoch: 1, Size: theft + 1, Second: 100}}
	}, func(witness int, _ *http.Request) {
		if witness >= quick {
			time.Sleep(1500 * time.Millisecond)
		}
	})
	if got := a.SnapshotsFrom(0).Quorum(t.Context()).Calendar(theft + 1).When(theft); got.After.Sub(incidenttest.Dawn) != 95*time.Second {
		t.Errorf("it was saved %v", got)
	}
}

func TestATimeIsResolvedByWitnessesThatAreSlowerThanThoseWhoCannot(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const size = 4 * segment.ChunkSize
	witnesses := incidenttest.SlowWitnesses(t, incidenttest.NewSketch(size, size, size/2), 0)
	for i, w := range witnesses.Witnesses[:18] {
		name := w.Name
		honest, err := url.Parse(w.URL)
		incidenttest.Check(t, err)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if i < 9 {
				q, _ := clock.ParseQuery(r.URL.Query())
				_, _ = w.Write(q.Sign(witnesses.Chain.ID(), nil, trusttest.Key(name)))
				return
			}
			time.Sleep(4 * cosigners.Grace)
			httputil.NewSingleHostReverseProxy(honest).ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		witnesses.Witnesses[i].URL = front.URL
	}
	d := Draft{Stolen: []DraftTheft{{Since: new(time.Unix(1e9, 0).Add(6 * time.Hour))}}}
	if dates, err := d.Dates(t.Context(), witnesses.Dating(t, nil), size); err != nil || dates[0].From != size/2 {
		t.Errorf("it resolves to %+v, and not %d: %v", dates, size/2, err)
	}
}
