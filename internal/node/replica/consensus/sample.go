package consensus

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

// A follower whose leader is slow to send an entry samples its links to the other followers.
// If those are as slow, another leader would only have to send the entry again.

const (
	samplePath = "/raft/sample"
	sampleTime = 500 * time.Millisecond
	// clearlyQuicker allows for the leader's link being shared among its followers.
	clearlyQuicker = 8
	// A smaller sample could wait whole in a buffer, and seem to take no time.
	leastSample = 128 << 10
	mostSample  = 64 << 20
)

// othersOutrun reports whether this node and the followers that send it bytes
// clearly quicker than the leader's rate, in bytes a second, are a majority.
func (s *session) othersOutrun(ctx context.Context, leader uint64, rate float64) bool {
	size := max(leastSample, int64(clearlyQuicker*rate*sampleTime.Seconds()))
	if size > mostSample {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.Group.Patience(silence))
	defer cancel()
	isQuick := func(ctx context.Context, id uint64) (bool, error) {
		return id != leader && s.sample(ctx, id, size) == nil, nil
	}
	quick := 1
	for answer := range fetch.AtOnce(ctx, s.Group.Others(), isQuick) {
		if answer.Value {
			quick++
		}
		if quick >= majority(s.Group.Size()) {
			return true
		}
	}
	return false
}

// sample fails unless replica id sends size bytes within sampleTime of the first.
// It has a connection of its own, so that no call waits behind what is left unread.
func (s *session) sample(ctx context.Context, id uint64, size int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := s.open(ctx, s.Group.Client(id), samplePath)
	if err != nil {
		return err
	}
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // closing it would read it to the end
	if err != nil {
		return err
	}
	defer time.AfterFunc(sampleTime, cancel).Stop()
	_, err = io.CopyN(io.Discard, reply.Body, size) // a refusal is too short
	return err
}

// serveSample sends zeros until the caller hangs up.
func (*session) serveSample(w http.ResponseWriter, _ *http.Request, _, _ uint64) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(silence)) // without it, the size still ends the call
	zeros := make([]byte, 16<<10)
	for range mostSample / len(zeros) {
		if _, err := w.Write(zeros); err != nil {
			return
		}
	}
}
