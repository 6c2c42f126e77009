package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// A head may end in entries that only one mirror has. Trustees and witnesses take one record for each epoch,
// so once they have this one, losing that mirror would leave no way on. Worse, the saved entries that share
// a chunk with those could no longer be proven. So the recovery keeps a copy before anybody signs.

const (
	// unsavedDir is that copy, until the recovery is complete. Any draft may yet come back
	// signed, so each further head has a copy of its own, with a number after this name.
	unsavedDir = "unsaved"
	// unsavedHeadFile, in a copy, says whose end it is.
	unsavedHeadFile = "head"
)

// unsavedHeads are those copies.
type unsavedHeads struct{ dir directory }

func (d directory) unsaved() unsavedHeads { return unsavedHeads{d} }

// list returns the copies, and the place for one more.
func (u unsavedHeads) list() (dirs []string, next string) {
	for next = u.dir.path(unsavedDir); ; next = u.dir.path(fmt.Sprint(unsavedDir, "-", len(dirs)+1)) {
		if _, err := os.Stat(next); err != nil {
			return dirs, next
		}
		dirs = append(dirs, next)
	}
}

func (u unsavedHeads) remove() error {
	dirs, _ := u.list()
	for _, dir := range slices.Backward(dirs) { // so that a crash leaves no gap in their numbers
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	return nil
}

// unsavedSpan returns the head's entries that a node may have supplied, and no quorum of mirrors is shown to hold.
func unsavedSpan(fenced *trust.Chain, result *audit.Result) stitch.Span {
	span := stitch.Span{First: result.SavedPrefix(fenced)}
	span.End = span.First
	for _, src := range result.Copies.Opened {
		if src.Remote {
			span.End = max(span.End, min(src.Size(), result.Head.Tree.Size()))
		}
	}
	return span
}

// unsavedChunks lists the head's whole chunks that have any of those, but for chunks that are lost.
func unsavedChunks(fenced *trust.Chain, result *audit.Result, lost merkle.Holes) (chunks []uint64) {
	span, whole := unsavedSpan(fenced, result), result.Head.Tree.Size()/stitch.ChunkSize
	for n := span.First / stitch.ChunkSize; span.Len() > 0 && n < whole && n*stitch.ChunkSize < span.End; n++ {
		if hole, isLost := lost.Covering(n * stitch.ChunkSize); !isLost || hole.Level < stitch.ChunkLevel {
			chunks = append(chunks, n)
		}
	}
	return chunks
}

// keep makes the copy for a record, if its head has such entries and no copy yet.
func (u unsavedHeads) keep(ctx context.Context, fenced *trust.Chain, result *audit.Result, record *trust.Record) error {
	head := fmt.Appendf(nil, "%d %s\n", record.Head.Size, record.Head.Root)
	dirs, next := u.list()
	isKept := slices.ContainsFunc(dirs, func(dir string) bool {
		of, _ := os.ReadFile(filepath.Join(dir, unsavedHeadFile)) // without it, another copy is made
		return bytes.Equal(of, head)
	})
	if isKept || unsavedSpan(fenced, result).Len() == 0 {
		return nil
	}
	dir, lost := u.dir.path(unsavedDir+".partial"), provenlog.Lost(append(fenced.Records(0), record)...)
	err := errors.Join(os.RemoveAll(dir), archive.Create(dir))
	var kept *archive.Seed
	if err == nil {
		kept, err = headLog(ctx, result, lost, unsavedChunks(fenced, result, lost), dir)
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		kept.Records = fenced.Files()
		err = errors.Join(archive.WriteSeed(dir, *kept), durable.WriteFile(filepath.Join(dir, unsavedHeadFile), head, 0o644))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("keeping the entries that only one mirror may have: %w", err), os.RemoveAll(dir))
	}
	return durable.Rename(dir, next)
}
