package server

import (
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
)

// A client never goes back to an older checkpoint, so a cached answer helps only the clients
// that are still at its checkpoint. With five checkpoints a second, few are. So a lookup can
// ask to move in steps: time is cut into steps of one length, and all who ask during a step are
// answered from the checkpoint that was the newest when it began. The steps follow the wall
// clock, so that the servers behind one cache take them together. See journal/caching.md.

// What a reply's Cache-Control can say.
const (
	// revalidate is the default, since some caches keep a reply that says nothing for minutes.
	revalidate = "no-cache"
	// An answer's URL names the client's newest checkpoint, so no copy of it is too old for its client.
	forASecond = "max-age=1"
	forAStep   = "max-age=2"
)

// viewFor returns the view that answers a lookup, given the newest, and how long a cache may keep the answer.
func (s *Server) viewFor(ctx *fasthttp.RequestCtx, newest *Served) (_ *Served, caching string, _ error) {
	text := ctx.QueryArgs().Peek("step")
	if len(text) == 0 {
		return newest, forASecond, nil
	}
	milliseconds, err := strconv.ParseUint(string(text), 10, 32)
	step := time.Duration(milliseconds) * time.Millisecond
	if err != nil || step == 0 || step > api.MaxStep {
		return nil, "", failure(api.CodeBadRequest, "step=%q is not a number of milliseconds from 1 to %d", text, api.MaxStep.Milliseconds())
	}
	floor, err := numberArg(ctx, "min")
	if err != nil {
		return nil, "", err
	}
	caching = forASecond
	if step == api.MaxStep {
		caching = forAStep
	}
	now := time.Now().UnixNano()
	began := now - now%int64(step)
	// A clock that was set back must not hold readers at a view from its future.
	isOfThisStep := func(v *Served) bool { at := v.newestAt.Load(); return at >= began && at < began+int64(step) }
	if !isOfThisStep(newest) {
		newest.newestAt.Store(now)
	}
	for _, v := range *s.heads.stepped.Load() {
		if isOfThisStep(v) && !v.Number.Less(floor) {
			return v, caching, nil
		}
	}
	return newest, caching, nil
}

// keepForSteps runs as next replaces the newest view, and keeps the older ones that a step may still need.
// Each holds a state in memory. A new epoch, a fence, an alarm or fresher cosignatures reach every reader at once.
func (h *heads) keepForSteps(next *Served) {
	var kept []*Served
	if newest := h.newest.Load(); newest != nil {
		older := *h.stepped.Load()
		for _, v := range append(older[:len(older):len(older)], newest) {
			age := time.Since(time.Unix(0, v.newestAt.Load()))
			if age.Abs() < api.MaxStep && v.Epoch == next.Epoch && v.Number.Less(next.Number) && next.Fence == nil && next.Alarm == nil {
				kept = append(kept, v)
			}
		}
	}
	h.stepped.Store(&kept)
}
