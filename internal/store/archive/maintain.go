package archive

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	checkEvery = 24 * time.Hour
	firstRetry = 2 * time.Second
	// lastRetry lets a node be whole within a minute of a copy's return.
	lastRetry = 30 * time.Second
	// restFactor keeps checking to a quarter of one core, so that it does not slow serving.
	restFactor  = 3
	longestRest = 5 * time.Second
	// A node with a largeLog rests first. Its first seconds decide when writes resume,
	// and fetching gigabytes would take their cores and their disk.
	largeLog  = 4 * segment.Size
	firstRest = 3 * time.Second
)

// Incomplete returns how many segments Maintain has found lacking, and could not repair.
func (a *Archive) Incomplete() uint64 { return a.incomplete.Load() }

// Maintain fetches what the archive lacks, checks all of it at the start and
// daily, and repairs it from other copies. Then it mends its hints. Meanwhile it carries
// out erasures as they are saved. It returns when ctx ends.
func (a *Archive) Maintain(ctx context.Context) {
	var erasing sync.WaitGroup
	defer erasing.Wait()
	a.Recheck()
	erasing.Go(func() { a.keepErasing(ctx) })
	m := &maintenance{Archive: a, due: map[uint64]bool{}, failed: map[uint64]bool{}, hints: map[uint64]bool{}, pauses: retry.Doubling(firstRetry, lastRetry)}
	daily := time.NewTicker(checkEvery)
	defer daily.Stop()
	var rested <-chan time.Time
	if a.Log.Size() > largeLog {
		rested = time.After(firstRest)
	}
	for {
		if rested == nil && len(m.due)+len(m.hints) > 0 {
			rested = time.After(0)
		}
		select {
		case <-ctx.Done():
			return
		case <-daily.C:
			if err := a.mendRecords(); err != nil {
				a.opts.Logger.Warn("an epoch record is damaged, and cannot be stored again", "dir", a.Dir, "error", err)
			}
			// A sound page in the cache would hide a rotten one on the disk, until a restart needed it.
			durable.DropCachedIn(LogDir(a.Dir))
			durable.DropCachedIn(DocumentDir(a.Dir))
			m.startOver() // Nothing is known to be amiss, so the archive stays complete.
		case <-a.progress.wake:
			all, some := a.progress.take()
			maps.Copy(m.due, some)
			if all {
				m.startOver()
			}
		case n := <-a.Log.Damaged():
			if !m.failed[n] {
				a.progress.recheckSegment(n)
			}
		case <-m.retry:
			maps.Copy(m.due, m.failed)
			m.retry = nil
		case <-rested:
			rested = nil
			if len(m.due) > 0 {
				rested = time.After(m.checkNext(ctx))
			} else if len(m.hints) > 0 {
				rested = time.After(m.mendNext(ctx))
			}
		}
	}
}

// A maintenance is what Maintain has left to do.
type maintenance struct {
	*Archive
	due    map[uint64]bool // segments to check
	failed map[uint64]bool // segments that their last check left incomplete
	hints  map[uint64]bool // segments whose hints are to be checked
	retry  <-chan time.Time
	pauses *retry.Pauses
}

func (m *maintenance) startOver() {
	for n := uint64(0); n*segment.Size < m.Log.Size(); n++ {
		m.hints[n] = true
		// The last is always checked, so that the archive is found complete.
		if !m.fetched.isRecent(n) || m.Log.Lacks(n) || (n+1)*segment.Size >= m.Log.Size() {
			m.due[n] = true
		}
	}
}

// checkNext checks the newest segment that is due: erasures come after the
// documents that they name. It returns how long to rest.
//
// The registry is a copy short until this one is whole, so absent segments are
// fetched without rest, several at once. Most cores are still left for serving.
func (m *maintenance) checkNext(ctx context.Context) time.Duration {
	due := slices.Sorted(maps.Keys(m.due))
	slices.Reverse(due)
	absent := 0
	for absent < min(len(due), (runtime.GOMAXPROCS(0)+2)/3) && m.Log.Lacks(due[absent]) {
		absent++
	}
	start := time.Now()
	checks := m.checkTogether(ctx, due[:max(1, absent)], nil)
	if ctx.Err() != nil {
		return 0 // the check was cut short, and proves nothing
	}
	for _, c := range checks {
		m.note(c.n, c.missing, c.err)
	}
	if absent > 0 && checks[0].err == nil {
		return 0
	}
	return restAfter(start)
}

func restAfter(start time.Time) time.Duration { return min(restFactor*time.Since(start), longestRest) }

// mendNext mends the hints of one segment, and returns how long to rest.
func (m *maintenance) mendNext(ctx context.Context) time.Duration {
	n := slices.Max(slices.Collect(maps.Keys(m.hints)))
	start := time.Now()
	delete(m.hints, n)
	if m.failed[n] {
		return 0
	}
	if err := m.Log.MendHints(ctx, n); err != nil && ctx.Err() == nil {
		m.opts.Logger.Warn("storing hints failed, so audits of this copy will be slower", "dir", m.Dir, "segment", n, "error", err)
	}
	return restAfter(start)
}

// note records the outcome of checking segment n.
func (m *maintenance) note(n uint64, missing []document.Key, err error) {
	delete(m.due, n)
	delete(m.failed, n)
	m.hints[n] = true
	if err != nil || len(missing) > 0 {
		m.opts.Logger.Warn("the archive is incomplete; fetching will be retried",
			"dir", m.Dir, "segment", n, "missing_documents", len(missing), "error", err)
		m.failed[n] = true
		if m.retry == nil {
			m.retry = time.After(m.pauses.Next())
		}
	}
	m.incomplete.Store(uint64(len(m.failed)))
	if len(m.failed) > 0 {
		m.progress.setChecked(false)
		return
	}
	m.pauses.Reset()
	if len(m.due) == 0 {
		m.progress.setChecked(true)
		m.reviewProgress()
	}
}
