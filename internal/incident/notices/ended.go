package notices

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A tombstone keeps an earlier change from being drafted, but the state drops it after rules.Window entries. So where
// an old change finds no trace of its record or set, only the log can tell whether that was written later, and so ended.

// An untraced change is a fallen one of whose object the recovered state has nothing at some numbers.
type untraced struct {
	index   uint64
	numbers []number.Range
}

// An object is a record, or one of the sets of an AS number's record.
type object struct {
	record entry.Name
	set    string
}

// endedLongAgo returns those of the fallen changes whose effect a later change ended, without a trace in the state.
func (r *Recovery) endedLongAgo(ctx context.Context, indexes []uint64, innocence *Innocence) (map[uint64]bool, error) {
	sought, first, err := r.findUntraced(ctx, indexes, innocence)
	if err != nil || len(sought) == 0 {
		return nil, err
	}
	records := map[entry.Name]bool{}
	for o := range sought {
		records[o.record] = true
	}
	ended := map[uint64]bool{}
	err = r.search(ctx, first, func(c *entry.Change) bool {
		op, isRecord := c.Op.(*entry.RecordOp)
		return isRecord && records[op.Name]
	}, func(index uint64, c *entry.Change) {
		op := c.Op.(*entry.RecordOp)
		stood := []number.Range{op.Addresses}
		if v := r.verdicts.Find(index); v != nil && !v.Partly() {
			return
		} else if v != nil {
			stood = op.Addresses.Without(v.Skipped)
		}
		for _, o := range objectsOf(op) {
			sought[o] = slices.DeleteFunc(sought[o], func(u untraced) bool {
				overlaps := func(r number.Range) bool { return slices.ContainsFunc(u.numbers, r.Overlaps) }
				ended[u.index] = u.index < index && slices.ContainsFunc(stood, overlaps)
				return ended[u.index]
			})
		}
	})
	if !errors.Is(err, errUnread) {
		return ended, err
	}
	r.unread = err
	for _, list := range sought { // any may have been ended, and the notices must still go out
		for _, u := range list {
			ended[u.index] = true
		}
	}
	return ended, nil
}

// objectsOf returns what a change writes. One that also writes a set, as before version 7 of the rules, has both.
func objectsOf(op *entry.RecordOp) (objects []object) {
	if _, isSet := rules.SetChangeOf(rules.SetsVersion, op); !isSet {
		objects = append(objects, object{record: op.Name})
	}
	for _, edit := range inforce.SetEditsIn(op) {
		objects = append(objects, object{op.Name, edit.Name})
	}
	return objects
}

// findUntraced returns the innocent changes that are old enough for a later tombstone to have expired, and the index of the first.
func (r *Recovery) findUntraced(ctx context.Context, indexes []uint64, innocence *Innocence) (sought map[object][]untraced, first uint64, err error) {
	size := r.tree.Size()
	if size <= rules.Window {
		return nil, 0, nil
	}
	sought, first = map[object][]untraced{}, size
	err = r.eachChange(ctx, indexes, func(index uint64, c *entry.Change) {
		op, isRecord := c.Op.(*entry.RecordOp)
		if !isRecord || c.Stamp.Seen >= size-rules.Window || !givesValues(op) {
			return
		}
		v := r.verdicts.Find(index)
		o, traced := object{record: op.Name}, []number.Range(nil)
		if edit, isSet := notice.SetEditOf(r.Verified, c, v); isSet {
			id, _ := rules.SetIDOf(edit.Name)
			if o.set = edit.Name; r.state.SetHead(id).HasLists() {
				return
			}
		} else if len(notice.Redraft(r.Verified, c, v)) == 0 {
			return
		}
		for p := range r.state.Record(op.Name).Pieces(op.Name) {
			if len(p.Cell) > 0 && o.set == "" {
				traced = number.Extend(traced, p.Range)
			}
		}
		if numbers := op.Addresses.Without(traced); len(numbers) > 0 && innocence.Covers(index, v.Class, c.Op, c.Parties(), signers.Of(c)) {
			sought[o], first = append(sought[o], untraced{index, numbers}), min(first, index)
		}
	})
	return sought, first, err
}
