package audit

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// AskForBases learns which are vouched, if the audit may start at one. It comes before StockUp.
func (a *Auditor) AskForBases(ctx context.Context) {
	if a.Bases != nil {
		a.Bases.Look(a.Dir, a.Sources)
		a.Bases.Ask(ctx, a.Log)
	}
}

// StockUp is for the wait until a ruling comes, which ends wanted. Every base needs the newest entries, so it fetches those first, backwards
// to the base that coldstart.Word.Ahead names, and then that base. With no vouched base it does nothing.
func (a *Auditor) StockUp(ctx, wanted context.Context, s *settle.Standing) {
	if a.Bases == nil {
		return
	}
	size := s.Head.Tree.Size()
	base := a.Bases.Word().Ahead(size)
	if base == nil {
		return
	}
	read := provenlog.NewLog(s.Head.Tree, provenlog.Lost(a.Chain.Records(0)...))
	read.Progress = a.Log
	a.sizeOwnCopy(ctx, read, size)
	a.Log.Printf("waiting for the ruling: meanwhile fetching entries backwards, from %d to %d", size, base.Size)
	said := -1
	throughOutages(wanted, func() (missed int) {
		reached, missed := read.StockUp(ctx, base.Size, func() bool { return wanted.Err() == nil })
		if missed == 0 && said != 0 {
			a.Log.Printf("fetched the entries back to %d", reached)
		} else if missed != said {
			a.Log.Printf("no node gave %d of those chunks", missed)
		}
		if said = missed; reached <= base.Size && wanted.Err() == nil && a.Bases.FetchAhead(wanted, base.BaseID, a.Log) != nil {
			missed++
		}
		return missed
	})
}

const outagePatience, outagePause = time.Minute, settle.OutagePause

// throughOutages repeats a fetch until it misses nothing, so that a mirror's restart does not leave the link idle until the ruling comes.
// It gives up once it has gained nothing for outagePatience. The replay then meets the failure again, and can go to another base.
func throughOutages(wanted context.Context, fetch func() (missed int)) {
	fewest, gained := fetch(), time.Now()
	for fewest > 0 && time.Since(gained) < outagePatience && sleep.For(wanted, outagePause) {
		if missed := fetch(); missed < fewest {
			fewest, gained = missed, time.Now()
		}
	}
}

// StockUpToRuling goes on fetching the entries of an earlier head that the Draft reaches, until wanted ends.
func (a *Auditor) StockUpToRuling(ctx, wanted context.Context, s *settle.Standing) {
	read := provenlog.NewLog(s.Head.Tree, provenlog.Lost(a.Chain.Records(0)...))
	read.StockUp(ctx, a.Draft.KnownReach(), func() bool { return wanted.Err() == nil })
}

// preferStocked puts first the start for which StockUp has fetched the entries and begun on the state, if the best would take
// more of a download. Replaying some months more from the disk is quicker than starting on a second state.
func (a *Auditor) preferStocked(tree *stitch.Tree, starts []coldstart.Start) {
	ahead := a.Bases.Word().Ahead(tree.Size())
	if ahead == nil || a.Purpose == ForSitting || starts[0].Replayed > 0 || a.Bases.PiecesHeld(ahead) <= a.Bases.PiecesHeld(starts[0].Base) {
		return
	}
	i := slices.IndexFunc(starts, func(s coldstart.Start) bool { return s.Base != nil && s.Base.BaseID == ahead.BaseID })
	// The own copy keeps no chunk unless all later ones fit too.
	if i > 0 && provenlog.NewLog(tree, nil).Kept(ahead.Size/stitch.ChunkSize) {
		starts[0], starts[i] = starts[i], starts[0]
	}
}
