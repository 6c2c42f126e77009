package recovery

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
)

// The own copy may have entries that every source has since lost, and a replica on another machine cannot read it.
// So the seed carries those. The sources are asked briefly before the fence, and about every chunk once writes have resumed.

// onlyKeptFile lists the chunks that only the own copy had before the fence.
const onlyKeptFile = "copy.alone"

// mostCarried bounds the time for which writing such chunks keeps writes stopped.
const mostCarried = 256

// A keptSearch is Log.OnlyKept or Log.SomeOnlyKept.
type keptSearch func(*provenlog.Log, context.Context) ([]uint64, error)

// inAllSources searches again, if that finds anything, with the sources that were too slow to be among the log's.
func (find keptSearch) inAllSources(ctx context.Context, search *settle.Search, s settle.Standing, log *provenlog.Log) ([]uint64, error) {
	chunks, err := find(log, ctx)
	s.Head = new(*s.Head) // the caller's stays as it is
	if len(chunks) == 0 || err != nil || !search.AwaitSlowSources(ctx, &s) {
		return chunks, err
	}
	wider := log.Again()
	wider.Tree = s.Head.Tree
	return find(wider, ctx)
}

func (r *recovery) noteOnlyKept(ctx context.Context, log *provenlog.Log) error {
	chunks, err := keptSearch((*provenlog.Log).SomeOnlyKept).inAllSources(ctx, r.liveAuditor().Search(), *r.live.Standing, log)
	if len(chunks) == 0 || err != nil {
		return err
	}
	r.Log.Printf("WARNING: only %s still holds %s whole, so the seed will carry them", r.dir.path(workdir.CopyDir), describeChunks(log, chunks))
	return workdir.WriteJSON(r.Dir, onlyKeptFile, chunkList{1, chunks[:min(len(chunks), mostCarried)]}, 0o644)
}

// onlyKept returns those of the noted chunks that the own copy has of an audit's head.
func (d directory) onlyKept(result *audit.Result) []uint64 {
	var noted chunkList
	if workdir.ReadJSON(string(d), onlyKeptFile, &noted) != nil {
		return nil // handOnKept finds them again
	}
	return slices.DeleteFunc(noted.Chunks, func(n uint64) bool { return n >= result.Tree().Size/stitch.ChunkSize || !result.Log.Kept(n) })
}

// handOnKept adds to the finished seed what no source in the new nodes' reach holds. A seed that was delivered cannot be amended.
func (r *recovery) handOnKept(ctx context.Context) error {
	in, err := r.readReach()
	if err != nil {
		return err
	}
	sources := r.Sources
	sources.Locations, sources.Attached = in, nil
	search := r.searchAfterOpening(sources)
	s, log, err := r.pinHead(ctx, search)
	if err != nil {
		return err
	}
	chunks, err := keptSearch((*provenlog.Log).OnlyKept).inAllSources(ctx, search, *s, log)
	if len(chunks) == 0 || err != nil {
		return err
	}
	own, seed, entries := r.dir.path(workdir.CopyDir), r.dir.path(workdir.SeedDir), describeChunks(log, chunks)
	if r.wasDelivered() {
		return &Unfinished{fmt.Sprintf("epoch %d is open, but no node that answers holds %s, so keep %s. "+
			"Put a copy of it at the same path on one replica's machine, and run the same command again", r.Record.Epoch, entries, own)}
	}
	r.Log.Printf("WARNING: only %s still holds %s whole, so they are added to %s. If that was copied already, copy it again to one replica's --seed", own, entries, seed)
	return r.dir.amendSeed(archive.LogDir(""), func() error { return log.Deliver(ctx, chunks, archive.LogDir(seed)) })
}

func describeChunks(log *provenlog.Log, chunks []uint64) string {
	var spans []stitch.Span
	for _, n := range chunks {
		spans = append(spans, log.Tree.ChunkSpan(n))
	}
	return findings.FirstFewSpans(stitch.Join(spans))
}
