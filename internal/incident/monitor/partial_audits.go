package monitor

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
)

// An audit that went without some entries can judge nothing after them. The cause may be an
// outage, or mirrors that hold back one chunk to hide what follows it. An outage ends, or
// stops the next audit before its replay. So only the mirrors cause such audits time after time.

// maxPartialAudits is how many of them, with no whole audit between, raise an alarm.
const maxPartialAudits = 3

// partialAudits counts them. They need not lack the same entries, or mirrors could take turns.
type partialAudits int

// alarmAfter takes what one of a monitor's audits returned, and returns its alarm or nil.
func (m *monitor) alarmAfter(ctx context.Context, r *audit.Result, err error, partial *partialAudits) error {
	if r != nil {
		if alarm := m.firstNewAlarm(ctx, r); alarm != nil {
			return alarm
		}
		for _, base := range r.Findings.Bases.False {
			if alarm := m.unlessRaised(base.Alarm()); alarm != nil {
				return alarm
			}
		}
	}
	index, reason := wentWithout(r, err)
	if reason == "" {
		if err == nil && r.Replay != nil {
			*partial = 0
		}
		return nil
	}
	*partial++
	if *partial < maxPartialAudits {
		return nil
	}
	reason = fmt.Sprintf("%d audits in a row have gone without witnessed entries, which may hide a forgery: %s", *partial, reason)
	return m.unlessRaised(findings.NewAlarm(findings.AlarmWithheld, index, reason))
}

// wentWithout returns the first entry of its head that an audit could not get, if that is
// known, and what happened. The reason is empty if it got them all, or had no head.
func wentWithout(r *audit.Result, err error) (index uint64, reason string) {
	if missing, ok := errors.AsType[*provenlog.MissingEntry](err); ok {
		return missing.Index, err.Error()
	}
	if refusal, ok := errors.AsType[*findings.Refusal](err); ok && refusal.VerdictsUnread {
		return 0, refusal.Reason
	}
	switch {
	case errors.Is(err, provenlog.ErrSourceChanged):
		return 0, err.Error()
	case err == nil && len(r.Findings.Missing) > 0:
		return r.Findings.FirstMissing(), "no source gave " + findings.FirstFewSpans(r.Findings.Missing)
	}
	return 0, ""
}
