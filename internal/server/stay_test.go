package server_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestLookupStaysOnlyAtACheckpointThatWasJustLeft(t *testing.T) {
	for _, c := range []struct {
		name, argument string
		later          time.Duration
		then           func(*servertest.Registry)
		stays          bool
	}{
		{name: "asked to", argument: "&stay=1", later: time.Second, stays: true},
		{name: "not asked to"},
		{name: "after a lull", argument: "&stay=1", later: 2 * time.Second},
		{name: "after a recovery", argument: "&stay=1", then: func(r *servertest.Registry) { r.Recover(nil) }},
		{name: "after a fence", argument: "&stay=1", then: func(r *servertest.Registry) {
			r.Fence(trusttest.Approve(r.Trust.Current().Fence("theft")))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, now := servertest.New(t), time.Now()
			r.Clock = func() time.Time { return now }
			r.Member("ALICE", "10.1.0.0/16")
			conn := dialFrom(t, 1, r.URL())
			answeredAt := func(arguments string) checkpoint.Number {
				_, body := exchange(conn, get("/v1/lookup?q=10.1.0.1"+arguments))
				return must(api.ParseAnswer([]byte(body))).Checkpoint
			}
			was := answeredAt("")
			now = now.Add(c.later)
			r.Member("BOB", "10.2.0.0/16")
			if c.then != nil {
				c.then(r)
			}
			got, want := answeredAt("&min="+was.String()+c.argument), answeredAt("")
			if c.stays {
				want = was
			}
			if got != want {
				t.Errorf("from %s it answered at %s, not %s", was, got, want)
			}
			newest := answeredAt("")
			if got := answeredAt("&stay=1&min=" + newest.String()); got != newest {
				t.Errorf("from %s it went back to %s", newest, got)
			}
		})
	}
}
