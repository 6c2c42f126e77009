package load

import (
	"context"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// The only fields that the load writes. The catalog leaves out the first, and
// every record that has the second, so it stays true while updates go on.
const (
	fieldMark      = "load-mark"
	fieldTemporary = "load-temporary"
)

// A catalog is what the registry held before the run.
type catalog struct {
	holders  []holder
	holdings []holding // ascending
	records  []record  // by name
	// saved has a mark for each record: that of its newest acknowledged edit.
	saved []atomic.Uint64
}

type holder struct {
	id       entry.HolderID
	handle   string
	holdings []int32
}

type holding struct {
	number.Range
	holder int32
}

type record struct {
	entry.Name
	print uint64
	// outer is the nearest earlier record that may reach into this one, and
	// holder is whose numbers it lies in. Either is -1 if there is none.
	outer, holder int32
}

var printSeed = maphash.MakeSeed()

// ignored reports whether the catalog leaves r out, as a record that comes and
// goes or that was cut into pieces.
func ignored(r *state.Record) bool { return r.Range != r.Name.Range || r.Fields[fieldTemporary] != "" }

// fingerprint stands for a record's name and fields.
func fingerprint(r *state.Record) uint64 {
	sum := maphash.Comparable(printSeed, r.Name)
	for name, value := range r.Fields {
		if name != fieldMark {
			sum += (maphash.String(printSeed, name) | 1) * maphash.String(printSeed, value)
		}
	}
	return sum
}

// survey reads the whole registry but for some numbers, through proven lookups.
func survey(ctx context.Context, c *client.Client, except ...number.Range) (*catalog, error) {
	cat := new(catalog)
	if err := cat.readHoldings(ctx, c, except); err != nil {
		return nil, err
	}
	parts := cat.parts()
	found := make([][]record, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i, part := range parts {
		group.Go(func() error {
			for page, err := range c.Pages(ctx, state.Query{Kind: state.QueryInside, Range: part, Limit: state.MaxLimit}) {
				if err != nil {
					return err
				}
				for _, r := range page.Records {
					if !ignored(&r) && !slices.ContainsFunc(except, r.Range.Overlaps) {
						found[i] = append(found[i], record{Name: r.Name, print: fingerprint(&r)})
					}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	cat.records = slices.Concat(found...)
	cat.saved = make([]atomic.Uint64, len(cat.records))
	cat.link()
	return cat, nil
}

func (cat *catalog) readHoldings(ctx context.Context, c *client.Client, except []number.Range) error {
	known := map[entry.HolderID]int32{}
	for _, family := range number.Families {
		for page, err := range c.Pages(ctx, state.Query{Kind: state.QueryNumbers, Range: family.All(), Limit: state.MaxLimit}) {
			if err != nil {
				return err
			}
			if page.Holding != nil {
				page.Holdings = []state.Holding{*page.Holding}
			}
			for _, h := range page.Holdings {
				if slices.ContainsFunc(except, h.Range.Overlaps) {
					continue
				}
				i, ok := known[h.Holder]
				if !ok {
					i = int32(len(cat.holders))
					known[h.Holder] = i
					cat.holders = append(cat.holders, holder{id: h.Holder, handle: h.Handle})
				}
				cat.holders[i].holdings = append(cat.holders[i].holdings, int32(len(cat.holdings)))
				cat.holdings = append(cat.holdings, holding{h.Range, i})
			}
		}
	}
	return nil
}

// parts cuts the number spaces into ranges that can be read side by side. A cut
// lies in a gap or between two holders, where no record crosses it.
func (cat *catalog) parts() (parts []number.Range) {
	const size = 32
	for _, family := range number.Families {
		rest, count := family.All(), 0
		for i, h := range cat.holdings {
			if h.Family != family {
				continue
			}
			// Two holdings on each side keep a part from being one record's exact range.
			count++
			if count > size && i+1 < len(cat.holdings) && cat.holdings[i+1].Family == family &&
				(cat.holdings[i-1].holder != h.holder || !cat.holdings[i-1].Abuts(h.Range)) {
				below, _ := rest.Below(h.Range)
				parts = append(parts, below)
				rest.First = h.First
				count = 1
			}
		}
		parts = append(parts, rest)
	}
	return parts
}

func (cat *catalog) link() {
	for i := range cat.records {
		r := &cat.records[i]
		for r.outer = int32(i - 1); r.outer >= 0 && !cat.records[r.outer].Range.Overlaps(r.Range); {
			r.outer = cat.records[r.outer].outer
		}
		r.holder = -1
		if r.outer >= 0 && cat.records[r.outer].Range.Contains(r.Range) {
			r.holder = cat.records[r.outer].holder
		} else if h := cat.holdingOf(r.Range); h != nil {
			r.holder = h.holder
		}
	}
}

// startsAfter reports whether r begins above the first number of s.
func startsAfter(r, s number.Range) bool {
	return r.Family > s.Family || r.Family == s.Family && s.First.Less(r.First)
}

// holdingOf returns the holding that contains r, or nil.
func (cat *catalog) holdingOf(r number.Range) *holding {
	i := sort.Search(len(cat.holdings), func(i int) bool { return startsAfter(cat.holdings[i].Range, r) }) - 1
	if i < 0 || !cat.holdings[i].Contains(r) {
		return nil
	}
	return &cat.holdings[i]
}

// covering yields the records that contain r.
func (cat *catalog) covering(r number.Range) func(yield func(int32) bool) {
	return func(yield func(int32) bool) {
		i := int32(sort.Search(len(cat.records), func(i int) bool { return startsAfter(cat.records[i].Range, r) })) - 1
		for ; i >= 0; i = cat.records[i].outer {
			if cat.records[i].Range.Contains(r) && !yield(i) {
				return
			}
		}
	}
}

// find returns where a record of this name is, or would be.
func (cat *catalog) find(name entry.Name) (int, bool) {
	return slices.BinarySearchFunc(cat.records, name, func(r record, name entry.Name) int { return r.Compare(name) })
}
