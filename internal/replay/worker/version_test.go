package worker

import (
	"testing"

	"meridian.example/cadastre/internal/replay"
)

// What such a worker found would be saved as this release's work.
func TestNoReleasedWorkerOfAnotherLogicIsGreeted(t *testing.T) {
	for path, logic := range map[string]int{"/worker/v8/hello": 1, "/worker/v9/hello": 2, "/worker/v10/hello": 3, "/worker/v11/hello": 4} {
		if helloPath == path && logic != replay.Logic {
			t.Errorf("a worker of logic %d answers %s", logic, path)
		}
	}
}
