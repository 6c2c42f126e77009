package mirror

import (
	"math"
	"os"
	"path/filepath"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/mirror/densekeep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
)

func (m *Mirror) newDenseCache() *densekeep.Keeper {
	folder := basestore.Folder(filepath.Join(m.config.Dir, basesDir))
	dir := filepath.Join(m.config.Dir, denseDir)
	return densekeep.New(dir, densekeep.Mirror{
		Log: m.archive.Log.Local(), Bases: m.bases.Whole, Piece: folder.Piece, Logger: m.config.Logger,
		ChunkBytes: func(n uint64, root merkle.Hash) int {
			var p segment.Packed
			if segment.NewDir(archive.LogDir(m.config.Dir)).Pack(n, root, &p) != nil { // It may not be in a segment yet.
				return math.MaxInt
			}
			return len(p.Blocks)
		},
		PieceBytes: func(p bases.Piece) int {
			info, err := os.Stat(folder.PiecePath(p.Hash))
			if err != nil {
				return math.MaxInt
			}
			return int(info.Size())
		},
		Free: func() uint64 {
			free, err := durable.Free(dir) // It may be a link to another disk.
			if err != nil {
				free, err = durable.Free(m.config.Dir)
			}
			if err != nil || m.unstored.check(m.config.Dir) != nil { // A quota refuses uploads while the disk shows room.
				return 0
			}
			return free
		},
	})
}
