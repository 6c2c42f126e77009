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
	"meridian.example/cadastre/internal/store/archive/stored"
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
	// fingerprints are those of the chunks that this process has read.
	fingerprints *stored.Fingerprints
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
		c.nodes.letStart(ctx)
	}
	reachable, err := c.pinInReach(ctx)
	if err != nil {
		return err
	}
	// No node needs the own copy for what a directory in its reach holds.
	chunks := slices.Concat(skipped.Chunks, reachable.log.Unshown())
	slices.Sort(chunks)
	if chunks = reachable.log.NotInDirectories(ctx, slices.Compact(chunks)); len(chunks) == 0 {
		return durable.Remove(c.dir.path(copyOwed))
	}
	all, err := c.pinHead(ctx, c.view.sources)
	if err != nil {
		return err
	}
	lost, err := all.log.RehashKept(ctx, chunks)
	if err != nil {
		return fmt.Errorf("the seed is ready, but %s is not checked, so run the same command again: %w", own, err)
	}
	if len(lost) > 0 {
		return fmt.Errorf("epoch %d is open and its state is right, but %s are damaged in %s and are in no source, so no replica can complete its archive. "+
			"Run the same command with a --source that has them. If there is none, recover again with new keys, and give them up", c.opened.record.Epoch, findings.FirstFewSpans(lost), own)
	}
	if err := c.handOnKept(ctx, chunks); err != nil {
		return err
	}
	return durable.Remove(c.dir.path(copyOwed))
}

// A pinnedLog is a head, as some sources give it.
type pinnedLog struct {
	search   *settle.Search
	standing settle.Standing
	log      *provenlog.Log
}

func (c *ownCopy) pinHead(ctx context.Context, sources provenlog.Sources) (*pinnedLog, error) {
	search := c.searchAfterOpening(sources)
	s, err := search.Pin(ctx, cosigners.Heard{}, &trust.Record{Head: c.opened.record.Head})
	if err != nil {
		return nil, err
	}
	log := provenlog.NewLog(s.Head.Tree, provenlog.Lost(search.Chain.Records(0)...))
	log.Fingerprints, log.Progress = c.fingerprints, c.log
	return &pinnedLog{search, *s, log}, nil
}

// pinInReach is pinHead with the sources from which the new nodes fetch.
func (c *ownCopy) pinInReach(ctx context.Context) (*pinnedLog, error) {
	in, err := c.nodes.readReach()
	if err != nil {
		return nil, err
	}
	sources := c.view.sources
	sources.Locations, sources.Attached = in, nil
	return c.pinHead(ctx, sources)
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
// So the seed carries those. Before the fence the sources are asked briefly, about the chunks that an audit has in doubt. They
// are asked about every chunk once writes have resumed.

// onlyKeptFile lists the chunks that only the own copy had before the fence.
const onlyKeptFile = "copy.alone"

// mostCarried bounds the time for which writing such chunks keeps writes stopped.
const mostCarried = 256

// A keptSearch is Log.OnlyKept or Log.SomeOnlyKept.
type keptSearch func(*provenlog.Log, context.Context, []uint64) ([]uint64, error)

// onlyKept searches for some chunks, and for any that are left also in the sources that were too slow to be among the log's.
func (p pinnedLog) onlyKept(ctx context.Context, find keptSearch, chunks []uint64) ([]uint64, error) {
	chunks, err := find(p.log, ctx, chunks)
	p.standing.Head = new(*p.standing.Head) // the caller's stays as it is
	if len(chunks) == 0 || err != nil || !p.search.AwaitSlowSources(ctx, &p.standing) {
		return chunks, err
	}
	wider := p.log.Again()
	wider.Tree = p.standing.Head.Tree
	return find(wider, ctx, chunks)
}

// onlyKept returns those of the noted chunks that the own copy has of an audit's head.
func (d directory) onlyKept(result *audit.Result) []uint64 {
	var noted chunkList
	if workdir.ReadJSON(string(d), onlyKeptFile, &noted) != nil {
		return nil // handOnKept finds them again
	}
	return slices.DeleteFunc(noted.Chunks, func(n uint64) bool { return n >= result.Tree().Size/stitch.ChunkSize || !result.Log.Kept(n) })
}

// handOnKept adds to the finished seed those of some chunks that no source in the new nodes' reach holds. A seed that was delivered cannot be amended.
func (c *ownCopy) handOnKept(ctx context.Context, chunks []uint64) error {
	reachable, err := c.pinInReach(ctx) // afresh, since the own copy may have been mended
	if err != nil {
		return err
	}
	log := reachable.log
	kept := slices.DeleteFunc(log.Unshown(), func(n uint64) bool {
		_, isWanted := slices.BinarySearch(chunks, n)
		return !isWanted
	})
	chunks, err = reachable.onlyKept(ctx, (*provenlog.Log).OnlyKept, kept)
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
	return findings.FirstFewSpans(log.SpansOfChunks(chunks))
}
