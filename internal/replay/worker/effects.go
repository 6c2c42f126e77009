package worker

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Every worker needs every span's effects, and the coordinator's link would not carry that.
// So the worker that has a span fetches its effects, and passes them on to the others.

// spanEffects are the two ways to one span's effects. Each is taken at most once.
type spanEffects struct {
	// direct asks the coordinator. relayed asks the span's holder first.
	direct, relayed func() (kept, error)
}

func (s *session) newSpanEffects(span int) spanEffects {
	direct := sync.OnceValues(func() (kept, error) {
		b, err := s.coordinator.call(s.ctx, fmt.Sprint(effectsPath, span), nil)
		if err != nil {
			return kept{}, s.failed(err) // the coordinator will open another session, if it can
		}
		return s.keeper.keep(b)
	})
	relayed := sync.OnceValues(func() (kept, error) {
		holder, _ := s.board.holderOf(span)
		if holder < 0 || holder == s.Self {
			return direct()
		}
		b, err := s.tryFetch(s.ctx, holder, time.Now(), fmt.Sprint("effects/", span), nil)
		if err != nil {
			return direct()
		}
		s.fetched.Add(uint64(len(b)))
		return s.keeper.keep(b)
	})
	return spanEffects{direct, relayed}
}

// effectsOf waits for a span's effects, chunk by chunk.
func (s *session) effectsOf(ctx context.Context, span int) ([]byte, error) {
	if err := await(ctx, s.board.followed[span]); err != nil {
		return nil, err
	}
	effects, err := s.effects[span].relayed()
	if err != nil {
		return nil, err
	}
	return effects.read()
}

// fetchEffects gets each span's as soon as they are known.
func (s *session) fetchEffects() {
	const mostAtOnce = 16
	turns := make(chan struct{}, mostAtOnce)
	for span := range s.Spans {
		if await(s.ctx, s.board.followed[span]) != nil {
			return
		}
		turns <- struct{}{}
		go func() {
			_, _ = s.effects[span].relayed() // a shard gets the same error
			<-turns
		}()
	}
}

func (s *session) serveEffects(w http.ResponseWriter, r *http.Request) error {
	span, err := number(r, "span", s.Spans)
	if err != nil {
		return err
	}
	effects, err := s.effects[span].direct()
	if err != nil {
		return err
	}
	b, err := effects.read()
	if err != nil {
		return err
	}
	return reply(w, b)
}
