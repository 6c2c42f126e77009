package monitor

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sort"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/replay"
)

// FirstForgery returns the alarm for the first entry from index first on that a replay did not let stand, or nil.
func FirstForgery(r *replay.Result, first uint64) *findings.Alarm {
	lineAt := func(place int) *replay.Line {
		for line := range r.Ledger.Lines(place) {
			return line
		}
		return nil
	}
	place := sort.Search(r.Ledger.Len(), func(place int) bool {
		line := lineAt(place)
		return line == nil || line.Index >= first
	})
	if place == r.Ledger.Len() {
		return nil
	}
	if line := lineAt(place); line != nil {
		return findings.ForgeryAlarm(findings.DescribeLine(line))
	}
	return findings.NewAlarm(findings.AlarmForgery, first, fmt.Sprintf("some entries fail the rules, and their list cannot be read: %v", r.Ledger.Err()))
}

// IsFalseSeal reports whether last, the last entry of a replay, seals another state than the replay's.
func IsFalseSeal(last []byte, r *replay.Result) bool {
	root, isSeal := entry.ParseSeal(last)
	return isSeal && root != r.State.Root()
}

// altersUnlogged reports whether two neighbouring entries seal different states. That takes no knowledge of either state.
func altersUnlogged(before, after []byte) bool {
	was, wasSeal := entry.ParseSeal(before)
	is, isSeal := entry.ParseSeal(after)
	return wasSeal && isSeal && was != is
}

// firstUnlogged returns the alarm for the first entry from index first up to end that altersUnlogged, or nil.
func firstUnlogged(first, end uint64, entryAt func(uint64) []byte) *findings.Alarm {
	var before []byte
	for index := first - 1; index < end; index++ {
		e := entryAt(index)
		if altersUnlogged(before, e) {
			return findings.NewAlarm(findings.AlarmWrongSeal, index, fmt.Sprintf("the seal at entry %d holds another state than the one before it, though no change lies between", index))
		}
		before = append(before[:0], e...)
	}
	return nil
}

func endsInFalseSeal(r *audit.Result) bool {
	return IsFalseSeal(r.Head.Tree.NewReader().Entry(r.Replay.Size-1), r.Replay)
}

// followsTrueSeal reports whether a false seal comes after a true one among entries, which begin at index start.
func followsTrueSeal(found replay.FalseSeals, entries [][]byte, start uint64) bool {
	var seals uint64
	for _, e := range entries[:found.Last-start+1] {
		if _, isSeal := entry.ParseSeal(e); isSeal {
			seals++
		}
	}
	return seals > found.Count
}

// firstIrregular returns the alarm for a replay's first irregular change from index first on, or nil.
func (m *monitor) firstIrregular(ctx context.Context, r *replay.Result, first uint64) *findings.Alarm {
	c, quiet := ruling.FirstIrregular(ctx, snapshots.From(m.auditor.Client, m.auditor.Chain, first), m.pulse.Cosigned(), r, first, m.auditor.Dir)
	if quiet > 0 {
		if err := findings.NoteIrregularFrom(m.auditor.Dir, first); err != nil {
			m.auditor.Log.Printf("WARNING: run an audit before any recovery here, since an irregular change could not be noted: %v", err)
		}
		m.auditor.Log.Printf("WARNING: the witnesses do not show that %d transfers were saved before they lapsed. Witnesses that are down, or have thinned their checkpoints, explain that, and an audit lists them", quiet)
	}
	if c == nil {
		return nil
	}
	return findings.IrregularAlarm(*c)
}

// standingAlarms is the part of the log that raised alarms cover. An alarm sends the operator to an
// audit, which shows all that was wrong by then, so it covers all that its monitor had checked.
type standingAlarms struct {
	count          int
	first, through uint64
	// sealsFalse says that the replicas had a false state then. Each later seal is false too, and is news only if it altersUnlogged.
	sealsFalse bool
}

func (m *monitor) standing() standingAlarms {
	s := standingAlarms{first: math.MaxUint64}
	for _, a := range m.raised {
		if a.PrecedesRecovery(m.auditor.Chain) {
			continue
		}
		s.count++
		if a.Kind == findings.AlarmFork || a.Kind == findings.AlarmWithheld || a.Kind == findings.AlarmUnsealed || a.Kind == findings.AlarmFalseBase {
			continue
		}
		s.first = min(s.first, a.Index)
		if through := max(a.Through, a.Index+1); through >= s.through {
			s.through, s.sealsFalse = through, a.SealsFalse
		}
	}
	return s
}

func (s standingAlarms) verdict() string {
	if s.count == 0 {
		return "all is well"
	}
	return fmt.Sprintf("nothing new is wrong, but earlier alarms await a recovery (%d in alarms.json)", s.count)
}

// firstNewAlarm returns the first thing that an audit found wrong, and that no raised alarm covers, or nil.
func (m *monitor) firstNewAlarm(ctx context.Context, r *audit.Result) *findings.Alarm {
	alarm := r.Findings.FirstAlarm(m.auditor.Chain)
	if alarm == nil || r.Replay == nil {
		return alarm
	}
	if s := m.standing(); s.through > 0 {
		// The findings list only so many changes, so the replay is asked.
		alarm = cmp.Or(FirstForgery(r.Replay, s.through), m.firstIrregular(ctx, r.Replay, s.through))
		if alarm == nil || alarm.Index >= r.Findings.FirstMissing() {
			alarm = s.newFalseSeal(r, findings.LatestRecoverySize(m.auditor.Chain))
		}
	}
	if alarm != nil {
		alarm.Through, alarm.SealsFalse = min(r.Replay.Size, r.Findings.FirstMissing()), endsInFalseSeal(r)
	}
	return alarm
}

// newFalseSeal returns the alarm for a false seal from index dealtWith on that s does not cover, or nil.
func (s standingAlarms) newFalseSeal(r *audit.Result, dealtWith uint64) *findings.Alarm {
	for _, found := range r.Findings.Seals.False {
		switch {
		case found.Last < dealtWith:
		case found.First < s.first:
			return findings.WrongSealAlarm(found.First)
		case found.Last >= s.through && !s.sealsFalse:
			return findings.WrongSealAlarm(found.Last)
		}
	}
	switch {
	case r.Replay.Size <= s.through || len(r.Findings.Missing) > 0 || !endsInFalseSeal(r):
		return nil
	case s.sealsFalse:
		return firstUnlogged(s.through, r.Replay.Size, r.Head.Tree.NewReader().Entry)
	}
	return findings.WrongSealAlarm(r.Replay.Size - 1)
}

// unlessRaised returns a fork, a withholding or a false base as an error, unless it is nil or that very one was raised before.
func (m *monitor) unlessRaised(alarm *findings.Alarm) error {
	if alarm == nil {
		return nil
	}
	for i, old := range m.raised {
		if old.Kind == alarm.Kind && old.Index == alarm.Index && !old.PrecedesRecovery(m.auditor.Chain) {
			if _, again := m.warned.LoadOrStore(i, true); !again {
				m.auditor.Log.Printf("WARNING: an earlier alarm still holds: %s", alarm.Reason)
			}
			return nil
		}
	}
	return alarm
}
