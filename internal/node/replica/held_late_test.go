package replica

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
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

// A program of release 0.11.0 takes no ticket, and takes any reply but an error for success.
func TestRequestWithNoTicketUndoesNothing(t *testing.T) {
	g := newRegistry(t, 1)
	g.pause(0, true)
	c := g.operator(0, operatorKey)
	for path, late := range map[string]any{
		operator.PathPause:   operator.Pausing{},
		operator.PathRelease: operator.Holding{What: "AS7"},
		operator.PathHold:    operator.Holding{What: "AS7", Reason: "a dispute", For: time.Hour},
	} {
		body, _ := json.Marshal(late)
		g.eventually("its sender is told what to do", func() bool {
			_, err := c.Call(t.Context(), path, body)
			if err == nil {
				t.Fatalf("%s has succeeded", path)
			}
			return strings.Contains(err.Error(), "upgrade")
		})
	}
	if list := g.at(0).holdsCopy.Load().In(1); list.Pause == nil || len(list.Holds) > 0 {
		t.Fatalf("the late requests leave %+v", list)
	}
}

func TestEachEditCarriesTheTicketThatItsCommandTook(t *testing.T) {
	g := newRegistry(t, 1)
	issued := operator.Ticket{Issuer: 7, Number: 9}
	mux := http.NewServeMux()
	mux.HandleFunc(operator.PathTicket, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, issued) })
	mux.HandleFunc("/", func(w http.ResponseWriter, req *http.Request) {
		var edit struct{ Ticket operator.Ticket }
		if err := json.NewDecoder(req.Body).Decode(&edit); err != nil || edit.Ticket != issued {
			t.Errorf("%s has the ticket %v: %v", req.URL.Path, edit.Ticket, err)
		}
		writeJSON(w, operator.Held{})
	})
	g.standIn(0, mux)
	c := g.operator(0, operatorKey)
	g.pause(0, false)
	g.eventually("a hold and a release are answered", func() bool {
		_, holding := c.Hold(t.Context(), operator.Holding{What: "AS7"})
		_, releasing := c.Release(t.Context(), "AS7")
		return holding == nil && releasing == nil
	})
}

func TestPauseWaitsForASaleInALostRound(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.stop(0)
	old := t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(g.data(0))))
	g.start(0)
	saved := g.at(g.leading()).savedSize()
	sending, escrowed := context.WithCancel(t.Context())
	defer escrowed()
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		if !escrowsBeyond(saved, req) {
			return true
		}
		escrowed()
		return false
	}))
	g.eventually("the sale's round is escrowed", func() bool {
		g.at(0).Submit(sending, []server.Submission{sale})
		return sending.Err() != nil
	})
	g.kill(0)
	g.wipe(0)
	check(t, os.Rename(old, g.data(0)))
	g.silence("mirror") // which has the only copy
	g.start(0)
	c := g.operator(0, operatorKey)
	g.eventually("the operator is told to wait", func() bool {
		_, err := c.Pause(t.Context(), operator.Pausing{Paused: true})
		if err == nil {
			t.Fatal("the pause has succeeded, and the sale is yet to be saved")
		}
		return strings.Contains(err.Error(), "may still be saved")
	})
	g.silence()
	if g.pause(0, true); g.copies(sale) != 1 {
		t.Fatal("the pause did not wait for the sale")
	}
}
