package consensus

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

// A canvass has the latest report of each other replica that answers.
// Each is asked at its own pace, so one that hangs makes no other's report old.
type canvass struct {
	changed chan struct{}

	mu      sync.Mutex
	reports map[uint64]report
}

// canvass asks until ctx ends.
func (s *session) canvass(ctx context.Context) *canvass {
	c := &canvass{changed: make(chan struct{}, 1), reports: map[uint64]report{}}
	for _, id := range s.Group.Others() {
		s.wg.Go(func() {
			for ctx.Err() == nil {
				started := s.nextStartOf(id)
				r, err := s.askPeer(ctx, id)
				c.note(id, r, err == nil)
				select {
				case <-started:
				case <-time.After(surveyPause):
				case <-ctx.Done():
				}
			}
		})
	}
	return c
}

func (c *canvass) note(id uint64, r report, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.reports, id); answered {
		c.reports[id] = r
	}
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *canvass) latest() []report {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.reports))
}

func (s *session) askPeer(ctx context.Context, id uint64) (report, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Group.Patience(surveyTimeout))
	defer cancel()
	r := report{from: id}
	reply, err := s.Group.Client(id).Call(ctx, surveyPath, s.greeting())
	if err == nil {
		err = json.Unmarshal(reply, &r)
	}
	if err != nil {
		s.Logger.Debug("no report", "replica", id, "cause", err)
	}
	return r, err
}

// anyReports asks each other replica once, and returns as soon as a report suits.
func (s *session) anyReports(suits func(report) bool) bool {
	for answer := range fetch.AtOnce(s.ctx, s.Group.Others(), s.askPeer) {
		if answer.Err == nil && suits(answer.Value) {
			return true
		}
	}
	return false
}
