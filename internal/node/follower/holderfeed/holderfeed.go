// Package holderfeed serves each holder's changes as an Atom feed (RFC 4287), in pages (RFC 5005, section 3).
//
// The changes are those of the holder's history, and the values come from the follower's chronicle. A feed has no proofs:
// its reader believes the follower. Some readers pass on only entries that are dated after all that they have seen, so each
// entry is dated when the follower first knew of it, and after all that came before it.
package holderfeed

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/follower/chronicle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/state"
)

const (
	// Path is followed by a holder's handle or id, and then by extension.
	Path      = "/feeds/holders/"
	extension = ".atom"

	// blockCost is what reading a block of notes counts as, in lookups.
	blockCost = 64
)

// Serve adds the feeds to a follower's server. alarmed returns when that raised its alarm, if it has.
func Serve(s *server.Server, notes *chronicle.Chronicle, alarmed func() time.Time) {
	s.HandleReading(Path, func(ctx *fasthttp.RequestCtx, v *server.Served) error {
		holder, err := holderOf(strings.TrimPrefix(string(ctx.Path()), Path), v.State)
		if err != nil {
			return err
		}
		// A reader shows an entry once, so a change waits for its note.
		through := notes.Through()
		if through.Size == 0 || history.RecoveredBetween(v.Chain, through.Epoch, v.Epoch) {
			return &api.Error{Code: api.CodeBehind, Message: "this follower is still working out its feeds; try again in a minute"}
		}
		p := page{view: v, holder: holder, notes: notes.NewReader(), isNewest: true, trails: through.Size < v.Number.Size, now: time.Now(), alarmed: alarmed()}
		before := through.Size
		if text := ctx.QueryArgs().Peek("before"); text != nil {
			index, err := strconv.ParseUint(string(text), 10, 63)
			if err != nil {
				return &api.Error{Code: api.CodeBadRequest, Message: fmt.Sprintf("before=%.30q is no entry's index", text)}
			}
			before, p.isNewest = min(before, index), false
		}
		found, err := gather(before, func(before uint64, limit int) (*history.Page, error) {
			return s.SearchHistory(ctx, v, logindex.Request{Subject: history.Subject{Holder: holder.ID}, Before: before, Limit: limit})
		}, p.isOld)
		if err != nil {
			return err
		}
		return server.OnCore(ctx.Conn(), func() error {
			feed, err := p.feed(found)
			server.Spend(ctx.Conn(), blockCost*p.notes.Blocks) // The work is done, and counts against the next request.
			if err != nil {
				return err
			}
			return send(ctx, feed)
		})
	})
}

func holderOf(file string, s *state.State) (*state.Holder, error) {
	name, isFeed := strings.CutSuffix(file, extension)
	q, err := state.ParseQuery("holder:" + name)
	if !isFeed || err != nil || q.Kind != state.QueryHolder {
		return nil, &api.Error{Code: api.CodeNotFound, Message: "a holder's feed is at " + Path + "HANDLE" + extension}
	}
	answer, err := s.Lookup(q)
	switch {
	case err != nil:
		return nil, err
	case len(answer.Ambiguous) > 0:
		return nil, &api.Error{Code: api.CodeBadRequest, Message: fmt.Sprintf("several holders have that handle: put one of the ids %v in its place", answer.Ambiguous)}
	case answer.Holder == nil:
		return nil, &api.Error{Code: api.CodeNotFound, Message: fmt.Sprintf("no holder is %q now; if yours was, see cadastre history", name)}
	}
	return answer.Holder, nil
}

func send(ctx *fasthttp.RequestCtx, feed any) error {
	text, err := xml.MarshalIndent(feed, "", " ")
	if err != nil {
		return err
	}
	tag := fmt.Sprintf(`"%.16x"`, sha256.Sum256(text))
	if strings.Contains(string(ctx.Request.Header.Peek(fasthttp.HeaderIfNoneMatch)), tag) { // which may be a list, or weak
		ctx.SetStatusCode(fasthttp.StatusNotModified)
	} else {
		reply := server.NewReply()
		reply.Bytes = append(append(reply.Bytes, xml.Header...), text...)
		if err := reply.Hold(ctx.Conn()); err != nil {
			_ = reply.Close() // It cannot fail.
			return err
		}
		ctx.SetContentType("application/atom+xml; charset=utf-8")
		reply.Send(ctx)
	}
	ctx.Response.Header.Set(fasthttp.HeaderETag, tag)
	return nil
}
