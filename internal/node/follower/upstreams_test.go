package follower

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAFeedThatDragsItsEntriesOutIsOvertakenAndLeft(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		u := newUpstreams(Config{Trust: chain, From: []string{"one", "other"}}, chain, nil, nil)
		dragging, began := u.feed(), time.Now()
		entries := u.firstToGive(t.Context(), dragging, func(ctx context.Context, url string) [][]byte {
			if url == dragging {
				sleep.For(ctx, tilesLimit-time.Millisecond)
			}
			return [][]byte{{1}}
		})
		if took := time.Since(began); entries == nil || took >= nearLag || u.feed() == dragging {
			t.Errorf("it has %d entries after %v, and is fed by %q while %q drags", len(entries), took, u.feed(), dragging)
		}
	})
}
