package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// The holder of the longest log may answer surveys and never be able to lead. The others
// cannot go on without that log, since it may have the only copy of a pause or a replacement.
// So they copy it. Each start allows for a disk with any earlier log on it, and this is no worse.

const logPath = "/raft/log"

var errNoHolder = errors.New("no replica with a long enough log has come forward")

// vainWaits counts the latest sessions in a row that ended in errNoHolder.
type vainWaits int

// patience doubles with each, so that an election on slow disks gets the time that it needs.
func (v vainWaits) patience(period time.Duration) time.Duration {
	return patienceTicks * period << min(v, 3)
}

// after adds a session that ended with err.
func (v vainWaits) after(err error) vainWaits {
	if !errors.Is(err, errNoHolder) {
		return 0
	}
	return v + 1
}

// serveLog leaves out what the caller has. It touches no disk, since the holder's may be what has hung.
func (s *session) serveLog(w http.ResponseWriter, r *http.Request, _, _ uint64) {
	theirs, err := parseSpans(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	whole := s.whole
	s.mu.Unlock()
	whole = wholeLog{blankSnapshot(s.Blanker, whole.snapshot), blankEntries(s.Blanker, whole.entries)}
	_, _ = w.Write(whole.beyond(theirs).encode(s.Cluster, whole.last().Term)) // the caller sees a short log
}

// copyLongestLog replaces this node's log with one that reaches the survey's floor,
// if a holder gives it. It runs before the library starts.
func (s *session) copyLongestLog(term uint64, floor position) error {
	if !s.log.last().behind(floor) {
		return nil
	}
	copied, ok := s.fetchFromHolders(term, floor)
	if !ok {
		return nil
	}
	if err := s.store.load(copied.whole); err != nil {
		return err
	}
	s.mu.Lock()
	s.whole, s.log = copied.whole, s.store.outline()
	s.mu.Unlock()
	s.Logger.Warn("copied the longest log, since its holder has not come forward", "from", copied.from)
	return nil
}

// A logCopy is what came of asking one holder.
type logCopy struct {
	from  uint64
	whole wholeLog
	err   error
}

// fetchFromHolders returns the first copy to arrive. One that is slow goes on
// while the next holder is asked, since every link may be as thin.
func (s *session) fetchFromHolders(term uint64, floor position) (_ logCopy, ok bool) {
	ctx, cancel := context.WithCancel(s.ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	copies := make(chan logCopy, len(s.holders))
	for unasked, open := s.holders, 0; ; {
		if len(unasked) > 0 {
			id := unasked[0]
			unasked, open = unasked[1:], open+1
			wg.Go(func() {
				whole, err := s.fetchLog(ctx, id)
				if err == nil && (whole.last().behind(floor) || whole.last().Term > term) {
					err = errors.New("it is not the log that the survey found")
				}
				copies <- logCopy{id, whole, err}
			})
		} else if open == 0 || s.anotherHasCopied(floor) {
			return logCopy{}, false
		}
		select {
		case c := <-copies:
			if c.err == nil {
				return c, true
			}
			open--
			s.Logger.Warn("cannot copy the longest log", "from", c.from, "cause", c.err)
		case <-time.After(s.vain.patience(s.period())):
		}
	}
}

// anotherHasCopied reports whether a replica has reached the floor since the survey.
// That replica can lead, and may need the vote that this node cannot give while it copies.
func (s *session) anotherHasCopied(floor position) bool {
	return s.anyReports(func(r report) bool {
		return !r.Last.behind(floor) && !slices.Contains(s.holders, r.from)
	})
}

// fetchLog returns replica id's log. It waits for as long as bytes keep coming.
func (s *session) fetchLog(ctx context.Context, id uint64) (wholeLog, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := s.vain.patience(s.period())
	silent := time.AfterFunc(patience, func() { cancel(fmt.Errorf("it sent nothing for %v", patience)) })
	defer silent.Stop()
	reply, err := s.Group.Client(id).Open(ctx, logPath+"?"+s.whole.spans().query().Encode(), s.greeting())
	if err != nil {
		return wholeLog{}, cmp.Or(context.Cause(ctx), err)
	}
	defer reply.Close()
	data, err := io.ReadAll(io.TeeReader(io.LimitReader(reply, 2*maxRecord), postpone{silent, patience}))
	if err != nil {
		return wholeLog{}, fmt.Errorf("after %d bytes: %w", len(data), cmp.Or(context.Cause(ctx), err))
	}
	rest, err := decodeLog(data, s.Cluster)
	if err != nil {
		return wholeLog{}, err
	}
	return s.whole.join(rest)
}

// postpone restarts a timer at every write.
type postpone struct {
	timer *time.Timer
	by    time.Duration
}

func (p postpone) Write(b []byte) (int, error) {
	p.timer.Reset(p.by)
	return len(b), nil
}
