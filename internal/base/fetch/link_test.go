package fetch_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
)

const megabyte = 1 << 20

var (
	aMegabyte  = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, megabyte)) })
	tenSeconds = fetch.Limit{Usual: 10 * time.Second}
)

// get reports whether the whole reply came within the limit.
func get(ctx context.Context, client *http.Client, limit fetch.Limit) bool {
	ctx, cancel := fetch.RouteOf(client).Within(ctx, limit)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://source.example", nil)
	resp, err := client.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil
}

func TestRequestsThatShareAFullLinkAreNotTimedOut(t *testing.T) {
	for _, measured := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, narrow := t.Context(), fetchtest.New(megabyte/2)
			if measured {
				ctx = fetch.Share(ctx)
			}
			var whole atomic.Int32
			var wg sync.WaitGroup
			for range 3 {
				client := fetch.NewRoute(ctx, narrow.Client(aMegabyte))
				for range 5 {
					wg.Go(func() {
						if get(ctx, client, tenSeconds) {
							whole.Add(1)
						}
					})
				}
			}
			wg.Wait()
			if got := whole.Load(); measured && got != 15 || !measured && got != 0 {
				t.Errorf("with the link measured (%t), %d of 15 replies came", measured, got)
			}
		})
	}
}

func TestASlowSourceCannotHideBehindTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		rate, othersRate int
		othersGoOn       bool
	}{
		"it trickles, alone":               {rate: 8 << 10},
		"it trickles beside a busy source": {rate: 8 << 10, othersRate: megabyte, othersGoOn: true},
		"the link has shown room":          {rate: 48 << 10, othersRate: 4 * megabyte},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(fetch.Share(t.Context()))
			defer cancel()
			if c.othersRate > 0 {
				other := fetch.NewRoute(ctx, fetchtest.New(c.othersRate).Client(aMegabyte))
				go func() {
					for get(ctx, other, tenSeconds) && c.othersGoOn {
						continue
					}
				}()
			}
			slow, start := fetch.NewRoute(ctx, fetchtest.New(c.rate).Client(aMegabyte)), time.Now()
			if get(ctx, slow, fetch.Limit{Usual: 10 * time.Second, Alone: time.Hour}) || time.Since(start) > 11*time.Second {
				t.Errorf("%s: it was waited for for %v", name, time.Since(start))
			}
		})
	}
}

func TestASourceWithFewRequestsIsNotBlamedForItsSmallShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(fetch.Share(t.Context()))
		defer cancel()
		narrow := fetchtest.New(megabyte / 4)
		busy, modest := fetch.NewRoute(ctx, narrow.Client(aMegabyte)), fetch.NewRoute(ctx, narrow.Client(aMegabyte))
		for range 20 {
			go get(ctx, busy, tenSeconds)
		}
		if !get(ctx, modest, tenSeconds) {
			t.Error("it was timed out")
		}
	})
}

func TestOnlyTwoSourcesThatFillTheLinkCrowdIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(fetch.Share(t.Context()))
		defer cancel()
		narrow := fetchtest.New(megabyte / 4)
		first, second := fetch.NewRoute(ctx, narrow.Client(aMegabyte)), fetch.NewRoute(ctx, narrow.Client(aMegabyte))
		go get(ctx, first, tenSeconds)
		time.Sleep(time.Second)
		if fetch.RouteOf(first).Crowded() {
			t.Error("one source alone cannot show that the link is the limit")
		}
		go get(ctx, second, tenSeconds)
		time.Sleep(time.Second)
		if !fetch.RouteOf(first).Crowded() || !fetch.RouteOf(second).Crowded() {
			t.Error("two sources fill the link, and would be raced")
		}
	})
}
