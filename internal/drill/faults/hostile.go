package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/relay"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
)

type honestly = func(*relay.Call) *relay.Reply

func (r *run) tapOf(n *cluster.Node) *traffic.Tap {
	return r.load.Taps[slices.Index(r.cluster.Replicas, n)]
}

// hostileReplica has up to three replicas lie to clients, each in its own way.
// None ever calls a change refused and logs it: a refusal carries no proof.
func (r *run) hostileReplica() (activeFault, error) {
	fork, err := r.newFork()
	if err != nil {
		return activeFault{}, err
	}
	ways := map[string]traffic.Meddler{"stale": new(stale).reply, "forked": fork.reply, "wrongly proven": new(misprover).reply}
	order := []string{"stale", "forked", "wrongly proven"}
	nodes := r.take(r.cluster.Replicas, len(order))
	if nodes == nil {
		return activeFault{}, noVictim
	}
	var detail string
	for i, n := range nodes {
		detail += fmt.Sprintf("%s %s; ", n.Name, order[i])
		r.tapOf(n).Meddle(func(call *relay.Call, honest honestly) *relay.Reply {
			r.recorder.With(func(record *promises.Record) { record.Lies++ })
			return ways[order[i]](call, honest)
		})
	}
	r.sleep(time.Second)
	return activeFault{detail[:len(detail)-2], func() error {
		for _, n := range nodes {
			r.tapOf(n).Meddle(nil)
		}
		return nil
	}}, nil
}

func ok(body []byte) *relay.Reply { return &relay.Reply{Status: http.StatusOK, Body: body} }

func okJSON(value any) *relay.Reply {
	body, _ := json.Marshal(value) // The API's types always encode.
	return ok(body)
}

func get(path string, query url.Values) *relay.Call {
	return &relay.Call{Request: &http.Request{
		Method: http.MethodGet,
		URL:    &url.URL{Path: path, RawQuery: query.Encode()},
		Header: http.Header{},
	}}
}

func getJSON(honest honestly, path string, value any) error {
	reply := honest(get(path, nil))
	if reply == nil || reply.Status != http.StatusOK {
		return errors.New("no reply")
	}
	return json.Unmarshal(reply.Body, value)
}

// stale repeats its first true answer to each question, whatever the client has seen.
type stale struct{ first sync.Map }

func (s *stale) reply(call *relay.Call, honest honestly) *relay.Reply {
	if call.Method != http.MethodGet {
		return honest(call)
	}
	question := call.URL.Query()
	question.Del("min")
	key := call.URL.Path + "?" + question.Encode()
	if reply, known := s.first.Load(key); known {
		return reply.(*relay.Reply)
	}
	reply := honest(get(call.URL.Path, question))
	if reply != nil && reply.Status == http.StatusOK {
		s.first.Store(key, reply)
	}
	return reply
}

// A misprover gives the proof for another question, spoils proofs, and gives
// receipts for changes that it threw away.
type misprover struct {
	turn     atomic.Uint64
	previous atomic.Pointer[relay.Reply]
	receipt  atomic.Pointer[api.SubmitReply]
}

func (m *misprover) reply(call *relay.Call, honest honestly) *relay.Reply {
	turn := m.turn.Add(1)
	var request api.SubmitRequest
	if stolen := m.receipt.Load(); stolen != nil && json.Unmarshal(call.Body, &request) == nil {
		return okJSON(api.SubmitReply{Checkpoint: stolen.Checkpoint, Results: slices.Repeat(stolen.Results[:1], len(request.Changes))})
	}
	reply := honest(call)
	if reply == nil || reply.Status != http.StatusOK {
		return reply
	}
	switch said := new(api.SubmitReply); {
	case call.URL.Path == api.PathLookup:
		if previous := m.previous.Swap(reply); previous != nil && turn%2 == 0 {
			return previous
		}
		spoiled := slices.Clone(reply.Body)
		spoiled[turn*7919%uint64(len(spoiled))] ^= 1 << (turn % 8)
		return ok(spoiled)
	case call.URL.Path == api.PathSubmit && json.Unmarshal(reply.Body, said) == nil && len(said.Results) > 0 && said.Results[0].Outcome == api.Saved:
		m.receipt.Store(said)
	}
	return reply
}
