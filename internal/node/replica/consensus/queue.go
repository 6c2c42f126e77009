package consensus

import (
	"context"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A queue carries the library's local work in order. It never blocks the
// sender, which holds the Raft lock; the library bounds what is outstanding.
type queue struct {
	mu    sync.Mutex
	items []*pb.Message
	wake  chan struct{}
}

func newQueue() *queue { return &queue{wake: make(chan struct{}, 1)} }

func (q *queue) put(m *pb.Message) {
	q.mu.Lock()
	q.items = append(q.items, m)
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// drain handles items until ctx ends or handle fails.
func (q *queue) drain(ctx context.Context, handle func(*pb.Message) error) error {
	return q.drainBatches(ctx, func(items []*pb.Message) error {
		for _, m := range items {
			if err := handle(m); err != nil {
				return err
			}
		}
		return nil
	})
}

// drainBatches is drain for a handler that takes all the waiting items at once.
func (q *queue) drainBatches(ctx context.Context, handle func([]*pb.Message) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-q.wake:
		}
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		if err := handle(items); err != nil {
			return err
		}
	}
}
