package saved

import (
	"math"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// KeepBeforeLoss keeps the last state that had some entries which are now in no source.
// Only that tells which forgeries those entries kept out, and whose numbers they moved. Call it before s,
// the progress of the audit that came to f, is written.
func (s *Progress) KeepBeforeLoss(dir string, f *findings.Findings, head *stitch.Tree) error {
	lacksEntries := findings.FirstNewGap(s.Replay.Gaps, f.Lost) != math.MaxUint64
	kept := workdir.ProgressBeforeLoss(dir, f.Audited)
	if earlier, err := Peek(kept); err == nil {
		if lacksEntries || !head.Contains(earlier.Tree.Size, earlier.Tree.Root) {
			return nil
		}
		// The entries were only out of reach, and a later loss needs a later state.
		return os.RemoveAll(kept)
	}
	size := Size(dir)
	if size == 0 || !lacksEntries && size <= f.Head.Size {
		return nil
	}
	if err := durable.MkdirAll(kept, 0o755); err != nil {
		return err
	}
	if err := linkReference(dir, kept); err != nil {
		return err
	}
	return durable.Link(filepath.Join(dir, workdir.ProgressFile), filepath.Join(kept, workdir.ProgressFile))
}
