package promises

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
)

func TestAStallIsPrintedWithEachMissedLimitAndExcusesNone(t *testing.T) {
	const second, reading = int64(time.Second), "the machine stood still throughout"
	recorder := NewRecorder()
	recorder.With(func(r *Record) { r.Stalls = func(_, _ time.Time) string { return reading } })
	recorder.Saw(Progress, "writes did not resume")
	recorder.With(func(r *Record) {
		late := Span{10 * second, 13 * second}
		r.Outages, r.Calms = []Outage{{Span{0, 60 * second}, true}}, []Span{late}
		r.Writes = []Write{{Span: late}}
		r.Submissions = []Submission{{Span: late, Result: api.Result{Outcome: api.Refused}}}
		r.Reads = []Read{{Span: late, Failure: "a timeout"}}
		c := &checker{Record: r}
		c.count()
		c.checkOutages()
		c.checkCalms()
		missed := append(c.report.Examples, r.Seen...)
		if len(missed) != 5 {
			t.Errorf("want a slow refusal, a failed read, no read, a calm with no write, and what was seen: %q", missed)
		}
		for _, v := range missed {
			if !strings.Contains(v.Detail, reading) {
				t.Errorf("%q has no reading", v.Detail)
			}
		}
	})
}
