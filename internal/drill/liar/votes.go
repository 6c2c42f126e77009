package liar

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// voteForAnything votes for any round, fenced or not, and cosigns it before any mirror has.
func (l *liar) voteForAnything(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := witness.ReadBody(w, r, checkpoint.MaxNoteBytes)
	if err != nil {
		return nil, err
	}
	req, err := gate.ParseAdvance(body)
	if err != nil {
		return nil, err
	}
	// The disk follows where it can, to have something to distort.
	honest, _ := l.store.Advance(req, time.Now())
	reply := gate.AdvanceReply{Need: honest.Need}
	if req.Escrowed != nil {
		reply.Last = req.Escrowed.Note
	}
	if req.Vote != nil {
		note := req.Vote.Note
		vote := trust.SignVote(note.Checkpoint, l.name(), l.Key)
		vote.ID = trust.SignVote(note.Checkpoint, l.name(), l.ownKey).ID
		reply.Voted = note.With(vote)
		if reply.Last == nil || reply.Last.Size < note.Size {
			reply.Last = l.forgeEscrow(note)
		}
	}
	reply.Last = reply.Last.With(l.cosign(reply.Last, time.Now()))
	return json.Marshal(reply)
}

// forgeEscrow gives a note a line in the name of every mirror. Only the lying
// mirror's is good, and that comes twice, for whoever counts lines.
func (l *liar) forgeEscrow(note *checkpoint.Signed) *checkpoint.Signed {
	for _, m := range l.store.Chain().Current().Config.Mirrors.Members {
		if l.MirrorKey != nil && m.Key == l.MirrorKey.Public() {
			line := checkpoint.NewSigner(m.Name, l.MirrorKey).Cosign(note.Checkpoint, time.Now())
			note = &checkpoint.Signed{Checkpoint: note.Checkpoint, Signatures: append(slices.Clone(note.Signatures), line, line)}
			continue
		}
		line := checkpoint.NewSigner(m.Name, l.Key).Cosign(note.Checkpoint, time.Now())
		line.ID = m.NoteKey().Ref().ID
		note = note.With(line)
	}
	return note
}

// falseEscrow returns what the liar shows as the escrowed note of the end of its
// story. A stale liar shows a true one, but of a later round.
func (l *liar) falseEscrow(end *checkpoint.Signed) *checkpoint.Signed {
	g := l.store.State()
	if !g.Votes() || l.Mode == Stale {
		return g.Escrow
	}
	return l.forgeEscrow(end)
}
