package assign

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// A syncer syncs one holder's files from one memory, at once or over a link that delivers late.
type syncer struct {
	t          *testing.T
	r          *servertest.Registry
	holder     entry.HolderID
	c, delayed *client.Client
	slow       *delayer
	memory     string
}

func newSyncer(t *testing.T) *syncer {
	r, memory := servertest.New(t), t.TempDir()
	s := &syncer{t: t, r: r, holder: r.Member("ALICE", "10.1.0.0/16"), slow: &delayer{Registry: r}, memory: memory}
	s.c = must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{r.URL()}}))
	s.delayed = must(client.New(r.Trust, client.Options{Dir: memory, Replicas: []string{servertest.Serve(t, s.slow, server.Config{})}, Timeout: time.Second}))
	t.Cleanup(func() {
		s.c.Close()
		s.delayed.Close()
	})
	return s
}

func (s *syncer) compare(rows string, options Options) (*Plan, error) {
	return Compare(s.t.Context(), s.c, "ALICE", must(Parse([]byte("range,netname,descr\n"+rows))), options)
}

func (s *syncer) plan(rows string, options Options) *Plan {
	s.t.Helper()
	p, err := s.compare(rows, options)
	if err != nil {
		s.t.Fatal(err)
	}
	return p
}

// apply fails the test if a step fails.
func (s *syncer) apply(p *Plan) {
	s.t.Helper()
	for i, result := range p.Apply(s.t.Context(), s.c, trusttest.Key("ALICE")) {
		step := p.Steps[i]
		excused := step.Precaution && client.OutcomeOf(result.Err) == api.Refused
		if result.Err != nil && !excused || step.Failed(result) {
			s.t.Fatalf("%s: %v", p.Steps[i].Op, result.Err)
		}
	}
}

// delay sends steps that arrive only at deliver.
func (s *syncer) delay(p *Plan) { p.Apply(s.t.Context(), s.delayed, trusttest.Key("ALICE")) }

func (s *syncer) deliver() {
	s.r.Submit(s.t.Context(), s.held())
}

// An interleaver is a replica that does something before each request to save.
type interleaver struct {
	*servertest.Registry
	before func()
}

func (i interleaver) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	i.before()
	return i.Registry.Submit(ctx, batch)
}

func (s *syncer) through(before func()) *client.Client {
	c := must(client.New(s.r.Trust, client.Options{Dir: s.t.TempDir(), Replicas: []string{servertest.Serve(s.t, interleaver{s.r, before}, server.Config{})}}))
	s.t.Cleanup(func() { c.Close() })
	return c
}

// applyAround applies p, and calls before ahead of each request. The caller may then read what before wrote.
func (s *syncer) applyAround(p *Plan, before func()) {
	var mu sync.Mutex
	p.Apply(s.t.Context(), s.through(func() {
		mu.Lock()
		defer mu.Unlock()
		before()
	}), trusttest.Key("ALICE"))
	mu.Lock()
	defer mu.Unlock()
}

// held returns what deliver would deliver.
func (s *syncer) held() []server.Submission {
	s.slow.mu.Lock()
	defer s.slow.mu.Unlock()
	return s.slow.held
}

// records returns the fields of every piece.
func (s *syncer) records() map[number.Range]string {
	fields := map[number.Range]string{}
	for _, piece := range must(s.c.Assignments(s.t.Context(), must(number.Parse("10.1.0.0/16")))) {
		fields[piece.Range] = string(entry.NewFields(piece.Fields))
	}
	return fields
}

func TestSyncDoesNotBringBackWhatAnOverlappingOneRemoved(t *testing.T) {
	for name, runs := range removals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA+rowB, Options{}))
			s.delay(s.plan(runs.rows, runs.removes))
			other := s.plan(runs.rows, runs.keeps)
			s.deliver()
			left := s.records()
			s.apply(other)
			if now := s.records(); !maps.Equal(now, left) {
				t.Errorf("the saved removal left %q, and the other sync made that %q", left, now)
			}
		})
	}
}
