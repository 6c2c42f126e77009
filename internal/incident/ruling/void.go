package ruling

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/rules"
)

const (
	// maxNamed is the most changes that Void names one by one, in lines that every
	// release reads. Trustees read a record, and every client fetches it.
	maxNamed = 1000
	// maxExcepted bounds the line that takes their place.
	maxExcepted = 100_000
	// maxPasses bounds the replays spent on finding that line's exceptions.
	maxPasses = 8
)

// A voiding adds to a ruling the irregular changes that are in no doubt.
type voiding struct {
	h *Hearing
	// find lists the irregular changes in the hearing's latest replay.
	find func() iter.Seq[irregular]
	// taken marks those that are to fall, and named has those of them that have a line of their own.
	taken *spill.Array[bool]
	named []irregular
}

// run returns the irregular changes as they are afterwards. Which to take is settled first, once:
// a change that looks irregular only when they are gone may be an honest one.
func (v *voiding) run(ctx context.Context, all iter.Seq[irregular], kept map[uint64]bool) (_ iter.Seq[irregular], err error) {
	v.taken = spill.NewArray[bool](v.h.Dir)
	stretch, count := rules.Stretch{First: math.MaxUint64}, 0
	for c := range all {
		isCertain := !c.voided && !c.excused && c.doubt == "" && !kept[c.index]
		if isCertain {
			stretch.First, stretch.End = min(stretch.First, c.index), c.index+1
			count++
		}
		if isCertain || c.voided {
			v.taken.Set(c.index, true)
		}
	}
	switch {
	case count == 0:
	case count > maxNamed || v.h.Findings.Ruling.VoidIrregular != nil:
		all, err = v.byStretch(ctx, stretch, all)
	default:
		v.name(all, func(irregular) bool { return true })
		if err = v.h.replayAgain(ctx); err == nil {
			all = v.find()
		}
	}
	return func(yield func(irregular) bool) {
		for _, c := range v.named {
			if !yield(c) {
				return
			}
		}
		all(yield)
	}, err
}

// name gives a line to each chosen change that is to fall and still stands, while there is room.
func (v *voiding) name(all iter.Seq[irregular], isChosen func(irregular) bool) {
	ruling := &v.h.Findings.Ruling
	for c := range all {
		if len(v.named) < maxNamed && !c.voided && v.taken.Get(c.index) && isChosen(c) {
			c.voided = true
			ruling.Void, v.named = append(ruling.Void, rules.Void{Index: c.index, ID: c.id}), append(v.named, c)
		}
	}
}

// byStretch is for a flood. The ruling names the stretch of the log that holds it, and excepts every other change
// there that is irregular, or becomes so. It still names each change that is regular under it, since no stretch takes those.
func (v *voiding) byStretch(ctx context.Context, stretch rules.Stretch, all iter.Seq[irregular]) (iter.Seq[irregular], error) {
	ruling := &v.h.Findings.Ruling
	excepted := map[uint64]bool{}
	except := func(index uint64) {
		if len(excepted) <= maxExcepted {
			excepted[index] = true
		}
	}
	if given := ruling.VoidIrregular; given != nil {
		stretch.First = min(stretch.First, given.First)
		stretch.End = max(stretch.End, given.End)
		for _, index := range given.Except {
			except(index)
		}
	}
	// amend reports whether it added to the ruling.
	amend := func() bool {
		known := len(excepted) + len(v.named)
		for c := range all {
			if c.byStretch && !v.taken.Get(c.index) && stretch.Contains(c.index) {
				except(c.index)
			}
		}
		v.name(all, func(c irregular) bool { return !c.byStretch })
		return len(excepted)+len(v.named) > known
	}
	amend()
	// Voiding some changes can make others in the stretch irregular, or regular, so it replays until none is new.
	for pass := 0; pass < maxPasses && len(excepted) <= maxExcepted; pass++ {
		ruling.VoidIrregular = &rules.Stretch{First: stretch.First, End: stretch.End, Except: slices.Sorted(maps.Keys(excepted))}
		if err := v.h.replayAgain(ctx); err != nil {
			return nil, err
		}
		if all = v.find(); !amend() {
			return all, nil
		}
	}
	return nil, fmt.Errorf(`the irregular changes from entry %d up to %d are too entangled with ones that may be honest for --irregular void: `+
		`rule on them with "void_irregular", which docs/ruling.md describes, or keep them`, stretch.First, stretch.End)
}
