package settle

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// Repin is Pin for a record that is being checked. It fences nobody, and goes by the record's own answers
// where it has them. It waits for every cosigner if hearAll, and for every source if the record gives anything up.
func (q *Search) Repin(ctx context.Context, record *trust.Record, hearAll bool) (*Standing, error) {
	tries := passes
	if record.GivesUp() {
		tries = []pass{patientPass}
	}
	return q.pin(ctx, withAnswers(q.AskLive(ctx)(hearAll), record), record, tries)
}

// withAnswers puts a record's signed answers in place of what their cosigners say now.
// Those that the drafter left out keep their word.
func withAnswers(live cosigners.Heard, record *trust.Record) cosigners.Heard {
	for _, answer := range record.Answers {
		if _, replied := live.Last[answer.Cosigner]; !replied && live.Silent[answer.Cosigner] == nil {
			live.Silent[answer.Cosigner] = errors.New("it did not answer in time")
		}
		live.Last[answer.Cosigner] = answer.Tree
	}
	return live
}

// FaultsOfHead holds a record's head to the rule again, with the answers, notes and copies that are at hand here.
func (q *Search) FaultsOfHead(s *Standing, record *trust.Record) (wrong []string) {
	for _, t := range s.Head.LackedNotes() {
		if !slices.Contains(record.Abandoned, t) {
			wrong = append(wrong, fmt.Sprintf("its head lacks %s, which a quorum of witnesses cosigned, and it does not say so: run recover again with the same sources", CutName(t)))
		}
	}
	if len(record.Abandoned) == 0 {
		if s.Head.Excluded {
			wrong = append(wrong, "cosigners whose answers it lacks prove that the end of its head was never saved, so have it drafted again")
		}
	} else if _, err := q.cutAt(s, record.Head); err != nil {
		wrong = append(wrong, fmt.Sprintf("it cuts the log, but here %v: run recover again with the same sources", err))
	}
	return wrong
}

// Outdated says why a draft that gives something up should be made again, from the sources
// as they are now. It returns "" if it need not. It fences nobody and replays nothing.
func (q *Search) Outdated(ctx context.Context, record *trust.Record) (string, error) {
	s, err := q.pin(ctx, withAnswers(q.AskLive(ctx)(true), record), record, []pass{patientPass})
	if err != nil {
		return "", ctx.Err() // the record's own audit says that its head is gone
	}
	if len(record.Abandoned) > 0 {
		if _, err := q.cutAt(s, record.Head); err != nil {
			return err.Error(), ctx.Err()
		}
	}
	for _, t := range s.Head.LackedNotes() {
		if !slices.Contains(record.Abandoned, t) {
			return "a source shows that a quorum of witnesses cosigned " + CutName(t), nil
		}
	}
	lost := provenlog.SpansOf(provenlog.Lost(record))
	if ends := s.EndsInHoles(q.Chain, lost); len(ends) > 0 && q.CutAt == nil && len(record.Abandoned) == 0 {
		return "these end among the entries that it gives up: " + findings.FirstFew(ends), nil
	}
	for _, hole := range lost {
		if held, _ := CountHeld(s.Head.Tree, hole); held > 0 {
			return fmt.Sprintf("a source has %d of %s", held, hole), nil
		}
	}
	return "", ctx.Err()
}

// CountHeld counts the entries of a hole that can be read. A hole may take in a few that
// can, so it also reports whether there is a whole tile of them, or nothing else.
func CountHeld(tree *stitch.Tree, hole stitch.Span) (held uint64, wholeTile bool) {
	reader := tree.NewReader()
	for first := hole.First; first < hole.End; first += segment.TileSize {
		end, before := min(first+segment.TileSize, hole.End), held
		for index := first; index < end; index++ {
			if reader.Entry(index) != nil {
				held++
			}
		}
		wholeTile = wholeTile || held-before == end-first
	}
	return held, wholeTile
}
