// Package lists checks what members' watches printed against the log itself. It shares no code with the watch,
// and keeps only a sum of each list, since a thousand of them have tens of millions of lines.
package lists

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
)

// A Sum stands for a set of changes, each with its place in the log.
type Sum struct{ Count, digest uint64 }

func (s *Sum) add(index uint64, id entry.ID) {
	s.Count++
	s.digest += (2*index + 1) * binary.BigEndian.Uint64(id[:])
}

func (s *Sum) merge(other Sum) { s.Count, s.digest = s.Count+other.Count, s.digest+other.digest }

// A List takes the output of one `watch --from 0 --once --json`.
type List struct {
	Holder entry.HolderID
	// Changes are all that it showed in their places, and SetAside those that name the holder and came again after a recovery.
	Changes, SetAside Sum
	Recoveries        int
	// Next is the entry at which it stopped, or 0 if it has not said.
	Next uint64

	open []byte
	last uint64
}

// Write implements io.Writer.
func (l *List) Write(b []byte) (int, error) {
	l.open = append(l.open, b...)
	whole := bytes.LastIndexByte(l.open, '\n') + 1
	for line := range bytes.Lines(l.open[:whole]) {
		if err := l.take(line); err != nil {
			return 0, fmt.Errorf("the watch of holder %s printed %.200q: %w", l.Holder.Short(), line, err)
		}
	}
	l.open = l.open[:copy(l.open, l.open[whole:])]
	return len(b), nil
}

type event struct {
	Index, Next       uint64
	ID                entry.ID
	Recovery, Revised bool
	Parties           []entry.HolderID
}

func (l *List) take(line []byte) error {
	e, isPlain := plainEvent(line)
	if !isPlain {
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
	}
	switch {
	case e.Next > 0:
		l.Next = e.Next
	case e.Recovery:
		l.Recoveries++
	case e.Revised:
		if slices.Contains(e.Parties, l.Holder) {
			l.SetAside.add(e.Index, e.ID)
		}
	case e.Index <= l.last:
		return fmt.Errorf("it follows entry %d", l.last)
	default:
		l.Changes.add(e.Index, e.ID)
		l.last = e.Index
	}
	return nil
}

// plainEvent reads the usual line, for which a JSON decoder would take longer than the servers do.
func plainEvent(line []byte) (e event, ok bool) {
	_, rest, _ := bytes.Cut(line, []byte(`"index":`))
	index, rest, _ := bytes.Cut(rest, []byte(`,"id":"`))
	id, _, _ := bytes.Cut(rest, []byte(`"`))
	var err error
	e.Index, err = strconv.ParseUint(string(index), 10, 64)
	if err != nil || e.ID.UnmarshalText(id) != nil || bytes.Contains(rest, []byte(`"revised":`)) {
		return event{}, false
	}
	return e, true
}
