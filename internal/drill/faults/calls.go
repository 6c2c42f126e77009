package faults

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/relay"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// openCalls proxies a replica's calls to a cosigner, in which it can see a round.
func (n *network) openCalls(r route) (address string, stop func() error, err error) {
	var pending atomic.Pointer[checkpoint.Signed] // what a mirror signs in reply to add-entries
	return relay.Serve(func(call *relay.Call) *relay.Reply {
		proposed, escrowed := notesIn(call)
		if escrowed != nil {
			n.noteRound(r.from, escrowed, cosigning)
		}
		if proposed != nil {
			n.noteRound(r.from, proposed, asking)
			pending.Store(proposed)
		}
		mirrored := pending.Load()
		time.Sleep(n.distance(r.way))
		if !n.cross(r.way, len(call.Body)) {
			return nil
		}
		ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
		defer cancel()
		reply, err := call.Forward(ctx, "http://"+r.address)
		if err != nil {
			return nil
		}
		for _, note := range signedIn(call, reply, r.to, mirrored) {
			n.noteSignature(r.way, note)
		}
		time.Sleep(n.distance(way{r.to, r.from}) + n.lag(r.to))
		if !n.cross(way{r.to, r.from}, len(reply.Body)) {
			return nil
		}
		return reply
	})
}

// notesIn returns the checkpoint that a call proposes, and the escrowed note that it brings. Either may be nil.
func notesIn(call *relay.Call) (proposed, escrowed *checkpoint.Signed) {
	switch call.URL.Path {
	case "/add-checkpoint":
		request, _ := gate.ParseRequest(call.Body) // The cosigner refuses what does not parse.
		return request.Signed, nil
	case "/advance":
		request, _ := gate.ParseAdvance(call.Body)
		if request.Vote != nil {
			proposed = request.Vote.Note
		}
		if request.Escrowed != nil {
			escrowed = request.Escrowed.Note
		}
	}
	return proposed, escrowed
}

// signedIn returns what a cosigner has voted for or cosigned, in its reply to a call that asked it to.
func signedIn(call *relay.Call, reply *relay.Reply, by *cluster.Node, pending *checkpoint.Signed) (signed []*checkpoint.Signed) {
	if reply.Status != http.StatusOK {
		return nil
	}
	proposed, escrowed := notesIn(call)
	switch path := call.URL.Path; {
	case path == "/add-checkpoint" && by.Role == cluster.Witness:
		signed = append(signed, proposed)
	case path == "/add-entries":
		signed = append(signed, pending)
	case path == "/add-votes":
		votes, _ := checkpoint.Parse(call.Body)
		signed = append(signed, votes)
	case path == "/advance":
		var progress gate.AdvanceReply
		_ = json.Unmarshal(reply.Body, &progress) // A liar's junk signs nothing.
		for _, step := range [][2]*checkpoint.Signed{{proposed, progress.Voted}, {escrowed, progress.Last}} {
			asked, given := step[0], step[1]
			if asked != nil && given != nil && asked.Checkpoint == given.Checkpoint &&
				slices.ContainsFunc(given.Signatures, func(line checkpoint.Signature) bool { return line.Name == by.Name }) {
				signed = append(signed, asked)
			}
		}
	}
	return slices.DeleteFunc(signed, func(note *checkpoint.Signed) bool { return note == nil })
}

func pointOf(from *cluster.Node, note *checkpoint.Signed) promises.SeenCheckpoint {
	return promises.SeenCheckpoint{Node: from.Name, Epoch: trust.NumberOf(note.Checkpoint).Epoch, Tree: note.Tree}
}

// noteRound records a checkpoint that a replica shows a cosigner, at the step that begins at a moment.
func (n *network) noteRound(from *cluster.Node, note *checkpoint.Signed, m moment) {
	point := pointOf(from, note)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asker = from
	if from == n.muted {
		n.tentative[point] = true
	} else if !n.tentative[point] {
		n.mustLast(point)
	}
	if note.Size > n.asked {
		n.asked = note.Size
		n.rounds++
		n.killSwitch.on(asking, from)
	}
	if m == cosigning && note.Size > n.escrowed {
		n.escrowed = note.Size
		n.killSwitch.on(cosigning, from)
	}
}

// noteSignature records a cosigner's vote or cosignature.
func (n *network) noteSignature(w way, note *checkpoint.Signed) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if w.to.Role == cluster.Witness {
		n.mustLast(pointOf(w.from, note))
	}
	if since, diskless := n.diskless[w.to]; diskless && note.Size > since {
		n.recorder.Saw(promises.P1, "%s signed size %d, which its disk could not store", w.to.Name, note.Size)
	}
}

// mustLast records a checkpoint that has to be on the final log. It needs n.mu.
func (n *network) mustLast(point promises.SeenCheckpoint) {
	if !n.shown[point] {
		n.shown[point] = true
		n.recorder.With(func(r *promises.Record) { r.Points = append(r.Points, point) })
	}
}
