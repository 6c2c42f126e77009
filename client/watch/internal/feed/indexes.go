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
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
)

const (
	// A source is allowed these for each entry that it gives, and for each of the log. The whole log would take a slow link ten times as long.
	perEntryGiven, perEntryOfLog = 2 * time.Millisecond, 4 * time.Microsecond
	// Once a reply is turnSlack behind that pace, the next source goes on. One is left when it is answerWithin behind in all.
	turnSlack = 30 * time.Second
	// silence is how long a source may send nothing at all.
	silence = 10 * time.Second
	// mostFailures is how often one may fail, other than by being busy or slow, or ending a reply early.
	mostFailures = 3
	// The pause once every source has been tried doubles between these.
	leastPause, mostPause = 200 * time.Millisecond, 10 * time.Second
)

var (
	errSlow = errors.New("it is too slow, or still fetching the log")
	errOld  = errors.New("it gives no excerpts, and may be of an earlier release")
	errMore = errors.New("it has entries that another source did not give")
)

// A source is a replica or a mirror, by its URL.
type source struct {
	url      string
	isMirror bool
}

// sourcesOf puts the replicas first, since writes wait for the mirrors. Many members start at once after a recovery, so each takes another order.
func sourcesOf(replicas, mirrors []string) (sources []source) {
	for i, url := range slices.Concat(replicas, mirrors) {
		sources = append(sources, source{url, i >= len(replicas)})
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return replicasFirst(sources)
}

func replicasFirst(sources []source) []source {
	only := func(isMirror bool) []source {
		return slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return s.isMirror != isMirror })
	}
	return append(only(false), only(true)...)
}

// indexes are some sources' indexes of a base's entries. Each entry that they give is proven, and any may be left out.
type indexes struct {
	http *http.Client
	// sources are those that have not failed. The first is asked.
	sources  []source
	failures error
	tree     checkpoint.Tree
	// least is a checkpoint that has the base, so that an honest replica which lags says so.
	least checkpoint.Number
	// waiting is called at least once in turnSlack while a search goes on.
	waiting func()
}

// at returns the same indexes, at some sources only.
func (x indexes) at(sources ...source) *indexes {
	x.sources, x.failures = slices.Clone(sources), nil
	return &x
}

func without(sources []source, some ...source) []source {
	return slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return slices.Contains(some, s) })
}

// A search is one request, of which each reply leaves less.
type search struct {
	excerpt.Request
	holders map[entry.HolderID]bool
	numbers filter.Numbers
	scanner history.Scanner
	take    func(Entry) error
	// isNew must be set with OnlyIndexes. That lasts until a source lists an entry that is new.
	isNew func(Entry) bool
	// given counts the entries so far, and parts their parts. refused is the failure of take.
	given, parts uint64
	refused      error
	// gave has the chunks of which each source gave any part.
	gave map[source][]uint64
}

func newSearch(size uint64, wants []excerpt.Want, take func(Entry) error) *search {
	s := &search{Request: excerpt.Request{Size: size, Wants: wants}, holders: map[entry.HolderID]bool{}, take: take, gave: map[source][]uint64{}}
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

// again returns a search for the same wants in the chunks that a source gave, which takes only what that left out.
func (s *search) again(from source, isNew func(Entry) bool, take func(Entry) error) *search {
	again := newSearch(s.Size, s.Wants, take)
	all := again.Left[0]
	again.Left, again.OnlyIndexes, again.isNew = nil, true, isNew
	for _, chunk := range slices.Compact(slices.Sorted(slices.Values(s.gave[from]))) {
		span, last := excerpt.Chunk(chunk).Within(all), len(again.Left)-1
		if last >= 0 && again.Left[last].End == span.First {
			again.Left[last].End = span.End
		} else {
			again.Left = append(again.Left, span)
		}
	}
	return again
}

// walk gives the search its entries, each once and in no order, until it refuses one. The next source goes on wherever one fails or drags.
func (x *indexes) walk(ctx context.Context, s *search) error {
	wasted, failures, tried := map[source]time.Duration{}, map[source]int{}, map[source]bool{}
	x.sources = replicasFirst(x.sources)
	for pause := leastPause; len(x.sources) > 0; {
		from, began, given, parts := x.sources[0], time.Now(), s.given, s.parts
		err := x.ask(ctx, from, s)
		switch {
		case s.refused != nil || len(s.Left) == 0 || ctx.Err() != nil:
			return cmp.Or(s.refused, ctx.Err())
		case errors.Is(err, errMore):
			s.OnlyIndexes = false
			continue
		}
		if x.waiting(); s.given > given {
			pause = leastPause
		}
		wasted[from] += time.Since(began) - time.Duration(s.given-given)*perEntryGiven
		failures[from] += failuresIn(err, from, s.parts > parts)
		if x.sources, tried[from] = x.sources[1:], true; failures[from] < mostFailures && wasted[from] < answerWithin+time.Duration(s.Size)*perEntryOfLog {
			x.sources = append(x.sources, from)
		} else {
			x.failures = errors.Join(x.failures, fmt.Errorf("%s: %w", from.url, err))
		}
		if len(x.sources) == 0 || !tried[x.sources[0]] {
			continue
		}
		wait := pause/2 + rand.N(pause)
		if !sleep.For(ctx, wait) {
			return ctx.Err()
		}
		for _, waited := range x.sources {
			wasted[waited] += wait
		}
		pause, tried = min(2*pause, mostPause), map[source]bool{}
	}
	return errors.Join(fmt.Errorf("no replica or mirror gave the history of %s", s.Wants[0].Subject), x.failures)
}

// failuresIn returns how many of mostFailures the end of a reply counts as.
func failuresIn(err error, from source, gaveParts bool) int {
	switch status := fetch.StatusOf(err); {
	case errors.Is(err, errSlow), status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return 0
	case errors.Is(err, io.EOF) && gaveParts: // It gave the place to another reader.
		return 0
	case errors.Is(err, errOld) && from.isMirror: // One URL may stand for several replicas.
		return mostFailures
	}
	return 1
}

// ask takes one reply, for as long as that keeps pace.
func (x *indexes) ask(ctx context.Context, from source, s *search) (err error) {
	ctx, arrived, cancel := fetch.WhileArriving(silence)(ctx)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }()
	due := time.Now().Add(turnSlack)
	late := time.AfterFunc(turnSlack, func() { stop(errSlow) })
	defer late.Stop()

	target := fmt.Sprintf("%s%s?min=%s&%s=%s", from.url, api.PathExcerpt, x.least, excerpt.RootParameter, entry.Hash(x.tree.Root))
	if s.OnlyIndexes {
		target += "&" + excerpt.IndexesParameter
	}
	body, err := fetch.Post(ctx, x.http, target, bytes.NewReader(s.Bytes()))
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
		s.noteChunk(from, part.First/segment.ChunkSize)
		earned := time.Duration(len(part.Entries))*perEntryGiven + time.Duration(part.End-part.First)*perEntryOfLog
		due = time.Now().Add(min(time.Until(due)+earned, turnSlack))
		late.Reset(time.Until(due))
	}
}

func (s *search) noteChunk(from source, chunk uint64) {
	if chunks := s.gave[from]; len(chunks) == 0 || chunks[len(chunks)-1] != chunk {
		s.gave[from] = append(chunks, chunk)
	}
}

func (s *search) takePart(part excerpt.Part) error {
	for _, e := range part.Entries {
		switch {
		case part.OnlyIndexes && !s.OnlyIndexes:
			return errors.New("it gave indexes where entries were asked for")
		case part.OnlyIndexes && s.isNew(Entry{Index: e.Index}):
			return errMore
		case !part.OnlyIndexes && !s.isWanted(e.Bytes):
			return fmt.Errorf("what it gave as entry %d is not in that history", e.Index)
		}
	}
	if !s.Left.Remove(part.Span) {
		return fmt.Errorf("it gave entries %d to %d, which were not asked for", part.First, part.End-1)
	}
	if s.parts++; part.OnlyIndexes {
		return nil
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
