package load

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
)

// lagPoll is how often each server is asked for its checkpoint, and so the precision of a lag.
const lagPoll = 10 * time.Millisecond

// A sighting is when a server first answered at a size of the log.
type sighting struct {
	size uint64
	at   time.Time
}

// measureLag times, for each checkpoint of the run and each follower, how long after the first replica it served that.
func (r *run) measureLag(ctx context.Context) {
	web := direct.New(direct.Options{})
	defer web.CloseIdleConnections()
	sleepUntil(ctx, r.began)
	end := r.began.Add(r.Duration)
	var replicas, followers sync.WaitGroup
	urls := r.client.Chain().Current().Config.Replicas
	saved, served := make([][]sighting, len(urls)), make([][]sighting, len(r.Followers))
	for i, url := range urls {
		replicas.Go(func() { saved[i] = watchSizes(ctx, web, url, end, func(uint64) bool { return false }) })
	}
	first := sync.OnceValue(func() []sighting {
		replicas.Wait()
		return firstSightings(saved)
	})
	hasAll := func(size uint64) bool {
		return time.Now().After(end) && !slices.ContainsFunc(first(), func(s sighting) bool { return s.size > size })
	}
	for i, url := range r.Followers {
		followers.Go(func() { served[i] = watchSizes(ctx, web, url, end.Add(r.Timeout), hasAll) })
	}
	followers.Wait()
	for _, seen := range served {
		for _, round := range first() {
			r.lags.add(lagOf(round, seen, r.Timeout), 1)
		}
	}
}

func watchSizes(ctx context.Context, web *http.Client, url string, until time.Time, enough func(size uint64) bool) (seen []sighting) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	server := archive.NewRemote(url, nil, web)
	for size := uint64(0); !enough(size) && sleep.For(ctx, lagPoll); {
		reply, _ := server.Get(ctx, api.PathLookup+"?q=AS1", 1<<20) // one that does not answer is late
		if answer, err := api.ParseAnswer(reply); err == nil && answer.Checkpoint.Size > size {
			size = answer.Checkpoint.Size
			seen = append(seen, sighting{size, time.Now()})
		}
	}
	return seen
}

func firstSightings(servers [][]sighting) (first []sighting) {
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(servers...)), func(a, b sighting) int { return a.at.Compare(b.at) }) {
		if len(first) == 0 || s.size > first[len(first)-1].size {
			first = append(first, s)
		}
	}
	return first
}

// lagOf is how long after a round a server was seen to have it, or never if it was not.
func lagOf(round sighting, seen []sighting, never time.Duration) time.Duration {
	i := slices.IndexFunc(seen, func(s sighting) bool { return s.size >= round.size })
	if i < 0 {
		return never
	}
	return max(0, seen[i].at.Sub(round.at))
}
