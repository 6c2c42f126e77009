package replay

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"math"
	"os"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/verdict"
)

// A Ledger is a quarantine with what a report needs besides: each verdict's root
// causes, and the entry behind it. A long one is kept on disk.
type Ledger struct {
	*verdict.Store
	// lines has, for each verdict, its causes, itself and its action.
	lines *spill.List
	// causes has those of the verdicts that have any, again. Following a link then reads no change,
	// which may be large. Only a ledger that is being written has it.
	causes *spill.List
	b      []byte
	// recent has the causes of some of the latest verdicts, which most links lead to.
	recent [1 << 10]struct {
		// end is the verdict's index plus one.
		end    uint64
		causes []uint64
	}
}

// A Line is one verdict in a Ledger. One from Lines lasts until the next.
type Line struct {
	verdict.Verdict
	Causes []uint64
	// Place counts the verdicts before it.
	Place  int
	action []byte
}

// Action is the entry behind the verdict. It outlasts the line.
func (l *Line) Action() Action { return parseAction(l.Index, bytes.Clone(l.action)) }

// Decode parses the entry behind the verdict into c, which lasts as long as the line, and
// reports whether it is a change. It allocates less than Action.
func (l *Line) Decode(d *entry.Decoder, c *entry.Change) bool {
	r := codec.NewReader(l.action)
	b := r.Bytes()
	if len(b) == 0 {
		return false
	}
	_, err := d.Decode(b, c)
	return err == nil
}

// Code is the entry's operation, or 0 if it is not a change, or is lost.
func (l *Line) Code() entry.Code { return codeOf(l.action) }

// Size is about how many bytes the line takes.
func (l *Line) Size() int {
	return len(l.action) + 8*(len(l.Causes)+len(l.ReliedOn)) + 40*len(l.Skipped)
}

func newLedger(dir string) *Ledger {
	return &Ledger{Store: verdict.NewStore(dir), lines: spill.New(dir), causes: spill.New(dir)}
}

func (l *Ledger) add(v *verdict.Verdict, action []byte) {
	causes := v.Causes(l.causesOf)
	known := &l.recent[v.Index%uint64(len(l.recent))]
	known.end, known.causes = v.Index+1, causes
	l.b = binary.AppendUvarint(l.b[:0], uint64(len(causes)))
	for _, index := range causes {
		l.b = binary.AppendUvarint(l.b, index)
	}
	if len(causes) > 0 {
		l.causes.Add(v.Index, l.b)
	}
	l.b = append(v.Append(l.b), action...)
	l.lines.Add(v.Index, l.b)
	l.Add(v)
}

func (l *Ledger) causesOf(index uint64) []uint64 {
	known := &l.recent[index%uint64(len(l.recent))]
	if known.end != index+1 {
		known.end, known.causes = index+1, nil
		if b, found := l.causes.Find(index); found {
			r := codec.NewReader(b)
			known.causes = readCauses(&r)
		}
	}
	return known.causes
}

// Err is why the ledger is incomplete.
func (l *Ledger) Err() error {
	return cmp.Or(l.lines.Err(), l.causes.Err(), l.Store.Err())
}

func readCauses(r *codec.Reader) (causes []uint64) {
	for range r.Count(1) {
		causes = append(causes, r.Uint())
	}
	return causes
}

func readLine(c *spill.Cursor) Line {
	r := codec.NewReader(c.Record)
	line := Line{Causes: readCauses(&r), Place: c.Place}
	line.Verdict, line.action = verdict.Cut(r.Rest())
	return line
}

// Lines yields the verdicts in order, from the one at place, counting from 0.
func (l *Ledger) Lines(place int) iter.Seq[*Line] { return l.Between(place, math.MaxInt) }

// Between is Lines that stops before the place end.
func (l *Ledger) Between(place, end int) iter.Seq[*Line] {
	return func(yield func(*Line) bool) {
		var line Line
		for c := l.lines.At(place); !c.Done() && c.Place < end; c.Next() {
			line = readLine(c)
			if !yield(&line) {
				return
			}
		}
	}
}

// LineFinder returns a function, for one goroutine, that gives the verdict on
// the entry at an index, or nil. The line lasts until the next call.
func (l *Ledger) LineFinder() func(index uint64) *Line {
	c := l.lines.At(0)
	return func(index uint64) *Line {
		if !c.Seek(index) {
			return nil
		}
		return new(readLine(c))
	}
}

// Save writes the ledger for LoadLedger.
func (l *Ledger) Save(w io.Writer) error { return l.lines.Save(w) }

// LoadLedger reads what Save wrote, and no further. A long one is copied into
// the directory scratch.
func LoadLedger(in *bufio.Reader, scratch string) (*Ledger, error) {
	lines, err := spill.Load(in, scratch)
	if err != nil {
		return nil, err
	}
	l := &Ledger{Store: verdict.NewStore(scratch), lines: lines}
	for line := range l.Lines(0) {
		l.Add(&line.Verdict)
	}
	return l, l.Err()
}

// Lines is the part of a Ledger that answers questions. It has no root.
type Lines interface {
	Lines(place int) iter.Seq[*Line]
	Between(place, end int) iter.Seq[*Line]
	LineFinder() func(index uint64) *Line
}

// OpenLines reads in place what Ledger.Save wrote at an offset in file. That spares
// LoadLedger's copy and its hashing.
func OpenLines(file *os.File, offset int64) (Lines, error) {
	lines, err := spill.Open(file, offset)
	if err != nil {
		return nil, err
	}
	return &Ledger{lines: lines}, nil
}
