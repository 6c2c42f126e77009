package audit

import (
	"context"
	"errors"
	"path/filepath"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/basestore"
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

// RemoveTemps deletes what a crash left half written in Dir. Only the holder of its lock may call it, before it writes.
func (s *Setup) RemoveTemps() error {
	err := errors.Join(durable.RemoveTemps(s.Dir), basestore.Folder(filepath.Join(s.Dir, workdir.BasesDir)).RemoveTemps())
	for _, folder := range saved.Folders(s.Dir) {
		err = errors.Join(err, durable.RemoveTemps(folder))
	}
	return err
}
