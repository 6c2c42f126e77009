package fairqueue

import (
	"net/netip"
	"testing"
	"time"
)

func address(n int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 32)
}

// A sender offers some requests of one size every so many milliseconds.
type sender struct {
	every, requests, size int
	crowd                 bool // each request has an address of its own

	served, refused int
	longest         time.Duration
	longestLater    time.Duration // once an overload has had the time to show
	lastServed      time.Time
}

// play runs 20 simulated seconds, in which the leader takes ten changes a millisecond unless it is paused.
func play(t *testing.T, paused func(ms int) bool, senders ...*sender) {
	type sent struct {
		by *sender
		at time.Time
	}
	var q Queue[sent]
	room, strangers := 0, len(senders)
	for ms := range 20_000 {
		now := time.UnixMilli(int64(ms))
		for i, s := range senders {
			for n := 0; n < s.requests && ms%s.every == 0; n++ {
				from := address(i)
				if strangers++; s.crowd {
					from = address(strangers)
				}
				if q.Refuses(from, now) {
					s.refused += s.size
				} else {
					q.Push(from, sent{s, now}, s.size, now)
				}
			}
		}
		room = min(room, 0) + 10
		for room > 0 && !q.IsEmpty() && (paused == nil || !paused(ms)) {
			next, _ := q.PopIf(func(sent) bool { return true }, now)
			s := next.by
			if next.at.Before(s.lastServed) {
				t.Fatal("a client's requests changed their order")
			}
			s.served, s.longest, s.lastServed = s.served+s.size, max(s.longest, now.Sub(next.at)), next.at
			if ms > 3000 {
				s.longestLater = max(s.longestLater, now.Sub(next.at))
			}
			room -= s.size
		}
	}
}

const capacity = 200_000

func TestTwiceTheCapacityIsHalfRefusedAndNobodyWaitsLong(t *testing.T) {
	for _, crowd := range []bool{false, true} {
		s := &sender{every: 1, requests: 20, size: 1, crowd: crowd}
		if play(t, nil, s); s.served != capacity || s.longest > 1100*time.Millisecond || !crowd && s.longestLater > longestWait {
			t.Errorf("%+v", s)
		}
	}
}

func TestAFloodTakesNothingFromAModestClient(t *testing.T) {
	singles, bulk := &sender{every: 1, requests: 50, size: 1}, &sender{every: 10, requests: 1, size: 500}
	modest := &sender{every: 2, requests: 1, size: 1}
	if play(t, nil, singles, bulk, modest); modest.refused > 0 || modest.longest >= longestWait {
		t.Errorf("the modest client: %+v", modest)
	}
	if least := capacity * 4 / 10; singles.served < least || bulk.served < least {
		t.Errorf("single changes got %d places, and large requests %d", singles.served, bulk.served)
	}
}

func TestBurstsAndPausesRefuseNothing(t *testing.T) {
	steady, bursts := &sender{every: 1, requests: 2, size: 1}, &sender{every: 1000, requests: 2, size: 2000}
	rare := &sender{every: 100, requests: 1, size: 1}
	play(t, func(ms int) bool { return ms%2000 < 350 }, steady)
	play(t, nil, bursts)
	play(t, func(ms int) bool { return ms < 5000 }, rare)
	if steady.refused+bursts.refused+rare.refused > 0 {
		t.Errorf("%d, %d and %d were refused", steady.refused, bursts.refused, rare.refused)
	}
}

// It is an accepted limit, in docs/limits.md.
func TestALightAddressIsRefusedOnlyOnceTurnsComeTooSlowly(t *testing.T) {
	var q Queue[int]
	now := time.Unix(1<<30, 0)
	q.Push(netip.MustParsePrefix("192.0.2.1/32"), 0, leastBacklog, now)
	q.Push(netip.MustParsePrefix("192.0.2.2/32"), 0, leastBacklog, now)
	light := netip.MustParsePrefix("192.0.2.3/32")
	if q.Refuses(light, now.Add(longestTurnWait-time.Millisecond)) || !q.Refuses(light, now.Add(longestTurnWait)) {
		t.Errorf("its refusal does not begin when a turn takes %v", longestTurnWait)
	}
	for !q.IsEmpty() {
		q.PopIf(func(int) bool { return true }, now.Add(longestTurnWait))
	}
	if q.Refuses(light, now.Add(longestTurnWait)) {
		t.Error("it is still refused once the others were served")
	}
}
