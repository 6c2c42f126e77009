package audit

import (
	"context"
	"errors"
	"path/filepath"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
)

// statesOnDisk is the room that an audit's directory needs beside its own copy: for the replays with and
// without the ruling, for one that is being replaced, and for two bases' compressed pieces.
const statesOnDisk = 4

// firstSittingRoom is what a sitting on a long log may need for states and pieces, while no base shows how large those are.
const firstSittingRoom = 20e9

// sizeOwnCopy lets the own copy take all the disk that the states do not need, if a base shows how large those are.
func (a *Auditor) sizeOwnCopy(ctx context.Context, read *provenlog.Log, start uint64) {
	if a.Purpose == ForSitting && read.Tree.Size() > bases.Stride {
		read.LeaveFree(firstSittingRoom)
	}
	if a.Bases == nil {
		return
	}
	states := uint64(2 * statesOnDisk)
	for _, size := range a.Passes { // A sitting keeps the pieces of each, which compress to half.
		if size > start {
			states++
		}
	}
	if need := states / 2 * a.Bases.StateBytes(ctx); need > 0 {
		read.LeaveFree(need - min(need, saved.BytesOnBases(a.Dir)))
	}
}

// mostStocked bounds what is fetched with no ruling: eight months of the largest registry's entries, or 7 GB. Only
// a link that is quick enough to need no head start would get further, and its bytes would then grow with the wait.
const mostStocked = 1 << 26

// AskForBases learns which are vouched, if the audit may start at one. It comes before StockUp.
func (a *Auditor) AskForBases(ctx context.Context) {
	if a.Bases != nil {
		a.Bases.Look(a.Dir, a.Sources)
		a.Bases.Ask(ctx, a.Log)
	}
}

// StockUp is for the wait until a ruling comes. That decides which base's state is needed, but every base needs the newest entries. So it
// fetches those, backwards from the head to the oldest vouched base, for as long as isWanted. With no such base it does nothing.
func (a *Auditor) StockUp(ctx context.Context, s *settle.Standing, isWanted func() bool) {
	if a.Bases == nil {
		return
	}
	vouched, size := a.Bases.Word().Vouched(rules.Ruling{}), s.Head.Tree.Size()
	if len(vouched) == 0 {
		return
	}
	read := provenlog.NewLog(s.Head.Tree, provenlog.Lost(a.Chain.Records(0)...))
	a.sizeOwnCopy(ctx, read, size)
	first := max(min(vouched[0].Size, size), size-min(size, mostStocked))
	a.Log.Printf("waiting for the ruling: meanwhile fetching entries backwards, from %d to %d", size, first)
	a.Log.Printf("fetched the entries back to %d", read.StockUp(ctx, first, isWanted))
}

// RemoveTemps deletes what a crash left half written in Dir. Only the holder of its lock may call it, before it writes.
func (s *Setup) RemoveTemps() error {
	err := errors.Join(durable.RemoveTemps(s.Dir), basestore.Folder(filepath.Join(s.Dir, workdir.BasesDir)).RemoveTemps())
	for _, folder := range saved.Folders(s.Dir) {
		err = errors.Join(err, durable.RemoveTemps(folder))
	}
	return err
}
