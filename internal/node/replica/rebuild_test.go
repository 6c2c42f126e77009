package replica

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestReplicasWithNoSoundStateFileRebuildItFromTheLog(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := newRegistry(t, size)
			saved := g.save(0, g.fresh())
			g.hold(saved)
			for i := range size {
				g.stop(i)
			}
			for i := range size {
				logtest.Flip(t, archive.StatePath(g.data(i)), 0.5)
				g.startFrom(i, "")
			}
			g.hold(saved, g.save(0, g.fresh()))
		})
	}
}
