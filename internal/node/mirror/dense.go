package mirror

import (
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/mirror/densekeep"
	"meridian.example/cadastre/internal/store/basestore"
)

func (m *Mirror) newDenseCache() *densekeep.Keeper {
	return densekeep.New(filepath.Join(m.config.Dir, denseDir), densekeep.Mirror{
		Log: m.archive.Log.Local(), Logger: m.config.Logger,
		Bases: m.bases.Whole, Piece: basestore.Folder(filepath.Join(m.config.Dir, basesDir)).Piece,
		Free: func() uint64 {
			free, err := durable.Free(m.config.Dir)
			if err != nil || m.unstored.check(m.config.Dir) != nil { // A quota refuses uploads while the disk shows room.
				return 0
			}
			return free
		},
	})
}
