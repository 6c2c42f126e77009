package direct

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAReadingGoesOnThroughBreaksOfItsLink(t *testing.T) {
	t.Parallel()
	const whole = "the first half, and the second"
	// Each reply is a text that breaks off at a "|". The first is to an earlier request, and the last repeats.
	for name, c := range map[string]struct {
		replies []string
		isRead  bool
	}{
		"no connection for a while":    {[]string{whole, "|", "|", "|", whole}, true},
		"a reply that breaks off":      {[]string{whole, "the first|", "|", "the first half,|", whole}, true},
		"a host that never replied":    {[]string{"|", "|", whole}, false},
		"a reply that has changed":     {[]string{whole, "the first|", strings.ToUpper(whole)}, false},
		"a reply that is now shorter":  {[]string{whole, "the first|", "the"}, false},
		"one that stops at every call": {[]string{whole, "the first|"}, false},
	} {
		var calls atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			text, breaks := strings.CutSuffix(c.replies[min(int(calls.Add(1)), len(c.replies))-1], "|")
			if w.Header().Set("Connection", "close"); text != "" {
				_, _ = io.WriteString(w, text)
				_ = http.NewResponseController(w).Flush()
			}
			if breaks {
				panic(http.ErrAbortHandler)
			}
		}))
		get := func(ctx context.Context) (string, error) {
			req, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			resp, err := New(Options{}).Do(req)
			if err != nil {
				return "", err
			}
			defer resp.Body.Close()
			body, err := io.ReadAll(resp.Body)
			return string(body), err
		}
		ctx := ThroughBreaks(t.Context())
		_, _ = get(ctx) // by which the host is heard, or not
		if body, err := get(ctx); c.isRead != (err == nil) || err == nil && body != whole {
			t.Errorf("%s: it read %q: %v", name, body, err)
		}
		server.Close()
	}
}
