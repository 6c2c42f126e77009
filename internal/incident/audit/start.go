package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// An audit with a Request.Bases may start from a base. Its progress then rests on the word of that base's signers,
// so it is kept in that base's own folder (saved.Folder). No other audit looks there, nor one for which the base has stopped counting.

// A start is what an examination's replay goes on from.
type start struct {
	// base is nil for entry 0.
	base *trust.SignedBase
	// earlier is the progress that rests on it, or the base itself, or nil.
	earlier *saved.Progress
	// kept are the waypoints in its folder, and waypoints what the replay is offered.
	kept      *saved.Waypoints
	waypoints replay.Waypoints
	// stopover is zero, or has earlier or a prefix of it.
	stopover replay.Stopover
	// counted is as ruling.Hearing.Counted.
	counted func() *replay.Result
}

// shelf returns what names the folder for progress that rests on a base, or is nil for the directory itself. A sitting signs for
// all that its replay passed, so even from entry 0 it builds on no progress that a monitor or an operator may have left.
func (a *Auditor) shelf(base *trust.SignedBase) *trust.SignedBase {
	if base == nil && a.Purpose == ForSitting {
		return new(trust.SignedBase)
	}
	return base
}

// shortTail is how many new entries are quicker to read than it is to hear of a newer base.
const shortTail = 1 << 20

// starts returns the places from which the replay could begin, the best first. The ruling must be resolved.
func (e *examination) starts(ctx context.Context) (coldstart.Job, []coldstart.Start) {
	a, r, drafted := e.Auditor, e.r, e.drafted
	if a.Bases == nil {
		return coldstart.Job{}, []coldstart.Start{{}}
	}
	a.Bases.Look(a.Dir, a.Sources)
	unheard := r.Heard.Unheard(a.Chain.Current().Config.Mirrors)
	a.Bases.AskLast(unheard)
	job := coldstart.Job{
		Chain: a.Chain, Head: r.Head.Tree, Ruling: r.Findings.Ruling, Reach: min(e.reach, a.Draft.ReachBesidesRuling()),
		Replayed: func(base *trust.SignedBase) uint64 { return e.replayed(base) },
	}
	if drafted != nil {
		job.Reach = min(e.reach, a.Chain.Reach(drafted))
		a.Bases.Add(drafted.Vouches)
	}
	starts := job.Starts(a.Bases.Word())
	if best := starts[0]; best.Replayed == 0 || best.Replayed+shortTail < job.Head.Size() || a.Purpose == ForSitting {
		if drafted == nil { // A slow mirror may alone show a base. But a draft brings its own, and writes wait for it.
			unheard = nil
		}
		a.Bases.Ask(ctx, a.Log, unheard...)
		starts = job.Starts(a.Bases.Word())
	}
	a.preferStocked(r.Head.Tree, starts)
	return job, starts
}

// replayed is coldstart.Job.Replayed. It reads only headers, so the progress may yet prove to be of no use.
func (e *examination) replayed(base *trust.SignedBase) (most uint64) {
	a, r := e.Auditor, e.r
	dir, reach, end := saved.Folder(a.Dir, a.shelf(base)), r.Findings.Ruling.Reach(), a.progressEnd(base)
	for _, p := range append(saved.PeekAll(dir), a.heldOn(base)) {
		if p == nil || p.Tree.Size >= end || p.Tree.Size <= most {
			continue
		}
		isSpared := p.Tree.Size <= reach || p.Reach == reach && reach > 0 || !p.Draft.IsZero() && p.Draft == a.Draft.Digest()
		if isSpared && p.Tree.Size <= r.Head.Tree.Size() {
			most = p.Tree.Size
		}
	}
	return most
}

// progressEnd is the size from which on progress that rests on a base is too long for Passes.
func (a *Auditor) progressEnd(base *trust.SignedBase) uint64 {
	end := uint64(math.MaxUint64)
	for _, size := range a.Passes {
		if size > (coldstart.Start{Base: base}).Size() {
			end = min(end, size)
		}
	}
	return end
}

// heldOn returns the progress of From, if that rests on this base.
func (a *Auditor) heldOn(base *trust.SignedBase) *saved.Progress {
	if held := a.From.progress(); held != nil && saved.Folder("", a.From.shelf) == saved.Folder("", a.shelf(base)) {
		return held
	}
	return nil
}

// open returns the first of some starts that can be had. Entry 0, which is among them, always can.
func (e *examination) open(ctx context.Context, job coldstart.Job, starts []coldstart.Start) (*start, error) {
	for ; ; coldstart.Rank(starts) {
		next := &starts[0]
		s := e.resumeOn(next.Base)
		if e.resumeAtStopover(ctx, e.r, s); s.earlier == nil && next.Replayed > 0 { // Another may now be better.
			next.Replayed = 0
			continue
		}
		if s.base == nil {
			return s, nil
		}
		err := e.restOnBase(ctx, job, s)
		if err == nil {
			return s, nil
		}
		if errors.Is(err, coldstart.ErrCutOff) || ctx.Err() != nil {
			return nil, fmt.Errorf("fetching the base at entry %d: %w. Run again to go on with it, or give --from-start", s.base.Size, cmp.Or(ctx.Err(), err))
		}
		e.Log.Printf("WARNING: going further back than the base at entry %d, since %v", s.base.Size, err)
		starts = starts[1:]
	}
}

// restOnBase gives s its base as a waypoint, and as the progress if it has no other.
func (e *examination) restOnBase(ctx context.Context, job coldstart.Job, s *start) error {
	a, r := e.Auditor, e.r
	b, err := a.Bases.Describe(ctx, s.base.BaseID)
	if err == nil {
		err = job.Check(r.input, b)
	}
	if err != nil {
		return err
	}
	w := &baseWaypoint{ctx: ctx, base: b, finder: a.Bases, records: bases.RecordsOf(a.Chain, nil), input: r.input, entries: r.Log}
	s.waypoints = w
	// If the ruling reaches into the progress, the base is needed again. It is fetched now, while another can still be chosen.
	if s.earlier != nil && e.replayed(s.base) > 0 {
		return nil
	}
	a.Log.Printf("starting from the base at entry %d, for which %s vouched", b.Tree.Size, strings.Join(s.base.Signers, ", "))
	if w.loaded, err = w.load(); err == nil && s.earlier == nil {
		s.earlier, w.loaded = &saved.Progress{Registry: b.Registry, Tree: b.Tree, Replay: w.loaded, IsWaypoint: true}, nil
	}
	return err
}
