// Package monitor checks each new entry as the witnesses cosign it, and raises an alarm at the
// first that honest replicas would not have logged. It is `cadastre audit --follow`.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/owncopy"
)

const (
	followEvery = 500 * time.Millisecond
	// fetchTimeout is how long the witnesses, or the sources, get in one turn, unless they have been slow.
	fetchTimeout = 2 * time.Second
	// longestSurvey is more than an audit gives the witnesses.
	longestSurvey = 30 * time.Second
	// withheldAfter is how long witnessed entries may be in no source.
	withheldAfter = settle.RoundInFlight
	// saveEvery bounds what a recovery has left to replay.
	saveEvery = 10 * time.Minute
	// maxBacklog is the most entries taken in one turn, and the most rounds
	// remembered. More call for a new audit.
	maxBacklog = 1 << 20
)

// A monitor takes turns of auditing a registry and following it.
type monitor struct {
	auditor audit.Auditor
	// sealsBehind asks the audits that run beside the follower to check the old seals.
	sealsBehind *atomic.Bool
	// raised are the alarms to watch past, and warned has the places of those that it has met again.
	raised []findings.Alarm
	warned *sync.Map
	pulse  *Pulse
}

// Options adjust Follow.
type Options struct {
	// PastAlarms returns only an alarm that has not been raised in the auditor's directory before.
	PastAlarms bool
	// Pulse, if set, is kept up to date.
	Pulse *Pulse
}

// Follow audits the registry with a, and then checks each new entry as the witnesses
// cosign it, until ctx ends or it returns an *Alarm. It goes by the witnesses,
// because replicas in an intruder's hands need not show what they have signed.
func Follow(ctx context.Context, a audit.Auditor, o Options) error {
	a.Purpose = audit.ForMonitor
	m := &monitor{auditor: a, sealsBehind: new(atomic.Bool), warned: new(sync.Map), pulse: cmp.Or(o.Pulse, new(Pulse))}
	if o.PastAlarms {
		if raised, err := findings.ReadAlarms(a.Dir, a.Chain); err != nil {
			a.Log.Printf("WARNING: the earlier alarms are unknown, so each counts as new: %v", err)
		} else {
			m.raised = raised
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	var beside sync.WaitGroup
	// The other audits outlive each follower, or a burst of entries could end them early.
	err := m.follow(ctx, sync.OnceFunc(func() {
		other := *m
		beside.Go(func() { stop(other.keepAuditing(ctx)) })
	}))
	stop(err)
	beside.Wait()
	if alarm, raised := errors.AsType[*findings.Alarm](context.Cause(ctx)); raised {
		return errors.Join(alarm, alarm.Record(m.auditor.Dir, m.auditor.Chain))
	}
	return err
}

// follow takes turns of auditing and following. It calls audited after each clean audit.
func (m *monitor) follow(ctx context.Context, audited func()) error {
	waitingFor := ""
	var wait auditWait
	var partial partialAudits
	for ctx.Err() == nil {
		asked := time.Now()
		r, err := m.auditor.Run(ctx)
		if alarm := m.alarmAfter(ctx, r, err, &partial); alarm != nil {
			return alarm
		}
		_, outage := wentWithout(r, err)
		if err == nil {
			outage = m.outage(r)
		} else if outage == "" {
			return err
		}
		if outage != "" {
			if outage != waitingFor {
				m.auditor.Log.Printf("WARNING: nothing new can be checked, since %s; waiting", outage)
			}
			waitingFor, wait = outage, auditWait{}
			sleep.For(ctx, staleEvery)
			continue
		}
		if refusal := r.Findings.Refusal; refusal != nil && refusal.Cause == findings.MissingEntries {
			// Witnesses cosign a long round before the mirrors have taken it all in.
			if m.stillMissing(ctx, &wait, asked, r.Findings) {
				if alarm := m.unlessRaised(findings.NewAlarm(findings.AlarmWithheld, r.Findings.Head.Size, refusal.Reason)); alarm != nil {
					return alarm
				}
			}
			sleep.For(ctx, withheldAfter)
			continue
		}
		// Without a quorum no forgery can be saved either, so that is worth waiting out. Irregular changes have had any alarm.
		if refusal := r.Findings.Refusal; refusal != nil && refusal.Cause != findings.NoQuorum && refusal.Cause != findings.UndecidedIrregular {
			return refusal
		}
		if r.Replay == nil {
			return errors.New("the witnesses have cosigned nothing yet: start the replicas first")
		}
		waitingFor, wait = "", auditWait{}
		audited()
		if err := m.followFrom(ctx, r); err != nil {
			return err
		}
	}
	return ctx.Err()
}

const wouldBeRefused = "WARNING: a recovery would be refused now: %s"

// followFrom extends an audit that found nothing wrong. It returns nil when it is time for another.
func (m *monitor) followFrom(ctx context.Context, r *audit.Result) error {
	edge, err := merkle.EdgeOf(r.Head.Tree, 0, r.Head.Tree.Size())
	if err != nil {
		return err
	}
	last := r.Head.Tree.NewReader().Entry(edge.Size() - 1)
	if last != nil {
		if alarm := m.unlessRaised(findings.UnsealedAlarm(last, edge.Size(), m.auditor.Chain.Current())); alarm != nil {
			return alarm
		}
	}
	// Stock witnesses can keep writes going, and the follower's surveys too, with too few others for a recovery.
	verdict := ": " + m.standing().verdict()
	if refusal := r.Findings.Refusal; refusal != nil {
		m.auditor.Log.Printf(wouldBeRefused, refusal.Reason)
		verdict = ""
	}
	r.Findings.Seals.LogTooCostly(m.auditor.Log)
	checked := r.Findings.Seals.Checked.Size
	for _, stretch := range r.Findings.Seals.Left {
		checked = min(checked, stretch.First)
	}
	if checked < edge.Size() {
		m.auditor.Log.Printf("following from entry %d, while the seals from entry %d on are checked", edge.Size(), checked)
		m.sealsBehind.Store(true)
	} else {
		m.auditor.Log.Printf("following from entry %d%s", edge.Size(), verdict)
	}
	f := &follower{monitor: m, open: openLog, replayed: r.Replay, edge: edge, audited: r.Head.Tree, rounds: map[checkpoint.Tree]bool{}}
	f.own = owncopy.NewExtender(filepath.Join(m.auditor.Dir, workdir.CopyDir))
	if m.standing().sealsFalse && IsFalseSeal(last, r.Replay) {
		f.falseSeal = slices.Clone(last)
		m.auditor.Log.Printf("WARNING: the replicas' state is false, so until a recovery an alteration of it goes unseen if its round has a change: serve readers from followers")
	}
	return m.withinEpoch(ctx, f.run)
}

// An auditWait is a wait for the entries that audits have missed.
type auditWait struct {
	entryWait
	// wanted is the witnesses' newest size when it began, and blindSince when the first audit missed any.
	wanted     uint64
	blindSince time.Time
	limit      retry.Limit
}

// survey asks the witnesses for one turn. A turn must end though they are down, and a fixed limit
// would never hear them if they are only slow, so each survey that runs out doubles the next one's.
func (m *monitor) survey(ctx context.Context, limit *retry.Limit, heard gate.Survey) (cosign.Surveyed, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.Between(fetchTimeout, longestSurvey))
	defer cancel()
	start := time.Now()
	found, err := m.auditor.Client.Survey(ctx, m.auditor.Chain, heard)
	limit.Took(time.Since(start))
	return found, err
}

// stillMissing reports whether the entries that an audit missed count as withheld. Under load each
// audit may miss a later round, so the wait starts afresh once the last one has come.
func (m *monitor) stillMissing(ctx context.Context, wait *auditWait, asked time.Time, f *findings.Findings) bool {
	found, _ := m.survey(ctx, &wait.limit, nil) // without an answer the wait goes on
	sizes := sourceSizes(f)
	switch {
	case wait.blindSince.IsZero():
		wait.wanted, wait.blindSince = found.Newest.Size, asked
	case found.Newest.Size > wait.wanted && reachedBy(sizes, wait.wanted) >= m.feedingQuorum():
		wait.entryWait, wait.wanted = entryWait{}, found.Newest.Size
	}
	if time.Since(wait.blindSince) > staleAfter {
		m.auditor.Log.Printf("WARNING: nothing new can be checked, since %s; waiting", f.Refusal.Reason)
		wait.blindSince = time.Now()
	}
	return wait.overdue(asked, sizes, 0, m.feedingQuorum())
}

// sourceSizes has the size of each source that could be opened.
func sourceSizes(f *findings.Findings) map[string]uint64 {
	sizes := map[string]uint64{}
	for _, s := range f.Sources {
		if s.Error == "" {
			sizes[s.Name] = s.Size
		}
	}
	return sizes
}

func reachedBy(sizes map[string]uint64, size uint64) (sources int) {
	for _, held := range sizes {
		if held >= size {
			sources++
		}
	}
	return sources
}

// feedingQuorum is how many of the followed sources, at the least, take in a round that is being saved.
func (m *monitor) feedingQuorum() int {
	mirrors := m.auditor.Chain.Current().Config.Mirrors
	quorum := mirrors.Quorum
	for _, mirror := range mirrors.Members {
		if slices.Contains(m.auditor.Sources.SkipMirrors, mirror.Name) {
			quorum--
		}
	}
	return max(1, quorum)
}

// couldHideASavedRound reports whether the silent sources explain why entries are missing. A saved round
// is at a quorum of the mirrors, so other sources count only for a monitor that reads no mirror.
func (m *monitor) couldHideASavedRound(isSilent func(location string) bool) bool {
	locations := m.followedMirrors()
	if len(locations) == 0 {
		locations = m.auditor.Sources.Locations
	}
	silent := 0
	for _, location := range locations {
		if isSilent(location) {
			silent++
		}
	}
	return silent >= m.feedingQuorum()
}

// outage says why the audit was refused, if that is only for nodes that do not answer.
func (m *monitor) outage(r *audit.Result) string {
	refusal := r.Findings.Refusal
	switch {
	case refusal == nil || refusal.Cause == findings.TooManyLiars:
		return ""
	case refusal.Cause == findings.NoQuorum && (r.Replay == nil || len(r.Holes) > 0): // there is no state to follow from
		return "no quorum of witnesses answers"
	case refusal.Cause == findings.NoQuorum:
		return ""
	}
	unread := r.Copies.Unread()
	isUnread := func(location string) bool {
		return slices.ContainsFunc(unread, func(u provenlog.Failure) bool {
			return u.Name == location || strings.HasSuffix(u.Name, " at "+location)
		})
	}
	if len(unread) == 0 || refusal.Cause == findings.MissingEntries && !m.couldHideASavedRound(isUnread) {
		return ""
	}
	return unread[0].Name + " cannot be read"
}

// keepAuditing runs beside the follower, which must never pause. It checks the seals
// that no run has checked, asks about the own copy daily and when mirrors report a loss, saves progress, and supplies the
// mirrors with bases, until ctx ends or it returns an *Alarm.
func (m *monitor) keepAuditing(ctx context.Context) error {
	log := m.auditor.Log
	m.auditor.Log = nil // its progress would drown the follower's lines
	m.auditor.Purpose = audit.ForOldSeals
	var partial partialAudits
	supplier, losses := newSupplier(&m.auditor, log), lossWatch{pauses: retry.Doubling(firstRetry, lastRetry)}
	for lastSaved := time.Now(); sleep.For(ctx, followEvery); {
		behind := m.sealsBehind.Swap(false)
		suspected := losses.isDue(time.Now(), func() bool { return m.mirrorsReportLoss(ctx) })
		if suspected { // The audit then asks the sources about all of the own copy.
			_ = os.Remove(filepath.Join(m.auditor.Dir, workdir.AskedFile)) // or else within a day
		}
		if !supplier.isWanted(ctx) && !suspected && !behind && partial == 0 && time.Since(lastSaved) < saveEvery {
			continue
		}
		r, err := m.auditor.Run(ctx)
		lastSaved = time.Now()
		if alarm := m.alarmAfter(ctx, r, err, &partial); alarm != nil {
			return alarm
		}
		if err == nil && len(r.OnlyKept) > 0 {
			log.Printf("WARNING: no source that answers holds %s whole, so keep %s, and start a mirror afresh with a backup that has them as its --seed",
				findings.FirstFewSpans(r.Log.SpansOfChunks(r.OnlyKept)), filepath.Join(m.auditor.Dir, workdir.CopyDir))
			if alarm := m.lossAlarm(ctx, r); alarm != nil {
				return alarm
			}
		}
		if err == nil && r.Findings.Refusal != nil && r.Findings.Refusal.Cause != findings.UndecidedIrregular {
			err = r.Findings.Refusal
			if r.Findings.Refusal.Cause == findings.NoQuorum {
				log.Printf(wouldBeRefused, r.Findings.Refusal.Reason)
			}
		}
		if err != nil && ctx.Err() == nil {
			log.Printf("could not check old seals and save progress: %v", err)
			m.sealsBehind.CompareAndSwap(false, behind) // so that the next turn tries again
			sleep.For(ctx, staleAfter)
		} else if behind && err == nil {
			r.Findings.Seals.LogTooCostly(log)
			log.Printf("seals are checked up to entry %d: %s", r.Findings.Seals.Checked.Size, m.standing().verdict())
		}
		supplier.supply(ctx, r)
	}
	return ctx.Err()
}

// followed is the sources that a monitor reads: those named, and the mirrors.
func (m *monitor) followed() []string {
	return slices.Concat(m.auditor.Sources.Locations, m.followedMirrors())
}

func (m *monitor) followedMirrors() (locations []string) {
	for _, mirror := range m.auditor.Chain.Current().Config.Mirrors.Members {
		if mirror.URL != "" && !slices.Contains(m.auditor.Sources.SkipMirrors, mirror.Name) {
			locations = append(locations, mirror.URL)
		}
	}
	return locations
}
