package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Options describe one run.
type Options struct {
	// Lookups and Updates are rates, per second.
	Lookups, Updates int
	// BulkLookups and BulkUpdates are how many go in one request. Zero means one.
	BulkLookups, BulkUpdates int
	// Senders is the most lookup requests under way at once. Zero means 512.
	Senders int
	// Writers is the same for updates, each of which holds a connection. Zero means 16,000.
	Writers  int
	Duration time.Duration
	// Timeout is how long after its planned time a lookup has failed, and an update is no longer sent.
	// An update that is sent has as long again for its outcome.
	Timeout time.Duration
	// Start, if set, is when to begin, so that several machines can act as one.
	Start time.Time
	Seed  uint64
	// Even makes all records equally busy, which defeats the processor's caches.
	Even bool
	// Except has the numbers that somebody else changes meanwhile, which the run leaves alone.
	Except []number.Range
	// Trustees give the holders the keys that sign updates.
	Trustees []*sig.PrivateKey
	// OnlyPopulated refuses to update a registry with any holder that populate did not invent.
	OnlyPopulated bool
	// Fault, if set, is called FaultAfter the start. A run whose fault fails has measured nothing.
	Fault      func(context.Context) error
	FaultAfter time.Duration
	// Reader, if set, makes the lookups, as when those go to followers.
	Reader *client.Client
	// Followers are the URLs of those whose lag is reported.
	Followers []string
	// Processes are the servers on this machine whose use of it is reported.
	Processes []Process
	Log       *progress.Log
}

const (
	maxRate = 10_000_000
	// maxWriters stays below the descriptors that a process usually has.
	maxWriters = 16_000
	maxCauses  = 30
	// A rare wrong answer may never come again, so the text of each is kept. The bound only saves the memory of a run in which all are wrong.
	maxWrongKept = 100_000
)

func (o *Options) check() error {
	o.BulkLookups = cmp.Or(o.BulkLookups, 1)
	o.BulkUpdates = cmp.Or(o.BulkUpdates, 1)
	o.Senders = cmp.Or(o.Senders, 512)
	switch {
	case min(o.Lookups, o.Updates) < 0 || max(o.Lookups, o.Updates) > maxRate || o.Lookups+o.Updates == 0:
		return fmt.Errorf("the rates of lookups and updates must be 0 to %d a second, and not both 0", maxRate)
	case o.Duration <= 0 || o.Timeout <= 0:
		return errors.New("the duration and the timeout must be above 0")
	case min(o.BulkLookups, o.BulkUpdates) < 1 || o.BulkLookups > api.MaxBulkLookups || o.BulkUpdates > api.MaxBulkChanges:
		return fmt.Errorf("a request holds 1 to %d lookups, or 1 to %d updates", api.MaxBulkLookups, api.MaxBulkChanges)
	case o.Senders < 1 || o.Senders > maxWriters:
		return fmt.Errorf("there must be 1 to %d senders", maxWriters)
	case o.Fault != nil && (o.FaultAfter < 0 || o.FaultAfter >= o.Duration):
		return fmt.Errorf("a fault after %s is outside a run of %s: choose an earlier one", o.FaultAfter, o.Duration)
	case o.Updates > 0 && len(o.Trustees) == 0:
		return errors.New("updates need the trustees' keys, to give the holders theirs: name the keys, or send no updates")
	}
	return nil
}

// A run is the state that the senders share.
type run struct {
	Options
	client  *client.Client
	catalog *catalog
	mix     *mix
	authors *authors

	// savedSize is a log size that includes every update acknowledged so far.
	savedSize atomic.Uint64

	lookups, updates, saves, refusals, lags histogram
	answered, proofBytes, unknown, unsent   atomic.Int64

	seconds []second // since began
	began   time.Time

	mu      sync.Mutex
	wrong   int
	samples []string
	reasons map[string]int
}

// A second is what became of the requests that were planned in it.
type second struct{ slowestLookup, slowestUpdate, failedLookups, unsavedUpdates atomic.Uint64 }

func (r *run) secondOf(planned time.Time) *second {
	return &r.seconds[planned.Sub(r.began)/time.Second]
}

// Run loads the registry behind c. Refusals and wrong answers are in the
// result, and an error means that nothing was measured.
func Run(ctx context.Context, c *client.Client, options Options) (*Result, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	r := &run{Options: options, client: c, reasons: map[string]int{}}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	// Separate clients would not wait for one table of descriptors to grow.
	memory.ExpectFiles(2 * maxWriters)
	runtime.GC() // what reading the registry left behind
	now := time.Now()
	start := cmp.Or(r.Start, now)
	if late := now.Sub(start); late > 0 {
		return nil, fmt.Errorf("the start passed %s ago, while the registry was being read: choose a later one", late.Round(time.Millisecond))
	}
	r.Log.Printf("Sending %d lookups and %d updates a second for %s.", r.Lookups, r.Updates, r.Duration)
	r.began = start
	r.seconds = make([]second, r.Duration/time.Second+1)
	reads := newSchedule(start, r.Duration, r.Lookups, r.BulkLookups)
	writes := newSchedule(start, r.Duration, r.Updates, r.BulkUpdates)
	var wg sync.WaitGroup
	wg.Go(func() { reads.drive(ctx, r.Senders, r.newReader) })
	wg.Go(func() { writes.drive(ctx, min(cmp.Or(r.Writers, maxWriters), writes.within(r.Timeout)), r.newWriter) })
	if len(r.Followers) > 0 {
		wg.Go(func() { r.measureLag(ctx) })
	}
	var faultErr error
	if r.Fault != nil {
		wg.Go(func() {
			sleepUntil(ctx, start.Add(r.FaultAfter))
			faultErr = r.Fault(ctx)
		})
	}
	sleepUntil(ctx, start)
	meter := startMeter(r.Processes)
	sleepUntil(ctx, start.Add(r.Duration))
	usage := meter.stop()
	wg.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if faultErr != nil {
		return nil, fmt.Errorf("the fault did not strike: %w", faultErr)
	}
	return r.result(reads, writes, usage), nil
}

func (r *run) prepare(ctx context.Context) (err error) {
	if r.catalog, err = survey(ctx, r.client, r.Except...); err != nil {
		return fmt.Errorf("reading the registry: %w", err)
	}
	if r.Updates > 0 {
		if err := r.prepareUpdates(ctx); err != nil {
			return fmt.Errorf("preparing for updates: %w", err)
		}
	}
	if len(r.catalog.holdings) == 0 {
		return errors.New("the registry holds no numbers: found it from an import")
	}
	if err := r.awaitReader(ctx); err != nil {
		return err
	}
	r.mix = newMix(r.catalog, r.Seed, r.Even)
	r.Log.Printf("The registry has %d records, %d holdings and %d holders.", len(r.catalog.records), len(r.catalog.holdings), len(r.catalog.holders))
	return nil
}

// fault counts a wrong answer, and keeps the first few.
func (r *run) fault(what fmt.Stringer, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wrong++
	if len(r.samples) < maxWrongKept {
		r.samples = append(r.samples, fmt.Sprintf("%s: %v", what, err))
	}
}

var numberOrName = regexp.MustCompile(`\S*\d\S*`)

// note counts why requests failed, under the first few distinct causes. Those that differ only in their numbers are one.
func (r *run) note(err error, requests int) {
	reason := err.Error()
	if strings.ContainsAny(reason, "0123456789") {
		reason = numberOrName.ReplaceAllString(reason, "N")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.reasons[reason]; !known && len(r.reasons) >= maxCauses {
		reason = "other causes"
	}
	r.reasons[reason] += requests
}

// raise makes v at least n.
func raise(v *atomic.Uint64, n uint64) {
	for old := v.Load(); old < n && !v.CompareAndSwap(old, n); old = v.Load() {
	}
}
