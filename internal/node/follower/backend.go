package follower

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A backend shows a checker's standing to readers. It implements server.Reader.
type backend struct {
	server.LogReader
	upstreams *upstreams
	log       *slog.Logger
	// floor is the newest checkpoint that an earlier run may have shown.
	floor checkpoint.Number
	feeds *feeds.Live

	standing atomic.Pointer[standing]
	view     atomic.Pointer[server.View]
	// seeking says that a later true seal may yet be found before the alarm.
	seeking atomic.Bool
	// near says that the legitimate state is current, and answering that readers are served. They differ after an alarm, or behind the feeds.
	near, answering atomic.Bool
	// judged is when those two were last decided.
	judged atomic.Pointer[time.Time]
}

// wasFrozen reports whether near and answering are too old to go by, as after a pause of the process.
func (b *backend) wasFrozen() bool {
	judged := b.judged.Load()
	return judged != nil && feeds.HasLapsed(*judged)
}

func (b *backend) publish(s standing, seeking bool) {
	if seeking { // before the standing shows an alarm
		b.seeking.Store(true)
	}
	defer b.seeking.Store(seeking)
	defer b.standing.Store(&s)
	if s.sealed.note == nil {
		b.view.Store(nil)
		return
	}
	fence := b.upstreams.fenceOf(s.sealed.chain.Current())
	view, err := server.NewView(b.Log, s.sealed.chain, s.sealed.note, s.sealed.state, fence)
	if err != nil {
		b.log.Warn("not serving, since the log cannot be read", "cause", err)
	} else if at := s.legitimate; s.alarm != nil {
		view.Alarm, view.PastAlarm = s.publicAlarm(), &server.Tip{Checkpoint: at.note.Bytes(), Size: at.number.Size, Cosigned: at.time}
	}
	b.view.Store(view)
}

func (s *standing) publicAlarm() *api.Alarm {
	if s.alarm == nil {
		return nil
	}
	return &api.Alarm{Kind: s.alarm.Kind, Index: s.alarm.Index, Reason: s.alarm.Reason}
}

// alarmed returns when the alarm was first raised, if there is one.
func (b *backend) alarmed() (at time.Time) {
	if s := b.standing.Load(); s != nil && s.alarm != nil {
		at = s.alarm.Time
	}
	return at
}

// View implements server.Reader.
func (b *backend) View() *server.View {
	if b.wasFrozen() || !b.answering.Load() {
		return nil
	}
	return b.view.Load()
}

// checkpoint is what readers of the log are shown.
func (b *backend) checkpoint() ([]byte, *trust.Chain) {
	if v := b.View(); v != nil {
		return v.Checkpoint, v.Chain
	}
	return nil, nil
}

// feedState is the legitimate state, which goes on past an alarm. A follower that
// is catching up has none, since its feeds would pass through routes that have long ended.
func (b *backend) feedState() (*state.State, feeds.Source) {
	if b.wasFrozen() || !b.near.Load() {
		return nil, feeds.Source{}
	}
	s := b.standing.Load()
	return s.legitimate.state, feeds.Source{Checkpoint: s.legitimate.number, Cosigned: s.legitimate.time, Unsealed: s.alarm != nil, CutOff: b.upstreams.areCutOff()}
}

// Stalled implements server.Reader.
func (b *backend) Stalled() bool {
	view := b.view.Load()
	return b.isQuiet() || view != nil && view.Chain.Epoch(view.Epoch).Record.CheckWritable() != nil
}

func (b *backend) isQuiet() bool {
	view := b.view.Load()
	return b.upstreams.quiet() || view != nil && view.Fence != nil
}

const notCurrent = "it has not caught up with its upstreams, so any feeds are out of date: if that lasts, see its log"

// Status implements server.Reader.
func (b *backend) Status() api.Status {
	status := api.Status{Name: "follower", Role: api.RoleReadOnly, LogSize: int64(b.Log.Size())}
	if s := b.standing.Load(); s != nil {
		status.Alarm, status.Checked = s.publicAlarm(), new(s.checked)
		status.Checked.Through = s.legitimate.number
	}
	switch {
	case status.Alarm != nil:
		status.Problem = fmt.Sprintf("ALARM at entry %d: %s", status.Alarm.Index, status.Alarm.Reason)
		if !b.near.Load() {
			status.Problem += "; besides, " + notCurrent
		}
	case b.upstreams.areBehind(), b.upstreams.mayGoBack():
		status.Problem = "the witnesses have signed later rounds than any upstream shows"
	case b.upstreams.awaitsProof():
		status.Problem = "it has no record of what it served before, and answers once a quorum of witnesses, or every mirror, shows that its upstreams are current"
	case b.isQuiet():
		status.Problem = "no upstream shows a fresh checkpoint"
	case !b.near.Load():
		status.Problem = notCurrent
	default:
		status.Problem = b.feeds.Problem(time.Now())
	}
	return status
}

// A follower begins to answer once it is within nearLag of its upstreams, and stops if it falls farLag behind.
// Readers of RDAP and WHOIS cannot tell an old answer from a new one.
const nearLag, farLag = time.Second, 5 * time.Second

// A lagMeter times how long a follower takes to reach the checkpoints that it has been shown.
type lagMeter struct {
	awaited checkpoint.Number
	since   time.Time
}

// isCurrent reports whether a follower should answer, given whether it did so far.
func (m *lagMeter) isCurrent(was bool, at, newest checkpoint.Number, now time.Time) bool {
	lag := now.Sub(m.since)
	if at.Less(m.awaited) {
		return was && lag < farLag
	}
	m.awaited, m.since = newest, now
	return was || lag < nearLag || !at.Less(newest)
}

// markFence adds a fence to the view, since no checkpoint follows one.
func (b *backend) markFence() {
	if view := b.view.Load(); view != nil && view.Fence == nil {
		if fence := b.upstreams.fenceOf(view.Chain.Current()); fence != nil {
			marked := *view
			marked.Fence = fence
			b.view.CompareAndSwap(view, &marked)
		}
	}
}

// keepCurrent decides whether to answer, while the checker may be busy with a long replay.
func (b *backend) keepCurrent(ctx context.Context) {
	var meter lagMeter
	for sleep.For(ctx, 50*time.Millisecond) {
		now := time.Now()
		if b.wasFrozen() {
			b.log.Warn("not serving until it has heard its upstreams again, since it was paused")
			b.near.Store(false)
			b.answering.Store(false)
			b.upstreams.startOver()
		}
		b.judged.Store(&now)
		b.markFence()
		s, was := b.standing.Load(), b.answering.Load()
		if s == nil || !was && !b.upstreams.heardEnough() {
			continue
		}
		best, _ := b.upstreams.newest()
		is := b.near.Load()
		is = best.note != nil && (is || b.upstreams.seemCurrent()) && meter.isCurrent(is, s.legitimate.number, best.number, time.Now())
		is = is && !s.legitimate.number.Less(b.floor)
		if b.near.Store(is); is {
			b.upstreams.noteCurrent()
		}
		is = is && !b.feeds.IsAhead()
		if s.alarm != nil && !best.recoveredSince(s.legitimate.cosigned) {
			// No newer checkpoint would change its answers. A floor past the alarm was never served, and the last true seal was stored before it.
			// But a floor in a later epoch may follow a recovery.
			pastAlarm := s.alarm.Index < b.floor.Size && b.floor.Epoch <= s.legitimate.number.Epoch
			is = (was || !b.seeking.Load()) && (pastAlarm || !s.sealed.number.Less(b.floor))
		}
		b.answering.Store(is)
		if is && !was {
			b.log.Info("current", "checkpoint", s.sealed.number, "changes_checked_from", s.checked.ChangesFrom, "seals_checked_from", s.checked.SealsFrom)
		} else if was && !is {
			b.log.Warn("not serving until it has caught up", "checkpoint", s.legitimate.number, "newest", best.number)
		}
	}
}
