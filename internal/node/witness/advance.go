package witness

import (
	"encoding/json"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
)

// Advance is a witness's call in an epoch that escrows. It stores what the call changes,
// and then signs. See gate.Gate.Apply.
func (s *Store) Advance(req gate.AdvanceRequest, now time.Time) (gate.AdvanceReply, error) {
	var out gate.Outcome
	var err error
	next := s.decide(func(g *gate.Gate) { out, err = g.Apply(req) }, func(next gate.Gate) {
		if err != nil || out.Refused != nil {
			s.refused.Store(true)
		}
		if err == nil {
			err = s.keep(next, now)
		}
	})
	if err != nil {
		return gate.AdvanceReply{}, err
	}
	return next.Reply(out, s.key, now), nil
}

func (w *Witness) advance(rw http.ResponseWriter, r *http.Request) (_ []byte, err error) {
	defer func(start time.Time) { observe(w.metrics.advances, start, err) }(time.Now())
	body, err := ReadBody(rw, r, gate.MaxRequestBytes)
	if err != nil {
		return nil, err
	}
	req, err := gate.ParseAdvance(body)
	if err != nil {
		return nil, err
	}
	reply, err := w.store.Advance(req, w.config.Now())
	if err != nil {
		if gate.StatusOf(err) == 0 {
			w.config.Logger.Error("cannot store a vote or a checkpoint", "error", err)
		}
		return nil, err
	}
	if req.Escrowed != nil && forks(req.Escrowed.Note, reply.Last) {
		w.keepFork(req.Escrowed.Note, reply.Last)
	}
	rw.Header().Set("Content-Type", "application/json")
	return json.Marshal(reply)
}
