package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/promises"
)

// followerReadEvery is the pause between the lookups of each client that asks followers.
const followerReadEvery = 40 * time.Millisecond

// connectFollowers makes a client for each follower alone, and one that goes between them and the replicas.
func (l *Load) connectFollowers(replicas []string) error {
	l.recorder.With(func(r *promises.Record) { r.Followers = append(r.Followers, l.options.Followers...) })
	var asked [][]string
	for _, follower := range l.options.Followers {
		tap, err := newTap(follower, l.recorder)
		if err != nil {
			return err
		}
		l.followerTaps, asked = append(l.followerTaps, tap), append(asked, []string{tap.url})
	}
	if len(asked) > 0 {
		asked = append(asked, append(slices.Concat(asked...), replicas...))
	}
	for i, urls := range asked {
		u, err := l.newUser(fmt.Sprintf("client-%s-f%d", l.name, i+1), urls)
		if err != nil {
			return err
		}
		l.following = append(l.following, u)
	}
	return nil
}

// readFollowers starts those clients' lookups, which go on until pacing ends.
func (l *Load) readFollowers(ctx, pacing context.Context) {
	for i, u := range l.following {
		random := rand.New(rand.NewPCG(l.options.Seed, uint64(3+i)))
		l.running.Go(func() {
			for sleep.For(pacing, followerReadEvery) {
				l.read(ctx, u, l.browsed(random))
			}
		})
	}
}
