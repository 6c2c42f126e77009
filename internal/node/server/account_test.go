package server

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestConnectionsDoNotForfeitTheirAddressesRate(t *testing.T) {
	for _, c := range []struct{ rate, each, least int }{{100, 1, 100}, {100, 10, 100}, {200_000, 1, 200_000}, {200_000, 100, 194_000}, {200_000, 200_000, 200_000}} {
		l := newAccountTable(Limits{Rate: c.rate}.withDefaults())
		a := l.open(netip.Prefix{})
		a.work = rate.NewLimiter(1e-9, c.rate) // one second's allowance, which does not refill
		served, on := 0, &conn{account: a, table: l}
		for on.spend(costLookup) {
			served++
			if served%c.each == 0 {
				on = &conn{account: a, table: l}
			}
		}
		if served < c.least || served > c.rate {
			t.Errorf("at a rate of %d, with %d lookups on each connection, %d are served", c.rate, c.each, served)
		}
	}
}

func TestAnAccountIsKeptUntilItsDebtIsPaidAndThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newAccountTable(Limits{Rate: 100}.withDefaults())
		a := l.open(netip.Prefix{})
		(&conn{account: a, table: l}).owe(450)
		l.close(netip.Prefix{}, a)
		keptAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			synctest.Wait()
			l.mu.Lock()
			defer l.mu.Unlock()
			return len(l.accounts) > 0
		}
		if !keptAfter(4 * time.Second) {
			t.Error("hanging up ended the debt")
		}
		if keptAfter(2 * time.Second) {
			t.Error("the account is kept after its debt was paid")
		}
	})
}
