package holds

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

const (
	// MaxReason is the most bytes in the reason for a pause or a hold.
	MaxReason = 200
	// Longest is how far away a hold's end can be. Holding the same thing again moves it.
	Longest = 90 * 24 * time.Hour
)

// An Edit makes the next list. A second run of it changes nothing more.
type Edit func(List) (List, error)

// Unchanged is the edit that changes nothing.
func Unchanged(l List) (List, error) { return l, nil }

// Pause refuses all transfers, until Resume.
func Pause(reason string, now time.Time) Edit {
	return func(l List) (List, error) {
		p := &api.Pause{Since: stamp(now), Reason: reason}
		if l.Pause != nil {
			p.Since = l.Pause.Since
		}
		l.Pause = p
		return l, checkReason(reason)
	}
}

// Resume ends a pause, and no hold.
func Resume(l List) (List, error) {
	l.Pause = nil
	return l, nil
}

// Hold holds what scope names for a while. It gives a hold on the very same thing the new reason and end.
// It drops no other, since now may be a guess.
func Hold(scope api.Hold, reason string, now time.Time, while time.Duration) Edit {
	return func(l List) (List, error) {
		switch {
		case strings.TrimSpace(reason) == "":
			return l, errors.New("a hold needs a reason, which those whom it refuses will read")
		case while < time.Second || while > Longest:
			return l, fmt.Errorf("a hold lasts from 1s to %.0fh, and not %v: hold the same thing again to extend it", Longest.Hours(), while)
		}
		h := scope
		h.Reason, h.Since, h.Until = reason, stamp(now), stamp(now.Add(while))
		l.Holds = slices.Clone(l.Holds)
		if i := l.index(h); i >= 0 {
			if since := l.Holds[i].Since; since.Before(h.Since) {
				h.Since = since
			}
			l.Holds[i] = h
		} else if len(l.Holds) < api.MaxHolds {
			l.Holds = append(l.Holds, h)
		} else {
			return l, fmt.Errorf("there are %d holds, which is the limit: release some, and hold a wider range or a holder, or pause", len(l.Holds))
		}
		return l, checkReason(reason)
	}
}

// Release ends the hold on exactly what scope names, if there is one.
func Release(scope api.Hold, now time.Time) Edit {
	return func(l List) (List, error) {
		l = l.At(now)
		if i := l.index(scope); i >= 0 {
			l.Holds = slices.Delete(slices.Clone(l.Holds), i, i+1)
		}
		return l, nil
	}
}

// AddReplaced adds replacements of replicas. None is ever taken out, since some replica's --peer list may still name its old key.
func AddReplaced(sealed [][]byte) Edit {
	return func(l List) (List, error) {
		l.Replaced = slices.Concat(l.Replaced, l.Unlisted(sealed))
		return l, nil
	}
}

// Unlisted returns those of the replacements that the list lacks.
func (l List) Unlisted(sealed [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(sealed), func(b []byte) bool {
		return slices.ContainsFunc(l.Replaced, func(listed []byte) bool { return bytes.Equal(b, listed) })
	})
}

// Find returns the hold on exactly what scope names, or nil.
func (l List) Find(scope api.Hold) *api.Hold {
	if i := l.index(scope); i >= 0 {
		return &l.Holds[i]
	}
	return nil
}

// Overlapping returns the holds on any of the numbers that scope names.
func (l List) Overlapping(scope api.Hold) []api.Hold {
	return slices.DeleteFunc(slices.Clone(l.Holds), func(h api.Hold) bool {
		return scope.Range == nil || h.Range == nil || !h.Range.Overlaps(*scope.Range)
	})
}

func (l List) index(scope api.Hold) int {
	what := scope.What()
	return slices.IndexFunc(l.Holds, func(h api.Hold) bool { return h.What() == what })
}

func stamp(t time.Time) time.Time { return t.UTC().Truncate(time.Second) }

func checkReason(reason string) error {
	if len(reason) > MaxReason {
		return fmt.Errorf("the reason has %d bytes, and the limit is %d", len(reason), MaxReason)
	}
	return nil
}

// Scope reads a range, holder:HANDLE, holder:ID or key:HEX. A handle is looked up now,
// so that the hold stays with its holder through a rename.
func Scope(what string, s *state.State) (api.Hold, error) {
	what = strings.TrimSpace(what)
	switch kind, name, _ := strings.Cut(what, ":"); strings.ToLower(kind) {
	case "holder":
		return holderScope(name, s)
	case "key":
		key, err := sig.ParsePublicKey(name)
		if err != nil {
			return api.Hold{}, fmt.Errorf("%.80q: %w", what, err)
		}
		return api.Hold{Key: &key}, nil
	}
	r, err := number.Parse(what)
	if err != nil {
		return api.Hold{}, fmt.Errorf("give a range, holder:HANDLE or key:HEX: %w", err)
	}
	// A hold names a holder only after "holder:", so only a number without its AS is in doubt.
	if _, err := strconv.ParseUint(what, 10, 32); err == nil {
		if _, err := directoryOf(s).One(what, names.Holder|names.Numbers); err != nil {
			return api.Hold{}, err
		}
	}
	return api.Hold{Range: &r}, nil
}

// directoryOf also knows the other names of a holder, as a lookup does.
func directoryOf(s *state.State) names.Directory {
	d := names.In(s, nil)
	d.Handles = func(handle string) []entry.HolderID {
		if ids := s.HoldersByHandle(handle); len(ids) > 0 {
			return ids
		}
		if other := s.HolderByOtherName(handle); other != nil {
			return []entry.HolderID{other.ID}
		}
		return nil
	}
	return d
}

func holderScope(name string, s *state.State) (api.Hold, error) {
	named, err := directoryOf(s).One(name, names.Holder)
	if errors.Is(err, names.ErrNone) {
		return api.Hold{}, fmt.Errorf("no holder has %.80q as its handle or id: cadastre status shows the id of one that was renamed while it was held", name)
	} else if err != nil {
		return api.Hold{}, err
	}
	holder, _ := s.Holder(named.Holder)
	// An intruder's handle can have any length.
	return api.Hold{Holder: &named.Holder, Handle: fmt.Sprintf("%.64s", holder.Handle())}, nil
}
