package archive

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// FetchAbsent is Check for all the segments that the archive lacks, on all cores.
func (a *Archive) FetchAbsent(ctx context.Context) (err error) {
	absent := a.Log.Absent()
	slices.Reverse(absent) // erasures come after the documents that they name
	for some := range slices.Chunk(absent, runtime.GOMAXPROCS(0)) {
		for _, c := range a.checkTogether(ctx, some, nil) {
			err = errors.Join(err, c.err)
		}
	}
	return err
}

// Check checks the entries and documents in the range of segment n, and
// fetches those that are absent or damaged. It returns the documents that it still lacks, but for
// any that the log excuses and no copy has, and an error if no copy has an entry.
func (a *Archive) Check(ctx context.Context, n uint64) (missing []document.Key, err error) {
	return a.CheckShowing(ctx, n, nil)
}

// CheckShowing is Check, and shows visit the true entries, a few at a time.
func (a *Archive) CheckShowing(ctx context.Context, n uint64, visit func(first uint64, entries [][]byte)) (missing []document.Key, err error) {
	c := a.checkTogether(ctx, []uint64{n}, visit)[0]
	return c.missing, c.err
}

// A segmentCheck is what is known of one segment.
type segmentCheck struct {
	n               uint64
	absent          bool
	needed, missing []document.Key
	err             error
}

// checkTogether is Check for several segments at once. It fetches no document
// until it has carried out the erasures in them all.
func (a *Archive) checkTogether(ctx context.Context, segments []uint64, visit func(uint64, [][]byte)) []*segmentCheck {
	var checks []*segmentCheck
	var wg sync.WaitGroup
	for _, n := range segments {
		c := &segmentCheck{n: n, absent: a.Log.Lacks(n) && (n+1)*segment.Size <= a.Log.Size()}
		checks = append(checks, c)
		wg.Go(func() { a.checkEntries(ctx, c, visit) })
	}
	wg.Wait()
	// Even if it fails, it has withheld what must not be fetched. keepErasing reports it, and tries again.
	_ = a.SettleErasures()
	for _, c := range checks {
		wg.Go(func() {
			err := errors.Join(ctx.Err(), a.Documents.Tidy(c.n))
			if err == nil {
				c.missing, err = a.fetchDocuments(ctx, c.n, c.needed)
			}
			c.err = errors.Join(c.err, err)
			a.fetched.note(c.n, c.absent && c.err == nil && len(c.missing) == 0)
		})
	}
	wg.Wait()
	return checks
}

func (a *Archive) checkEntries(ctx context.Context, c *segmentCheck, visit func(uint64, [][]byte)) {
	var pass *erasure.Pass
	if a.erasures != nil {
		pass = a.erasures.Begin(c.n)
	}
	c.err = a.Log.Check(ctx, c.n, func(first uint64, entries [][]byte) {
		for i, e := range entries {
			if !a.opts.WithoutDocuments {
				c.needed = document.Needed(c.needed, first+uint64(i), e)
			}
		}
		if pass != nil {
			pass.Observe(first, entries)
		}
		if visit != nil {
			visit(first, entries)
		}
	})
	if c.err == nil && pass != nil {
		c.err = pass.Finish()
	}
}

func (a *Archive) fetchDocuments(ctx context.Context, n uint64, needed []document.Key) (missing []document.Key, err error) {
	needed = document.Sorted(needed)
	found, err := a.heldDocuments(needed, func(document.Key, []byte) {})
	if err != nil || !slices.Contains(found, false) {
		return nil, err
	}
	heardOut, awaited := false, 0
	err = a.Documents.Fill(n, func(add func(document.Key, []byte)) { heardOut = a.findDocuments(ctx, needed, found, add) })
	for i, k := range needed {
		switch {
		case found[i]:
		case !a.excused(k):
			missing = append(missing, k)
		case !heardOut:
			missing = append(missing, k)
			awaited++
		}
	}
	if awaited > 0 && ctx.Err() == nil && a.filling.from() != notFilling {
		a.opts.Logger.Warn("copies that did not answer may have documents that a recovery would need: if those are dropped mirrors and gone for good, delete the file",
			"file", a.filling.path, "documents", awaited)
	}
	return missing, err
}

// arrivals has the time at which each full segment came whole from other copies, and was proven on its way.
type arrivals struct {
	mu    sync.Mutex
	times map[uint64]time.Time
}

// note records a check of segment n.
func (r *arrivals) note(n uint64, cameWhole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.times, n)
	if cameWhole {
		r.times[n] = time.Now()
	}
}

// isRecent reports whether segment n came within the last hour. A node that is filling up is often told to check everything again.
func (r *arrivals) isRecent(n uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.times[n]) < time.Hour
}
