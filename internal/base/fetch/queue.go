package fetch

import (
	"context"
	"slices"
	"time"
)

const (
	// leastDownloads may always be under way, so that a source which stalls does not idle the link.
	leastDownloads = 3
	// More are begun while all together are less than the link carries in queueTime. That is ten of the
	// longest round trips, which fills any link. Yet on a narrow one they end in order, and a crash loses little.
	queueTime = 3 * time.Second
)

// A queue is the downloads of one link, under its lock.
type queue struct {
	waiting      []*ticket // the most urgent first
	count, bytes int       // of those under way
}

type ticket struct {
	rank     uint64
	bytes    int
	admitted chan struct{}
}

// Queue waits until r's link has room for a download of so many bytes, and no download of a lower rank
// is waiting. Unless ctx ends first, the caller must call done after the download.
func (r *Route) Queue(ctx context.Context, rank uint64, bytes int) (done func(), err error) {
	l, t := r.link, &ticket{rank, bytes, make(chan struct{})}
	l.admit(func(q *queue) {
		at := slices.IndexFunc(q.waiting, func(other *ticket) bool { return other.rank > rank })
		if at < 0 {
			at = len(q.waiting)
		}
		q.waiting = slices.Insert(q.waiting, at, t)
	})
	done = func() {
		l.admit(func(q *queue) {
			if at := slices.Index(q.waiting, t); at >= 0 {
				q.waiting = slices.Delete(q.waiting, at, at+1)
			} else {
				q.count, q.bytes = q.count-1, q.bytes-bytes
			}
		})
	}
	select {
	case <-t.admitted:
		return done, nil
	case <-ctx.Done():
		done()
		return nil, ctx.Err()
	}
}

// admit changes the queue, and then lets in as many as have room.
func (l *Link) admit(change func(*queue)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	change(q)
	room := int(l.best.at(time.Now(), bestMemory) * queueTime.Seconds())
	for len(q.waiting) > 0 && (q.count < leastDownloads || q.bytes < room) {
		next := q.waiting[0]
		q.waiting, q.count, q.bytes = q.waiting[1:], q.count+1, q.bytes+next.bytes
		close(next.admitted)
	}
}
