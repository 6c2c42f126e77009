package logindex

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A largeLog is one block that passes any limit. Reads without one are counted, and wait for finish.
type largeLog struct {
	Log
	held   atomic.Int32
	finish chan struct{}
}

func (*largeLog) Holes() merkle.Holes { return nil }

func (l *largeLog) Read(_ uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	if buf.Limit > 0 && buf.Strict {
		return nil, segment.ErrLimit
	}
	l.held.Add(1)
	<-l.finish
	return slices.Repeat([][]byte{edit(0)}, count), nil
}

func TestFewSearchesHoldALargeBlockAtOnce(t *testing.T) {
	const searches = 40
	subject, err := history.ParseSubject("0.0.0.0")
	logtest.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		log := &largeLog{finish: make(chan struct{})}
		x := New(t.TempDir(), log)
		for range searches {
			go func() {
				page, _, err := x.find(nil, checkpoint.Number{Epoch: 1, Size: segment.BlockSize}, Request{subject, history.Newest, 3})
				if err != nil || len(page.Entries) != 3 {
					t.Errorf("got %+v, %v", page, err)
				}
			}()
		}
		if synctest.Wait(); log.held.Load() > 2 {
			t.Errorf("%d searches hold the block", log.held.Load())
		}
		close(log.finish)
		if synctest.Wait(); log.held.Load() != searches {
			t.Errorf("only %d searches read the block", log.held.Load())
		}
	})
}
