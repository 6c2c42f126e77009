package recovery

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
)

const (
	// launchTime is how long a replica gets to open its port, and firstWrites how long
	// the first updates get once all are ready.
	launchTime   = 400 * time.Millisecond
	firstWrites  = 150 * time.Millisecond
	longestYield = 5 * time.Second
)

// yieldToReplicas waits while the new replicas are starting. They may share this machine's
// disk, and their flushes would wait for seconds behind the reading of large packs.
func yieldToReplicas(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	client := direct.New(direct.Options{Connect: firstWrites, Reply: longestYield})
	defer client.CloseIdleConnections()
	sleep.For(ctx, launchTime)
	var replicas sync.WaitGroup
	for _, url := range urls {
		replicas.Go(func() {
			for isStarting(ctx, archive.NewRemote(url, nil, client)) && sleep.For(ctx, 20*time.Millisecond) {
			}
		})
	}
	replicas.Wait()
	sleep.For(ctx, firstWrites)
}

// isStarting is false for a replica that is ready, and for one that is not there.
func isStarting(ctx context.Context, replica *archive.Remote) bool {
	_, err := replica.Get(ctx, "/healthz", 1<<12)
	reply, answered := errors.AsType[*fetch.StatusError](err)
	return answered && reply.Code == http.StatusServiceUnavailable
}
