package holds

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A world is seven witnesses with a quorum of five, so two may lie.
type world struct {
	t     *testing.T
	chain *trust.Chain

	mu       sync.Mutex
	kept     map[string]*gate.HoldList
	down     []string
	liars    []string // they acknowledge every offer, and show nothing
	outdated []string
}

func newWorld(t *testing.T, v2 bool) *world {
	founding := tt.Founding(7, 5, 3)
	founding.V2 = v2
	return &world{t: t, chain: tt.Found(t, founding), kept: map[string]*gate.HoldList{}}
}

func (w *world) names(places ...int) (names []string) {
	for _, i := range places {
		names = append(names, w.chain.Current().Config.Witnesses.Members[i].Name)
	}
	return names
}

func (w *world) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// A replica is a leader and its Raft log.
type replica struct {
	*Keeper
	copy    atomic.Pointer[Copy]
	deposed atomic.Bool
	// reaches, if set, says whether an offer gets to a witness.
	reaches atomic.Pointer[func(witness string, offer *gate.HoldList) bool]
}

func (w *world) lead(from *Copy) *replica {
	r := &replica{}
	r.copy.Store(from)
	r.Keeper = Start(Config{
		Chain: w.chain, LogKey: tt.Key("log-1"), Copy: r.copy.Load,
		Commit: func(c *Copy) error { r.copy.Store(c); return nil },
		Leads:  func() bool { return !r.deposed.Load() },
		Ask: func(_ context.Context, to trust.Cosigner, _ *trust.Chain, req gate.HoldsRequest) (*gate.HoldList, error) {
			if f := r.reaches.Load(); f != nil && req.Offer != nil && !(*f)(to.Name, req.Offer) {
				return nil, errors.New("lost")
			}
			return w.answer(to.Name, req)
		},
	})
	w.t.Cleanup(r.Close)
	return r
}

func (w *world) answer(name string, req gate.HoldsRequest) (later *gate.HoldList, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch kept := w.kept[name]; {
	case slices.Contains(w.down, name):
		return nil, errors.New("down")
	case slices.Contains(w.outdated, name):
		return nil, gate.Refuse(http.StatusNotFound, "no such call")
	case slices.Contains(w.liars, name):
	case req.Offer != nil && (kept == nil || kept.Less(req.Offer.Edition)):
		w.kept[name] = req.Offer
	case kept != nil && req.Have.Less(kept.Edition):
		later = kept
	}
	return later, nil
}

func (r *replica) apply(edit Edit) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return r.Apply(ctx, edit)
}

func (r *replica) hears() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return r.AwaitHeard(ctx) == nil
}

// reason is that of the pause, or "" for none.
func (r *replica) reason() string {
	if p := r.copy.Load().In(1).Pause; p != nil {
		return p.Reason
	}
	return ""
}

// Each leader starts from any Raft log that ever was, and may leave an edition with a few witnesses only.
func TestNoLeaderGoesBackBehindAConfirmedEdit(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, true)
			w.liars = w.names(0, 1)
			logs := []*Copy{nil}
			possible := []string{""} // the last confirmed reason, and those that were tried since
			for turn := range 12 {
				w.change(func() { w.down = w.names(random.Perm(7)[:2]...) })
				r := w.lead(logs[random.IntN(len(logs))])
				if !r.hears() || !slices.Contains(possible, r.reason()) {
					t.Fatalf("seed %d, leader %d: the pause is %q, and can only be one of %q", seed, turn, r.reason(), possible)
				}
				for step := range random.IntN(4) {
					if random.IntN(3) == 0 {
						few, from := w.names(2+random.IntN(5)), r.copy.Load().edition().Number+random.Uint64N(3)
						r.reaches.Store(new(func(name string, l *gate.HoldList) bool { return l.Number < from || name == few[0] }))
					}
					reason, edit := "", Edit(Resume)
					if random.IntN(4) > 0 {
						reason = fmt.Sprint(turn, ".", step)
						edit = Pause(reason, time.Now())
					}
					if err := r.apply(edit); err == nil {
						possible = nil
					}
					possible, logs = append(possible, reason), append(logs, r.copy.Load())
				}
				r.Close()
				synctest.Wait()
			}
		})
	}
}

func TestListThatIsFullOfLongReasonsStillTakesAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, true)
		r, reason := w.lead(nil), strings.Repeat("<", MaxReason) // JSON takes six bytes for each
		var err error
		for i := 1; err == nil; i++ {
			_, err = r.commit(Hold(scopeOf(fmt.Sprint("AS", i)), reason, noon, time.Hour), gate.Edition{})
		}
		if !strings.Contains(err.Error(), "shorter reasons") {
			t.Fatalf("the holds ended with: %v", err)
		}
		if err := r.apply(Pause(reason, noon)); err != nil {
			t.Fatal(err)
		}
		if err := r.sign(r.copy.Load()).Check(w.chain); err != nil {
			t.Fatal(err)
		}
	})
}

func TestDeposedLeaderConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newWorld(t, true).lead(nil)
		r.deposed.Store(true)
		if err := r.apply(Pause("an alarm", time.Now())); !errors.Is(err, ErrEnded) {
			t.Fatalf("the pause gave %v", err)
		}
	})
}

// Only a thief of the log key signs such a list, which outlasts the upkeep that retires the key.
func TestListThatNoLeaderWouldSignStopsNoWriteAndNoPause(t *testing.T) {
	long := strings.Repeat("<", gate.MaxHoldList/2) // JSON takes six bytes for each
	for name, body := range map[string]string{
		"no JSON": "?", "a long hold": `{"holds":[{"reason":"` + long + `"}]}`, "a long pause": `{"paused":{"reason":"` + long + `"}}`,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, true)
				for _, name := range w.names(0, 1, 2, 3, 4, 5, 6) {
					w.kept[name] = gate.NewHoldList(w.chain.Current(), 9, []byte(body), tt.Key("log-1"))
				}
				r := w.lead(nil)
				if !r.hears() || !r.copy.Load().In(1).IsEmpty() {
					t.Fatal("the leader admits nothing, or has taken the list")
				}
				if err := r.apply(Pause("an alarm", time.Now())); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// Nobody signed such a refusal, and a witness that gives it keeps no list.
func TestWitnessesThatRefuseTheCallConfirmNoPause(t *testing.T) {
	for _, v2 := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, v2)
			w.outdated = w.names(0, 1, 2)
			r := w.lead(nil)
			if r.hears() {
				t.Fatal("four witnesses were enough")
			}
			if err := r.apply(Pause("an alarm", noon)); err == nil {
				t.Error("a pause that four witnesses keep was confirmed")
			}
		})
	}
}

func TestUpkeepHandsTheListToWitnessesThatAreNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, true)
		r, next := w.lead(nil), tt.Group("newcomer", 4, 3)
		err := r.apply(Pause("an alarm", time.Now()))
		if err := errors.Join(err, r.HandOn(t.Context(), next)); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		for _, m := range next.Members {
			if list := w.kept[m.Name]; list == nil || list.Check(w.chain) != nil || string(list.Body) != string(r.copy.Load().In(1).marshal()) {
				t.Errorf("%s keeps %v", m.Name, list)
			}
		}
	})
}
