package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/codec"
)

// The coordinator does not lead shards through the log call by call, since each would then
// advance at the pace of round trips on a loaded network. It tells every worker where all
// the spans are, and shards fetch what they need. The news is also the heartbeat.

const (
	// News goes out every newsEvery while there is some, and otherwise every beatEvery.
	newsEvery = 20 * time.Millisecond
	beatEvery = 200 * time.Millisecond
)

// News is all that shards need to know of a replay's progress, so any may be lost or repeated.
type news struct {
	// Number rises with each change, since one that was given up may yet arrive.
	Number uint64
	// Holders has, for each span, one more than the number of a worker that has its batches, or 0.
	Holders []byte
	// Followed counts the spans whose effects are known.
	Followed int
}

func (n *news) append(b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, n.Number), uint64(n.Followed)), n.Holders...)
}

func readNews(b []byte) news {
	r := codec.NewReader(b)
	return news{Number: r.Uint(), Followed: int(r.Uint()), Holders: r.Rest()}
}

// An edition is some news as every worker is sent it. The reply has a byte for each
// worker from which that one has tried in vain to fetch.
type edition struct {
	news
	// nodes are the sessions that its numbers stand for.
	nodes []*node
	// outdated is closed when there is a later one.
	outdated chan struct{}
}

// publishNews makes another edition, if there is anything new. Its caller holds mu.
func (c *coordinator) publishNews() {
	latest := news{Holders: make([]byte, len(c.spans)), Followed: int(c.followed.Load())}
	for i, s := range c.spans {
		if first := slices.IndexFunc(s.holders, (*node).usable); first >= 0 {
			latest.Holders[i] = byte(s.holders[first].number + 1)
		}
	}
	old := c.edition.Load()
	if latest.Followed == old.Followed && slices.Equal(latest.Holders, old.Holders) && slices.Equal(c.nodes, old.nodes) {
		return
	}
	latest.Number = old.Number + 1
	c.edition.Store(&edition{news: latest, nodes: slices.Clone(c.nodes), outdated: make(chan struct{})})
	close(old.outdated)
}

// inform keeps n up to date, and returns why it stopped.
func (c *coordinator) inform(n *node) error {
	for answered := time.Now(); ; {
		latest := c.edition.Load()
		// Each try is as patient as the silence is long, so a slow link gets its answer in the end.
		ctx, cancel := context.WithTimeout(n.ctx, max(stallTime, time.Since(answered)))
		unreached, err := n.call(ctx, c.path+"news", latest.append(nil))
		stalled := errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
		switch {
		case err == nil:
			answered = time.Now()
			c.hear(n, unreached, latest.nodes)
		case !stalled:
			return err
		case c.silence(n) > deadTime:
			return fmt.Errorf("%w, and was silent for %v", errQuiet, deadTime)
		default:
			continue
		}
		select {
		case <-latest.outdated:
		case <-time.After(beatEvery):
		case <-n.ctx.Done():
			return context.Cause(n.ctx)
		}
	}
}

// silence is how long ago n last answered or sent a result.
func (c *coordinator) silence(n *node) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(n.heard)
}

func (c *coordinator) hear(n *node, unreached []byte, nodes []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.heard = time.Now()
	for _, number := range unreached {
		if other := nodes[number]; other != nil && n.usable() {
			c.noteCut(n, other)
		}
	}
}

// A board is where a worker keeps the latest news.
type board struct {
	mu     sync.Mutex
	latest news
	// moved has, for each span, a context that ends when its holder is another.
	moved []stint
	// followed has, for each span, a channel that is closed once its effects are known.
	followed []chan struct{}
	// unreached are the workers to report in the next reply.
	unreached []byte
}

// A stint is the time for which the news names one holder of a span, or none.
type stint struct {
	context.Context
	end func()
}

func newStint() stint {
	ctx, end := context.WithCancel(context.Background())
	return stint{ctx, end}
}

func newBoard(spans int) *board {
	b := &board{latest: news{Holders: make([]byte, spans)}}
	for range spans {
		b.moved, b.followed = append(b.moved, newStint()), append(b.followed, make(chan struct{}))
	}
	return b
}

// post takes in some news, and returns the workers to report.
func (b *board) post(fresh news) (unreached []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if fresh.Number < b.latest.Number {
		return nil
	}
	for span, holder := range fresh.Holders {
		if holder != b.latest.Holders[span] {
			b.moved[span].end()
			b.moved[span] = newStint()
		}
	}
	for _, followed := range b.followed[b.latest.Followed:fresh.Followed] {
		close(followed)
	}
	b.latest = fresh
	unreached, b.unreached = b.unreached, nil
	return unreached
}

// holderOf returns the worker that has a span, or -1, and a context that ends when that changes.
func (b *board) holderOf(span int) (int, context.Context) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int(b.latest.Holders[span]) - 1, b.moved[span]
}

// noteUnreached has a worker reported.
func (b *board) noteUnreached(worker int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.unreached, byte(worker)) {
		b.unreached = append(b.unreached, byte(worker))
	}
}

// takeNews waits for no work, so that a busy worker answers at once.
func (s *session) takeNews(w http.ResponseWriter, r *http.Request) error {
	b, err := readBody(r.Body, r.ContentLength, nil)
	if err != nil {
		return err
	}
	fresh := readNews(b)
	if len(fresh.Holders) != s.Spans {
		return &statusError{http.StatusBadRequest, fmt.Sprintf("the news is of %d spans, and the replay has %d", len(fresh.Holders), s.Spans)}
	}
	s.orphan.Reset(orphanTime)
	return reply(w, s.board.post(fresh))
}
