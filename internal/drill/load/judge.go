package load

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A mark is an edit's log index above a serial number that is in its text.
type mark uint64

const serialBits = 24

func newMark(index, serial uint64) mark { return mark(index<<serialBits | serial%(1<<serialBits)) }
func (m mark) index() uint64            { return uint64(m) >> serialBits }

// text is what the edit writes: about as long as a real value.
func (m mark) text() string {
	return "Edited under load, no. " + strconv.FormatUint(uint64(m)%(1<<serialBits), 10)
}

// judge reports how an answer from a log of this size differs from what the
// registry must hold.
func (cat *catalog) judge(q question, a *state.Answer, size uint64) error {
	switch {
	case q.Kind == state.QueryNumbers:
		return errors.Join(cat.judgeHolding(q.Range, a), cat.judgeCovering(q.Range, a, size))
	case q.Kind == state.QueryInside:
		return cat.judgeInside(q.Range, a, size)
	case q.Kind == state.QueryMeta && a.Meta == nil:
		return errors.New("it has no facts")
	case q.Kind == state.QueryMeta || slices.Contains(a.Ambiguous, q.holder.id):
		return nil
	case a.Holder == nil || a.Holder.ID != q.holder.id || a.Holder.Handle != q.holder.handle:
		return fmt.Errorf("it is not about holder %s", q.holder.id)
	case q.Kind == state.QueryHoldings:
		want := q.holder.holdings[:min(q.Limit, len(q.holder.holdings))]
		if !slices.EqualFunc(a.Holdings, want, func(h state.Holding, i int32) bool { return h.Range == cat.holdings[i].Range }) {
			return errors.New("it lists other holdings than the holder's first")
		}
	}
	return nil
}

func (cat *catalog) judgeHolding(r number.Range, a *state.Answer) error {
	switch want := cat.holdingOf(r); {
	case want == nil && a.Holding != nil:
		return fmt.Errorf("it shows holding %s, which does not exist", a.Holding.Range)
	case want != nil && (a.Holding == nil || a.Holding.Range != want.Range || a.Holding.Holder != cat.holders[want.holder].id):
		return fmt.Errorf("it does not show that %s holds %s", cat.holders[want.holder].handle, want.Range)
	}
	return nil
}

func (cat *catalog) judgeCovering(r number.Range, a *state.Answer, size uint64) error {
	shown := 0
	for i := range a.Records {
		if got := &a.Records[i]; !ignored(got) {
			shown++
			if !ignored(&a.Records[0]) && got.Range.Span().Less(a.Records[0].Range.Span()) {
				return fmt.Errorf("%s is more specific than its first record", got.Name)
			}
		}
	}
	for i := range cat.covering(r) {
		at := slices.IndexFunc(a.Records, func(got state.Record) bool { return got.Name == cat.records[i].Name })
		shown--
		if at < 0 {
			return fmt.Errorf("it lacks %s", cat.records[i].Name)
		}
		if err := cat.judgeRecord(int(i), &a.Records[at], size); err != nil {
			return err
		}
	}
	if shown != 0 {
		return errors.New("it shows a record that does not exist")
	}
	return nil
}

func (cat *catalog) judgeInside(r number.Range, a *state.Answer, size uint64) error {
	i, _ := cat.find(entry.Name{Range: r})
	// another moves i to the next record inside r, if there is one.
	another := func() bool {
		for ; i < len(cat.records) && cat.records[i].Range.Overlaps(r); i++ {
			if inner := cat.records[i].Range; inner != r && r.Contains(inner) {
				return true
			}
		}
		return false
	}
	for j := range a.Records {
		if got := &a.Records[j]; !ignored(got) {
			if !another() {
				return fmt.Errorf("it shows %s, which does not exist", got.Name)
			}
			if err := cat.judgeRecord(i, got, size); err != nil {
				return err
			}
			i++
		}
	}
	if a.Next == nil && another() {
		return fmt.Errorf("it lacks %s", cat.records[i].Name)
	}
	return nil
}

func (cat *catalog) judgeRecord(i int, got *state.Record, size uint64) error {
	if fingerprint(got) != cat.records[i].print {
		return fmt.Errorf("it shows %s where %s belongs, or other fields than it has", got.Name, cat.records[i].Name)
	}
	saved := mark(cat.saved[i].Load())
	if saved != 0 && saved.index() < size && (got.Index < saved.index() || got.Index == saved.index() && got.Fields[fieldMark] != saved.text()) {
		return fmt.Errorf("%s lacks the edit that was saved as entry %d", got.Name, saved.index())
	}
	return nil
}
