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
		u.readFromAny(t.Context(), dragging, 1, func(ctx context.Context, url string) bool {
			return url != dragging || sleep.For(ctx, 2*time.Second)
		})
		if took := time.Since(began); took >= nearLag || u.feed() == dragging {
			t.Errorf("it has the entries after %v, and is fed by %q while %q drags", took, u.feed(), dragging)
		}
	})
}
