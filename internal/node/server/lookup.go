package server

import (
	"bytes"
	"strings"
	"unsafe"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
)

// parseQuery returns a query that shares text, and must not outlive its request.
// A lookup that allocates nothing is never made to help the collector.
func parseQuery(text []byte) (state.Query, error) {
	if len(text) > api.MaxQuery {
		return state.Query{}, failure(api.CodeTooLarge, "a query has %d bytes, and the limit is %d", len(text), api.MaxQuery)
	}
	q, err := state.ParseQuery(unsafe.String(unsafe.SliceData(text), len(text)))
	if err != nil {
		return q, badRequest(err)
	}
	return q, nil
}

func (v *Served) appendProof(b []byte, q state.Query) []byte {
	b, start := api.BeginProof(b)
	b = v.State.AppendProof(b, q)
	api.EndProof(b, start)
	return b
}

func (s *Server) lookup(ctx *fasthttp.RequestCtx) error {
	q, err := parseQuery(ctx.QueryArgs().Peek("q"))
	if err != nil {
		return err
	}
	v, err := s.atLeastMin(ctx)
	if err != nil {
		return err
	}
	v.markDoubts(ctx)
	s.markHolds(ctx)
	v, caching, err := s.viewFor(ctx, v)
	if err != nil {
		return err
	}
	if err := q.CheckVersion(uint32(v.State.Meta().Version)); err != nil {
		return badRequest(err)
	}
	ctx.Response.Header.Set(fasthttp.HeaderCacheControl, caching)
	if format := ctx.QueryArgs().Peek("format"); len(format) > 0 {
		return OnCore(ctx.Conn(), func() error { return s.lookupAs(ctx, string(format), v, q) })
	}
	if q.Kind == state.QueryInside || q.Kind == state.QueryHoldings || q.Kind == state.QuerySet || q.Limit > state.DefaultLimit {
		return OnCore(ctx.Conn(), func() error { return s.prove(ctx, v, q) })
	}
	return s.prove(ctx, v, q)
}

// markHolds tells a client that cares to ask for the status, since no proof has room for a hold.
func (s *Server) markHolds(ctx *fasthttp.RequestCtx) {
	if len(s.holds()) > 0 {
		mark(ctx, api.HeaderHolds, "1")
	}
}

func (s *Server) prove(ctx *fasthttp.RequestCtx, v *Served, q state.Query) error {
	b := v.appendProof(append(ctx.Response.SwapBody(nil)[:0], v.header...), q)
	ctx.Response.SwapBody(b)
	ctx.SetContentType(typeBinary)
	s.metrics.lookups.Inc()
	if len(b) > smallReply && !Spend(ctx.Conn(), costOfProofs(b)) {
		return errRate
	}
	return nil
}

// costOfProofs charges by size, since one query can ask for a long page.
func costOfProofs(b []byte) int { return len(b) / 2048 }

// lookupAs answers people and scripts that do not check proofs as they go.
func (s *Server) lookupAs(ctx *fasthttp.RequestCtx, format string, v *Served, q state.Query) error {
	switch format {
	case "receipt":
		ctx.SetContentType(typeText)
		ctx.SetBody(v.Receipt(q.String(), v.State.AppendProof(nil, q)).Marshal())
		return nil
	case "json":
		answer, err := v.State.Lookup(q)
		if err != nil {
			return err
		}
		reply := api.ReadableAnswer{Checkpoint: v.Number, Cosigned: v.Cosigned.UTC(), Answer: answer, Proof: v.State.AppendProof(nil, q)}
		reply.Holds = api.HoldsOn(answer, s.holds())
		if v.Fence != nil {
			reply.Warning = v.Fence.Warning()
		}
		if reply.Alarm = v.Alarm; v.Alarm != nil {
			reply.Warning = strings.TrimSpace(reply.Warning + " " + api.AlarmWarning(v.Alarm.Index))
		}
		return writeJSON(ctx, reply)
	}
	return failure(api.CodeBadRequest, "format=%q is unknown; use json or receipt, or leave it out", format)
}

// lookups answers as many queries as fit in bulkReply, and always the first.
func (s *Server) lookups(ctx *fasthttp.RequestCtx) error {
	return withBody(ctx, api.MaxBulkLookups*(api.MaxQuery+2), func(body []byte) error {
		v, err := s.atLeastMin(ctx)
		if err != nil {
			return err
		}
		v.markDoubts(ctx)
		s.markHolds(ctx)
		return OnCore(ctx.Conn(), func() error {
			queries, err := parseQueries(body)
			if err != nil {
				return err
			}
			b := append(make([]byte, 0, 2048*len(queries)), v.header...)
			answered := 0
			for ; answered < len(queries) && len(b) < bulkReply; answered++ {
				if err := queries[answered].CheckVersion(uint32(v.State.Meta().Version)); err != nil {
					return badRequest(err)
				}
				b = v.appendProof(b, queries[answered])
			}
			if !Spend(ctx.Conn(), max(answered, costOfProofs(b))) {
				return errRate
			}
			s.metrics.lookups.Add(float64(answered))
			ctx.SetContentType(typeBinary)
			ctx.Response.SwapBody(b)
			return nil
		})
	})
}

// names suggests the holders of names that the state does not index.
func (s *Server) names(ctx *fasthttp.RequestCtx) error {
	return withBody(ctx, api.MaxBulkLookups*(api.MaxQuery+2), func(body []byte) error {
		v, err := s.atLeastMin(ctx)
		if err != nil {
			return err
		}
		if !Spend(ctx.Conn(), 1+bytes.Count(body, []byte("\n"))) {
			return errRate
		}
		return OnCore(ctx.Conn(), func() error {
			found := map[string]entry.HolderID{}
			for name := range strings.SplitSeq(string(body), "\n") {
				if id, ok := v.head().HolderByOtherName(v.State, name); ok {
					found[name] = id
				}
			}
			return writeJSON(ctx, found)
		})
	})
}

func parseQueries(body []byte) ([]state.Query, error) {
	var queries []state.Query
	for line := range bytes.Lines(body) {
		if len(queries) == api.MaxBulkLookups {
			return nil, failure(api.CodeTooLarge, "a request takes at most %d queries; send them in parts", api.MaxBulkLookups)
		}
		q, err := parseQuery(bytes.TrimSpace(line))
		if err != nil {
			return nil, failure(api.CodeBadRequest, "line %d: %v", len(queries)+1, err)
		}
		queries = append(queries, q)
	}
	return queries, nil
}
