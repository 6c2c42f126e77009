package trustee

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// vouchTries bounds a check that is only for the vouch, which the next sitting makes up for.
const vouchTries = 3

// A checker does a session's replays in the background, one job at a time, with the code of `trustee check`.
// Only the running job touches the auditor.
type checker struct {
	cmd     *cobra.Command
	flags   *checkFlags
	chain   *trust.Chain
	standby *recheck.Standby
	// receipts are the trustee's own.
	receipts []*receipt.Receipt

	// ruling is what the standby follows, or nil. offer is the newest copy of the record in hand, which may have more receipts.
	ruling atomic.Pointer[ruling.Draft]
	offer  atomic.Pointer[attendance.Offer]

	// These give the jobs' news. The first two hold only the latest.
	readiness chan recheck.Readiness
	failed    chan error
	verdicts  chan *verdict

	// job names the one that was last started. It ends at once on abort, and after any replay on letEnd.
	job           string
	abort, letEnd context.CancelFunc
	done          chan struct{}
}

// A verdict is what became of the check of one record.
type verdict struct {
	offer *attendance.Offer
	// wrong has the reasons not to sign it. decision is nil if they were found before its roots.
	wrong    []string
	decision *recheck.Decision
	// The rest is for a record that is right. recomputed is against shown, which may be nil.
	shown      *attendance.Shown
	recomputed attendance.Recomputed
	// account is the check's own, and briefAccount leaves out who loses and gains.
	account, briefAccount string
}

func newChecker(cmd *cobra.Command, f *checkFlags) *checker {
	c := &checker{
		cmd: cmd, flags: f, chain: f.auditor.Chain, receipts: f.auditor.Sources.Receipts, abort: func() {}, letEnd: func() {}, done: make(chan struct{}),
		readiness: make(chan recheck.Readiness, 1), failed: make(chan error, 1), verdicts: make(chan *verdict),
	}
	close(c.done)
	c.standby = &recheck.Standby{
		Auditor: &f.auditor, Describe: describeEffect,
		AwaitsRuling: func() bool { return c.ruling.Load() == nil },
		Draft: func() (d ruling.Draft, _ error) {
			if given := c.ruling.Load(); given != nil {
				d = *given
			}
			return d, nil
		},
		Listen: func(r recheck.Readiness) { replace(c.readiness, r) },
	}
	return c
}

// replace puts a value in a channel of one, for its only sender.
func replace[T any](latest chan T, value T) {
	select {
	case <-latest:
	default:
	}
	latest <- value
}

// start runs a job once the last has ended, unless it is the last.
func (c *checker) start(ctx context.Context, name string, job func(ctx, waiting context.Context)) {
	if name == c.job {
		return
	}
	ctx, abort := context.WithCancel(ctx)
	waiting, letEnd := context.WithCancel(ctx)
	last, abortLast, done := c.done, c.abort, make(chan struct{})
	c.letEnd()
	c.job, c.letEnd, c.done = name, letEnd, done
	c.abort = func() { abortLast(); abort() }
	go func() {
		defer close(done)
		<-last
		job(ctx, waiting)
	}()
}

// rest frees the link, as an upkeep needs no replay.
func (c *checker) rest() {
	c.abort()
	c.job, c.abort = "", func() {}
}

// stop returns once nothing writes in the directory.
func (c *checker) stop() {
	c.rest()
	<-c.done
	c.standby.Wait()
}

// follow keeps up with the log, under the ruling, and with a commander's receipts.
func (c *checker) follow(ctx context.Context, evidence []*receipt.Receipt) {
	name := "follow"
	for _, r := range evidence {
		name += fmt.Sprint(" ", r.Index)
	}
	c.start(ctx, name, func(ctx, waiting context.Context) {
		c.flags.auditor.Sources.Receipts = slices.Concat(c.receipts, evidence)
		if err := c.standby.Follow(ctx, waiting); err != nil {
			replace(c.failed, err)
		}
	})
}

// check recomputes an offer's record, and compares its ruling with the one that was shown, if any was.
func (c *checker) check(ctx context.Context, o *attendance.Offer, shown *attendance.Shown) {
	c.offer.Store(o)
	c.start(ctx, o.ID.String(), func(_, wanted context.Context) {
		f, v := c.decide(wanted, o, math.MaxInt)
		if v == nil {
			return
		}
		if v.shown = shown; len(v.wrong) == 0 {
			v.recomputed.SameRuling = shown != nil &&
				v.decision.CompareRuling(wanted, &f.auditor, o.Record, "you were shown before the fence", func() (ruling.Draft, error) { return shown.Ruling, nil })
			v.describe()
		}
		// Writes are stopped, so the question waits for neither the report nor the progress.
		var keeping sync.WaitGroup
		defer keeping.Wait()
		if v.decision != nil {
			keeping.Go(func() { f.keepProgress(c.standby, v.decision, f.writeReport(v.decision)) })
		}
		select {
		case c.verdicts <- v:
		case <-wanted.Done():
		}
	})
}

// decide tries until it has a verdict, or returns nil once ctx or the tries have ended. It leaves the standby's auditor as it was, for any next draft.
func (c *checker) decide(ctx context.Context, o *attendance.Offer, tries int) (*checkFlags, *verdict) {
	var trouble string
	for pauses := retry.Doubling(time.Second, 15*time.Second); ctx.Err() == nil && tries > 0; pauses.Wait(ctx) {
		tries--
		if newest := c.offer.Load(); newest != nil && newest.ID == o.ID {
			o = newest
		}
		f := c.forCheck()
		a := &f.auditor
		a.Sources.Receipts = slices.Concat(c.receipts, o.Evidence())
		review, err := recheck.Review(a, o.Record)
		var d *recheck.Decision
		if err == nil {
			d, err = f.recompute(ctx, review)
		}
		switch wrong, isWrong := errors.AsType[wrongRecord](asWrongRecord(err)); {
		case ctx.Err() != nil:
		case isWrong:
			return f, &verdict{offer: o, wrong: wrong.reasons}
		case err == nil:
			return f, &verdict{offer: o, wrong: d.Wrong(), decision: d}
		case errors.Is(err, audit.ErrMemory):
			replace(c.failed, err)
			return nil, nil
		case trouble != err.Error():
			trouble = err.Error()
			a.Log.Printf("WARNING: the record is not checked yet, since %v; trying again", err)
		}
	}
	return nil, nil
}

func (c *checker) forCheck() *checkFlags {
	f := *c.flags
	f.auditor.Chain = c.chain // The standby may have learnt of the next epoch.
	return &f
}

// vouch vouches for the head of the record that the trustee has signed. v is nil if an earlier run checked that.
func (c *checker) vouch(ctx context.Context, record *trust.Record, v *verdict) {
	c.start(ctx, "vouch", func(ctx, _ context.Context) {
		f := c.forCheck()
		mirrors := publishing.Mirrors{Chain: c.chain, Skip: f.auditor.Sources.SkipMirrors}
		if v != nil && v.decision != nil {
			mirrors.Unheard = v.decision.Audit.Heard.Unheard(c.chain.Current().Config.Mirrors)
		}
		if !f.hasBases(ctx, mirrors, record) {
			return
		}
		if v == nil {
			o := &attendance.Offer{ID: ceremony.Digest(record)}
			o.Record = record
			f, v = c.decide(ctx, o, vouchTries)
		}
		if v != nil && len(v.wrong) == 0 {
			f.vouchForHead(ctx, c.cmd, c.chain, v.decision.Audit, record, true)
		}
	})
}
