package witness

import (
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
)

// keepRefused reports a checkpoint that its log signed and that does not extend last.
// Anyone can send a true checkpoint with a false proof. So only a second root for
// one size takes room on the disk, and only each log's first.
func (w *Witness) keepRefused(refused, last *checkpoint.Signed, why error) {
	if !forks(refused, last) || !w.keepFork(refused, last) {
		w.metrics.complain.Do(func() {
			w.config.Logger.Warn("refused a checkpoint that its log signed", "reason", why, "checkpoint", string(refused.Bytes()))
		})
	}
}

// forks reports whether two checkpoints give one log two roots for one size.
func forks(refused, last *checkpoint.Signed) bool {
	return last != nil && last.Origin == refused.Origin && last.Size == refused.Size && last.Root != refused.Root
}

// keepFork preserves the two notes, which prove that the log misbehaved, unless it has such a pair.
func (w *Witness) keepFork(refused, last *checkpoint.Signed) (first bool) {
	log := w.config.Logger
	path := filepath.Join(w.config.Dir, "forks", OriginHash(refused.Origin))
	if _, err := os.Stat(path); err == nil {
		return false
	}
	log.Error("a log has signed two roots for one size", "evidence", path, "cosigned", string(last.Bytes()), "checkpoint", string(refused.Bytes()))
	err := durable.MkdirAll(filepath.Dir(path), 0o755)
	if err == nil {
		err = durable.WriteFile(path, append(append(last.Bytes(), '\n'), refused.Bytes()...), 0o644)
	}
	if err != nil {
		log.Error("cannot store the evidence", "error", err)
	}
	return true
}
