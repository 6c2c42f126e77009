package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
)

var (
	errOverload  = &RefusedError{Temporary: true, cause: reasonOf(api.Result{Busy: true})}
	errPastLimit = &RefusedError{Temporary: true, cause: &UnavailableError{[]error{&api.Error{Code: api.CodeBusy}}}}
	errOutage    = &RefusedError{Temporary: true, cause: reasonOf(api.Result{Retry: true})}
	errInvalid   = &RefusedError{}
	errUnknown   = &UnknownError{Cause: errOverload.cause}
)

// patiently sends changes that end with these errors in turn, and then with the last. It returns how often each was sent.
func patiently(ctx context.Context, t *testing.T, ends ...[]error) (sent []int) {
	sent, results := make([]int, len(ends)), make([]Result, len(ends))
	var writes []*write
	for i := range ends {
		writes = append(writes, newWrite(&Change{Change: &entry.Change{Op: &entry.Withdraw{}, Stamp: entry.Stamp{Seen: uint64(i)}}}, &results[i]))
	}
	last := func(i uint64) error { return ends[i][min(sent[i], len(ends[i]))-1] }
	p := busyPatience{lasts: time.Minute, since: time.Now(), send: func(_ context.Context, writes []*write) {
		for _, w := range writes {
			if i := w.change.Stamp.Seen; !w.settled() {
				sent[i]++
				w.result.Err = last(i)
			}
		}
	}}
	p.sendUntilTaken(ctx, writes)
	for i, r := range results {
		if !errors.Is(r.Err, last(uint64(i))) {
			t.Errorf("change %d ends with %v", i, r.Err)
		}
	}
	return sent
}

func TestPatientSubmissionRepeatsOnlyWhatAnOverloadMayHaveSpoiled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := patiently(t.Context(), t,
			[]error{nil}, []error{errInvalid}, []error{errOutage}, []error{errUnknown},
			[]error{errOverload, errPastLimit, nil}, []error{errInvalid, errInvalid, nil}, []error{errUnknown}, []error{errInvalid})
		if want := []int{1, 1, 1, 1, 3, 3, 1, 3}; !slices.Equal(sent, want) {
			t.Errorf("they were sent %v times, want %v", sent, want)
		}
	})
}

func TestPatientSubmissionBacksOffAndGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, limit := range []time.Duration{time.Second, time.Hour} {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			began, want := time.Now(), min(limit, time.Minute)
			sent := patiently(ctx, t, []error{errOverload})
			if took := time.Since(began); took < want || took > want+longestBusyPause || sent[0] > 40 {
				t.Errorf("with a limit of %v, it sent %d requests in %v", limit, sent[0], took)
			}
			cancel()
		}
	})
}
