package monitor

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
)

// The own copy hides from a monitor's audits that the mirrors have lost old entries, and to ask about all of it takes as
// long as the log is. But each mirror checks itself. Its report proves nothing, and only brings the question forward.

// hearReportsEvery is how often the mirrors' reports are read.
const hearReportsEvery = 10 * time.Second

// A lossWatch decides when the reports call for that question. A lasting one is acted on ever less often, since it may be of documents.
type lossWatch struct {
	pauses        *retry.Pauses
	hearAt, askAt time.Time
}

func (w *lossWatch) isDue(now time.Time, reported func() bool) bool {
	if now.Before(w.hearAt) || now.Before(w.askAt) {
		return false
	}
	if w.hearAt = now.Add(hearReportsEvery); !reported() {
		w.pauses.Reset()
		return false
	}
	w.askAt = now.Add(w.pauses.Next())
	return true
}

var incompleteGauge = regexp.MustCompile(`(?m)^cadastre_mirror_incomplete_segments [1-9]`)

// mirrorsReportLoss reports whether so many mirrors say that no copy supplies some of their archive that one of them is honest.
func (m *monitor) mirrorsReportLoss(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, hearReportsEvery)
	defer cancel()
	var reporting atomic.Int64
	var asking sync.WaitGroup
	for _, url := range m.followedMirrors() {
		asking.Go(func() {
			if page, err := archive.NewRemote(url, nil, nil).Get(ctx, "/metrics", 1<<20); err == nil && incompleteGauge.Match(page) {
				reporting.Add(1)
			}
		})
	}
	asking.Wait()
	return int(reporting.Load()) >= m.feedingQuorum()
}

// lossAlarm reads the chunks that no one source has whole as an audit with no own copy would. It returns
// an alarm if that lacks entries, though every source was read and the mirrors have tried to mend themselves.
func (m *monitor) lossAlarm(ctx context.Context, r *audit.Result) error {
	if !m.mirrorsReportLoss(ctx) {
		return nil
	}
	sources := m.auditor.Sources
	sources.Locations, sources.OwnCopy, sources.Patient = m.followed(), "", true
	copies := sources.Open(ctx, m.auditor.Chain)
	log := copies.Prove(r.Tree(), r.Log.Skipped())
	if log == nil || log.ProveSpans(ctx, log.SpansOfChunks(r.OnlyKept)) != nil || len(copies.Unread()) > 0 {
		return nil
	}
	lost := provenlog.SpansOf(log.NewHoles())
	if len(lost) == 0 {
		return nil
	}
	reason := fmt.Sprintf("every source has lost %s, and only %s has them: keep it", findings.FirstFewSpans(lost), filepath.Join(m.auditor.Dir, workdir.CopyDir))
	if alarm := m.unlessRaised(findings.NewAlarm(findings.AlarmWithheld, lost[0].First, reason)); alarm != nil {
		return alarm
	}
	return nil
}
