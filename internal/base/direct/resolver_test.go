package direct

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

func TestSlowResolverDoesNotMakeThisMachineAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The system's resolver takes 5 s to pass over a name server that is down.
		slow := func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			if !sleep.For(ctx, 6*time.Second) {
				return nil, ctx.Err()
			}
			return []netip.Addr{netip.IPv6Loopback()}, nil
		}
		if err := checkURL(t.Context(), "http://mirror.example:7381", slow); err != nil {
			t.Error(err)
		}
	})
}
