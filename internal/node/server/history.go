package server

import (
	"context"
	"errors"
	"slices"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server/logindex"
)

// entriesPerLookup is how many entries of a search count as one lookup.
const entriesPerLookup = 16

// readByMirrors is how many entries read a page from the mirrors counts as. Their own count could not be believed.
const readByMirrors = 1 << 16

// questionsPerAddress is an address's share of the searches that the mirrors make at once for this replica.
const questionsPerAddress = logindex.MostQuestions / 4

// verdictBytesPerLookup is how many bytes of verdicts' lists in a reply count as one lookup.
const verdictBytesPerLookup = 256

// formatBinary asks for a page without verdicts, at under half the bytes.
const formatBinary = "binary"

var errUnsearched = failure(api.CodeNotFound, "this server cannot search all of its log yet, since it is still fetching or mending that; ask another, or try later")

func (s *Server) history(ctx *fasthttp.RequestCtx) error {
	q, err := historyRequest(ctx)
	if err != nil {
		return err
	}
	format := string(ctx.QueryArgs().Peek("format")) // others have always given JSON
	v, err := s.atLeastMin(ctx)
	if err != nil {
		return err
	}
	page, err := s.SearchHistory(ctx, v, q)
	if err != nil {
		return err
	}
	return OnCore(ctx.Conn(), func() error {
		v.markDoubts(ctx)
		if format != formatBinary {
			return writeJSON(ctx, page)
		}
		ctx.SetContentType(typeBinary)
		ctx.SetBody(page.Binary())
		return nil
	})
}

// SearchHistory returns a page of history at a view, and charges the caller for it.
func (s *Server) SearchHistory(ctx *fasthttp.RequestCtx, v *Served, q logindex.Request) (page *history.Page, err error) {
	if s.index == nil {
		return nil, ErrNotHeld
	}
	var read int
	// The cost is known only afterwards, so it is the turn that protects others.
	search := func() error {
		return OnCore(ctx.Conn(), func() (err error) {
			if !Spend(ctx.Conn(), costSlow) {
				return errRate
			}
			page, read, err = s.index.Search(v.Chain, v.Number, q)
			return NotHeld(err)
		})
	}
	ask := func() error {
		c := connOf(ctx.Conn())
		return c.slowly(c.mirrors, func() (err error) {
			read = readByMirrors
			page, err = s.index.AskMirrors(context.Background(), v.Chain, v.Number, q)
			if errors.Is(err, logindex.ErrBusy) {
				return failure(api.CodeBusy, "%v", err)
			}
			return NotHeld(err)
		})
	}
	first, second := search, ask
	if s.index.PrefersMirrors(min(q.Before, v.Number.Size), v.Number.Size) {
		first, second = ask, search
	}
	if err = first(); errors.Is(err, ErrNotHeld) {
		err = second()
	}
	if errors.Is(err, ErrNotHeld) {
		return nil, errUnsearched
	}
	if err != nil {
		return nil, err
	}
	// A follower may still have entries that were given up, which clients before 0.13.0 would call kept.
	page.Entries = slices.DeleteFunc(page.Entries, func(l history.Logged) bool {
		hole, found := v.Chain.UpTo(v.Number.Epoch).HoleFrom(l.Index)
		return found && hole.First <= l.Index
	})
	if !Spend(ctx.Conn(), historyCost(page, read)) {
		return nil, errRate
	}
	return page, nil
}

// historyCost is what a page counts as, in lookups, if so many entries were read for it.
func historyCost(page *history.Page, read int) int {
	cost := read / entriesPerLookup
	for _, l := range page.Entries {
		cost += costSlow + l.Quarantine.ListBytes()/verdictBytesPerLookup
	}
	return cost
}

func historyRequest(ctx *fasthttp.RequestCtx) (q logindex.Request, err error) {
	q.Before, q.Limit = history.Newest, history.DefaultLimit
	if q.Subject, err = history.ParseSubject(string(ctx.QueryArgs().Peek("q"))); err != nil {
		return q, badRequest(err)
	}
	if ctx.QueryArgs().Has("before") {
		if q.Before, err = intArg(ctx, "before"); err != nil {
			return q, err
		}
	}
	if ctx.QueryArgs().Has("limit") {
		limit, err := intArg(ctx, "limit")
		q.Limit = int(limit)
		if err != nil || limit == 0 || limit > history.MaxLimit {
			return q, failure(api.CodeBadRequest, "limit must be 1 to %d", history.MaxLimit)
		}
	}
	return q, nil
}
