package faults

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/promises"
)

func TestOnlyAnEarlierDoubtIsNotHeldAgainstALimpingLeader(t *testing.T) {
	write := func(change string, began, took time.Duration, outcome api.Outcome) promises.Write {
		span := promises.Span{Began: int64(began), Ended: int64(began + took)}
		return promises.Write{Span: span, Entry: []byte(change), Result: api.Result{Outcome: outcome}}
	}
	const quick, judged = time.Millisecond, handOverWithin + time.Second
	got := updateTimes([]promises.Write{
		write("earlier", -time.Second, quick, api.Unknown),
		write("earlier", judged, quick, api.Unknown),
		write("earlier", judged, 3*promptly, api.Unknown),
		write("in the handover", time.Second, quick, api.Unknown),
		write("in the handover", judged, quick, api.Unknown),
		write("new", judged, quick, api.Unknown),
		write("new", judged+time.Second, quick, api.Unknown),
		write("saved", judged, quick, api.Saved),
	}, 0, func(string) bool { return true })
	if want := []time.Duration{quick, quick, quick, promptly, promptly, 3 * promptly}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
