package audit

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/replay"
)

// A BaseTaker is given the bases that a replay makes. Its methods are as the fields of replay.Bases.
type BaseTaker interface {
	Keep(size uint64) bases.Keep
	Made(*bases.Base) error
}

func (r *Result) bases(records bases.Records, sizes []uint64, to BaseTaker) *replay.Bases {
	rootAt := func(size uint64) (checkpoint.Hash, error) {
		root, known := r.Head.Tree.RootAt(size)
		if !known {
			return root, errors.New("no source gave the log's root at that size")
		}
		return root, nil
	}
	return &replay.Bases{Records: records, Sizes: sizes, RootAt: rootAt, Keep: to.Keep, Made: to.Made}
}

// basesOnTheWay returns those of Passes that lie after the base from which r's replay starts, or nil.
func (a *Auditor) basesOnTheWay(r *Result) *replay.Bases {
	sizes := slices.DeleteFunc(slices.Clone(a.Passes), func(size uint64) bool { return size <= r.Findings.BaseSize() })
	if len(sizes) == 0 || a.Taker == nil {
		return nil
	}
	return r.bases(bases.RecordsOf(a.Chain, nil), sizes, a.Taker)
}

// MakeBases makes bases within a finished audit's head. That of the head itself takes no
// replay, and any other one from the last waypoint before it.
func (r *Result) MakeBases(ctx context.Context, records bases.Records, sizes []uint64, to BaseTaker) error {
	return replay.MakeBases(ctx, r.input, replay.Options{
		Bases: r.bases(records, sizes, to), Pending: r.Findings.Ruling,
		Prior: replay.Prior{From: r.Replay, Waypoints: r.waypoints(ctx)},
	})
}
