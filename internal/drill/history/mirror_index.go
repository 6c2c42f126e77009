package history

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive"
)

// Mirrors that have run all along have an index for history. They would all have the same, so only the first one's copy keeps it.
func (d Dir) indexedCopy() string { return d.Copy(Name("mirror", 0)) }

func (s *scene) indexMirrors(ctx context.Context) error {
	if s.spread { // no machine has every chunk
		return nil
	}
	err := logindex.New(s.dir.indexedCopy(), s.master.Log.Local()).Build(s.end.size, func(time.Duration) bool { return ctx.Err() == nil })
	return errors.Join(err, ctx.Err())
}

// LinkIndex gives a mirror's new directory the generated index, if there is one.
func (d Dir) LinkIndex(mirror string) error {
	from, to := archive.IndexDir(d.indexedCopy()), archive.IndexDir(mirror)
	names, err := fs.Glob(os.DirFS(from), "*")
	if err != nil || len(names) == 0 {
		return err
	}
	if err := os.Mkdir(to, 0o755); err != nil {
		return err
	}
	return durable.LinkAll(from, to, names)
}
