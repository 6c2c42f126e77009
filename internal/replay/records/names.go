package records

import (
	"slices"

	"github.com/tidwall/btree"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
)

// orderedNames are those of one kind, by their first numbers.
type orderedNames struct {
	kind   entry.Kind
	shaped [len(number.Families)]*btree.BTreeG[key]
	odd    *btree.BTreeG[number.Range]
}

func newOrderedNames(kind entry.Kind) orderedNames {
	options := btree.Options{NoLocks: true}
	all := orderedNames{kind: kind, odd: btree.NewBTreeGOptions(func(a, b number.Range) bool { return a.Compare(b) < 0 }, options)}
	for i := range all.shaped {
		all.shaped[i] = btree.NewBTreeGOptions(func(a, b key) bool { return a.bits < b.bits || a.bits == b.bits && a.tag < b.tag }, options)
	}
	return all
}

func (all *orderedNames) of(family number.Family) *btree.BTreeG[key] {
	return all.shaped[slices.Index(number.Families[:], family)]
}

func (all *orderedNames) add(r *number.Range) {
	if shape, bits := stage.ShapeOf(r); shape == stage.NoShape {
		all.odd.Set(*r)
	} else {
		all.of(r.Family).Load(key{bits, tagOf(shape, all.kind)}) // which is quick for an import, whose names ascend
	}
}

func (all *orderedNames) remove(r *number.Range) {
	if shape, bits := stage.ShapeOf(r); shape == stage.NoShape {
		all.odd.Delete(*r)
	} else {
		all.of(r.Family).Delete(key{bits, tagOf(shape, all.kind)})
	}
}

func (all *orderedNames) memory() (bytes int64) {
	const eachShaped, eachOdd = 32, 80
	for _, tree := range all.shaped {
		bytes += int64(tree.Len()) * eachShaped
	}
	return bytes + int64(all.odd.Len())*eachOdd
}

// appendWithin appends the names whose first number is in r. It may append others that overlap r.
func (all *orderedNames) appendWithin(names []entry.Name, r number.Range) []entry.Name {
	take := func(name number.Range) bool {
		if !name.Overlaps(r) {
			return false
		}
		names = append(names, entry.Name{Kind: all.kind, Range: name})
		return true
	}
	from := key{bits: r.First.Lo << 32}
	if r.Family == number.IPv6 {
		from.bits = r.First.Hi
		all.odd.Ascend(number.Range{Family: r.Family, First: r.First, Last: r.Family.All().Last}, take)
	}
	all.of(r.Family).Ascend(from, func(k key) bool {
		var name number.Range
		k.tag.shape().Restore(k.bits, &name)
		return take(name)
	})
	return names
}
