package archive

import (
	"testing"

	"meridian.example/cadastre/internal/store/archive/tiles/fartest"
)

// This is how replicas and mirrors catch up, and followers after a long time away.
func TestAFarArchiveCatchesUp(t *testing.T) {
	t.Parallel()
	fartest.Run(t, func(t *testing.T, w *fartest.World) func() uint64 {
		a := open(t, t.TempDir(), Options{Peers: w.Nodes, Client: w.Web})
		return func() uint64 {
			goal := w.Newest()
			_ = a.CatchUp(t.Context(), goal.Size, goal.Root, nil) // The next step tries again.
			return a.Log.Size()
		}
	})
}
