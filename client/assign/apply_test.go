package assign

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

// An overloaded replica has no room for its first two requests.
type overloaded struct {
	*servertest.Registry
	requests atomic.Int32
}

func (o *overloaded) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	if o.requests.Add(1) <= 2 {
		return slices.Repeat([]server.Result{{Outcome: api.Refused, Retry: true, Busy: true}}, len(batch))
	}
	return o.Registry.Submit(ctx, batch)
}

func TestASyncWaitsOutAnOverload(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.c.Close()
	s.c = must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{servertest.Serve(t, &overloaded{Registry: s.r}, server.Config{})}}))
	s.apply(s.plan(rowA+rowB, Options{}))
	if now := s.records(); len(now) != 2 {
		t.Errorf("the sync left %q", now)
	}
}

// A value that a member's sync signs survives a recovery, whoever first wrote it.
func TestSyncSignsNoValueThatItsFileLacks(t *testing.T) {
	t.Parallel()
	const forged = "thief"
	s := newSyncer(t)
	s.change(entry.CodeCreateRecord, whole, whole, entry.NewFields(map[string]string{"descr": forged, "remarks": forged}))
	s.lose(whole, upper)
	for _, step := range s.plan(whole+",A,\n", Options{EmptyCells: KeepFields}).Steps {
		if text := fmt.Sprint(step.Op, step.Commands); strings.Contains(text, forged) {
			t.Error(text)
		}
	}
}

func TestSyncWipesNoEditThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	name := assignment(servertest.Range(whole))
	edit := must(s.c.Draft(t.Context(), &entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.holder, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("descr", "new")}))
	edit.Sign(trusttest.Key("ALICE"))
	plan := s.plan(whole+",A,\n", Options{})
	must(s.c.Submit(t.Context(), edit))
	if plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")); s.field("10.1.0.1", "descr") != "new" {
		t.Errorf("the sync left %q", s.records())
	}
}
