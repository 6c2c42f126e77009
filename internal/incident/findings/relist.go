package findings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"sort"
	"strconv"

	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/verdict"
)

// Decoding a change's JSON takes five times as long as describing its line in the ledger
// again. So skimmed findings take from the JSON only the few keys that no line has.

// addedMarks begin those keys, which stand together just before afterAdded.
var addedMarks = [][]byte{[]byte(`,"forged":`), []byte(`,"earlier":`), []byte(`,"when":`)}

var afterAdded = []byte(`,"op":`)

// indexAt returns the index of the change that begins at an offset, or the largest at the list's end.
func (l foldedList) indexAt(offset int) uint64 {
	digits, _, _ := bytes.Cut(l[min(len(l), offset+len(changeMark)):], []byte(","))
	index, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil {
		return ^uint64(0)
	}
	return index
}

// seek returns where the first change begins whose index is at least this.
func (l foldedList) seek(index uint64) int {
	return l.next(sort.Search(len(l), func(offset int) bool { return l.indexAt(l.next(offset)) >= index }))
}

// indexes lists those of all its changes.
func (l foldedList) indexes() []uint64 {
	parts := make([][]uint64, runtime.GOMAXPROCS(0))
	parallel.InParts(len(l), len(parts), func(n, from, to int) {
		for at := l.next(from); at < to; at = l.next(at + 1) {
			parts[n] = append(parts[n], l.indexAt(at))
		}
	})
	return slices.Concat(parts...)
}

// addKeys gives a change that was described from its line the rest of its JSON.
func addKeys(c *Change, object []byte) error {
	head, _, isChange := bytes.Cut(object, afterAdded)
	if !isChange {
		head = bytes.TrimSuffix(bytes.TrimSuffix(object, []byte(",")), []byte("}"))
	}
	for _, mark := range addedMarks {
		if at := bytes.Index(head, mark); at >= 0 {
			return json.Unmarshal(slices.Concat([]byte("{"), head[at+1:], []byte("}")), c)
		}
	}
	return nil
}

// describeAll is Skipped, on all cores, for ascending indexes that the lines have.
func (f *Findings) describeAll(indexes []uint64) ([]Change, error) {
	changes, errs := make([]Change, len(indexes)), make([]error, runtime.GOMAXPROCS(0))
	parallel.InParts(len(indexes), len(errs), func(n, from, to int) {
		find := f.lines.LineFinder()
		list := f.foldedQuarantine
		at := 0
		for i := from; i < to; i++ {
			line := find(indexes[i])
			if line == nil {
				errs[n] = errors.New("it lists a change that has no verdict")
				return
			}
			if place, listed := slices.BinarySearchFunc(f.Quarantine, Change{Index: line.Index}, ByIndex); listed {
				changes[i] = f.Quarantine[place]
				continue
			}
			changes[i] = f.describe(line)
			if list.indexAt(at) < line.Index {
				at += list[at:].seek(line.Index)
			}
			if list.indexAt(at) == line.Index {
				end := list.next(at + 1)
				errs[n] = cmp.Or(errs[n], addKeys(&changes[i], list[at:end]))
				at = end
			}
		}
	})
	return changes, errors.Join(errs...)
}

// VerdictFinder returns a function, for one goroutine, that gives the verdict on the entry
// at an index, or nil. It is far quicker than Skipped. A verdict lasts until the next call.
func (f *Findings) VerdictFinder() func(index uint64) *verdict.Verdict {
	if f.lines == nil {
		return func(index uint64) *verdict.Verdict {
			if c := f.Skipped(index); c != nil {
				return new(c.verdict())
			}
			return nil
		}
	}
	find := f.lines.LineFinder()
	return func(index uint64) *verdict.Verdict {
		if line := find(index); line != nil {
			return &line.Verdict
		}
		return nil
	}
}

func (c *Change) verdict() verdict.Verdict {
	return verdict.Verdict{Index: c.Index, ID: c.ID, Class: c.Class, Fault: c.Fault, Skipped: c.Skipped, ReliedOn: c.ReliedOn}
}

// readLong is os.ReadFile on all cores. Most of the time goes to the kernel's clearing of memory.
func readLong(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	b, errs := make([]byte, size), make([]error, runtime.GOMAXPROCS(0))
	parallel.InParts(len(b), len(errs), func(n, from, to int) { _, errs[n] = file.ReadAt(b[from:to], int64(from)) })
	return b, errors.Join(errs...)
}
