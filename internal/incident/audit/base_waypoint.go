package audit

import (
	"context"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
)

// A baseWaypoint is the replay.Waypoints that has one base. A Result keeps it, so it must not
// hold the Auditor: that has the Result before, and a trustee who waits would keep every one.
type baseWaypoint struct {
	ctx     context.Context // a waypoint's methods take none
	base    *bases.Base
	finder  *coldstart.Finder
	records bases.Records
	input   replay.Log
	entries *provenlog.Log
	// loaded, unless nil, is for the next Load, which lets go of it.
	loaded *replay.Result
}

// waypoints returns those of a finished audit, for a further replay that runs until ctx ends.
func (r *Result) waypoints(ctx context.Context) replay.Waypoints {
	w, isBase := r.options.Waypoints.(*baseWaypoint)
	if !isBase {
		return r.options.Waypoints
	}
	later := *w
	later.ctx = ctx
	return &later
}

func (w *baseWaypoint) Sizes() []uint64 { return []uint64{w.base.Tree.Size} }

func (w *baseWaypoint) Load(uint64) (loaded *replay.Result) {
	if loaded, w.loaded = w.loaded, nil; loaded != nil {
		return loaded
	}
	loaded, err := w.load()
	if err != nil && w.ctx.Err() == nil {
		w.entries.Progress.Printf("WARNING: replaying from entry 0, since the base at entry %d is of no use any more: %v", w.base.Tree.Size, err)
	}
	return loaded
}

func (w *baseWaypoint) load() (*replay.Result, error) {
	pieces, err := w.finder.Fetch(w.ctx, w.base, w.entries.Progress)
	if err != nil {
		return nil, err
	}
	// The link would be idle while the state is built.
	var isBuilt atomic.Bool
	var stocking sync.WaitGroup
	stocking.Go(func() { w.entries.StockUp(w.ctx, w.base.Tree.Size, func() bool { return !isBuilt.Load() }) })
	defer stocking.Wait()
	defer isBuilt.Store(true)
	return replay.FromBase(w.ctx, w.input, w.records, w.base, pieces)
}
