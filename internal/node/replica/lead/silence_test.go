package lead

import (
	"slices"
	"testing"
	"time"
)

// heartbeats lets the leader be heard count times, each after so many ticks.
func heartbeats(t *testing.T, s *Silence, count, ticks int) {
	t.Helper()
	for range count {
		for range ticks {
			if giveUp, _ := s.Tick(true); giveUp {
				t.Fatalf("a leader that is heard every %d ticks was given up", ticks)
			}
		}
		s.Heard()
	}
}

func TestOnlyASteadyLeaderIsGivenUpEarly(t *testing.T) {
	early, usual := []int{ShortSilence, UsualSilence}, []int{UsualSilence}
	for name, c := range map[string]struct {
		before  func(*testing.T, *Silence)
		pressed bool
		want    []int
	}{
		"steady":             {func(t *testing.T, s *Silence) { heartbeats(t, s, 50, 3) }, true, early},
		"with time to spare": {func(t *testing.T, s *Silence) { heartbeats(t, s, 50, 2) }, false, usual},
		"ever more starved": {func(t *testing.T, s *Silence) {
			heartbeats(t, s, 1, unsteadySilence)
			heartbeats(t, s, 100, UsualSilence-1)
		}, true, usual},
		"starved long ago": {func(t *testing.T, s *Silence) {
			heartbeats(t, s, 1, unsteadySilence)
			heartbeats(t, s, unsteadyLasts/2, 2)
		}, true, early},
		"after one that was given up": {func(_ *testing.T, s *Silence) {
			for range ShortSilence {
				s.Tick(true)
			}
			s.NewLeader()
		}, true, usual},
	} {
		t.Run(name, func(t *testing.T) {
			var s Silence
			c.before(t, &s)
			var got []int
			for tick := 1; tick <= 3*UsualSilence; tick++ {
				if giveUp, _ := s.Tick(c.pressed); giveUp {
					got = append(got, tick)
				}
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("it was given up at ticks %v, want %v", got, c.want)
			}
		})
	}
}

func TestOneSlowRoundPressesNobody(t *testing.T) {
	const near, far, starved = 30 * time.Millisecond, 630 * time.Millisecond, 3 * time.Second
	for times, want := range map[RoundTimes]bool{
		{near, near}: false, {near, far}: false, {far, far}: true, {far, starved}: true, {starved, starved}: false,
	} {
		if times.Pressed() != want {
			t.Errorf("rounds of %v: want %t", times, want)
		}
	}
}
