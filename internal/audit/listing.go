package audit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// VerdictsFile, in an audit's directory, has every verdict if there are more than
// fewVerdicts, or the findings leave some out. Its header ends with the quarantine root.
const (
	VerdictsFile   = "verdicts"
	verdictsHeader = "cadastre audit verdicts 2 %s\n"
	fewVerdicts    = 10_000
	// rootlessHeader is that of release 0.3.0.
	rootlessHeader = "cadastre audit verdicts 1\n"
)

// A verdict weighs one for each weightBytes or part of it, so that a list of
// weight verdict.MaxListed is of bounded size too.
const weightBytes = 1 << 10

func weight(line *replay.Line) int { return 1 + line.Size()/weightBytes }

// A kind is verdicts that are alike. A list that cannot hold all gives each kind
// an equal share, so that a flood of junk does not crowd out the forgeries.
type kind struct {
	recent bool // since the latest recovery
	class  verdict.Class
	fault  rules.Fault
	code   entry.Code
}

// list counts the ledger's verdicts, and describes as many as the findings hold.
func (f *Findings) list(ledger *replay.Ledger, recovered uint64) {
	kindOf := func(line *replay.Line) kind {
		return kind{line.Index >= recovered, line.Class, line.Fault, line.Code()}
	}
	// Each core weighs a part of the ledger, and then chooses from it what the parts before leave room for.
	parts := make([]part, runtime.GOMAXPROCS(0))
	inParts(ledger.Len(), len(parts), func(n, from, to int) {
		p := part{weights: map[kind]int{}, classes: map[verdict.Class]int{}}
		for line := range ledger.Between(from, to) {
			p.weights[kindOf(line)] += weight(line)
			p.classes[line.Class]++
		}
		parts[n] = p
	})
	weights := map[kind]int{}
	for n, p := range parts {
		parts[n].weights = maps.Clone(weights)
		for k, w := range p.weights {
			weights[k] += w
		}
		for class, count := range p.classes {
			f.Classes[class] += count
		}
	}
	share := shareOf(slices.Collect(maps.Values(weights)), verdict.MaxListed)
	chosen := make([][]uint64, len(parts))
	inParts(ledger.Len(), len(parts), func(n, from, to int) {
		before := parts[n].weights
		for line := range ledger.Between(from, to) {
			if k := kindOf(line); before[k] < share {
				before[k] += weight(line)
				chosen[n] = append(chosen[n], line.Index)
			}
		}
	})
	listed := slices.Concat(chosen...)
	f.Unlisted = ledger.Len() - len(listed)
	if f.Unlisted > 0 || ledger.Len() > fewVerdicts {
		f.ledger, f.lines = ledger, ledger
	}
	f.Quarantine = make([]Change, len(listed))
	inParts(len(listed), len(parts), func(_, from, to int) {
		find := ledger.LineFinder()
		for i := from; i < to; i++ {
			f.Quarantine[i] = describeLine(find(listed[i]))
		}
	})
}

// A part is what was counted in some of a ledger.
type part struct {
	weights map[kind]int
	classes map[verdict.Class]int
}

// inParts cuts count things into parts, and does them all at once.
func inParts(count, parts int, do func(part, from, to int)) {
	var wait sync.WaitGroup
	for n := range parts {
		wait.Go(func() { do(n, n*count/parts, (n+1)*count/parts) })
	}
	wait.Wait()
}

// shareOf is the most that each of some demands may take, if they are to fit in room.
func shareOf(demands []int, room int) int {
	slices.Sort(demands)
	for i, demand := range demands {
		if share := room / (len(demands) - i); demand > share {
			return share
		}
		room -= demand
	}
	return verdict.MaxListed
}

// Skipped is the quarantined change at index, listed or not, or nil.
func (f *Findings) Skipped(index uint64) *Change {
	if f.foldedQuarantine != nil && f.lines != nil && f.lines.LineFinder()(index) == nil {
		return nil // which is quicker to learn than by decoding
	}
	if c := findIn(f.Quarantine, f.foldedQuarantine, index); c != nil || f.Unlisted == 0 || f.lines == nil {
		return c
	}
	if line := f.lines.LineFinder()(index); line != nil {
		return new(describeLine(line))
	}
	return nil
}

// Where yields the quarantined changes that match, listed or not, in order. Of a
// change, match may read only its ID, Parties and Range. All cores call it at once.
func (f *Findings) Where(match func(*Change) bool) iter.Seq[*Change] { return f.where(match, true) }

// WhereID is Where for a match that reads only the ID, which spares parsing every change.
func (f *Findings) WhereID(match func(*Change) bool) iter.Seq[*Change] { return f.where(match, false) }

func (f *Findings) where(match func(*Change) bool, parse bool) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		if f.lines == nil {
			for i := range f.Quarantine {
				if c := &f.Quarantine[i]; match(c) && !yield(c) {
					return
				}
			}
			return
		}
		matches := f.indexesWhere(match, parse)
		// Past a few, decoding the list whole is quicker than searching it for each.
		if len(matches) > 1000 {
			_ = unfoldInto(&f.Quarantine, &f.foldedQuarantine) // the lines stand in for a damaged list
		}
		for _, index := range matches {
			if c := f.Skipped(index); c != nil && !yield(c) {
				return
			}
		}
	}
}

func (f *Findings) indexesWhere(match func(*Change) bool, parse bool) []uint64 {
	parts := make([][]uint64, runtime.GOMAXPROCS(0))
	inParts(f.Quarantined, len(parts), func(n, from, to int) {
		var c Change
		for line := range f.lines.Between(from, to) {
			c = Change{ID: line.ID}
			if parse && line.Code() != 0 {
				c.place(line.Action().Change)
			}
			if match(&c) {
				parts[n] = append(parts[n], line.Index)
			}
		}
	})
	return slices.Concat(parts...)
}

// All yields every verdict, in the form that the quarantine root commits to.
func (f *Findings) All() iter.Seq[verdict.Verdict] {
	return func(yield func(verdict.Verdict) bool) {
		if f.lines != nil {
			for line := range f.lines.Lines(0) {
				if !yield(line.Verdict) {
					return
				}
			}
			return
		}
		for i := range f.Quarantine {
			c := &f.Quarantine[i]
			if !yield(verdict.Verdict{Index: c.Index, ID: c.ID, Class: c.Class, Fault: c.Fault, Skipped: c.Skipped, ReliedOn: c.ReliedOn}) {
				return
			}
		}
	}
}

// Verdicts returns them all at once.
func (f *Findings) Verdicts() verdict.List { return slices.Collect(f.All()) }

func (f *Findings) writeLedger(dir string) error {
	path := filepath.Join(dir, VerdictsFile)
	if f.ledger == nil && f.lines != nil {
		return nil // these findings were read from dir, and its file is theirs
	}
	if f.ledger == nil {
		return durable.Remove(path)
	}
	return durable.Stream(path, 0o644, func(w io.Writer) error {
		if _, err := fmt.Fprintf(w, verdictsHeader, f.QuarantineRoot); err != nil {
			return err
		}
		return f.ledger.Save(w)
	})
}

// readLedger opens VerdictsFile. Findings that list every verdict can do without it.
func (f *Findings) readLedger(dir string) error {
	file, err := os.Open(filepath.Join(dir, VerdictsFile))
	if err == nil {
		f.lines, err = openLedger(file, f.QuarantineRoot, dir)
	}
	if err != nil && f.Unlisted > 0 {
		return fmt.Errorf("the findings in %s need its file %q, so run the audit again: %w", dir, VerdictsFile, err)
	}
	return nil
}

// openLedger takes over the file.
func openLedger(file *os.File, root entry.Hash, scratch string) (replay.Lines, error) {
	in := bufio.NewReaderSize(file, 1<<20)
	header, _ := in.ReadSlice('\n')
	if string(header) == fmt.Sprintf(verdictsHeader, root) {
		return replay.OpenLines(file, int64(len(header)))
	}
	defer file.Close()
	if string(header) == rootlessHeader {
		ledger, err := replay.LoadLedger(in, scratch)
		if err != nil {
			return nil, err
		}
		if ledger.Root() == root {
			return ledger, nil
		}
	}
	return nil, errors.New("it is of other findings")
}
