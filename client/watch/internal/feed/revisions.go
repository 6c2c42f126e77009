package feed

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Other holders' changes are listed only up to these limits. One forged change can touch every
// member's numbers, so a flood of those would otherwise cost every member the whole flood again.
const (
	MaxOthers      = 500
	maxOthersBytes = 1 << 20
	// Each can rely on dozens more, so their causes have limits of their own.
	MaxOthersCauses      = 200
	maxOthersCausesBytes = 1 << 19
)

// Revisions are what one recovery has newly set aside.
type Revisions struct {
	feed   *Feed
	record *trust.Record
	// book is the recovery's own, or else a later one's, which has all of its verdicts and more.
	book *book
	// earlier is the book of the recovery before, or nil.
	earlier *book
	// from is an entry below which no verdict is new.
	from uint64
	// traced are the entries that have been used as causes, and ready those that need no fetching.
	traced, ready map[uint64]*history.Item
	// othersCauses and othersCausesBytes are what has been fetched for other holders' changes.
	othersCauses, othersCausesBytes int
}

// RevisionsOf returns those of a recovery in the feed's chain.
func (f *Feed) RevisionsOf(record *trust.Record) *Revisions {
	r := &Revisions{feed: f, record: record, book: f.bookOf(record), traced: map[uint64]*history.Item{}, ready: map[uint64]*history.Item{}}
	if earlier := history.LatestRecovery(f.Chain(), record.Epoch-1); earlier != nil && record.Adopted.IsZero() {
		r.earlier, r.from = f.bookOf(earlier), min(earlier.Head.Size, notice.ReachesBackTo(record))
	}
	return r
}

// From returns an entry below which the recovery decides nothing anew.
func (r *Revisions) From() uint64 { return r.from }

func (b *book) isEmpty() bool { return b.record.QuarantineRoot == verdict.List{}.Root() }

// Naming returns all that name a holder, in order of index. Ask it before Touching.
//
// Nobody need have the verdicts of a recovery that was overtaken before it opened. So if
// they are not to be had, those of the next recovery stand in.
func (r *Revisions) Naming(ctx context.Context, holder entry.HolderID) ([]history.Item, error) {
	for {
		items, err := r.naming(ctx, holder)
		later := r.feed.Chain().Records(r.book.record.Epoch)
		next := slices.IndexFunc(later, func(record *trust.Record) bool { return record.Kind == trust.Recovery })
		if err == nil || next < 0 || r.book.worthWaiting(ctx, err) {
			return items, r.explain(err)
		}
		r.book = r.feed.bookOf(later[next])
	}
}

func (r *Revisions) explain(err error) error {
	if err != nil {
		return fmt.Errorf("what the recovery at entry %d made of earlier changes is not known yet: %w", r.record.Head.Size, err)
	}
	return nil
}

func (r *Revisions) naming(ctx context.Context, holder entry.HolderID) (items []history.Item, err error) {
	q := setaside.Question{Holder: holder, From: r.from, Limit: setaside.MaxMatches}
	for found := (matches{more: !r.book.isEmpty()}); found.more; {
		if found, err = r.book.find(ctx, q); err != nil {
			return nil, err
		}
		err = r.each(ctx, found.indexes, func(item history.Item) bool {
			if slices.Contains(item.Change.Parties(), holder) {
				items = append(items, item)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
		if found.more {
			q.From = found.indexes[len(found.indexes)-1] + 1
		}
	}
	return items, nil
}

// Touching returns other holders' changes to some numbers, in order of index, and whether it has left some
// out. own is what Naming returned, which may be among the matches.
func (r *Revisions) Touching(ctx context.Context, holder entry.HolderID, numbers []number.Range, own []history.Item) (items []history.Item, more bool, err error) {
	if r.book.isEmpty() {
		return nil, false, nil
	}
	seen := map[uint64]bool{}
	for _, item := range own {
		seen[item.Index] = true
	}
	var others []uint64
	for some := range slices.Chunk(numbers, setaside.MaxRanges) {
		found, err := r.book.find(ctx, setaside.Question{Numbers: some, From: r.from, Limit: min(MaxOthers+len(own), setaside.MaxMatches)})
		if err != nil {
			return nil, false, r.explain(err)
		}
		for _, index := range found.indexes {
			if !seen[index] {
				seen[index], others = true, append(others, index)
			}
		}
		if more = more || found.more; len(others) > MaxOthers {
			others, more = others[:MaxOthers], true
			break
		}
	}
	size := 0
	err = r.each(ctx, others, func(item history.Item) bool {
		if size > maxOthersBytes {
			more = true
			return false
		}
		if size += sizeOf(item); !slices.Contains(item.Change.Parties(), holder) {
			items = append(items, item)
		}
		return true
	})
	slices.SortFunc(items, func(a, b history.Item) int { return cmp.Compare(a.Index, b.Index) })
	return items, more, r.explain(err)
}

// each shows visit those of some entries whose verdicts are news, until it returns false.
func (r *Revisions) each(ctx context.Context, indexes []uint64, visit func(history.Item) bool) error {
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index uint64) bool { return index >= r.record.Head.Size || r.feed.isLost(index) })
	for len(indexes) > 0 {
		items, err := r.book.items(ctx, indexes)
		if err != nil {
			return err
		}
		indexes = indexes[len(items):]
		was, err := r.earlierVerdicts(ctx, items)
		if err != nil {
			return err
		}
		for _, item := range items {
			old := was[item.Index]
			if item.Change == nil || item.Verdict == nil || old != nil && slices.Equal(old.Skipped, item.Verdict.Skipped) {
				continue
			}
			if !visit(item) {
				return nil
			}
		}
	}
	return nil
}

// earlierVerdicts returns what the recovery before had made of some entries. If nobody has its verdicts, all are news.
func (r *Revisions) earlierVerdicts(ctx context.Context, items []history.Item) (map[uint64]*verdict.Verdict, error) {
	if r.earlier == nil || r.earlier.isEmpty() {
		return nil, nil
	}
	var indexes []uint64
	for _, item := range items {
		if item.Index < r.earlier.record.Head.Size {
			indexes = append(indexes, item.Index)
		}
	}
	was := map[uint64]*verdict.Verdict{}
	for len(indexes) > 0 {
		old, err := r.earlier.items(ctx, indexes)
		if err != nil && r.earlier.worthWaiting(ctx, err) {
			return nil, err
		}
		if err != nil {
			r.earlier = nil
			break
		}
		for _, item := range old {
			was[item.Index] = item.Verdict
		}
		indexes = indexes[len(old):]
	}
	return was, nil
}

// Expect spares Causes a round trip for each of the holder's own changes, which Naming returned. It keeps those, and fetches what they relied on together.
func (r *Revisions) Expect(ctx context.Context, own []history.Item) error {
	var links []uint64
	for i, item := range own {
		r.ready[item.Index] = &own[i]
		links = append(links, item.Verdict.ReliedOn[:min(len(item.Verdict.ReliedOn), history.MaxTraced)]...)
	}
	slices.Sort(links)
	links = slices.DeleteFunc(slices.Compact(links), func(index uint64) bool { return r.ready[index] != nil || r.feed.isLost(index) })
	for len(links) > 0 {
		items, err := r.book.items(ctx, links)
		if err != nil {
			return r.explain(err)
		}
		for i, item := range items {
			r.ready[item.Index] = &items[i]
		}
		links = links[len(items):]
	}
	return nil
}

// Causes returns the root causes of a change that relied on others. Unless it is the holder's own, they may be too few.
func (r *Revisions) Causes(ctx context.Context, v *verdict.Verdict, own bool) ([]history.Item, error) {
	causes, err := history.FindCauses(v, func(index uint64) (*history.Item, error) {
		spent := r.othersCauses >= MaxOthersCauses || r.othersCausesBytes > maxOthersCausesBytes
		if r.traced[index] != nil || r.feed.isLost(index) || !own && spent {
			return r.traced[index], nil
		}
		if r.ready[index] == nil {
			items, err := r.book.items(ctx, []uint64{index})
			if err != nil {
				return nil, err
			}
			r.ready[index] = &items[0]
		}
		if r.traced[index] = r.ready[index]; !own {
			r.othersCauses, r.othersCausesBytes = r.othersCauses+1, r.othersCausesBytes+sizeOf(*r.ready[index])
		}
		return r.traced[index], nil
	})
	return causes, r.explain(err)
}

func sizeOf(item history.Item) (size int) {
	if item.Change != nil {
		size = len(item.Change.Bytes())
	}
	if item.Verdict != nil {
		size += len(item.Verdict.Append(nil))
	}
	return size
}
