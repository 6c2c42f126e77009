package replica

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/testenv"
)

func (g *registry) setWitnessesAhead(by time.Duration) {
	g.ahead.Store(&map[string]time.Duration{"w1": by, "w2": by, "w3": by, "w4": by})
}

func (g *registry) placeHold(what string, while time.Duration) (placed *api.Hold) {
	g.t.Helper()
	c := g.operator(0, operatorKey)
	g.eventually("the hold is confirmed", func() bool {
		held, err := c.Hold(g.t.Context(), operator.Holding{What: what, Reason: "a theft", For: while})
		placed = held.Hold
		return err == nil
	})
	return placed
}

// restartWithoutQuorum restarts a lone replica, whose leader then reaches the witnesses but gets nothing cosigned.
func (g *registry) restartWithoutQuorum(meanwhile func()) {
	g.stop(0)
	meanwhile()
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
	g.start(0)
}

func TestNewLeadersFastClockEndsNoHold(t *testing.T) {
	const ahead = -3 * time.Hour
	g := newRegistry(t, 1)
	g.setWitnessesAhead(ahead)
	sale := g.sale("AS7")
	g.placeHold("AS7", 2*time.Hour)
	g.restartWithoutQuorum(func() {})
	if late := g.placeHold("AS8", 2*time.Hour).Until.Sub(time.Now().Add(ahead + 2*time.Hour)); late.Abs() > time.Hour {
		t.Errorf("the new hold ends %v late", late)
	}
	g.eventually("the release is confirmed", func() bool {
		_, err := g.operator(0, operatorKey).Release(t.Context(), "AS8")
		return err == nil
	})
	if shown := g.at(0).holdsShown(); len(shown) != 1 {
		t.Errorf("the replica shows %v", shown)
	}
	g.silence()
	g.wantRefused(sale, "a theft")
}

func TestHoldThatANewLeaderWithASlowClockConfirmsIsInForce(t *testing.T) {
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.restartWithoutQuorum(func() { g.setWitnessesAhead(3 * time.Hour) })
	g.placeHold("AS7", 2*time.Hour)
	g.silence()
	g.wantRefused(sale, "a theft")
}

func TestALeaderThatWasSuspendedDatesNoHoldEarly(t *testing.T) {
	testenv.Slow(t)
	const slept = 3 * time.Hour
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
	l := g.at(0).leader.Load()
	g.eventually("the leader gets no quorum", func() bool { _, problem := l.standing(); return problem != nil })
	g.setWitnessesAhead(slept) // a virtual machine's pause stops both of its clocks, so nothing on it shows this
	g.placeHold("AS7", 2*time.Hour)
	g.silence()
	g.wantRefused(sale, "a theft")
}

// behindProxies has each witness's replies about holds pass through edit.
func (g *registry) behindProxies(edit func(header http.Header, reply map[string]json.RawMessage)) {
	g.answerFor.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		for _, member := range g.chain.Current().Config.Witnesses.Members {
			if r.URL.Path == "/holds" && strings.HasSuffix(member.URL, r.Host) {
				got, reply := httptest.NewRecorder(), map[string]json.RawMessage{}
				g.witnesses[member.Name].Handler().ServeHTTP(got, r)
				_ = json.Unmarshal(got.Body.Bytes(), &reply) // a refusal shows in the status
				w.Header().Set("Date", got.Header().Get("Date"))
				edit(w.Header(), reply)
				w.WriteHeader(got.Code)
				writeJSON(w, reply)
				return true
			}
		}
		return false
	}))
}

func TestAHoldIsDatedByTheWitnessesThemselves(t *testing.T) {
	for name, edit := range map[string]func(http.Header, map[string]json.RawMessage){
		"behind proxies that share the leader's slow clock": func(header http.Header, _ map[string]json.RawMessage) { header.Del("Date") }, // so the server sets it
		"of a release that has the time only in the header": func(_ http.Header, reply map[string]json.RawMessage) { delete(reply, "time") },
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 1)
			sale := g.sale("AS7")
			g.behindProxies(edit)
			g.restartWithoutQuorum(func() { g.setWitnessesAhead(3 * time.Hour) })
			g.placeHold("AS7", 2*time.Hour)
			g.silence()
			g.wantRefused(sale, "a theft")
		})
	}
}

// The dates on the witnesses' replies are not signed, and may come from proxies that share the leader's slow clock.
func TestUnsignedDatesPutNoHoldBeforeTheLastCosignedTime(t *testing.T) {
	const ahead = 3 * time.Hour
	g := newRegistry(t, 1)
	g.setWitnessesAhead(ahead)
	g.hold(g.save(0, g.fresh()))
	g.restartWithoutQuorum(func() { g.setWitnessesAhead(0) })
	if early := time.Now().Add(ahead + 2*time.Hour).Sub(g.placeHold("AS7", 2*time.Hour).Until); early > time.Hour {
		t.Errorf("the hold ends %v early", early)
	}
}

func TestFollowersFastClockHidesNoHold(t *testing.T) {
	g := newRegistry(t, 3)
	g.setWitnessesAhead(-3 * time.Hour)
	g.sale("AS7")
	g.placeHold("AS7", 2*time.Hour)
	for i := range 3 {
		g.eventually("every replica shows the hold", func() bool { return len(g.at(i).Status().Holds) == 1 })
	}
}

// Or else ended holds would fill the list, and get a new one refused.
func TestANewHoldDropsThoseThatHaveEnded(t *testing.T) {
	g := newRegistry(t, 1)
	g.placeHold("AS7", time.Hour)
	g.setWitnessesAhead(2 * time.Hour)
	g.save(0, g.fresh())
	g.eventually("the hold has ended", func() bool { return len(g.at(0).holdsShown()) == 0 })
	g.placeHold("AS8", time.Hour)
	if kept := g.at(0).holdsCopy.Load().Holds; len(kept) != 1 {
		t.Errorf("the list has %v", kept)
	}
}
