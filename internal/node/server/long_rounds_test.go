package server

import (
	"slices"
	"testing"
	"testing/synctest"
)

// A stalledLog has entries of 1 KiB, and waits before it gives those from some index on.
type stalledLog struct {
	Reader
	from    int64
	resumed chan struct{}
}

func (l stalledLog) Entries(first int64, n int) ([][]byte, error) {
	if first >= l.from {
		<-l.resumed
	}
	return slices.Repeat([][]byte{make([]byte, 1024)}, n), nil
}

func TestOnlyOneLongReplyOfRoundsIsReadAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const short, long = usualRounds / 1024, 2 * usualRounds / 1024
		log := stalledLog{from: long, resumed: make(chan struct{})}
		s := &Server{backend: log}
		gives := func(size uint64) bool {
			reply, _ := s.readRounds(Tip{Size: size}, 0)
			return uint64(len(reply)) > size*1024
		}
		go gives(long + 1)
		synctest.Wait()
		if gives(long) || !gives(short) {
			t.Errorf("beside a long read, it gives a long reply: %v, and a short one: %v", gives(long), gives(short))
		}
		close(log.resumed)
		if synctest.Wait(); !gives(long) {
			t.Error("it gives no long reply afterwards")
		}
	})
}
