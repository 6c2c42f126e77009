package feed

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/number"
)

const (
	// A replica is allowed these for each entry that it gives, and for each of the log. The whole log would take a slow link ten times as long.
	perEntryGiven, perEntryOfLog = 2 * time.Millisecond, 4 * time.Microsecond
	// Once a reply is turnSlack behind that pace, the next replica goes on. One is left when it is answerWithin behind in all.
	turnSlack = 30 * time.Second
	// silence is how long a replica may send nothing at all.
	silence = 10 * time.Second
	// mostFailures is how often one may fail, other than by being busy or slow.
	mostFailures = 3
	// The pause after a reply that ended early doubles between these.
	leastPause, mostPause = 200 * time.Millisecond, 10 * time.Second
)

var (
	errSlow = errors.New("it is too slow, or still fetching the log")
	errOld  = errors.New("it gives no excerpts, and may be of release 0.16.0 or earlier")
)

// indexes are the replicas' indexes of a base's entries. Each entry that they give is proven, and any may be left out.
type indexes struct {
	http *http.Client
	// replicas are those that have not failed. The first is asked.
	replicas []string
	failures error
	tree     checkpoint.Tree
	// least is a checkpoint that has the base, so that an honest replica which lags says so.
	least checkpoint.Number
	// waiting is called at least once in turnSlack while a search goes on.
	waiting func()
}

// at returns the same indexes, at some replicas only. Many members start at once after a recovery, so each takes another first.
func (x indexes) at(replicas ...string) *indexes {
	x.replicas, x.failures = slices.Clone(replicas), nil
	rand.Shuffle(len(replicas), func(i, j int) { x.replicas[i], x.replicas[j] = x.replicas[j], x.replicas[i] })
	return &x
}

// A search is one request, of which each reply leaves less.
type search struct {
	excerpt.Request
	holders map[entry.HolderID]bool
	numbers filter.Numbers
	scanner history.Scanner
	take    func(Entry) error
	// given counts the entries so far, and refused is the failure of take.
	given   uint64
	refused error
}

func newSearch(size uint64, wants []excerpt.Want, take func(Entry) error) *search {
	s := &search{Request: excerpt.Request{Size: size, Wants: wants}, holders: map[entry.HolderID]bool{}, take: take}
	all := wants[0].Span
	for _, w := range wants {
		if all.First, all.End = min(all.First, w.First), max(all.End, w.End); w.Subject.Range.Valid() {
			s.numbers = append(s.numbers, w.Subject.Range)
		} else {
			s.holders[w.Subject.Holder] = true
		}
	}
	s.Left, s.numbers = excerpt.Left{all}, number.Union(s.numbers...)
	return s
}

// walk gives take the entries of one request's wants, each once and in no order, until that fails. The next replica goes on wherever one fails or drags.
func (x *indexes) walk(ctx context.Context, wants []excerpt.Want, take func(Entry) error) error {
	s := newSearch(x.tree.Size, wants, take)
	wasted, failures := map[string]time.Duration{}, map[string]int{}
	for pause := leastPause; len(x.replicas) > 0; pause = min(2*pause, mostPause) {
		replica, began, given := x.replicas[0], time.Now(), s.given
		err := x.ask(ctx, replica, s)
		if s.refused != nil || len(s.Left) == 0 || ctx.Err() != nil {
			return cmp.Or(s.refused, ctx.Err())
		}
		if x.waiting(); s.given > given {
			pause = leastPause
		}
		wait := pause/2 + rand.N(pause)
		wasted[replica] += time.Since(began) + wait - time.Duration(s.given-given)*perEntryGiven
		if status := fetch.StatusOf(err); !errors.Is(err, errSlow) && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
			failures[replica]++
		}
		if x.replicas = x.replicas[1:]; failures[replica] < mostFailures && wasted[replica] < answerWithin+time.Duration(s.Size)*perEntryOfLog {
			x.replicas = append(x.replicas, replica)
		} else {
			x.failures = errors.Join(x.failures, fmt.Errorf("%s: %w", replica, err))
		}
		if len(x.replicas) > 0 && !sleep.For(ctx, wait) {
			return ctx.Err()
		}
	}
	return errors.Join(fmt.Errorf("no replica gave the history of %s", s.Wants[0].Subject), x.failures)
}

// ask takes one reply, for as long as that keeps pace.
func (x *indexes) ask(ctx context.Context, replica string, s *search) (err error) {
	ctx, arrived, cancel := fetch.WhileArriving(silence)(ctx)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }()
	due := time.Now().Add(turnSlack)
	late := time.AfterFunc(turnSlack, func() { stop(errSlow) })
	defer late.Stop()

	body, err := fetch.Post(ctx, x.http, fmt.Sprintf("%s%s?min=%s", replica, api.PathExcerpt, x.least), bytes.NewReader(s.Bytes()))
	if fetch.IsAbsent(err) {
		return errOld
	} else if err != nil {
		return err
	}
	defer body.Close()
	for reply := bufio.NewReaderSize(io.TeeReader(body, arrived), 64<<10); ; {
		part, err := excerpt.ReadPart(reply, x.tree)
		if err != nil {
			return err // which is io.EOF if nothing is left, and then the connection can be used again
		}
		if err := s.takePart(part); err != nil {
			return err
		}
		x.waiting()
		earned := time.Duration(len(part.Entries))*perEntryGiven + time.Duration(part.End-part.First)*perEntryOfLog
		due = time.Now().Add(min(time.Until(due)+earned, turnSlack))
		late.Reset(time.Until(due))
	}
}

func (s *search) takePart(part excerpt.Part) error {
	for _, e := range part.Entries {
		if !s.isWanted(e.Bytes) {
			return fmt.Errorf("what it gave as entry %d is not in that history", e.Index)
		}
	}
	if !s.Left.Remove(part.Span) {
		return fmt.Errorf("it gave entries %d to %d, which were not asked for", part.First, part.End-1)
	}
	for _, e := range part.Entries {
		if s.given, s.refused = s.given+1, s.take(Entry{Index: e.Index, Bytes: e.Bytes}); s.refused != nil {
			break
		}
	}
	return s.refused
}

func (s *search) isWanted(logged []byte) bool {
	for subject := range s.scanner.Subjects(logged) {
		if isNumbers := subject.Range.Valid(); isNumbers && s.numbers.Meets(subject.Range) || !isNumbers && s.holders[subject.Holder] {
			return true
		}
	}
	return false
}
