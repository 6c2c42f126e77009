package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// slowAfter is how long a source works alone before the next one starts beside it. Each
// further one waits four times as long, since they may all share the member's one slow link.
const slowAfter = time.Second

// race returns what the first source to succeed supplies. A slow one is left running, since it
// may be the only one that can. Meanwhile those that failed are tried again, since they may only have been behind.
// The error has the last of every source. supply runs on other goroutines, even after race has returned.
func race[T any](ctx context.Context, f *Feed, sources []string, what string, supply func(ctx context.Context, source string) (T, error)) (none T, _ error) {
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := slices.Clone(sources)
	if i := slices.Index(idle, f.quickest); i > 0 {
		idle[0], idle[i] = idle[i], idle[0]
	}
	type result struct {
		source string
		value  T
		err    error
	}
	results := make(chan result, len(sources))
	ticks := 0 // since the last start
	startNext := func() {
		r := result{source: idle[0]}
		idle, ticks = idle[1:], 0
		go func() {
			r.value, r.err = supply(running, r.source)
			results <- r
		}()
	}
	startNext()
	failures := map[string]error{}
	failure := func() (all []error) {
		for _, source := range slices.Sorted(maps.Keys(failures)) {
			all = append(all, failures[source])
		}
		return all
	}
	for slow := time.Tick(slowAfter); ; {
		select {
		case r := <-results:
			if r.err == nil {
				f.quickest = r.source
				return r.value, nil
			}
			idle, failures[r.source] = append(idle, r.source), fmt.Errorf("%s: %w", r.source, r.err)
			if failures[idle[0]] == nil {
				startNext()
			} else if len(idle) == len(sources) {
				return none, errors.Join(failure()...)
			}
		case <-slow:
			if ticks++; len(idle) > 0 && ticks >= 1<<(2*min(len(sources)-len(idle)-1, 2)) {
				startNext()
			}
			f.WarnIfBlind(errors.Join(append(failure(), fmt.Errorf("no source has yet supplied %s", what))...))
			f.askForHeads(ctx)
		case o := <-f.heads.answers:
			if f.heads.take(o); f.isLater(o) {
				return none, errors.New("a later epoch has opened, which may have given these entries up")
			}
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}
