package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

// allegedSuffix marks an extract of a statement that too few peers showed. It is not shown to them, and only withholds.
const allegedSuffix = ".alleged"

// allege withholds a statement's documents, also after a start at which no peer shows it.
func (k *erasureKeeper) allege(s *trust.Erasures) {
	news := k.archive.Erasures().Allege(s)
	epoch, err := k.chain().EpochOfErasures(s)
	if len(news) == 0 || err != nil {
		return
	}
	extract := epoch.Erasures(news)
	path := filepath.Join(k.dir, extract.Digest().String()+allegedSuffix)
	if err := errors.Join(durable.MkdirAll(k.dir, 0o755), durable.WriteFile(path, extract.Marshal(), 0o644)); err != nil {
		k.log.Warn("erased documents are withheld only until the next start: run cadastre erasures", "error", err)
	}
}

func (k *erasureKeeper) loadAlleged() {
	names, _ := fs.Glob(os.DirFS(k.dir), "*"+allegedSuffix) // The pattern is well formed.
	for _, name := range names {
		// A peer's statement makes up for one that is damaged.
		if extract, err := durable.Load(filepath.Join(k.dir, name), trust.ParseErasures); err == nil && extract != nil {
			k.archive.Erasures().RecallAlleged(extract)
		}
	}
}
