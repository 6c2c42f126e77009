package audit

import (
	"math"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
)

// KeepProgressBeforeLoss keeps the last state that had some entries which are now in no source.
// Only that tells which forgeries those entries kept out, and whose numbers they moved. Call it before Save.
func (r *Result) KeepProgressBeforeLoss(dir string) error {
	if r.saved == nil {
		return nil
	}
	f := r.Findings
	lacksEntries := findings.FirstNewGap(r.Replay.Gaps, f.Lost) != math.MaxUint64
	kept := workdir.ProgressBeforeLoss(dir, f.Audited)
	if earlier, err := peekSaved(kept); err == nil {
		if lacksEntries || !r.Head.Tree.Contains(earlier.Tree.Size, earlier.Tree.Root) {
			return nil
		}
		// The entries were only out of reach, and a later loss needs a later state.
		return os.RemoveAll(kept)
	}
	size := ProgressSize(dir)
	if size == 0 || !lacksEntries && size <= f.Head.Size {
		return nil
	}
	if err := durable.MkdirAll(kept, 0o755); err != nil {
		return err
	}
	return durable.Link(filepath.Join(dir, workdir.ProgressFile), filepath.Join(kept, workdir.ProgressFile))
}
