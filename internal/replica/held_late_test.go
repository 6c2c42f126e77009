package replica

import (
	"encoding/json"
	"testing"
	"time"

	"meridian.example/cadastre/internal/replica/operator"
)

func TestLateRequestUndoesNoLaterCommand(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	c := g.operator(g.follower(), operatorKey)
	var ticket operator.Ticket
	g.eventually("the failing commands have a ticket", func() (ok bool) {
		ticket, _ = c.Ticket(t.Context())
		return ticket.Number > 0
	})
	g.pause(0, true)
	g.eventually("the hold is confirmed", func() bool {
		_, err := c.Hold(t.Context(), operator.Holding{What: "AS7", Reason: "a dispute", For: 9 * time.Hour})
		return err == nil
	})
	for _, when := range []string{"at the same leader", "after a restart"} {
		for path, late := range map[string]any{
			operator.PathPause:   operator.Pausing{Ticket: ticket},
			operator.PathRelease: operator.Holding{What: "as7", Ticket: ticket},
			operator.PathHold:    operator.Holding{What: "AS7", Reason: "a dispute", For: time.Hour, Ticket: ticket},
		} {
			body, _ := json.Marshal(late)
			_, _ = c.Call(t.Context(), path, body) // Its sender has gone.
		}
		g.hold(g.save(0, g.fresh()))
		if list := g.at(0).holdsCopy.Load().In(1); list.Pause == nil || len(list.Holds) != 1 || time.Until(list.Holds[0].Until) < 2*time.Hour {
			t.Fatalf("%s, the late requests leave %+v", when, list)
		}
		g.restart(0, 1, 2)
		g.leading()
	}
}
