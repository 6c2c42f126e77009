package assign

import (
	"maps"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

const emptiedA = "10.1.0.0/28,A,\n"

func TestALateEditThatLandsFirstFailsNoSyncWithAnotherKey(t *testing.T) {
	for name, rows := range map[string]string{"listed": emptiedA, "unlisted": rowB} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.r.Do(&entry.AddContact{Holder: s.holder, Contact: entry.Contact{Key: trusttest.Key("second").Public(), Roles: entry.RoleEdit}}, "ALICE")
			s.apply(s.plan(rowA+rowB, Options{}))
			s.delay(s.plan(emptiedA, Options{EmptyCells: RemoveFields}))
			s.delay(s.plan("10.1.0.0/28,A,later\n", Options{}))
			plan := s.plan(rows, Options{EmptyCells: KeepFields})
			var once sync.Once
			via := s.through(func() { once.Do(func() { s.r.Submit(t.Context(), s.held()[:1]) }) })
			must(via.Refresh(t.Context()))
			for i, result := range plan.Apply(t.Context(), via, trusttest.Key("second")) {
				if plan.Steps[i].Failed(result) {
					t.Errorf("%s: %v", plan.Steps[i].Op, result.Err)
				}
			}
			s.deliver()
			if got := s.field("10.1.0.1", "descr"); got != "" {
				t.Errorf("the first late edit removed the field, and now it is %q", got)
			}
		})
	}
}

func TestARunThatIsStillGoingChangesNoCellThatASyncKept(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA, Options{}))
	var once sync.Once
	keep := func() { s.apply(s.plan(emptiedA, Options{EmptyCells: KeepFields})) }
	beside := servertest.Serve(t, interleaver{s.r, func() { once.Do(keep) }}, server.Config{})
	c := must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{beside}}))
	defer c.Close()
	s.plan(emptiedA, Options{EmptyCells: RemoveFields}).Apply(t.Context(), c, trusttest.Key("ALICE"))
	if got := s.field("10.1.0.1", "descr"); got != "a" {
		t.Errorf("the kept field is %q", got)
	}
}

func TestAMarkerOfAListedRecordIsShownAsAPrecaution(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA, Options{}))
	s.delay(s.plan(emptiedA, Options{EmptyCells: RemoveFields}))
	if step := s.plan(emptiedA, Options{EmptyCells: KeepFields}).Steps[0]; !step.Precaution || step.Line != 2 {
		t.Errorf("the marker is %+v", step)
	}
}

// In each case a run saves a step to the record that does not keep the late edit out, so the next run must.
func TestALateEditStaysNotedWhileItCanStillLand(t *testing.T) {
	for name, between := range map[string]func(*syncer){
		"another field, at the same head": func(s *syncer) {
			plan := s.plan(lower+",B,\n", Options{EmptyCells: KeepFields})
			plan.Steps = plan.Steps[:1] // as if its markers were refused
			s.apply(plan)
		},
		"another part, at a later head": func(s *syncer) {
			s.create("10.1.9.0/24")
			plan := s.plan(upper+",B,\n", Options{EmptyCells: KeepFields})
			plan.Steps = plan.Steps[:1]
			s.apply(plan)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.create(whole)
			s.split(whole, lower)
			s.delay(s.plan(lower+",,mistake\n", Options{}))
			between(s)
			s.apply(s.plan(rowB, Options{}))
			left := s.records()
			s.deliver()
			if now := s.records(); !maps.Equal(now, left) {
				t.Errorf("the sync left %q, and the late step made that %q", left, now)
			}
		})
	}
}
