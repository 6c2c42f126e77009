package audit

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// earlierQuarantine is Copies.Quarantine for an audit, which is refused without it.
func (a *Auditor) earlierQuarantine(ctx context.Context, s *settle.Standing, records []*trust.Record, adopted entry.Hash) (*verdict.Store, error) {
	read := provenlog.NewLog(s.Head.Tree, provenlog.Lost(records...))
	log := replay.Log{Stored: read.Stored(), NewReader: read.NewReader, Fleet: a.Pool.For(read), Machine: a.machine()}
	chain := a.Chain.Records(0)
	if !adopted.IsZero() && provenlog.LastRecovery(chain) < 0 {
		return nil, errors.New(`the ruling has "adopt_quarantine", but this registry has had no recovery: take that key out`)
	}
	// Once a quorum has signed, the list that it adopted stands, whatever turns up later.
	if last := records[len(records)-1]; !adopted.IsZero() && (last.Epoch == a.Chain.Current().Number || a.Chain.Current().Config.Approved(last) != nil) {
		if err := checkAdoption(ctx, s.Copies, chain, adopted, log); err != nil {
			return nil, err
		}
	}
	list, err := s.Copies.Quarantine(ctx, chain, adopted, log)
	if lost, ok := errors.AsType[*provenlog.LostQuarantine](err); ok {
		return nil, refuseLostQuarantine(lost, provenlog.SpansOf(read.NewHoles()), s.Copies.Unread())
	}
	return list, err
}

// checkAdoption lets a ruling adopt only what the log gives now, and only for a list that is
// lost. Anyone can store a list under its own root, so that a source holds it proves nothing.
func checkAdoption(ctx context.Context, copies *provenlog.Copies, chain []*trust.Record, adopted entry.Hash, log replay.Log) error {
	_, err := copies.Quarantine(ctx, chain, entry.Hash{}, log)
	lost, isLost := errors.AsType[*provenlog.LostQuarantine](err)
	switch {
	case err == nil:
		return &findings.Refusal{
			Cause:  findings.FalseAdoption,
			Reason: fmt.Sprintf("the ruling adopts verdicts with root %s, but those of the last recovery are not lost", adopted),
			WayOn:  `Take "adopt_quarantine" out of the ruling, and run again.`,
		}
	case !isLost:
		return err
	case lost.Got != adopted:
		return &findings.Refusal{
			Cause:  findings.FalseAdoption,
			Reason: fmt.Sprintf("the ruling adopts verdicts with root %s, and the log gives those with root %s", adopted, lost.Got),
			WayOn:  `Take "adopt_quarantine" out of the ruling and run again, to learn what may be adopted.`,
		}
	}
	return nil
}

func refuseLostQuarantine(lost *provenlog.LostQuarantine, missing []stitch.Span, unread []provenlog.Failure) *findings.Refusal {
	r := &findings.Refusal{
		Cause: findings.MissingVerdicts, Reason: lost.Error(),
		WayOn: "Run again with that recovery's certificate as --certificate, or with a --source that has its verdicts: a mirror, a replica, its seed or a backup. ",
	}
	if len(missing) > 0 {
		r.Cause = findings.MissingEntries
		r.Reason = fmt.Sprintf("%s are in no source; %s", findings.FirstFewSpans(missing), r.Reason)
	}
	if len(unread) > 0 {
		r.WayOn += settle.ReadFirst(unread)
		r.VerdictsUnread = true
		return r
	}
	r.WayOn += fmt.Sprintf(`If every copy is lost, the trustees may adopt what the log gives now, which can let an old forgery back in: `+
		`put "adopt_quarantine": "%s" in their ruling, and run again with --ruling. The new record will say so.`, lost.Got)
	return r
}
