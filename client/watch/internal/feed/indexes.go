package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
)

const (
	// pageSlack is how long a replica may be silent.
	pageSlack = 10 * time.Second
	// A replica is left once it has wasted answerWithin. It is allowed these for each entry that it gave or passed over.
	perEntryGiven, perEntryPassed = 20 * time.Millisecond, time.Microsecond
	// perFailure counts against one that fails, and does not just say that it is busy.
	perFailure = answerWithin / 3
	// leastPause follows either.
	leastPause = 100 * time.Millisecond
	// firstPage is how many entries are asked for at first. It doubles, so a search that ends mid-history fetches few beyond its end.
	firstPage = 8
)

// indexes are the replicas' indexes of a base's entries. Each entry that they give is proven, and any may be left out.
type indexes struct {
	http *http.Client
	// replicas are those that have not failed. The first is asked.
	replicas []string
	failures error
	edge     *merkle.Edge
	// least is a checkpoint that has the base, so that an honest replica which lags says so.
	least checkpoint.Number
}

// A search is for the entries about a subject, from First to before End.
type search struct {
	subject    history.Subject
	first, end uint64
	// expected is how many there may well be.
	expected uint64
}

// at returns the same indexes, at some replicas only. Many members start at once after a recovery, so each takes another first.
func (x indexes) at(replicas ...string) *indexes {
	x.replicas, x.failures = slices.Clone(replicas), nil
	rand.Shuffle(len(replicas), func(i, j int) { x.replicas[i], x.replicas[j] = x.replicas[j], x.replicas[i] })
	return &x
}

// walk gives take what a search finds, the newest first, until that returns false. Where a replica fails, the next goes on.
func (x *indexes) walk(ctx context.Context, s search, take func(Entry) bool) error {
	limit := min(max(s.expected, firstPage), history.MaxLimit)
	wasted := map[string]time.Duration{}
	for s.end > s.first {
		if len(x.replicas) == 0 {
			return errors.Join(fmt.Errorf("no replica gave the history of %s", s.subject), x.failures)
		}
		replica, began := x.replicas[0], time.Now()
		page, err := x.page(ctx, replica, s, limit)
		if err != nil {
			if status := fetch.StatusOf(err); status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
				wasted[replica] += perFailure
			}
			if x.replicas = append(x.replicas[1:], replica); !sleep.For(ctx, leastPause+rand.N(4*leastPause)) {
				return ctx.Err()
			}
		} else {
			for _, l := range page.Entries {
				if l.Index >= s.first && !take(Entry{Index: l.Index, Bytes: slices.Clone(l.Entry)}) {
					return nil
				}
			}
			wasted[replica] -= time.Duration(len(page.Entries))*perEntryGiven + time.Duration(s.end-page.Next)*perEntryPassed
			if s.end = page.Next; uint64(len(page.Entries)) == limit {
				limit = min(2*limit, history.MaxLimit)
			}
		}
		if wasted[replica] += time.Since(began); wasted[replica] > answerWithin {
			x.replicas = slices.DeleteFunc(x.replicas, func(url string) bool { return url == replica })
			x.failures = errors.Join(x.failures, fmt.Errorf("%s: %w", replica, cmp.Or(err, errors.New("it is too slow"))))
		}
	}
	return nil
}

// page returns one whose entries are in order, about the subject, and in the base's tree.
func (x *indexes) page(ctx context.Context, replica string, s search, limit uint64) (*history.Page, error) {
	ctx, arrived, cancel := fetch.AtFairRate(pageSlack)(ctx)
	defer cancel()
	body, err := fetch.Open(ctx, x.http, fmt.Sprintf("%s%s?q=%s&before=%d&limit=%d&min=%s&format=binary",
		replica, api.PathHistory, url.QueryEscape(s.subject.String()), s.end, limit, x.least))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reply, err := io.ReadAll(io.LimitReader(io.TeeReader(body, arrived), history.MaxBinaryBytes))
	if err != nil {
		return nil, err
	}
	page, err := history.ParseBinary(reply)
	if err != nil || page.Next >= s.end {
		return nil, errors.New("its reply is no such page of a history, and it may be of release 0.15.0 or earlier")
	}
	var scanner history.Scanner
	for _, l := range page.Entries {
		if l.Index >= s.end || l.Index < page.Next || !x.edge.Includes(l.Index, merkle.Leaf(l.Entry), l.Proof) || !scanner.Concerns(l.Entry, s.subject) {
			return nil, fmt.Errorf("what it gave as entry %d is not in that history", l.Index)
		}
		s.end = l.Index
	}
	return page, nil
}
