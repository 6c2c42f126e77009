package incidents

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
)

func TestMain(m *testing.M) { site.Main(m) }

// An incident is a small registry whose replica has just been stopped by an intruder.
type incident struct {
	*site.Site
	// saved is the last checkpoint on the replica's disk.
	saved checkpoint.Tree
}

func must[T any](value T, err error) T { return site.Must(value, err) }

func breakIn(t *testing.T) *incident {
	t.Parallel()
	s := site.FoundOldKind(t)
	s.StopReplicas()
	return &incident{s, s.Forge(s.Disk, true, func(*intruder.Intruder) {}).Tree}
}
