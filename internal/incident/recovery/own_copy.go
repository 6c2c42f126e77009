package recovery

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// An intruder who sees the fence coming can destroy a source after it was hashed. So the audit after the fence skips
// only the chunks in the directory's own copy, which is a source of the seed. Those are hashed once writes have resumed.

// copyOwed lists the chunks that were skipped, if any. It is there from before the seed is written
// until the own copy has been hashed, and what it alone holds has been handed on.
const copyOwed = "copy.pending"

// lightRehash is how many chunks are hashed too quickly to hold up any replicas that start on this machine.
const lightRehash = 64

type chunkList struct {
	Version int      `json:"version"`
	Chunks  []uint64 `json:"chunks"`
}

func (d directory) noteCopyOwed(result *audit.Result) error {
	chunks := result.Log.Relied()
	// An audit that skips no chunk may still have read some from the own copy, and from nowhere else.
	if len(chunks) == 0 && (result.Tree().Size < stitch.ChunkSize || !archive.Exists(d.path(workdir.CopyDir))) {
		return durable.Remove(d.path(copyOwed))
	}
	return workdir.WriteJSON(string(d), copyOwed, chunkList{1, chunks}, 0o644)
}

// ownCopy is the part of the Finish step that checks that copy, and hands on what it alone holds.
type ownCopy struct {
	dir    directory
	log    *progress.Log
	view   *view
	opened *opened
	nodes  *newNodes
}

// rehash hashes those chunks, and mends them from the sources. It fails for as long as some are nowhere.
func (c *ownCopy) rehash(ctx context.Context) error {
	own := c.dir.path(workdir.CopyDir)
	var skipped chunkList
	if err := workdir.ReadJSON(string(c.dir), copyOwed, &skipped); err != nil || skipped.Version != 1 {
		skipped.Chunks = nil // then any may have been
		for n := range c.opened.record.Head.Size / stitch.ChunkSize {
			skipped.Chunks = append(skipped.Chunks, n)
		}
	}
	c.log.Printf("hashing %s again", own)
	if len(skipped.Chunks) > lightRehash {
		yieldToReplicas(ctx, c.opened.record.Config.Replicas)
	}
	_, log, err := c.pinHead(ctx, c.searchAfterOpening(c.view.sources))
	if err != nil {
		return err
	}
	lost, err := log.RehashKept(ctx, skipped.Chunks...)
	if err != nil {
		return fmt.Errorf("the seed is ready, but %s is not checked, so run the same command again: %w", own, err)
	}
	if len(lost) > 0 {
		return fmt.Errorf("epoch %d is open and its state is right, but %s are damaged in %s and are in no source, so no replica can complete its archive. "+
			"Run the same command with a --source that has them. If there is none, recover again with new keys, and give them up", c.opened.record.Epoch, findings.FirstFewSpans(lost), own)
	}
	if err := c.handOnKept(ctx); err != nil {
		return err
	}
	return durable.Remove(c.dir.path(copyOwed))
}

func (c *ownCopy) pinHead(ctx context.Context, search *settle.Search) (*settle.Standing, *provenlog.Log, error) {
	s, err := search.Pin(ctx, cosigners.Heard{}, &trust.Record{Head: c.opened.record.Head})
	if err != nil {
		return nil, nil, err
	}
	return s, provenlog.NewLog(s.Head.Tree, provenlog.Lost(search.Chain.Records(0)...)), nil
}

// searchAfterOpening has some sources, and the seed and the nodes of a complete recovery.
func (c *ownCopy) searchAfterOpening(sources provenlog.Sources) *settle.Search {
	search := c.view.search()
	search.Sources = sources
	search.Sources.CopyLocal = provenlog.CopyAll // a source that is given only now is none of the seed's
	search.Chain = c.nodes.chain()
	search.Sources.Locations = append(slices.Clip(search.Sources.Locations), c.dir.path(workdir.SeedDir))
	if c.nodes.delivers { // those are running by now
		search.Sources.Locations = append(search.Sources.Locations, search.Chain.Current().Config.Replicas...)
	}
	search.Sources.Locations = append(search.Sources.Locations, c.nodes.allMirrors()...)
	return search
}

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

// onlyKept returns those of the noted chunks that the own copy has of an audit's head.
func (d directory) onlyKept(result *audit.Result) []uint64 {
	var noted chunkList
	if workdir.ReadJSON(string(d), onlyKeptFile, &noted) != nil {
		return nil // handOnKept finds them again
	}
	return slices.DeleteFunc(noted.Chunks, func(n uint64) bool { return n >= result.Tree().Size/stitch.ChunkSize || !result.Log.Kept(n) })
}

// handOnKept adds to the finished seed what no source in the new nodes' reach holds. A seed that was delivered cannot be amended.
func (c *ownCopy) handOnKept(ctx context.Context) error {
	in, err := c.nodes.readReach()
	if err != nil {
		return err
	}
	sources := c.view.sources
	sources.Locations, sources.Attached = in, nil
	search := c.searchAfterOpening(sources)
	s, log, err := c.pinHead(ctx, search)
	if err != nil {
		return err
	}
	chunks, err := keptSearch((*provenlog.Log).OnlyKept).inAllSources(ctx, search, *s, log)
	if len(chunks) == 0 || err != nil {
		return err
	}
	own, seed, entries := c.dir.path(workdir.CopyDir), c.dir.path(workdir.SeedDir), describeChunks(log, chunks)
	if c.nodes.wasDelivered() {
		return &Unfinished{fmt.Sprintf("epoch %d is open, but no node that answers holds %s, so keep %s. "+
			"Put a copy of it at the same path on one replica's machine, and run the same command again", c.opened.record.Epoch, entries, own)}
	}
	c.log.Printf("WARNING: only %s still holds %s whole, so they are added to %s. If that was copied already, copy it again to one replica's --seed", own, entries, seed)
	return c.dir.amendSeed(archive.LogDir(""), func() error { return log.Deliver(ctx, chunks, archive.LogDir(seed)) })
}

func describeChunks(log *provenlog.Log, chunks []uint64) string {
	var spans []stitch.Span
	for _, n := range chunks {
		spans = append(spans, log.Tree.ChunkSpan(n))
	}
	return findings.FirstFewSpans(stitch.Join(spans))
}
