package recovery_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/witness/clock"
)

func TestWitnessesThatJoinedLaterDoNotDateATheftAtTheFirstEntry(t *testing.T) {
	t.Run("all in a later epoch", func(t *testing.T) { dateWithNewcomers(t, 0) })
	t.Run("and one with a new disk in the first", func(t *testing.T) { dateWithNewcomers(t, 1) })
}

func dateWithNewcomers(t *testing.T, newDisks int) {
	s, _, _ := breakIn(t)
	witnesses := s.chain.Current().Config.Witnesses
	points := must(s.options.Client.Retained(t.Context(), witnesses.Members[0], s.chain, 0, s.Head.Size, 9))
	// One too few remember the time. The others have nothing from before the second epoch, or before their new disk.
	old := witnesses.Credible() - 1
	s.showOnly(func(r clock.Row) bool { return r.Tree.Size >= s.Head.Size }, s.witnesses[old:old+newDisks]...)
	s.showOnly(func(r clock.Row) bool { return r.Tree.Size > s.Head.Size }, s.witnesses[old+newDisks:]...)
	s.options = s.attempt("second")
	since := points[len(points)/2].Time.Add(time.Second)
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key(history.VictimKey).Public(), Since: &since}}}
	r, err := s.audit(t.Context())
	if err == nil {
		t.Fatalf("it is dated %+v", r.Findings.Dates)
	}
	if !strings.Contains(err.Error(), `give "from"`) {
		t.Error(err)
	}
}

func TestADateThatCannotBeResolvedFencesNothing(t *testing.T) {
	s, _, _ := breakIn(t)
	s.showOnly(func(clock.Row) bool { return false }, s.witnesses...)
	s.options = s.attempt("second")
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key(history.VictimKey).Public(), Since: new(time.Now())}}}
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), `give "from"`) {
		t.Fatal(err)
	}
	for _, w := range s.witnesses {
		if w.witness.Store().State().Fence != nil {
			t.Fatalf("%s is fenced", w.name)
		}
	}
}

// showOnly has witnesses leave rows out of their clocks.
func (s *scene) showOnly(keep func(clock.Row) bool, witnesses ...*node) {
	intercept(func(n *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/clock" {
			return false
		}
		q, key := must(clock.ParseQuery(r.URL.Query())), s.Key(n.name)
		registry := n.witness.Store().Chain().ID()
		rows := must(q.Open(registry, must(n.witness.Store().Clock(q)), key.Public()))
		_, _ = w.Write(q.Sign(registry, slices.DeleteFunc(rows, func(r clock.Row) bool { return !keep(r) }), key))
		return true
	}, witnesses...)
}
