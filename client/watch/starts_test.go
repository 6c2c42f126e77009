package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

// runAll watches some targets up to the present with a new client, and returns each holder's events.
func (s *scene) runAll(replica string, options Options, targets ...Target) map[entry.HolderID][]Event {
	s.t.Helper()
	c, err := client.New(s.Trust, client.Options{Dir: s.t.TempDir(), Replicas: []string{replica}, Notify: func(client.Notice) {}})
	logtest.Must(s.t, err)
	defer c.Close()
	options.Mirrors, options.Once = s.options.Mirrors, true
	events := map[entry.HolderID][]Event{}
	_, err = FollowAll(s.t.Context(), c, targets, options, func(e Event) error {
		events[e.Holder] = append(events[e.Holder], e)
		return nil
	})
	logtest.Must(s.t, err)
	return events
}

// wantAllFrom fails unless got has each event that whole has from an entry on. A revision counts as its recovery's.
func wantAllFrom(t *testing.T, how string, first uint64, got, whole []Event) {
	t.Helper()
	at := uint64(0)
	for _, want := range whole {
		if !want.Revised {
			at = want.Index
		}
		same := func(e Event) bool { return e.Index == want.Index && e.ID == want.ID && e.Revised == want.Revised }
		if at >= first && !slices.ContainsFunc(got, same) {
			t.Errorf("the watch of %s %s misses %v", want.Holder.Short(), how, want)
			return
		}
	}
}

func TestEveryWayToStartLearnsAllThatTheWholeLogShows(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMarket(t, seed)
			acts := func(n int) {
				for range n {
					m.act()
				}
			}
			acts(25)
			m.recoverTruly()
			acts(15)
			// ALICE's watch stops on a branch, which is longer than all that follows the cut.
			branch, head := m.Clone(), m.size()
			branch.Pad(200)
			branch.Do(m.add("lost", entry.AllRoles), trustees...)
			onBranch := new(mirror)
			onBranch.verdicts.Store(m.verdicts.Root(), m.verdicts)
			_, stopped, err := once(t, branch, "ALICE", m.position, onBranch.serve(t, branch))
			logtest.Must(t, err)
			m.recover(givingUp(branch))
			acts(30)
			m.sit(m.size() - m.Uint64N(10))
			replica := m.replica()
			from := func(holder entry.HolderID, index uint64) Target {
				return Target{holder.String(), Position{Next: index}}
			}
			for _, holder := range m.holders[:5] {
				if _, exists := m.View().State.Holder(holder); !exists {
					continue
				}
				whole := m.runAll(replica, Options{WholeLog: true}, from(holder, 1))[holder]
				wantAllFrom(t, "from 0 with --relist", 1, m.runAll(replica, Options{Relist: true}, from(holder, 1))[holder], whole)
				if holder == entry.Pool { // From 0 it also watches what an undone transfer would have given it, which it never held.
					whole = slices.DeleteFunc(whole, func(e Event) bool { return e.Reason == "another-holder" })
				}
				for _, index := range []uint64{2, 2 + m.Uint64N(head), head + m.Uint64N(m.size()-head)} {
					wantAllFrom(t, fmt.Sprint("from ", index), index, m.runAll(replica, Options{}, from(holder, index))[holder], whole)
				}
				if holder == m.alice {
					beside := m.runAll(replica, Options{}, Target{holder.String(), stopped}, from(m.thief, 1))
					wantAllFrom(t, "from a branch, beside another from 0", head, beside[holder], whole)
				}
			}
		})
	}
}

func TestRelistingFromTheStartWatchesImportedNumbers(t *testing.T) {
	m := newMarket(t, 0)
	m.name, m.position, m.options.Relist = "OLD", Position{Next: 1}, true
	m.events()
	m.wantForeign(m.resell("11.0.7.0/24"))
}

func TestAWatchFromAnIndexSeesAForgeryAtNumbersThatHaveSinceLeft(t *testing.T) {
	s := newScene(t)
	s.Do(s.sale("10.1.9.0/24"), deal...)
	s.position = Position{Next: s.size()}
	forgery, resale := s.resell("10.1.5.0/24"), s.resell("10.1.9.0/24")
	s.Do(s.sale("10.1.5.0/24"), deal...)
	if events := s.wantForeign(forgery, resale); len(events) != 3 || events[0].Reason != "another-holder" || events[1].Reason != "sold-numbers" {
		t.Errorf("it printed %v", events)
	}
}

func TestACutTakesNoHolderBackIntoAnothersExtract(t *testing.T) {
	s := newScene(t)
	branch := s.Clone()
	branch.Pad(50)
	branch.Do(s.add("lost", entry.AllRoles), "ALICE")
	s.runOn(branch)
	s.recover(givingUp(branch))
	added := s.Do(s.add("intruder", entry.AllRoles), "ALICE")
	s.sit(s.size())
	events := s.runAll(s.replica(), Options{}, Target{"ALICE", s.position}, Target{"FENCE", Position{Next: 1}})[s.alice]
	if !slices.ContainsFunc(events, func(e Event) bool { return e.ID == added }) {
		t.Errorf("it printed %v", events)
	}
}

func TestOneRunDoesNotPassWithAnIndexBeyondTheLog(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.position = Position{Next: 99999}
	if err := s.follow(func(Event) error { return nil }); err == nil || !strings.Contains(err.Error(), "entry 99999, beyond") {
		t.Errorf("it ends with %v", err)
	}
}
