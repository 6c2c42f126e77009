package replay

import (
	"context"

	"meridian.example/cadastre/internal/replay/stage"
)

// ErrTooWide is how WithoutRuling gives up.
var ErrTooWide = stage.ErrTooWide

// A Cost is counted work and memory.
type Cost = stage.Cost

// UnruledOptions are those of a replay without a draft ruling.
type UnruledOptions struct {
	// Allowance is the most that the entries from CountFrom on may cost.
	Allowance Cost
	CountFrom uint64
	// Fork, if set, is the outcome that the replay under the ruling found on its way, which spares another replay.
	Fork *Fork
	// Counted, if set, is what WithoutRuling gave for a prefix of the same log. It goes on from that if it can.
	Counted *Result

	Prior
}

// counting is the part of a job that has an allowance.
type counting struct {
	// allowance, unless nil, bounds the cost of the entries from countFrom on.
	allowance *Cost
	countFrom uint64
	// loadsAtCount has the counted entries start from a state that is loaded where their first chunk begins.
	loadsAtCount bool
	// onlyAuthority is as in stage.Plan.
	onlyAuthority bool
}

// WithoutRuling is Replay with no draft ruling, for a caller who can do without the result. n changes across n holdings take
// n × n time and memory, so it fails with ErrTooWide once they have cost more than the allowance.
// If only the state would pass that, the result has the verdicts and no State. Its remarks are as with IgnoreExpiries.
//
// Whether it gives up depends on the log, the epochs, the allowance and CountFrom, and on nothing else, unless it
// goes on from a From that ends later. A shard that loads a state has other spans of holdings than one that followed the
// log, and so counts otherwise. It therefore always loads the state at the start of CountFrom's chunk, however it comes by that.
func WithoutRuling(ctx context.Context, log Log, o UnruledOptions) (*Result, error) {
	if o.Fork.answers(o.CountFrom, o.Allowance) {
		return o.Fork.within(o.Allowance)
	}
	if result, err := extendCounted(ctx, o.job(log), o.Counted); result != nil || err != nil {
		return result, err
	}
	return o.job(log).play(ctx)
}

func (o UnruledOptions) job(log Log) job {
	return job{
		Log: log, Options: Options{Prior: o.Prior, IgnoreExpiries: true},
		counting: counting{allowance: &o.Allowance, countFrom: o.CountFrom, loadsAtCount: true},
	}
}

// uncounted is how many entries the run may take from a waypoint, which has counted nothing.
func (r *run) uncounted() uint64 {
	if r.loadsAtCount {
		return min(r.Size, forkSize(r.countFrom))
	}
	return r.Size
}

// firstCounted is the first entry whose cost the run counts, or else its size.
func (r *run) firstCounted() uint64 {
	if r.loadsAtCount {
		return min(r.Size, r.countFrom)
	}
	return r.Size
}

// countsAllAfter reports whether the run may start at a result that has counted nothing. A base will do even
// inside the first chunk that is counted, since the other way is the whole log. It may then give up a little sooner or later.
func (r *run) countsAllAfter(earlier *Result) bool {
	return earlier.Size <= r.uncounted() || earlier.Size == earlier.Origin.Size && earlier.Size <= r.firstCounted()
}

// replayUncounted takes base up to the first chunk that is counted, if it ends before that.
func (r *run) replayUncounted(ctx context.Context, base *Result) (*Result, error) {
	size := r.uncounted()
	plain := *r
	plain.allowance, plain.loadsAtCount, plain.onlyAuthority = nil, false, false
	if index, adopts := r.nextAdoption(base); adopts && index <= size {
		adopted, err := plain.stoppingAt(index).adopt(ctx, base)
		if err != nil {
			return nil, err
		}
		return r.replayUncounted(ctx, adopted)
	}
	if base.Size >= size {
		return base, nil
	}
	if plain.canSpreadUpTo(base, size) {
		return plain.spreadUpTo(ctx, base, size)
	}
	p := plain.loadResult(base)
	defer p.sequence.Finish()
	result, err := p.playUpTo(ctx, size)
	if err != nil {
		return nil, err
	}
	return result, p.putState(ctx, result, nil)
}

// FitsWithoutRuling reports whether WithoutRuling would keep the state and verdicts of r, given it as Prior.From.
func (r *Result) FitsWithoutRuling(log Log) bool {
	unruled, err := newRun(UnruledOptions{Prior: Prior{From: r}}.job(log))
	return err == nil && unruled.fits(r)
}

// OnlySignatures is a Prior.From that spares a replay the checks of r's signatures, and no entry.
func (r *Result) OnlySignatures() *Result { return r.signaturesUpTo(r.Size) }

// JudgeAuthority is WithoutRuling, but judges no change at any number, so that none can be wide, and applies no edit to a holder
// whose fields are large. No authority depends on either. So a change that fails as a whole has its true fault, and no other verdict is to be relied on.
func JudgeAuthority(ctx context.Context, log Log, o UnruledOptions) (*Ledger, error) {
	job := o.job(log)
	job.onlyAuthority = true
	result, err := job.play(ctx)
	if err != nil {
		return nil, err
	}
	return result.Ledger, nil
}
