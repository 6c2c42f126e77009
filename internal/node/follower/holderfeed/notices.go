package holderfeed

import (
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/trust"
)

// watch is the command that proves all that a feed may lack. A watch without --from would begin at the present.
func (p *page) watch() string { return "cadastre watch " + p.holder.ID.String() + " --from 0" }

func (p *page) today() time.Time { return p.now.UTC().Truncate(24 * time.Hour) }

// recoveries tells of each in the words of a watch, the oldest first.
func (p *page) recoveries() (events []event) {
	place := uint64(math.MaxUint64)
	for _, epoch := range slices.Backward(p.view.Chain.Epochs()) {
		record := epoch.Record
		if record.Kind != trust.Recovery {
			continue
		}
		place = min(place, record.Head.Size) // a later one may have cut the log below it
		e := event{
			key: epoch.Origin, place: place, at: p.timeOr(p.notes.OpenedBy(epoch.Number)),
			title: fmt.Sprintf("The registry was recovered, in epoch %d", epoch.Number), lines: []string{client.Notice{Record: record}.String()},
		}
		if record.GivesUp() {
			e.title += ", and saved changes may be LOST"
			e.lines = append(e.lines, fmt.Sprintf("Any change that this feed showed earlier as entry %d or later, or as one that was given up, is LEFT OUT, and has no effect.", record.Head.Size))
		}
		e.lines = append(e.lines, "Recent changes that were set aside are marked UNDONE here. For all that were, and all that stand, run: "+p.watch())
		events = append(events, e)
	}
	slices.Reverse(events)
	return events
}

// overflow has the date of the page's newest entry, so that it is news to every reader whom that one may have pushed a change past.
func (p *page) overflow(at time.Time) event {
	return event{
		key: "more " + p.today().Format(time.DateOnly), at: at, title: "More has changed this week than one page shows",
		lines: []string{"If you did not expect so many changes, they may be meant to hide one. Read the older pages, or run: " + p.watch()},
	}
}

// SeenAt dates the changes that come with a checkpoint, given the time of the one before. After a silence the feeds may have
// shown a notice that is later than the checkpoint, so the changes are dated after any that standstill can have given by now.
func SeenAt(cosigned, before, now time.Time) time.Time {
	if before.IsZero() || now.Sub(before) <= longestSilence {
		return cosigned
	}
	return later(cosigned, now.Truncate(time.Second).Add(2*time.Second))
}

// standstill says why no more changes come, if none do. It waits for the last of them, which a reader would pass over if they came after it.
func (p *page) standstill() []event {
	v, e := p.view, event{place: math.MaxUint64}
	silent := later(p.today(), v.Cosigned.Add(longestSilence))
	switch {
	case p.trails:
		return nil
	case v.Alarm != nil:
		e.key, e.at, e.title = fmt.Sprint("alarm ", v.Epoch, v.Alarm.Index), p.alarmed, "ALARM: the registry's log holds a forgery"
		e.lines = []string{fmt.Sprintf("Entry %d: %s", v.Alarm.Index, v.Alarm.Reason), "This feed stops before that entry until a recovery. For what has been done since, run: " + p.watch()}
	case p.now.Sub(v.Cosigned) <= longestSilence:
		return nil
	case v.Fence != nil: // which it may learn of only after it has warned of silence
		e.key, e.at, e.title = fmt.Sprint("fence ", v.Epoch), silent.Add(time.Second), "The trustees have stopped all writes"
		e.lines = []string{"Their reason: " + v.Fence.Reason}
	default:
		e.key, e.at, e.title = "silence "+p.today().Format(time.DateOnly), silent, "This feed may be out of date"
		e.lines = []string{fmt.Sprintf("The follower has seen no checkpoint since %s. Ask another, or run: %s", v.Cosigned.UTC().Format(time.RFC3339), p.watch())}
	}
	return []event{e}
}
