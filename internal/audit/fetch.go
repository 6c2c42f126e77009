package audit

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/sleep"
)

// followed is the sources that a monitor reads: those named, and the mirrors.
func (a *Auditor) followed() []string {
	locations := slices.Clone(a.Sources.Locations)
	for _, m := range a.Chain.Current().Config.Mirrors.Members {
		if !slices.Contains(a.Sources.SkipMirrors, m.Name) {
			locations = append(locations, m.URL)
		}
	}
	return locations
}

// fetch returns the entries that lead from the edge to target.
// The source that worked last gets a short start, so the others are seldom asked.
func (f *follower) fetch(ctx context.Context, target checkpoint.Tree) [][]byte {
	type fetched struct {
		location string
		entries  [][]byte
	}
	locations := f.followed()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout+time.Duration(target.Size-f.edge.Size())*50*time.Microsecond)
	defer cancel()
	results, edge, best := make(chan fetched, len(locations)), f.edge, f.best
	for _, location := range locations {
		go func() {
			if best != "" && location != best {
				sleep.For(ctx, followEvery/2)
			}
			results <- fetched{location, provenlog.Extension(ctx, location, edge, target)}
		}()
	}
	for range locations {
		if r := <-results; r.entries != nil {
			f.best = r.location
			return r.entries
		}
	}
	return nil
}
