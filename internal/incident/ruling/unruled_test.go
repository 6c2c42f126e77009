package ruling

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestASlowLinkDoesNotEndTheReplayWithoutTheRuling(t *testing.T) {
	testenv.Slow(t)
	// These entries cost nothing but the wait for them, on a simulated clock.
	read := func(ctx context.Context, _, count uint64) ([][]byte, error) {
		select {
		case <-time.After(24 * time.Hour):
			return slices.Repeat([][]byte{[]byte("junk")}, int(count)), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	synctest.Test(t, func(t *testing.T) {
		log := replay.Log{Size: 100, Epochs: []rules.Epoch{{Version: rules.Version}}, NewReader: func() replay.Reader { return read }}
		ruled, err := replay.Replay(t.Context(), log, replay.Options{})
		if err == nil {
			_, err = (&Hearing{Findings: new(findings.Findings), Replay: ruled}).replayUnruled(t.Context(), log, replay.UnruledOptions{})
		}
		if err != nil {
			t.Error(err)
		}
	})
}
