package findings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/incident/workdir"
)

// The findings' two long lists can take seconds to decode, and most questions need
// only a few of their changes. Write leaves no blanks, and a quote within a string is
// escaped, so the marks below can only be what they seem. A file that has been laid
// out again lacks them, and is decoded whole.
const (
	changeMark     = `{"index":`
	quarantineMark = `,"quarantine":[` + changeMark
	reviewMark     = `,"review":[` + changeMark
)

// Releases up to 0.9.0 wrote one of the first two after the review.
var afterReview = []string{`}],"irregular":[`, `}],"holders":{`, `}],"quarantine":`}

// A foldedList is the JSON of changes in order of index, between a list's brackets.
type foldedList []byte

// next returns where the first change at or after an offset begins.
func (l foldedList) next(offset int) int {
	if i := bytes.Index(l[offset:], []byte(changeMark)); i >= 0 {
		return offset + i
	}
	return len(l)
}

// at decodes the first change at or after an offset, or returns nil.
func (l foldedList) at(offset int) *Change {
	c := new(Change)
	if json.NewDecoder(bytes.NewReader(l[l.next(offset):])).Decode(c) != nil {
		return nil
	}
	return c
}

func (l foldedList) find(index uint64) *Change {
	c := l.at(l.seek(index))
	if c == nil || c.Index != index {
		return nil
	}
	return c
}

// unfold decodes the list on all cores.
func (l foldedList) unfold() ([]Change, error) {
	parts := make([][]Change, runtime.GOMAXPROCS(0))
	errs := make([]error, len(parts))
	parallel.InParts(len(l), len(parts), func(n, from, to int) {
		part := bytes.TrimSuffix(l[l.next(from):l.next(to)], []byte(","))
		errs[n] = json.Unmarshal(slices.Concat([]byte("["), part, []byte("]")), &parts[n])
	})
	return slices.Concat(parts...), errors.Join(errs...)
}

// fold cuts the long lists out of the findings' file, and returns the rest.
func (f *Findings) fold(file []byte) []byte {
	rest, list, found := bytes.Cut(file, []byte(quarantineMark))
	if found && bytes.HasSuffix(list, []byte("}]}\n")) {
		f.foldedQuarantine = file[len(rest)+len(quarantineMark)-len(changeMark) : len(file)-len("]}\n")]
		file = slices.Concat(rest, []byte(`,"quarantine":null}`))
	}
	start := bytes.Index(file, []byte(reviewMark))
	if start < 0 {
		return file
	}
	for _, mark := range afterReview {
		if length := bytes.Index(file[start:], []byte(mark)); length >= 0 {
			f.foldedReview = file[start+len(reviewMark)-len(changeMark) : start+length+len("}")]
			return slices.Concat(file[:start], file[start+length+len("}]"):])
		}
	}
	return file
}

// Skim is Read for those who ask about a few changes, through
// Skipped, Where, All and Reviewed. Quarantine and Review may be nil until Unfold.
func Skim(dir string) (*Findings, error) {
	path := filepath.Join(dir, workdir.FindingsFile)
	b, err := readLong(path)
	if err != nil {
		return nil, fmt.Errorf("no findings: run cadastre audit with --dir %s first: %w", dir, err)
	}
	f := new(Findings)
	if b, err = workdir.UnwrapLasting(b); err == nil {
		err = json.Unmarshal(f.fold(b), f)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, so run the audit again: %w", path, err)
	}
	if f.Version != Version {
		return nil, fmt.Errorf("%s is of version %d, and this release reads %d: run the audit again", path, f.Version, Version)
	}
	if f.UnlistedReview > 0 {
		f.reviewPath = filepath.Join(dir, workdir.ReviewFile)
	}
	if err := f.readLedger(dir); err != nil {
		return f, err
	}
	if f.lines == nil {
		return f, f.Unfold()
	}
	if err := f.checkMarks(); err != nil {
		return nil, fmt.Errorf("%s is damaged, so run the audit again: %w", path, err)
	}
	return f, nil
}

// Read reads what the last audit or recovery in dir found.
func Read(dir string) (*Findings, error) {
	f, err := Skim(dir)
	if err != nil {
		return nil, err
	}
	return f, f.Unfold()
}

// Unfold decodes what Skim left.
func (f *Findings) Unfold() error {
	if f.lines != nil && f.foldedQuarantine != nil {
		// If the two files disagree, the JSON alone decides, or says what is wrong with it.
		if listed, err := f.describeAll(f.foldedQuarantine.indexes()); err == nil {
			f.Quarantine, f.foldedQuarantine = listed, nil
		}
	}
	return cmp.Or(f.UnfoldReview(), unfoldInto(&f.Quarantine, &f.foldedQuarantine))
}

// UnfoldReview decodes only Review.
func (f *Findings) UnfoldReview() error { return unfoldInto(&f.Review, &f.foldedReview) }

func unfoldInto(list *[]Change, folded *foldedList) error {
	if *folded == nil {
		return nil
	}
	changes, err := folded.unfold()
	if err != nil {
		return fmt.Errorf("%s is damaged, so run the audit again: %w", workdir.FindingsFile, err)
	}
	*list, *folded = changes, nil
	return nil
}

func findIn(list []Change, folded foldedList, index uint64) *Change {
	if i, found := slices.BinarySearchFunc(list, Change{Index: index}, ByIndex); found {
		return &list[i]
	}
	if folded == nil {
		return nil
	}
	return folded.find(index)
}
