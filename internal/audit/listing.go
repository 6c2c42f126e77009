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
	"sort"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// VerdictsFile, in an audit's directory, has every verdict if the findings do not.
const (
	VerdictsFile   = "verdicts"
	verdictsHeader = "cadastre audit verdicts 1\n"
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
	if f.Unlisted > 0 {
		f.ledger = ledger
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
	if i := sort.Search(len(f.Quarantine), func(i int) bool { return f.Quarantine[i].Index >= index }); i < len(f.Quarantine) && f.Quarantine[i].Index == index {
		return &f.Quarantine[i]
	}
	if f.ledger != nil {
		if line := f.ledger.LineFinder()(index); line != nil {
			return new(describeLine(line))
		}
	}
	return nil
}

// Where yields the quarantined changes that match, listed or not, in order. Of a
// change, match may read only its ID, Parties and Range.
func (f *Findings) Where(match func(*Change) bool) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		if f.ledger == nil {
			for i := range f.Quarantine {
				if c := &f.Quarantine[i]; match(c) && !yield(c) {
					return
				}
			}
			return
		}
		var c Change
		for line := range f.ledger.Lines(0) {
			c = (Change{ID: line.ID})
			if line.Code() != 0 {
				c.place(line.Action().Change)
			}
			if match(&c) && !yield(new(describeLine(line))) {
				return
			}
		}
	}
}

// All yields every verdict, in the form that the quarantine root commits to.
func (f *Findings) All() iter.Seq[verdict.Verdict] {
	if f.ledger != nil {
		return f.ledger.All()
	}
	return func(yield func(verdict.Verdict) bool) {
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
	if f.ledger == nil {
		return durable.Remove(path)
	}
	return durable.Stream(path, 0o644, func(w io.Writer) error {
		if _, err := io.WriteString(w, verdictsHeader); err != nil {
			return err
		}
		return f.ledger.Save(w)
	})
}

func (f *Findings) readLedger(dir string) error {
	if f.Unlisted == 0 {
		return nil
	}
	file, err := os.Open(filepath.Join(dir, VerdictsFile))
	if err == nil {
		defer file.Close()
		in := bufio.NewReaderSize(file, 1<<20)
		if header, _ := in.ReadSlice('\n'); string(header) != verdictsHeader {
			err = fmt.Errorf("it does not begin with %q", verdictsHeader)
		} else if f.ledger, err = replay.LoadLedger(in, dir); err == nil && f.ledger.Root() != f.QuarantineRoot {
			err = errors.New("it is of other findings")
		}
	}
	if err != nil {
		return fmt.Errorf("the findings in %s need its file %q, so run the audit again: %w", dir, VerdictsFile, err)
	}
	return nil
}
