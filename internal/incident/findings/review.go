package findings

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// The findings list about so many of the registrar's actions, within so many bytes, and
// as much again of what a stolen key approved.
const (
	maxReview      = 100_000
	maxReviewBytes = 32 << 20
)

// A reviewItem is a change to review. It lasts until the next.
type reviewItem struct {
	replay.Reviewed
	// stolen says that a key ruled stolen signed it, and lacksKeys is as in Change.
	stolen, lacksKeys bool
}

func (i reviewItem) weight() int { return max(i.Size(), maxReviewBytes/maxReview) }

func (i reviewItem) describe() Change {
	a := i.Action()
	c := Describe(a.Index, a.Change, a.Signers)
	c.Unsigned, c.StolenApproval, c.LacksKeys = nil, i.stolen, i.lacksKeys
	return c
}

// lasting yields copies of the items that are wanted.
func lasting(items iter.Seq[reviewItem], wanted func(reviewItem) bool) iter.Seq[reviewItem] {
	return func(yield func(reviewItem) bool) {
		for item := range items {
			if wanted(item) && !yield(reviewItem{item.Clone(), item.stolen, item.lacksKeys}) {
				return
			}
		}
	}
}

func describeItems(items []reviewItem) ([]Change, error) {
	changes := make([]Change, len(items))
	for i, item := range items {
		changes[i] = item.describe()
	}
	return changes, nil
}

func encodeItems(items []reviewItem) (*bytes.Buffer, error) {
	b := new(bytes.Buffer)
	lines := json.NewEncoder(b)
	for _, item := range items {
		if err := lines.Encode(item.describe()); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// reviewItems yields, in order, what stands on the registrar's word, and what stands although a stolen key signed it, or it lacks keys.
func reviewItems(r *replay.Result) iter.Seq[reviewItem] {
	return func(yield func(reviewItem) bool) {
		next, stop := iter.Pull(r.Review())
		defer stop()
		action, more := next()
		for remark := range r.Remarks(0) {
			if !remark.Stolen && !remark.LacksKeys {
				continue
			}
			for ; more && action.Index <= remark.Index; action, more = next() {
				if action.Index < remark.Index && !yield(reviewItem{Reviewed: action}) {
					return
				}
			}
			if !yield(reviewItem{remark.Reviewed(), remark.Stolen, remark.LacksKeys}) {
				return
			}
		}
		for more && yield(reviewItem{Reviewed: action}) {
			action, more = next()
		}
	}
}

// listReview counts the changes to review, and describes as many as the findings hold. Each
// operation has an equal share, so that a thief's padding does not crowd out an allocation.
// It is the newest of the registrar's actions, and the first that a stolen key approved.
func (f *Findings) listReview(r *replay.Result) {
	registrars, stolen := map[entry.Code]int{}, map[entry.Code]int{}
	for item := range reviewItems(r) {
		f.Reviewable++
		if item.lacksKeys {
			f.LackingKeys++
		}
		if item.stolen {
			f.StolenApprovals++
			stolen[item.Code()] += item.weight()
		} else {
			registrars[item.Code()] += item.weight()
		}
	}
	if r.Origin != (trust.BaseID{}) {
		f.ReviewableBeforeBase = r.Reviewable
		for range r.Review() {
			f.ReviewableBeforeBase--
		}
	}
	shareOf := func(weights map[entry.Code]int) int {
		return fairLimit(slices.Collect(maps.Values(weights)), maxReviewBytes)
	}
	registrarsShare, stolenShare := shareOf(registrars), shareOf(stolen)
	clear(stolen)
	// From here on, registrars has the weight that is still to come, and stolen the weight so far.
	f.Review = []Change{}
	isListed := func(item reviewItem) (listed bool) {
		code := item.Code()
		if item.stolen {
			stolen[code] += item.weight()
			listed = stolen[code] <= stolenShare
		} else {
			listed = registrars[code] <= registrarsShare
			registrars[code] -= item.weight()
		}
		return listed
	}
	var parts [][]Change
	_ = parallel.InOrder(lasting(reviewItems(r), isListed), describeItems, func(part []Change) error { // neither fails
		parts = append(parts, part)
		return nil
	})
	if len(parts) > 0 {
		f.Review = slices.Concat(parts...)
	}
	f.UnlistedReview = f.Reviewable - uint64(len(f.Review))
	if f.UnlistedReview > 0 {
		f.toReview = r
	}
}

// OnRegistrarsWord counts the changes that stand on it, from entry 0 on.
func (s *Summary) OnRegistrarsWord() uint64 {
	return s.ReviewableBeforeBase + s.Reviewable - s.LackingKeys
}

func (f *Findings) writeLackingKeys(w io.Writer) {
	if f.LackingKeys == 0 {
		return
	}
	fmt.Fprintf(w, "REVIEW:      %d changes from before version 5 of the rules STAND without the registrar's key, or those that their holder demands. "+
		"Only leaders up to 0.8.0 admitted such, but for the country of a holder with no numbers yet; a ruling can undo one\n", f.LackingKeys)
	const most = 5
	shown := 0
	for i := range slices.Backward(f.Review) {
		if c := &f.Review[i]; c.LacksKeys && shown < most {
			fmt.Fprintf(w, "             entry %d: %s\n", c.Index, c.Says)
			shown++
		}
	}
}

func (f *Findings) writeReview(dir string) error {
	path := filepath.Join(dir, workdir.ReviewFile)
	if f.UnlistedReview == 0 {
		return durable.Remove(path)
	}
	if f.toReview == nil {
		return nil // these findings were read from dir, and its file is theirs
	}
	return durable.Stream(path, 0o644, func(w io.Writer) error {
		all := lasting(reviewItems(f.toReview), func(reviewItem) bool { return true })
		return parallel.InOrder(all, encodeItems, func(lines *bytes.Buffer) error {
			_, err := lines.WriteTo(w)
			return err
		})
	})
}

// Reviewed is the change at index if Review or ReviewFile has it, or nil.
func (f *Findings) Reviewed(index uint64) *Change {
	if c := findIn(f.Review, f.foldedReview, index); c != nil || f.UnlistedReview == 0 || index >= f.Head.Size {
		return c
	}
	return findLine(f.reviewPath, index)
}

// UnlistedWithID returns the first changes, up to most, that only ReviewFile has, and whose ID begins with prefix.
func (f *Findings) UnlistedWithID(prefix string, most int) (found []Change) {
	file, err := os.Open(f.reviewPath)
	if err != nil {
		return nil // as in findLine
	}
	defer file.Close()
	mark := []byte(`"id":"` + prefix) // which spares decoding nearly every line
	for in := bufio.NewReader(file); len(found) < most; {
		line, err := in.ReadBytes('\n')
		if err != nil {
			break
		}
		var c Change
		if bytes.Contains(line, mark) && json.Unmarshal(line, &c) == nil && findIn(f.Review, f.foldedReview, c.Index) == nil {
			found = append(found, c)
		}
	}
	return found
}

// findLine searches a file like ReviewFile by halves. One that cannot be read has no change.
func findLine(path string, index uint64) *Change {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd) // 0 if it fails
	// from decodes the first line that begins at or after an offset.
	from := func(offset int) *Change {
		in := bufio.NewReader(io.NewSectionReader(file, int64(max(offset-1, 0)), size))
		if offset > 0 {
			_, _ = in.ReadBytes('\n') // at the end of the file, nothing decodes
		}
		c := new(Change)
		if json.NewDecoder(in).Decode(c) != nil {
			return nil
		}
		return c
	}
	c := from(sort.Search(int(size), func(offset int) bool {
		c := from(offset)
		return c == nil || c.Index >= index
	}))
	if c == nil || c.Index != index {
		return nil
	}
	return c
}
