package faults

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/promises"
)

func TestOnlyARefusedEarlierDoubtIsNotHeldAgainstALimpingLeader(t *testing.T) {
	const quick, judged = time.Millisecond, handOverWithin + time.Second
	unknown, refused := api.Result{Outcome: api.Unknown}, api.Result{Outcome: api.Refused}
	for name, c := range map[string]struct {
		first, took time.Duration // when the change was first sent, and how long its resend took
		reply       api.Result    // the replica's to the resend
		want        []time.Duration
	}{
		"doubt from an earlier fault": {-time.Second, quick, refused, []time.Duration{quick}},
		"doubt from the handover":     {time.Second, quick, refused, []time.Duration{quick}},
		"refused slowly":              {-time.Second, 3 * promptly, refused, []time.Duration{3 * promptly}},
		"unknown to the replica too":  {-time.Second, quick, unknown, []time.Duration{promptly}},
		"turned away":                 {-time.Second, quick, api.Result{Outcome: api.Refused, Retry: true}, []time.Duration{promptly}},
		"doubt from the judged time":  {judged, quick, refused, []time.Duration{promptly, promptly}},
	} {
		change := []byte("change")
		first := promises.Span{Began: int64(c.first), Ended: int64(c.first + quick)}
		resend := promises.Span{Began: int64(judged + time.Second), Ended: int64(judged + time.Second + c.took)}
		record := &promises.Record{
			Writes: []promises.Write{{Span: first, Entry: change, Result: unknown}, {Span: resend, Entry: change, Result: unknown}},
			Submissions: []promises.Submission{
				{Span: first, Entry: change, Result: refused},
				{Span: resend, Entry: []byte("another change"), Result: refused},
				{Span: resend, Entry: change, Result: c.reply},
			},
		}
		if got := updateTimes(record, 0, func(string) bool { return true }); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
