package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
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

// copyLimit doubles for longer, so that a large log gets across a thin link in the end.
func (v vainWaits) copyLimit(period time.Duration) time.Duration {
	return patienceTicks * period << min(v, 8)
}

// after adds a session that ended with err.
func (v vainWaits) after(err error) vainWaits {
	if !errors.Is(err, errNoHolder) {
		return 0
	}
	return v + 1
}

// serveLog touches no disk, since the holder's may be what has hung.
func (s *session) serveLog(w http.ResponseWriter, _ *http.Request, _, _ uint64) {
	s.mu.Lock()
	whole := s.whole
	s.mu.Unlock()
	_, _ = w.Write(whole.encode(s.Cluster, whole.last().Term)) // the caller sees a short log
}

// copyLongestLog replaces this node's log with one that reaches the survey's floor,
// if a holder gives it. It runs before the library starts.
func (s *session) copyLongestLog(term uint64, floor position) error {
	if !s.log.last().behind(floor) {
		return nil
	}
	for _, id := range s.holders {
		whole, err := s.fetchLog(id)
		if err == nil && (whole.last().behind(floor) || whole.last().Term > term) {
			err = errors.New("it is not the log that the survey found")
		}
		if err != nil {
			s.Logger.Warn("cannot copy the longest log", "from", id, "cause", err)
			continue
		}
		if err := s.store.load(whole); err != nil {
			return err
		}
		s.mu.Lock()
		s.whole, s.log = whole, s.store.outline()
		s.mu.Unlock()
		s.Logger.Warn("copied the longest log, since its holder has not come forward", "from", id)
		return nil
	}
	return nil
}

func (s *session) fetchLog(id uint64) (wholeLog, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.vain.copyLimit(s.period()))
	defer cancel()
	reply, err := s.Group.Client(id).Open(ctx, logPath, s.greeting())
	if err != nil {
		return wholeLog{}, err
	}
	defer reply.Close()
	data, err := io.ReadAll(io.LimitReader(reply, 2*maxRecord))
	if err != nil {
		return wholeLog{}, fmt.Errorf("after %d bytes: %w", len(data), err)
	}
	return decodeLog(data, s.Cluster)
}
