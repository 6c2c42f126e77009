package witness

import (
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/durable"
)

// keepRefused preserves a checkpoint that its log signed and that does not
// extend last, with its signatures, since it may prove that the log misbehaved.
func (w *Witness) keepRefused(refused, last *checkpoint.Signed, why error) {
	log := w.config.Logger
	forks := last != nil && last.Origin == refused.Origin && last.Size == refused.Size && last.Root != refused.Root
	path := filepath.Join(w.config.Dir, "forks", OriginHash(refused.Origin))
	// Anyone can send a true checkpoint with a false proof. So only a second root
	// for one size takes room on the disk, and only each log's first.
	if _, err := os.Stat(path); !forks || err == nil {
		w.metrics.complain.Do(func() {
			log.Warn("refused a checkpoint that its log signed", "reason", why, "checkpoint", string(refused.Bytes()))
		})
		return
	}
	log.Error("a log has signed two roots for one size", "evidence", path, "cosigned", string(last.Bytes()), "checkpoint", string(refused.Bytes()))
	err := durable.MkdirAll(filepath.Dir(path), 0o755)
	if err == nil {
		err = durable.WriteFile(path, append(append(last.Bytes(), '\n'), refused.Bytes()...), 0o644)
	}
	if err != nil {
		log.Error("cannot store the evidence", "error", err)
	}
}
