package recheck

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
)

// A thief who keeps writing changes the effect with every turn, so each telling doubles the pause before the next.
const firstPause, longestPause = 30 * time.Second, 8 * time.Minute

// A preview decides when a waiting trustee is told what the recovery would do.
type preview struct {
	// ruling and told are of the last telling.
	ruling entry.Hash
	told   string
	// findings are what was last worked out.
	findings *findings.Findings
	// size is that of the last head whose effect was worked out.
	size  uint64
	pause time.Duration
	next  time.Time

	working sync.WaitGroup
}

// isDue reports whether the effect is worth working out again, though the ruling is the same.
func (p *preview) isDue(size uint64) bool {
	return p.told != "" && size != p.size && !time.Now().Before(p.next)
}

// isNews notes the effect of a ruling at a head, and reports whether the trustee has yet to be told of it.
func (p *preview) isNews(ruling entry.Hash, size uint64, effect string) bool {
	isNews := effect != p.told || ruling != p.ruling
	if isNews && p.told != "" && ruling == p.ruling {
		p.pause = min(2*p.pause, longestPause)
	} else {
		p.pause = firstPause
	}
	p.ruling, p.told, p.size, p.next = ruling, effect, size, time.Now().Add(p.pause)
	return isNews
}

// workOut returns what describe does, unless waiting ends first: the record has then come, and writes are stopped.
func (p *preview) workOut(waiting context.Context, describe func() string) (effect string, done bool) {
	if waiting.Err() != nil {
		return "", false
	}
	described := make(chan string, 1)
	p.working.Go(func() { described <- describe() })
	select {
	case effect = <-described:
		return effect, true
	case <-waiting.Done():
		return "", false
	}
}

// tellEffect says what a recovery would do at r's head, if that is news.
func (s *Standby) tellEffect(waiting context.Context, r *audit.Result) {
	if s.Describe == nil {
		return
	}
	head, size := s.head, r.Findings.Head.Size
	var account *findings.Findings
	effect, done := s.preview.workOut(waiting, func() string {
		account = r.Account(waiting, head)
		return s.Describe(account)
	})
	if !done {
		return
	}
	s.preview.findings = account
	if s.preview.isNews(s.Auditor.Draft.Digest(), size, effect) && s.Listen == nil {
		s.Auditor.Log.Printf("a recovery of the first %d entries would do this, and later entries can add to it:\n%s", size, effect)
	}
}
