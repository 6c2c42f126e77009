package replica

import (
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
)

func TestRestartedReplicaTakesWritesFromTheMomentThatItServes(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	restarted := g.follower()
	g.stop(restarted)
	serving, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	g.onLog.Store(new(func(message string) {
		if message == "serving" {
			close(serving)
			<-resume
		}
	}))
	g.start(restarted)
	<-serving
	if result := g.at(restarted).Submit(t.Context(), []server.Submission{g.fresh()})[0]; result.Outcome != api.Saved {
		t.Errorf("the first change got %+v", result)
	}
}
