package assign

import (
	"maps"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// A value that a member's sync signs survives a recovery, whoever first wrote it.
func TestSyncSignsNoValueThatItsFileLacks(t *testing.T) {
	const forged = "thief"
	for name, prepare := range map[string]func(*syncer){
		"a lost part":      func(s *syncer) { s.lose(whole, upper) },
		"a noted edit":     func(s *syncer) { s.delay(s.plan(whole+",A,mistake\n", Options{})) },
		"a noted deletion": func(s *syncer) { s.delay(s.plan(rowB, Options{Prune: true})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.change(entry.CodeCreateRecord, whole, whole, entry.NewFields(map[string]string{"netname": "A", "descr": forged, "remarks": forged, "sync-marker": forged}))
			prepare(s)
			plan := s.plan(whole+",A,\n", Options{EmptyCells: KeepFields})
			for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
				if op := plan.Steps[i].Op.String(); strings.Contains(op, forged) {
					t.Errorf("%s: %v", op, result.Err)
				}
			}
			s.deliver()
			for _, field := range []string{"descr", "remarks", "sync-marker"} {
				if got := s.field("10.1.0.1", field); got != forged {
					t.Errorf("%s was not left alone: it is %q", field, got)
				}
			}
		})
	}
}

func TestASecondKeyKeepsALateEditOut(t *testing.T) {
	t.Parallel()
	const emptied = "10.1.0.0/28,A,\n"
	s := newSyncer(t)
	s.r.Do(&entry.AddContact{Holder: s.holder, Contact: entry.Contact{Key: trusttest.Key("second").Public(), Roles: entry.RoleEdit}}, "ALICE")
	s.apply(s.plan(rowA, Options{}))
	s.delay(s.plan(emptied, Options{EmptyCells: RemoveFields}))
	plan := s.plan(emptied, Options{EmptyCells: KeepFields})
	edit := s.c.DraftAt(s.c.Head(), plan.step(0, entry.CodeEditRecord, plan.Steps[0].Op.Name, plan.Steps[0].Op.Addresses, map[string]string{"remarks": "x"}).Op)
	edit.Sign(trusttest.Key("ALICE"))
	must(s.c.Submit(t.Context(), edit))
	for _, result := range s.plan(emptied, Options{EmptyCells: KeepFields}).Apply(t.Context(), s.c, trusttest.Key("second")) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
	s.deliver()
	if got := s.field("10.1.0.1", "descr"); got != "a" {
		t.Errorf("the kept field is %q", got)
	}
}

func TestLateEditChangesNoAssignmentThatASyncKept(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA+rowB, Options{}))
	s.delay(s.plan("10.1.0.0/28,,\n", Options{EmptyCells: RemoveFields}))
	s.apply(s.plan(rowB, Options{}))
	left := s.records()
	s.deliver()
	if now := s.records(); !maps.Equal(now, left) {
		t.Errorf("the sync left %q, and the late step made that %q", left, now)
	}
}

func TestASyncKeepsOutNoEditOfARunBesideIt(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA+rowB, Options{}))
	var once sync.Once
	beside := servertest.Serve(t, interleaver{s.r, func() { once.Do(func() { s.apply(s.plan(rowB, Options{})) }) }}, server.Config{})
	c := must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{beside}}))
	defer c.Close()
	if err := s.plan("10.1.0.0/28,A,new\n", Options{}).Apply(t.Context(), c, trusttest.Key("ALICE"))[0].Err; err != nil {
		t.Error(err)
	}
}

func TestAPrecautionThatKeptNothingOutFailsTheRun(t *testing.T) {
	const emptied = "10.1.0.0/28,A,\n"
	for _, key := range []string{"ALICE", "a stranger"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA, Options{}))
			s.delay(s.plan(emptied, Options{EmptyCells: RemoveFields}))
			plan, via := s.plan(emptied, Options{EmptyCells: KeepFields}), s.c
			if key == "ALICE" {
				via = s.delayed // so that the outcome is unknown
			}
			if results := plan.Apply(t.Context(), via, trusttest.Key(key)); !plan.Steps[0].Failed(results[0]) {
				t.Errorf("the run succeeds with: %v", results[0].Err)
			}
		})
	}
}

func TestAStrangersRivalSettlesNoLateCreation(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.change(entry.CodeCreateRecord, whole, whole, entry.NewFields(map[string]string{"netname": "A", "descr": "a"}))
	s.split(whole, lower)
	s.delay(s.plan(rowsOf(whole, lower), Options{}))
	plan := s.plan(rowsOf(lower), Options{Prune: true})
	for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("a stranger")) {
		if !plan.Steps[i].Failed(result) {
			t.Errorf("%s succeeds with: %v", plan.Steps[i].Op, result.Err)
		}
	}
	if notes := must(s.c.Pending().Batches()); len(notes) == 0 {
		t.Error("the late creation is forgotten")
	}
}

func TestASyncFailsIfALateDeletionTookAListedRecord(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA+rowB, Options{}))
	s.delay(s.plan(rowB, Options{Prune: true}))
	plan := s.plan("10.1.0.0/28,,\n"+rowB, Options{EmptyCells: KeepFields})
	s.deliver()
	if results := plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")); !plan.Steps[0].Failed(results[0]) {
		t.Errorf("the run succeeds, and the registry has %q", s.records())
	}
}

func TestAFullRecordTakesAMarker(t *testing.T) {
	t.Parallel()
	const name = "10.1.0.0/28"
	s := newSyncer(t)
	row, fields := Row{Range: must(number.Parse(name))}, map[string]string{"netname": "A", "descr": "a"}
	for _, note := range []string{"a", "b", "c", "d"} {
		fields[note] = strings.Repeat("x", 8000)
	}
	s.change(entry.CodeCreateRecord, name, name, entry.NewFields(fields))
	for length := 800; length > 0; length -= 4 {
		fields["e"] = strings.Repeat("x", length)
		plan := s.plan(rowB, Options{})
		fill := s.c.DraftAt(plan.head, plan.step(0, entry.CodeCreateRecord, row.name(), row.Range, fields).Op)
		fill.Sign(trusttest.Key("ALICE"))
		if _, err := s.c.Submit(t.Context(), fill); err == nil {
			break
		}
	}
	s.delay(s.plan(name+",B,a\n", Options{}))
	plan := s.plan(rowB, Options{})
	for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
		if plan.Steps[i].Failed(result) {
			t.Error(result.Err)
		}
	}
}
