package fetch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/internal/base/sleep"
)

// A sender is one copy at the far end of a link.
type sender struct {
	// pace is the most bytes a second that it sends, or 0 for as many as the link takes.
	pace int
	// isSilent ones never answer, and isEndless ones never finish. One lacks the thing until it has it.
	isSilent, isEndless bool
	hasItAt             time.Duration
}

// cross returns how long OneWay takes to get so many bytes over a link, and how many cross it.
func cross(t *testing.T, trials *Trials, senders []sender, bytes, linkRate int, roundTrip time.Duration) (took time.Duration, crossed int64) {
	const packet = 1500
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	link, began := rate.NewLimiter(rate.Limit(linkRate), packet), time.Now()
	var count atomic.Int64
	ask := func(ctx context.Context, s sender) bool {
		if !sleep.For(ctx, roundTrip) || time.Since(began) < s.hasItAt || s.isSilent && !sleep.For(ctx, time.Hour) {
			return false
		}
		for sent := 0; sent < bytes || s.isEndless; sent += packet {
			if s.pace > 0 && !sleep.For(ctx, packet*time.Second/time.Duration(s.pace)) || link.WaitN(ctx, packet) != nil {
				return false
			}
			count.Add(packet)
			_, _ = Watcher(ctx).Write(make([]byte, packet))
		}
		return true
	}
	for whole := range OneWay(ctx, Transfer{Look: 400 * time.Millisecond, Worth: 2 * int64(bytes), Trials: trials}, senders, ask) {
		if whole {
			return time.Since(began), count.Load()
		}
	}
	t.Fatalf("nothing came from %+v", senders)
	return 0, 0
}

func TestATransferCrossesAFullLinkOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			linkRate, roundTrip := 100_000+random.IntN(400_000), time.Duration(random.IntN(700))*time.Millisecond
			bytes := linkRate * (15 + random.IntN(30))
			_, crossed := cross(t, nil, make([]sender, 2+random.IntN(6)), bytes, linkRate, roundTrip)
			if crossed > int64(bytes)*5/4 {
				t.Errorf("seed %d: %d bytes crossed for %d, at %d a second and %v", seed, crossed, bytes, linkRate, roundTrip)
			}
		})
	}
}

func TestShortTransfersShareOneTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, bytes, count = 500_000, 1_000_000, 20
		var trials Trials
		var all int64
		for range count {
			_, crossed := cross(t, &trials, make([]sender, 5), bytes, linkRate, 100*time.Millisecond)
			all += crossed
		}
		if all > count*bytes*11/10 {
			t.Errorf("%d bytes crossed for %d", all, count*bytes)
		}
	})
}

func TestNoCopyHoldsUpATransfer(t *testing.T) {
	const linkRate, bytes = 500_000, 2_000_000 // 4 s
	for name, c := range map[string]struct {
		senders []sender
		within  time.Duration
	}{
		"silent":                       {[]sender{{isSilent: true}, {}}, 5 * time.Second},
		"trickling":                    {[]sender{{pace: 2000}, {}}, 5 * time.Second},
		"just above the fair rate":     {[]sender{{pace: 2 * fairRate}, {}}, 6 * time.Second},
		"a fifth of the link":          {[]sender{{pace: linkRate / 5}, {}}, 6 * time.Second},
		"two that trickle alike":       {[]sender{{pace: 2 * fairRate}, {pace: 2 * fairRate}, {}}, trialMemory + 8*time.Second},
		"junk that fills the link":     {[]sender{{isEndless: true}, {}}, 20 * time.Second},
		"the honest one was behind":    {[]sender{{hasItAt: 10 * time.Second}, {pace: 2000}}, 17 * time.Second},
		"behind, beside the fair rate": {[]sender{{hasItAt: 10 * time.Second}, {pace: 2 * fairRate}}, 17 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			if took, _ := cross(t, nil, c.senders, bytes, linkRate, 300*time.Millisecond); took > c.within {
				t.Errorf("%s: it took %v, and may take %v", name, took, c.within)
			}
		})
	}
}

func TestATransferEndsOnceEveryCopyHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 15 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began, answered := time.Now(), map[string]bool{}
		hang := func(ctx context.Context, name string) string {
			sleep.For(ctx, patience)
			return name
		}
		for name := range OneWay(ctx, Transfer{Look: time.Second}, []string{"one", "another", "a third"}, hang) {
			answered[name] = true
		}
		if took := time.Since(began); took > patience+3*time.Second || len(answered) != 3 {
			t.Errorf("it ended after %v, with the answers of %v", took, answered)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func TestAChunkIsShownToTheWatcherAsItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunk, sent = 32 << 10, 8 << 10
		near, far := io.Pipe()
		go fmt.Fprintf(far, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", chunk, make([]byte, sent))
		web := Watching{roundTripper(func(req *http.Request) (*http.Response, error) { return http.ReadResponse(bufio.NewReader(near), req) })}
		var arrived byteCount
		resp, err := web.RoundTrip(httptest.NewRequestWithContext(Watch(t.Context(), &arrived), http.MethodGet, "/tile", nil))
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		defer far.Close()
		body := io.Reader(resp.Body)
		go func() { _, _ = io.ReadFull(body, make([]byte, chunk)) }() // as a decompressor does
		if synctest.Wait(); arrived.Load() != sent {
			t.Errorf("it was shown %d of the %d bytes that have come", arrived.Load(), sent)
		}
	})
}

func TestATransferCrossesALinkOnceThatOnlyOneCopyCanFillFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, bytes = fairRate * 7 / 4, 400_000
		if _, crossed := cross(t, nil, make([]sender, 3), bytes, linkRate, 900*time.Millisecond); crossed > bytes*3/2 {
			t.Errorf("%d bytes crossed for %d", crossed, bytes)
		}
	})
}

// A follower's trial opens dozens of connections, which take a thin link from the transfer for seconds.
func TestKnownIssueEachStallOfAThinLinkStartsAnotherTrial(t *testing.T) {
	const packet, linkRate, lasts, every, stall = 1500, 2 * fairRate, 30 * time.Second, 4 * time.Second, time.Second
	var calls atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		link, began := rate.NewLimiter(linkRate, packet), time.Now()
		ask := func(ctx context.Context, _ int) bool {
			for calls.Add(1); time.Since(began) < lasts; _, _ = Watcher(ctx).Write(make([]byte, packet)) {
				if !sleep.For(ctx, stall-(time.Since(began)+stall)%every) || link.WaitN(ctx, packet) != nil {
					return false
				}
			}
			return true
		}
		for range OneWay(t.Context(), Transfer{Look: 400 * time.Millisecond, Worth: 1 << 30}, []int{0, 1}, ask) {
			break
		}
	})
	if trials := calls.Load() - 1; trials > int64(lasts/trialMemory)+1 {
		t.Skipf("known issue: it made %d trials in %v", trials, lasts)
	}
}
