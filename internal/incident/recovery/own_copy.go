package recovery

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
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

// copyDirectories adds to the own copy what only directories have given, so that the fence need not wait for those.
func (r *recovery) copyDirectories(ctx context.Context, live *audit.Result) error {
	isDirectory := func(src *provenlog.Source) bool { return !src.Remote && !src.IsAttached() }
	if !slices.ContainsFunc(live.Copies.Opened, isDirectory) {
		return nil
	}
	r.Log.Printf("copying the log into %s, as far as there is room", r.dir.path(workdir.CopyDir))
	return live.Log.Again().ProveUnkept(ctx)
}

func (d directory) noteCopyOwed(result *audit.Result) error {
	chunks := result.Log.Relied()
	// An audit that skips no chunk may still have read some from the own copy, and from nowhere else.
	if len(chunks) == 0 && (result.Tree().Size < stitch.ChunkSize || !archive.Exists(d.path(workdir.CopyDir))) {
		return durable.Remove(d.path(copyOwed))
	}
	return workdir.WriteJSON(string(d), copyOwed, chunkList{1, chunks}, 0o644)
}

// rehashCopy hashes those chunks, and mends them from the sources. It fails for as long as some are nowhere.
func (r *recovery) rehashCopy(ctx context.Context) error {
	if !r.dir.has(copyOwed) {
		return nil
	}
	r.Earlier = false
	own := r.dir.path(workdir.CopyDir)
	var skipped chunkList
	if err := workdir.ReadJSON(r.Dir, copyOwed, &skipped); err != nil || skipped.Version != 1 {
		skipped.Chunks = nil // then any may have been
		for n := range r.Record.Head.Size / stitch.ChunkSize {
			skipped.Chunks = append(skipped.Chunks, n)
		}
	}
	r.Log.Printf("hashing %s again", own)
	if len(skipped.Chunks) > lightRehash {
		yieldToReplicas(ctx, r.Record.Config.Replicas)
	}
	_, log, err := r.pinHead(ctx, r.searchAfterOpening(r.Sources))
	if err != nil {
		return err
	}
	lost, err := log.RehashKept(ctx, skipped.Chunks...)
	if err != nil {
		return fmt.Errorf("the seed is ready, but %s is not checked, so run the same command again: %w", own, err)
	}
	if len(lost) > 0 {
		return fmt.Errorf("epoch %d is open and its state is right, but %s are damaged in %s and are in no source, so no replica can complete its archive. "+
			"Run the same command with a --source that has them. If there is none, recover again with new keys, and give them up", r.Record.Epoch, findings.FirstFewSpans(lost), own)
	}
	if err := r.handOnKept(ctx); err != nil {
		return err
	}
	return durable.Remove(r.dir.path(copyOwed))
}

func (r *recovery) pinHead(ctx context.Context, search *settle.Search) (*settle.Standing, *provenlog.Log, error) {
	s, err := search.Pin(ctx, cosigners.Heard{}, &trust.Record{Head: r.Record.Head})
	if err != nil {
		return nil, nil, err
	}
	return s, provenlog.NewLog(s.Head.Tree, provenlog.Lost(search.Chain.Records(0)...)), nil
}

// searchAfterOpening has some sources, and the seed and the nodes of a complete recovery.
func (r *recovery) searchAfterOpening(sources provenlog.Sources) *settle.Search {
	search := r.Search()
	search.Sources = sources
	search.Sources.CopyLocal = provenlog.CopyAll // a source that is given only now is none of the seed's
	search.Chain = r.atNewAddresses(r.Verified.Chain)
	search.Sources.Locations = append(slices.Clip(search.Sources.Locations), r.dir.path(workdir.SeedDir))
	if len(r.Deliver) > 0 { // those are running by now
		search.Sources.Locations = append(search.Sources.Locations, search.Chain.Current().Config.Replicas...)
	}
	search.Sources.Locations = append(search.Sources.Locations, r.allMirrors()...)
	return search
}
