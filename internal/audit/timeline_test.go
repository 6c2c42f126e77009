package audit

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A sighting is a checkpoint that a witness retains, so many seconds after dawn.
type sighting struct{ epoch, size, second uint64 }

var dawn = time.Unix(1_700_000_000, 0)

// retaining serves a chain's witnesses, each with the checkpoints that saw gives it. Each calls before ahead of a reply.
func retaining(t *testing.T, chain *trust.Chain, saw func(witness int) []sighting, before func(witness int, r *http.Request)) *timeline {
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for i, w := range chain.Current().Config.Witnesses.Members {
		var notes []*checkpoint.Signed
		for _, s := range saw(i) {
			signed := trusttest.Sign(chain.Epoch(s.epoch), checkpoint.Tree{Size: s.size, Root: checkpoint.Hash{1}})
			notes = append(notes, trusttest.Cosign(signed, dawn.Add(time.Duration(s.second)*time.Second), w))
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			before(i, r)
			asked := func(name string) uint64 {
				n, _ := strconv.ParseUint(r.FormValue(name), 10, 64)
				return n
			}
			all := slices.DeleteFunc(slices.Clone(notes), func(s *checkpoint.Signed) bool { return s.Size < asked("low") || s.Size > asked("high") })
			sample := make([]*checkpoint.Signed, min(len(all), int(asked("limit"))))
			for back := range sample {
				sample[len(sample)-1-back] = all[len(all)-1-back*(len(all)-1)/max(len(sample)-1, 1)]
			}
			_ = json.NewEncoder(w).Encode(sample)
		}))
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		addresses.Cosigners[w.Name] = server.URL
	}
	a := Auditor{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(addresses)}
	t.Cleanup(a.Client.Close)
	return a.witnessed()
}

// salesExpiring replays a sale for each of these seconds after dawn. They follow one another, from index first on.
func salesExpiring(t *testing.T, seconds ...uint64) (r *replay.Result, first uint64) {
	var l testLog
	key := sig.KeyFromSeed([32]byte{2})
	holder := l.enrol("BUYER", key)
	asn := func(i int) number.Range { return number.Single(number.ASN, number.From64(uint64(64500+i))) }
	for i := range seconds {
		l.add(&entry.AddNumbers{Range: asn(i)}, registrarsKey)
	}
	first = uint64(len(l.entries))
	for i, second := range seconds {
		l.add(&entry.Transfer{From: entry.Pool, To: holder, Range: asn(i), Expires: uint64(dawn.Unix()) + second}, registrarsKey, key)
	}
	return l.replay(t), first
}

func TestABranchThatWasGivenUpDatesNoLaterSale(t *testing.T) {
	r, first := salesExpiring(t, 2000, 2000)
	chain := trusttest.Found(t, trusttest.Founding(40, 25, 0))
	chain = trusttest.Extend(t, chain, trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: 1, Root: checkpoint.Hash{1}}))
	seen := []sighting{{1, 1, 0}}
	for n := range uint64(3 * fanOut) {
		seen = append(seen, sighting{1, 2 + n, 10 + n})
	}
	seen = append(seen, sighting{2, first, 1000}, sighting{2, first + 1, 1990}, sighting{2, first + 2, 2010}, sighting{2, first + 3, 3000})
	witnesses := retaining(t, chain, func(int) []sighting { return seen }, func(int, *http.Request) {})
	if lapsed, left := witnesses.lapsed(t.Context(), r, 0, t.TempDir()); lapsed.Get(first) || !lapsed.Get(first+1) || left.all > 0 {
		t.Errorf("the timely sale has lapsed: %t; the late one: %t; %d are undated", lapsed.Get(first), lapsed.Get(first+1), left.all)
	}
	if got := witnesses.around(t.Context(), first).period(); got.After.Sub(dawn) != 1000*time.Second || got.Before.Sub(dawn) != 1990*time.Second {
		t.Errorf("the timely sale was logged %v", got)
	}
}

func TestNoLapsedSaleWaitsForAWitnessThatCannotClearIt(t *testing.T) {
	r, first := salesExpiring(t, 5, 5, 5)
	seen := []sighting{{1, first, 0}, {1, first + 1, 10}, {1, first + 2, 20}, {1, first + 3, 30}}
	var waitedOut atomic.Bool
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(40, 25, 0)), func(int) []sighting { return seen }, func(witness int, r *http.Request) {
		if witness == 0 {
			<-r.Context().Done()
			waitedOut.Store(true)
		}
	})
	lapsed, _ := witnesses.lapsed(t.Context(), r, 0, t.TempDir())
	if !lapsed.Get(first) || !lapsed.Get(first+1) || !lapsed.Get(first+2) || waitedOut.Load() {
		t.Errorf("a late sale passed, or the silent witness was waited for: %t", waitedOut.Load())
	}
}

// The quick witnesses were away for both sales, and came back between the two expiries.
func TestQuickWitnessesThatMissedASaleDoNotMakeItLapse(t *testing.T) {
	testenv.Slow(t)
	const away, quick = 12, 19
	for name, expiries := range map[string][]uint64{"alone": {50}, "before a later one": {50, 500}} {
		r, first := salesExpiring(t, expiries...)
		witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(40, 25, 0)), func(witness int) []sighting {
			if witness < away {
				return []sighting{{1, first, 0}, {1, first + 2, 100}}
			}
			return []sighting{{1, first, 0}, {1, first + 1, 10}, {1, first + 2, 20}}
		}, func(witness int, _ *http.Request) {
			if witness >= quick {
				time.Sleep(1500 * time.Millisecond)
			}
		})
		if lapsed, left := witnesses.lapsed(t.Context(), r, 0, t.TempDir()); lapsed.Get(first) || left.all > 0 {
			t.Errorf("%s, it has lapsed: %t; %d are undated", name, lapsed.Get(first), left.all)
		}
	}
}

// The log key leaves 15 witnesses out of a round, and later shows them the one before it. Nine others lie to match.
func TestAnOldCheckpointThatIsShownLateDoesNotPostdateATheft(t *testing.T) {
	const theft, saved = 10, 100
	at := func(size, second uint64) cosign.Retained {
		return cosign.Retained{Tree: checkpoint.Tree{Size: size}, Time: dawn.Add(time.Duration(second) * time.Second)}
	}
	for name, retainedAt := range map[string]uint64{"at once": saved, "thinned": 900} {
		witnesses := make([][]cosign.Retained, 40)
		for i := range witnesses {
			witnesses[i] = []cosign.Retained{at(theft, saved-5), at(theft+1, retainedAt)}
			if i < 15+9 {
				witnesses[i] = []cosign.Retained{at(theft, 500), at(theft+1, 1000)}
			}
		}
		c := newCalendar(witnesses, trusttest.Group("witness", 40, 25), theft+1)
		if first, end := c.Between(dawn, dawn.Add(2*saved*time.Second)); first > theft || end <= theft {
			t.Errorf("%s: the window has entries %d to %d, and dates the theft %v", name, first, end, c.When(theft))
		}
	}
}

func TestWitnessesThatHangAreWaitedForOnce(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const sales, hung = 3, 3
	var waitedAgain atomic.Bool
	r, first := salesExpiring(t, slices.Repeat([]uint64{5}, sales)...)
	seen := []sighting{{1, first, 0}, {1, first + 1, 10}, {1, first + 2, 20}, {1, first + 3, 30}}
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(10, 6, 0)), func(int) []sighting { return seen }, func(witness int, r *http.Request) {
		if witness < hung {
			<-r.Context().Done()
			if r.FormValue("low") == strconv.FormatUint(first+sales-1, 10) { // about the last sale but one
				waitedAgain.Store(true)
			}
		}
	})
	if lapsed, _ := witnesses.lapsed(t.Context(), r, 0, t.TempDir()); !lapsed.Get(first) || waitedAgain.Load() {
		t.Errorf("a late sale passed, or they were waited for again: %t", waitedAgain.Load())
	}
}

func TestASilentWitnessIsNotAskedAboutEverySaleOfAFlood(t *testing.T) {
	const sales = 8 * mostAsked
	r, first := salesExpiring(t, slices.Repeat([]uint64{5}, sales)...)
	seen := []sighting{{1, first, 0}}
	for n := range uint64(sales) {
		seen = append(seen, sighting{1, first + 1 + n, 10 + n})
	}
	var mu sync.Mutex
	asked := map[string]bool{}
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []sighting { return seen }, func(witness int, r *http.Request) {
		if witness == 0 {
			mu.Lock()
			asked[r.URL.RawQuery] = true
			mu.Unlock()
			<-r.Context().Done()
		}
	})
	witnesses.lapsed(t.Context(), r, 0, t.TempDir())
	mu.Lock()
	defer mu.Unlock()
	if len(asked) > sales { // Each sale takes two.
		t.Errorf("it was left with %d open questions about %d sales", len(asked), sales)
	}
}

func TestARulingsDatesWaitForASlowWitnessTogether(t *testing.T) {
	const keys, every = 3, 4 * fanOut
	var seen []sighting
	for n := range uint64(keys * every) {
		seen = append(seen, sighting{1, 1 + n, 10 * n})
	}
	// It answers no close-up until each date has asked for one.
	var closeUps atomic.Int32
	var inTurn atomic.Bool
	all := make(chan struct{})
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), func(int) []sighting { return seen }, func(witness int, r *http.Request) {
		if witness != 0 || r.FormValue("low") == "0" {
			return
		}
		if closeUps.Add(1) == keys {
			close(all)
		}
		select {
		case <-all:
		case <-time.After(4 * time.Second): // before the question is put again
			inTurn.Store(true)
		}
	})
	var d Draft
	for n := range keys {
		d.Stolen = append(d.Stolen, DraftTheft{Since: new(dawn.Add(time.Duration(10*(n*every+5)) * time.Second))})
	}
	dates, err := d.dates(t.Context(), witnesses, keys*every)
	if err != nil || inTurn.Load() || dates[1].From != every+5 {
		t.Errorf("they waited in turn: %t; the dates are %+v, %v", inTurn.Load(), dates, err)
	}
}

func TestADenseBranchThatWasGivenUpCrowdsOutNoCheckpoint(t *testing.T) {
	const dead, live, apart = 40 * fanOut, 2 * maxRounds, 50
	founding := trusttest.Found(t, trusttest.Founding(1, 1, 0))
	branch, log := trusttest.NewLog(dead, 1), trusttest.NewLog(dead, dead)
	store, err := witness.OpenSimulated(t.TempDir(), trusttest.Key("witness-0"), founding)
	check(t, err)
	defer store.Close()
	grow := func(e *trust.Epoch, l trusttest.Log, old, size uint64) {
		_, err := store.Add(gate.Request{Old: old, Proof: l.Proof(old, size), Signed: trusttest.Sign(e, l.Tree(size))}, dawn)
		check(t, err)
	}
	for size := range uint64(dead) {
		grow(founding.Current(), branch, size, size+1)
	}
	chain := trusttest.Extend(t, founding, trusttest.Recovery(founding.Current(), log.Tree(1)))
	check(t, store.Learn(trust.Bundle{Records: chain.Records(1)}))
	for n := range uint64(live) {
		grow(chain.Current(), log, 1+n*apart, 1+(n+1)*apart)
	}
	mux := http.NewServeMux()
	witness.Routes(mux, store)
	server := httptest.NewServer(mux)
	defer server.Close()
	a := Auditor{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{"witness-0": server.URL}})}
	defer a.Client.Close()
	if b := a.witnessed().around(t.Context(), 2*apart); len(b.next) != 1 || b.next[0].Tree.Size != 1+2*apart {
		t.Errorf("the next checkpoint after entry %d is among %v", 2*apart, b.next)
	}
}

func TestTheQuickestWitnessesDoNotPostdateATheft(t *testing.T) {
	const theft, quick = 10, 19
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(40, 25, 0)), func(witness int) []sighting {
		if witness < quick {
			return []sighting{{1, theft, 500}, {1, theft + 1, 1000}}
		}
		return []sighting{{1, theft, 95}, {1, theft + 1, 100}}
	}, func(witness int, _ *http.Request) {
		if witness >= quick {
			time.Sleep(1500 * time.Millisecond)
		}
	})
	if got := witnesses.calendar(t.Context(), 0, theft+1).When(theft); got.After.Sub(dawn) != 95*time.Second {
		t.Errorf("it was saved %v", got)
	}
}

func TestAFencedRecoveryDoesNotWaitOutWitnessesForItsCalendar(t *testing.T) {
	const hung = 16
	var calls atomic.Int32
	witnesses := retaining(t, trusttest.Found(t, trusttest.Founding(40, 25, 0)), func(int) []sighting { return []sighting{{1, 1, 0}} }, func(witness int, r *http.Request) {
		if witness < hung {
			calls.Add(1)
			<-r.Context().Done()
		}
	})
	witnesses.heard.Fenced = true
	// A call is made four times before it times out.
	if witnesses.calendar(t.Context(), 0, 1); calls.Load() > 3*hung {
		t.Error("it waited until those that hang had timed out")
	}
}
