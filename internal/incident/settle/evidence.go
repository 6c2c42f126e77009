package settle

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/trust"
)

// evidence verifies and gathers, for package head, what the cosigners said and the notes that the copies show.
func (q *Search) evidence(s *Standing) head.Evidence {
	e := q.Chain.Current()
	ev := head.EvidenceOf(e)
	ev.MayGiveUp = !q.Upkeep
	// Before its fence, an upkeep of the old kind wants to know whether the witnesses would exclude its head.
	if isLive := !s.Heard.Fenced && s.pinned == nil; isLive && (!q.Upkeep || e.Escrows()) {
		ev.Purpose = head.ForAudit
	} else if q.Upkeep {
		ev.Purpose = head.ForUpkeep
	}
	for _, c := range e.Config.Cosigners() {
		tree, answered := s.Heard.Last[c.Name]
		if !answered {
			continue
		}
		answer := head.Answer{Name: c.Name, Tree: tree}
		if _, role := e.Cosigner(c.Name); role == trust.Witness {
			ev.Witnesses = append(ev.Witnesses, answer)
			continue
		}
		ev.Mirrors = append(ev.Mirrors, answer)
		if !wasRead(s.Copies, c.URL) {
			ev.Unread = append(ev.Unread, c.Name)
		}
	}
	notes := s.Copies.Notes
	if s.pinned != nil {
		notes = append(slices.Clip(notes), s.pinned.Cosigned, s.pinned.Escrow)
	}
	ev.Cosigned = cosignedIn(e, notes...)
	if e.Escrows() {
		ev.Escrowed = escrowedIn(e, slices.Concat(s.Heard.Escrowed, notes))
	}
	return ev
}

// wasRead reports whether a location is among the copies, and no read of it has failed.
func wasRead(copies *provenlog.Copies, location string) bool {
	return slices.ContainsFunc(copies.Opened, func(src *provenlog.Source) bool {
		_, reason := src.Unread()
		return src.Name() == location && reason == ""
	})
}

// cosignedIn returns those of the notes that a quorum of e's witnesses cosigned. A note of
// an earlier epoch is refused, and the floor covers it.
func cosignedIn(e *trust.Epoch, notes ...*checkpoint.Signed) (all []head.Cosigned) {
	for _, note := range notes {
		if note == nil {
			continue
		}
		tally, err := e.Tally(note)
		if err == nil && tally.Witnessed {
			all = append(all, head.Cosigned{Note: tally.Note, Witnesses: tally.Witnesses, Full: tally.Full})
		}
	}
	return all
}

// escrowedIn returns one note for each tree that a quorum of e's mirrors cosigned.
func escrowedIn(e *trust.Epoch, notes []*checkpoint.Signed) (all []head.Escrowed) {
	have := map[checkpoint.Tree]bool{}
	for _, note := range notes {
		if note == nil || have[note.Tree] {
			continue
		}
		escrowed, err := e.CheckEscrow(note)
		if err != nil {
			continue
		}
		have[note.Tree] = true
		var mirrors []string
		for _, line := range escrowed.Signatures {
			if _, role := e.Cosigner(line.Name); role == trust.Mirror {
				mirrors = append(mirrors, line.Name)
			}
		}
		all = append(all, head.Escrowed{Note: escrowed, Mirrors: mirrors})
	}
	return all
}
