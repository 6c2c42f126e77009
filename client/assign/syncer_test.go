package assign

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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

const (
	whole, lower, upper, across = "10.1.0.0/24", "10.1.0.0/25", "10.1.0.128/25", "10.1.0.64-10.1.0.191"
	rowA, rowB                  = "10.1.0.0/28,A,a\n", "10.1.1.0/28,B,b\n"
)

// A syncer syncs one holder's files from one memory, at once or over a link that delivers late.
type syncer struct {
	t      *testing.T
	r      *servertest.Registry
	holder entry.HolderID
	c      *client.Client
	memory string
	// onTheirWay are the steps that delay has sent.
	onTheirWay []server.Submission
}

func newSyncer(t *testing.T) *syncer {
	r := servertest.New(t)
	s := &syncer{t: t, r: r, holder: r.Member("ALICE", "10.1.0.0/16"), memory: t.TempDir()}
	s.c = s.via(r)
	return s
}

// via returns a client of the syncer's memory that talks to another backend.
func (s *syncer) via(backend server.Backend) *client.Client {
	c := must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{servertest.Serve(s.t, backend, server.Config{})}, Timeout: 5 * time.Minute}))
	s.t.Cleanup(func() { c.Close() })
	return c
}

func (s *syncer) compareOnly(rows string, options Options) (*Plan, error) {
	return Compare(s.t.Context(), s.c, "ALICE", must(Parse([]byte("range,netname,descr\n"+rows))), options)
}

// compare settles earlier runs first, as the command does.
func (s *syncer) compare(rows string, options Options) (*Plan, error) {
	p, err := s.compareOnly(rows, options)
	earlier, found := errors.AsType[*UnsettledError](err)
	if !found {
		return p, err
	}
	if _, err := earlier.Settle(s.t.Context(), s.c, nil); err != nil {
		return nil, err
	}
	return s.compareOnly(rows, options)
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
		if result.Err != nil {
			s.t.Fatalf("%s: %v", p.Steps[i].Op, result.Err)
		}
	}
}

// A leader is the registry with another way of answering submissions.
type leader struct {
	*servertest.Registry
	submit func(context.Context, []server.Submission) []server.Result
}

func (l leader) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	return l.submit(ctx, batch)
}

// delay stops a run at its first request, whose steps arrive only late.
func (s *syncer) delay(p *Plan) {
	ctx, stop := context.WithCancel(s.t.Context())
	defer stop()
	sent := make(chan []server.Submission, 1)
	p.Apply(ctx, s.via(leader{s.r, func(_ context.Context, batch []server.Submission) []server.Result {
		select {
		case sent <- batch:
		default:
		}
		stop()
		return slices.Repeat([]server.Result{{Outcome: api.Unknown}}, len(batch))
	}}), trusttest.Key("ALICE"))
	if ctx.Err() != nil {
		s.onTheirWay = append(s.onTheirWay, <-sent...)
	}
}

// expectNoLateEffect delivers the delayed steps, and fails the test if they change anything.
func (s *syncer) expectNoLateEffect() {
	s.t.Helper()
	left := s.cells()
	for _, step := range s.onTheirWay {
		s.r.Submit(s.t.Context(), []server.Submission{step})
	}
	if now := s.cells(); !maps.Equal(now, left) {
		s.t.Errorf("the sync left %q, and the late steps made that %q", left, now)
	}
}

// holding returns a leader that refuses every change to some numbers.
func (s *syncer) holding(numbers string) leader {
	return leader{s.r, func(ctx context.Context, batch []server.Submission) (results []server.Result) {
		for i, step := range batch {
			if r, _ := entry.Addresses(step.Change.Op); r.Overlaps(servertest.Range(numbers)) {
				results = append(results, server.Result{Outcome: api.Refused, Reason: "the operators hold these numbers"})
			} else {
				results = append(results, s.r.Submit(ctx, batch[i:i+1])...)
			}
		}
		return results
	}}
}

// records returns the fields of every piece.
func (s *syncer) records() map[number.Range]string {
	fields := map[number.Range]string{}
	for _, piece := range must(s.c.Assignments(s.t.Context(), must(number.Parse("10.1.0.0/16")))) {
		fields[piece.Range] = string(entry.NewFields(piece.Fields))
	}
	return fields
}

// cells returns the fields of every record at every 16th number. A late step that writes what is there may split a piece.
func (s *syncer) cells() map[string]string {
	cells := map[string]string{}
	for _, piece := range must(s.c.Assignments(s.t.Context(), must(number.Parse("10.1.0.0/16")))) {
		for at := piece.Range.First; !piece.Range.Last.Less(at); at = at.Add(number.From64(16)) {
			cells[fmt.Sprint(piece.Name, " at ", number.Single(piece.Range.Family, at))] = entry.NewFields(piece.Fields).String()
		}
	}
	return cells
}

func (s *syncer) field(at, name string) string {
	return must(s.c.Find(s.t.Context(), at)).Records[0].Fields[name]
}

func (s *syncer) change(action entry.Code, name, at string, fields entry.Fields) {
	s.t.Helper()
	record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(name))}
	s.r.Do(&entry.RecordOp{Action: action, Holder: s.holder, Name: record, Addresses: must(number.Parse(at)), Fields: fields}, "ALICE")
}

func (s *syncer) create(name string) { s.change(entry.CodeCreateRecord, name, name, nil) }

// order has the trustees create a record, which need not nest.
func (s *syncer) order(name string) {
	record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(name))}
	s.r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.holder, Name: record, Addresses: record.Range}, "trustee-1", "trustee-2", "trustee-3")
}

func (s *syncer) split(name, at string) {
	s.change(entry.CodeEditRecord, name, at, entry.Fields{}.With("remarks", "part"))
}

func (s *syncer) lose(name, at string) { s.change(entry.CodeDeleteRecord, name, at, nil) }

func rowsOf(ranges ...string) string { return strings.Join(ranges, ",A,a\n") + ",A,a\n" }

// match fails the test unless one run makes the registry match the ranges.
func (s *syncer) match(options Options, ranges ...string) {
	s.t.Helper()
	s.apply(s.plan(rowsOf(ranges...), options))
	if steps := s.plan(rowsOf(ranges...), options).Steps; len(steps) > 0 {
		s.t.Errorf("the file was synced, and yet it takes: %s", steps[0].Op)
	}
}
