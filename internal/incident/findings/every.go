package findings

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// An intruder chooses what a flood crowds out of Quarantine, so only printers may range over that list.
// Whatever warns, refuses, counts or follows a lead goes through Judged, Every, Where or Skipped.

// Judged yields every quarantined change in order, listed or not. The caller may read only its Index,
// ID, verdict, Causes, Forged and Earlier, and only until the next. Quarantine must be unfolded.
func (f *Findings) Judged() iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		for c := range f.walk() {
			if !yield(c) {
				return
			}
		}
	}
}

// Every yields the changes of Judged that are wanted, with all else but Says and When. Each lasts until the next.
func (f *Findings) Every(wanted func(judged *Change) bool) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		for c, line := range f.walk() {
			if !wanted(c) {
				continue
			}
			if c.unlisted {
				a := line.Action()
				if c.Signers = a.Signers; a.Change != nil {
					c.Op, c.Unsigned = a.Change.Op.Code().String(), entry.AppendSignatures(a.Change.AppendBody(nil), nil)
					c.place(a.Change)
				}
			}
			if !yield(c) {
				return
			}
		}
	}
}

// walk is Judged, with each verdict's line. That is nil if all are listed.
func (f *Findings) walk() iter.Seq2[*Change, *replay.Line] {
	return func(yield func(*Change, *replay.Line) bool) {
		listed := f.Quarantine
		if f.Unlisted == 0 || f.lines == nil {
			for i := range listed {
				if !yield(&listed[i], nil) {
					return
				}
			}
			return
		}
		var unlisted Change
		for line := range f.lines.Lines(0) {
			c := &unlisted
			if len(listed) > 0 && listed[0].Index == line.Index {
				c, listed = &listed[0], listed[1:]
			} else {
				unlisted = Change{Index: line.Index, unlisted: true}
				unlisted.takeVerdict(line)
				f.Marks.apply(c, line.Place)
			}
			if !yield(c, line) {
				return
			}
		}
	}
}

// mark lets set change the Forged and Earlier of each change that Judged yields.
func (f *Findings) mark(set func(*Change)) {
	for c, line := range f.walk() {
		if set(c); line != nil {
			f.Marks.note(c, line.Place)
		}
	}
}

// MarkForgeries gives each change that is not yet a proven forgery the fault that it has without any ruling, or rules.None.
func (f *Findings) MarkForgeries(faultOf func(judged *Change) rules.Fault) {
	f.mark(func(c *Change) {
		if c.Forged != rules.None {
			return
		}
		if c.Forged = faultOf(c); c.Forged != rules.None {
			f.Forged++
		}
	})
}

// IsForgery reports whether the log itself shows that the change had no right to be applied.
func (c *Change) IsForgery() bool { return c.Class.IsUnexplained() || c.Forged != rules.None }

// Heeds reports whether a key that a change of Every names is worth remembering.
// A flood can have a new key for each entry, but only so many that are anybody's.
func (f *Findings) Heeds(c *Change, key sig.PublicKey) bool {
	if !c.unlisted {
		return true
	}
	_, found := slices.BinarySearchFunc(f.UnlistedKeys, key, compareKeys)
	return found
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// AddedContact is the operation, if the change adds a contact.
func (c *Change) AddedContact() *entry.AddContact {
	if !entry.CodeOf(c.Unsigned).AddsContact() {
		return nil
	}
	parsed, err := entry.ParseChange(c.Unsigned)
	if err != nil {
		return nil
	}
	added, _ := parsed.Op.(*entry.AddContact)
	return added
}

// Marks has a byte for each verdict, with what its line does not tell: Forged, and in the top bit Earlier.
type Marks []byte

const earlierMark = 0x80

func (m Marks) note(c *Change, place int) {
	if m[place] = byte(c.Forged); c.Earlier {
		m[place] |= earlierMark
	}
}

func (m Marks) apply(c *Change, place int) {
	if place < len(m) {
		c.Forged, c.Earlier = rules.Fault(m[place]&^earlierMark), m[place]&earlierMark != 0
	}
}

// MarshalText deflates them, since a flood's are mostly alike.
func (m Marks) MarshalText() ([]byte, error) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed) // the level is valid
	_, err := w.Write(m)
	err = errors.Join(err, w.Close())
	return base64.StdEncoding.AppendEncode(nil, packed.Bytes()), err
}

// UnmarshalText reads what MarshalText wrote.
func (m *Marks) UnmarshalText(text []byte) (err error) {
	*m, err = io.ReadAll(flate.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(text))))
	return err
}

// checkMarks sees that findings which were read have a mark for each verdict. Releases up to 0.18.0 wrote
// none, so all that lies before the latest recovery is taken for that recovery's.
func (f *Findings) checkMarks() error {
	if f.Unlisted == 0 || len(f.Marks) == f.Quarantined {
		return nil
	}
	if len(f.Marks) > 0 {
		return fmt.Errorf("it has %d marks for %d verdicts", len(f.Marks), f.Quarantined)
	}
	if chain := f.Chain(); chain != nil {
		recovered := LatestRecoverySize(chain)
		for line := range f.lines.Lines(0) {
			if line.Index >= recovered {
				break
			}
			f.Marks = append(f.Marks, earlierMark)
		}
	}
	f.Marks = append(f.Marks, make(Marks, max(0, f.Quarantined-len(f.Marks)))...)
	return nil
}

// describe lays out a line with its marks.
func (f *Findings) describe(line *replay.Line) Change {
	c := DescribeLine(line)
	f.Marks.apply(&c, line.Place)
	return c
}
