package ruling

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

const sinceFile = "since.json"

// fixedDates are the times that were turned into indexes during one epoch. More witnesses
// could move an index, and a ruling must mean the same when it is tried and when it is signed.
type fixedDates struct {
	Version int             `json:"version"`
	Epoch   trust.Hash      `json:"epoch_record"`
	Dates   []findings.Date `json:"dates"`
}

// readFixedDates takes a file that may be damaged, or one of another epoch, as empty.
func readFixedDates(dir string, e *trust.Epoch) *fixedDates {
	if dir != "" {
		fixed := new(fixedDates)
		err := workdir.ReadJSON(dir, sinceFile, fixed)
		// No replay bears on a date, and the witnesses may since have thinned what did.
		if (err == nil || errors.Is(err, workdir.ErrOtherLogic)) && fixed.Version == 1 && fixed.Epoch == e.Digest {
			return fixed
		}
	}
	return &fixedDates{Version: 1, Epoch: e.Digest}
}

func (f *fixedDates) find(since time.Time) (findings.Date, bool) {
	i := slices.IndexFunc(f.Dates, func(d findings.Date) bool { return d.Since.Equal(since) })
	if i < 0 {
		return findings.Date{}, false
	}
	return f.Dates[i], true
}

func (f *fixedDates) write(dir string) error {
	if dir == "" {
		return nil
	}
	return cmp.Or(durable.MkdirAll(dir, 0o755), workdir.WriteJSON(dir, sinceFile, f, 0o644))
}

// Dates turns each of the draft's times into an index of a head of size entries.
func (d *Draft) Dates(ctx context.Context, witnesses *snapshots.Set, size uint64) (dates []findings.Date, err error) {
	fixed := readFixedDates(witnesses.Dir, witnesses.Chain.Current())
	known := len(fixed.Dates)
	for _, theft := range d.Stolen {
		if theft.From != nil {
			continue
		}
		date, found := fixed.find(*theft.Since)
		if !found {
			date = findings.Date{Key: theft.Key, Since: *theft.Since}
			date.From, date.Until, err = witnesses.IndexAt(ctx, date.Since, size)
			if err = cmp.Or(ctx.Err(), err); err != nil {
				return nil, err
			}
			fixed.Dates = append(fixed.Dates, date)
		}
		dates = append(dates, findings.Date{Key: theft.Key, Since: *theft.Since, From: min(date.From, size), Until: min(date.Until, size)})
	}
	if len(fixed.Dates) > known {
		err = fixed.write(witnesses.Dir)
	}
	return dates, err
}

// IsDated reports whether each of the draft's times was turned into an index during this epoch, by an audit in dir.
func (d *Draft) IsDated(dir string, e *trust.Epoch) bool {
	fixed := readFixedDates(filepath.Join(dir, workdir.DatesDir), e)
	return !slices.ContainsFunc(d.Stolen, func(theft DraftTheft) bool {
		if theft.From != nil {
			return false
		}
		_, found := fixed.find(*theft.Since)
		return !found
	})
}
