package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// A head may end in entries that only one mirror has. Trustees and witnesses take one record for each epoch,
// so once they have this one, losing that mirror would leave no way on. Worse, the saved entries that share
// a chunk with those could no longer be proven. So the recovery keeps a copy before anybody signs.

// unsavedDir is that copy, until the recovery is complete.
const unsavedDir = "unsaved"

// unsavedSpan returns the head's entries that a node may have supplied, and no quorum of mirrors is shown to hold.
func (r *recovery) unsavedSpan(result *audit.Result) stitch.Span {
	span := stitch.Span{First: result.SavedPrefix(r.Chain)}
	span.End = span.First
	for _, src := range result.Copies.Opened {
		if src.Remote {
			span.End = max(span.End, min(src.Size(), result.Head.Tree.Size()))
		}
	}
	return span
}

// unsavedChunks lists the head's whole chunks that have any of those, but for chunks that are lost.
func (r *recovery) unsavedChunks(result *audit.Result, lost merkle.Holes) (chunks []uint64) {
	span, whole := r.unsavedSpan(result), result.Head.Tree.Size()/stitch.ChunkSize
	for n := span.First / stitch.ChunkSize; span.Len() > 0 && n < whole && n*stitch.ChunkSize < span.End; n++ {
		if hole, isLost := lost.Covering(n * stitch.ChunkSize); !isLost || hole.Level < stitch.ChunkLevel {
			chunks = append(chunks, n)
		}
	}
	return chunks
}

// keepUnsaved writes unsavedDir for a record that is being drafted, if its head has such entries.
func (r *recovery) keepUnsaved(ctx context.Context, result *audit.Result, record *trust.Record) error {
	if r.unsavedSpan(result).Len() == 0 {
		return nil
	}
	// An earlier draft may yet come back signed, so its copy stays until this one is whole.
	dir, lost := r.path(unsavedDir+".partial"), provenlog.Lost(append(r.Chain.Records(0), record)...)
	err := errors.Join(os.RemoveAll(dir), archive.Create(dir))
	var kept *archive.Seed
	if err == nil {
		kept, err = headLog(ctx, result, lost, r.unsavedChunks(result, lost), dir)
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		kept.Records = r.Chain.Files()
		err = archive.WriteSeed(dir, *kept)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("keeping the entries that only one mirror may have: %w", err), os.RemoveAll(dir))
	}
	if err := os.RemoveAll(r.path(unsavedDir)); err != nil {
		return err
	}
	return durable.Rename(dir, r.path(unsavedDir))
}

// auditWithUnsaved is audit, with unsavedDir as a last resort for a record's head. That
// is no source otherwise, since it has no documents and would be reported for lacking them.
func (r *recovery) auditWithUnsaved(ctx context.Context, order *trust.Fence) (*examined, error) {
	result, err := r.audit(ctx, order)
	dir := r.path(unsavedDir)
	lacksEntries := errors.Is(err, audit.ErrHeadGone) || err == nil && len(result.Findings.Missing) > 0
	if !lacksEntries || r.Record == nil || !archive.Exists(dir) || ctx.Err() != nil {
		return result, err
	}
	r.Log.Printf("the sources lack entries of the record's head: adding %s", dir)
	r.Sources.Locations = append(slices.Clip(r.Sources.Locations), dir)
	return r.audit(ctx, order)
}
