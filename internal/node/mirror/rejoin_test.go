package mirror

import (
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestMirrorWithALongDeadRoundRejoinsALogThatWentOnWithoutIt(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(*fixture){
		"in the same epoch": func(f *fixture) { f.changeLeader() },
		"after an upkeep":   (*fixture).upkeep,
		"after a recovery":  func(f *fixture) { f.recoverAt(10) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := setUp(t)
			f.save(logtest.Tiny(0, 0, 10)...)
			f.save()
			f.abandon(40)
			next(f)
			// The other mirrors save a round that ends within the dead one.
			must(t, f.leader.Log.Append(logtest.Tiny(0, 10, 15)))
			f.previous = f.witnessed().Bytes()
			f.save([]byte("the next round"))
			if !f.mirror.holds(f.signed().Tree) || f.branches() != 1 {
				t.Fatalf("the mirror has %d entries and %d dead branches", f.mirror.archive.Log.Size(), f.branches())
			}
		})
	}
}
