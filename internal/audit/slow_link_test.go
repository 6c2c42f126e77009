package audit

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// This test is expected to fail, and is skipped when it does. See journal/bugs/slow-link-refuses-honest-recovery.md.
func TestKnownIssueSlowLinkGivesUpTheReplayWithoutTheRuling(t *testing.T) {
	// replayOver replays entries that cost nothing but the wait for them, on a simulated clock.
	replayOver := func(wait time.Duration) (err error) {
		read := func(ctx context.Context, _, count uint64) ([][]byte, error) {
			select {
			case <-time.After(wait):
				return slices.Repeat([][]byte{[]byte("junk")}, int(count)), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		synctest.Test(t, func(t *testing.T) {
			job := replay.Job{Size: 100, Epochs: []rules.Epoch{{Version: rules.Version}}, NewReader: func() replay.Reader { return read }}
			_, err = new(Auditor).replayInTime(t.Context(), job)
		})
		return err
	}
	if err := replayOver(time.Second); err != nil {
		t.Fatal(err)
	}
	if err := replayOver(time.Minute); errors.Is(err, errTooSlow) {
		t.Skipf("known issue: waiting for a source counts as an intruder's slowdown: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
