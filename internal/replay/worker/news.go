package worker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/sleep"
)

// The coordinator does not lead shards through the log call by call, since each would then
// advance at the pace of round trips on a loaded network. It tells every worker where all
// the spans are, and shards fetch what they need. The news is also the heartbeat.

const (
	// News goes out every newsEvery while there is some, and otherwise every beatEvery.
	newsEvery = 15 * time.Millisecond
	beatEvery = 200 * time.Millisecond
)

// News is all that shards need to know of a replay's progress, so any may be lost or repeated.
type news struct {
	// Number rises with each, since one that was given up may yet arrive.
	Number uint64
	// Holders has, for each span, one more than the number of a worker that has its batches, or 0.
	Holders []byte
	// Followed counts the spans whose effects are known.
	Followed int
}

// A newsReply is a worker's answer.
type newsReply struct {
	// Unreached are the workers from which it has tried in vain to fetch.
	Unreached []int
}

// newsFor returns the news for n, and the sessions that its numbers stand for.
func (c *coordinator) newsFor(n *node) (news, []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest := news{Holders: make([]byte, len(c.spans)), Followed: int(c.followed.Load())}
	for i, s := range c.spans {
		if slices.Contains(s.holders, n) {
			latest.Holders[i] = byte(n.number + 1)
		} else if first := slices.IndexFunc(s.holders, (*node).usable); first >= 0 {
			latest.Holders[i] = byte(s.holders[first].number + 1)
		}
	}
	return latest, slices.Clone(c.nodes)
}

// inform keeps n up to date, and returns why it stopped.
func (c *coordinator) inform(n *node) error {
	var told news
	answered := time.Now()
	for number := uint64(1); sleep.For(n.ctx, newsEvery); number++ {
		latest, nodes := c.newsFor(n)
		if latest.Followed == told.Followed && slices.Equal(latest.Holders, told.Holders) && time.Since(answered) < beatEvery {
			continue
		}
		latest.Number = number
		// Each try is as patient as the silence is long, so a slow link gets its answer in the end.
		ctx, cancel := context.WithTimeout(n.ctx, max(stallTime, time.Since(answered)))
		var reply newsReply
		err := n.ask(ctx, c.path+"news", latest, &reply)
		stalled := ctx.Err() != nil
		cancel()
		switch {
		case err == nil:
			told, answered = latest, time.Now()
			c.hear(n, reply, nodes)
		case !stalled:
			return err
		case time.Since(answered) > deadTime:
			return fmt.Errorf("it was silent for %v", deadTime)
		}
	}
	return context.Cause(n.ctx)
}

func (c *coordinator) hear(n *node, reply newsReply, nodes []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.heard = time.Now()
	for _, number := range reply.Unreached {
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
	unreached []int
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

// post takes in some news.
func (b *board) post(fresh news) (reply newsReply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if fresh.Number <= b.latest.Number {
		return reply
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
	reply.Unreached, b.unreached = b.unreached, nil
	return reply
}

// holderOf returns the worker that has a span, or -1, and a context that ends when that changes.
func (b *board) holderOf(span int) (int, context.Context) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int(b.latest.Holders[span]) - 1, b.moved[span]
}

// noteFailure has a worker reported, if some call to it has been failing for long.
func (b *board) noteFailure(worker int, since time.Time) {
	const patience = 4 * time.Second
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(since) >= patience && !slices.Contains(b.unreached, worker) {
		b.unreached = append(b.unreached, worker)
	}
}

// takeNews waits for no work, so that a busy worker answers at once.
func (s *session) takeNews(w http.ResponseWriter, r *http.Request) error {
	var fresh news
	if err := decode(r.Body, &fresh); err != nil {
		return err
	}
	if len(fresh.Holders) != s.Spans {
		return &statusError{http.StatusBadRequest, fmt.Sprintf("the news is of %d spans, and the replay has %d", len(fresh.Holders), s.Spans)}
	}
	s.orphan.Reset(orphanTime)
	return reply(w, encode(s.board.post(fresh)))
}
