package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/direct"
)

const (
	// slowAfter is how long a source works alone before the next one starts beside it. Each
	// further one waits four times as long, since they may all share the member's one slow link.
	slowAfter = time.Second
	// A source that sends steadyBytes in that time may well be filling the link, and a second would only fetch everything twice.
	// So that starts only after steadyTicks, and stops after trialTicks unless it is quicker. Each such trial waits four times as long.
	steadyBytes, steadyTicks, trialTicks = 128 << 10, 16, 3
	// The bytes that an honest source needs at most: for any reading, for each entry, and for an answer about verdicts.
	readingBytes, entryBytes, answerBytes = 256 << 10, 256, 2 << 20
)

// A runner is one source's attempt.
type runner struct {
	source string
	stop   context.CancelFunc
	// arrived counts its bytes. There were counted at the last tick, and lately in that tick.
	arrived         atomic.Int64
	counted, lately uint64
	// trials is how many it has stood, the last at proven bytes a tick.
	trials int
	proven uint64
}

// A field is the runners of one race.
type field struct {
	// running are in the order in which they began, and idle in that in which they will.
	running []*runner
	idle    []string
	// worth is the bytes beyond which a source gets no credit for sending more. They may be junk.
	worth uint64
	// ticks counts since the last start or trial.
	ticks int
}

// tick stops those that do no better than an earlier one, and reports whether another should start.
func (f *field) tick() bool {
	var best uint64
	for _, r := range f.running {
		now := uint64(r.arrived.Load())
		r.counted, r.lately = now, now-r.counted
		best = max(best, r.lately)
	}
	f.ticks++
	lead := slices.IndexFunc(f.running, func(r *runner) bool {
		hasSlowed := r == f.running[len(f.running)-1] && r.lately < r.proven/2 // beside a later one, it has only a share of the link
		return r.counted <= f.worth && r.lately >= max(steadyBytes, best*3/4) && !hasSlowed
	})
	if lead < 0 {
		return len(f.idle) > 0 && f.ticks >= 1<<(2*min(len(f.running)-1, 2))
	}
	leader := f.running[lead]
	if later := f.running[lead+1:]; len(later) > 0 && f.ticks >= trialTicks {
		for _, r := range later {
			r.stop()
			f.idle = append(f.idle, r.source)
		}
		f.running, f.ticks, leader.trials, leader.proven = f.running[:lead+1], 0, leader.trials+1, leader.lately
	}
	return len(f.idle) > 0 && f.ticks >= steadyTicks<<(2*min(leader.trials, 3))
}

// race returns what the first source to succeed supplies, which takes at most worth bytes as a rule. A slow one is left running,
// since it may be the only one that can. Meanwhile those that failed are tried again, since they may only have been behind.
// The error has the last of every source. supply runs on other goroutines, even after race has returned.
func race[T any](ctx context.Context, f *Feed, sources []string, what string, worth uint64, supply func(ctx context.Context, source string) (T, error)) (none T, _ error) {
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	field := &field{idle: slices.Clone(sources), worth: worth}
	if i := slices.Index(field.idle, f.quickest); i > 0 {
		field.idle[0], field.idle[i] = field.idle[i], field.idle[0]
	}
	type result struct {
		*runner
		value T
		err   error
	}
	results := make(chan result)
	startNext := func() {
		r := result{runner: &runner{source: field.idle[0]}}
		field.running, field.idle, field.ticks = append(field.running, r.runner), field.idle[1:], 0
		own, stop := context.WithCancel(context.WithValue(running, arrivedKey{}, &r.arrived))
		r.stop = stop
		go func() {
			defer stop()
			r.value, r.err = supply(own, r.source)
			select {
			case results <- r:
			case <-running.Done():
			}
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
			place := slices.Index(field.running, r.runner)
			if place < 0 { // it was stopped
				continue
			}
			field.running, failures[r.source] = slices.Delete(field.running, place, place+1), fmt.Errorf("%s: %w", r.source, r.err)
			field.idle = append(field.idle, r.source)
			if i := slices.IndexFunc(field.idle, func(source string) bool { return failures[source] == nil }); i >= 0 {
				field.idle[0], field.idle[i] = field.idle[i], field.idle[0]
				startNext()
			} else if len(field.running) == 0 {
				return none, errors.Join(failure()...)
			}
		case <-slow:
			if field.tick() {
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

type arrivedKey struct{}

// metered counts the bytes of each reply for the runner that asked.
type metered struct{ http.RoundTripper }

func (m metered) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := m.RoundTripper.RoundTrip(req)
	if arrived, isRunner := req.Context().Value(arrivedKey{}).(*atomic.Int64); isRunner && err == nil {
		resp.Body = struct {
			io.Reader
			io.Closer
		}{direct.Counted(resp.Body, arrived), resp.Body}
	}
	return resp, err
}

func (m metered) CloseIdleConnections() {
	(&http.Client{Transport: m.RoundTripper}).CloseIdleConnections()
}
