package cosigners

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/sig"
)

// A recovery makes a dozen polls while writes are stopped, and a cosigner that has lost its power would cost each its grace.
// No outcome rests on a grace, since whoever can delay a node can delay it for longer. See journal/waste.md.

// silentFor is how long a cosigner gets no grace, after one has run out, unless it replies to anything.
const silentFor = time.Minute

// silence is what the polls of one command remember. A nil one remembers nothing.
type silence struct {
	mu     sync.Mutex
	missed map[sig.PublicKey]missedGrace
}

type missedGrace struct {
	grace time.Duration
	at    time.Time
}

type silenceKey struct{}

// RememberSilent returns a context whose polls give no grace to a cosigner that has just let as long a one run out.
// It is asked all the same, and a poll that lacks its quorum, or wants every answer, still waits for it.
func RememberSilent(ctx context.Context) context.Context {
	return context.WithValue(ctx, silenceKey{}, &silence{missed: map[sig.PublicKey]missedGrace{}})
}

func silenceOf(ctx context.Context) *silence {
	s, _ := ctx.Value(silenceKey{}).(*silence)
	return s
}

func (s *silence) noteMissed(key sig.PublicKey, grace time.Duration) {
	if s == nil || s.hasMissed(key, grace) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missed[key] = missedGrace{grace, time.Now()}
}

func (s *silence) noteReply(key sig.PublicKey) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.missed, key)
}

func (s *silence) hasMissed(key sig.PublicKey, grace time.Duration) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last, ok := s.missed[key]
	return ok && last.grace >= grace && time.Since(last.at) < silentFor
}
