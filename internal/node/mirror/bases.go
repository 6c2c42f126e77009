package mirror

import (
	"context"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

func (m *Mirror) openBases() {
	m.bases = basekeep.Open(basestore.Folder(filepath.Join(m.config.Dir, basesDir)), basekeep.Mirror{
		Chain: m.store.Chain, LogSize: m.archive.Log.Size, Log: m.config.Logger,
		Free: func() (uint64, error) { return durable.Free(m.config.Dir) },
		Peers: func() (peers []basestore.Remote) {
			for _, url := range slices.Concat(m.otherMirrors()) {
				peers = append(peers, basestore.Remote{URL: url})
			}
			return peers
		},
		OldUpTo: func(ctx context.Context, chain *trust.Chain, sizes []uint64) uint64 {
			client := cosign.NewClient(m.config.Dial)
			defer client.Close()
			return basekeep.OldUpTo(ctx, client, chain, sizes)
		},
	})
}
