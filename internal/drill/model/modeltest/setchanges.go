package modeltest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
)

// The numbers whose records have sets, and those whose records have pages of version 6.
var (
	setNumbers  = []model.Range{oneNumber(1, model.Number{15: 1}), oneNumber(1, model.Number{13: 1, 15: 2})}
	pageNumbers = []model.Range{oneNumber(4, model.Number{12: 10}), oneNumber(6, model.Number{10: 0xff, 11: 0xff, 12: 10}), setNumbers[0]}
)

func oneNumber(family byte, n model.Number) model.Range {
	return model.Range{Family: family, First: n, Last: n}
}

// TangledWithSetChanges returns a history in which half the steps are about a few AS sets.
// It is founded under version 7 if the seed is even, and otherwise stores sets under version 6 and then mostly adopts 7.
func TangledWithSetChanges(seed uint64, long bool) *History {
	return newSetTangle(seed, 7-seed%2).history(long)
}

func newSetTangle(seed, version uint64) *tangle {
	g := newTangle(seed)
	g.setsFoundedIn, g.believed = version, model.NewState(model.Cut(slices.Concat(setNumbers, pageNumbers)))
	for _, r := range setNumbers {
		g.names = append(g.names, model.Name{Range: r})
	}
	g.makeSetImport()
	return g
}

func sized[T ~string | ~[]byte](b T) []byte {
	return append(binary.AppendUvarint(nil, uint64(len(b))), b...)
}

// makeSetImport gives most numbers to two holders at once. The chunks that follow come late.
func (g *tangle) makeSetImport() {
	var first []byte
	g.holders = []model.Hash{model.Pool, {1}, {2}}
	for _, holder := range g.holders[1:] {
		first = slices.Concat(first, []byte{1}, holder[:], sized(fieldsOf(map[string]string{"routing-threshold": oneOf(g.dice, "1", "1", "2")})))
	}
	for _, atom := range g.believed.Atoms {
		if holder := g.holders[oneOf(g.dice, 0, 1, 1, 1, 1, 2, 2, 2, 2)]; g.percent(90) {
			first = theirRange(atom).Append(slices.Concat(first, []byte{2}, holder[:]))
		}
	}
	var next model.Hash
	for _, items := range slices.Backward([][]byte{append(first, g.setItems(g.setsFoundedIn >= 7)...), g.setItems(true), g.setItems(true), g.setItems(true)}) {
		b := slices.Concat([]byte{4}, next[:], items)
		g.lateChunks, next = slices.Insert(g.lateChunks, 0, b), model.Digest("cadastre/import/v1", b)
	}
	g.chunks, g.lateChunks = g.lateChunks[:1], g.lateChunks[1:]
}

func (g *tangle) setItems(withLists bool) (b []byte) {
	for range g.IntN(8) {
		if withLists && g.percent(70) {
			set := g.set()
			b = theirRange(rarely(g.dice, set.AS, g.span())).Append(append(b, 4))
			b = binary.AppendUvarint(append(b, sized(set.Name)...), oneOf[uint64](g.dice, 0, 0, 1, 1<<32-1))
			b = append(b, sized(rarely(g.dice, g.setText(), ""))...)
			continue
		}
		for _, w := range g.oldSet() {
			b = append(theirName(model.Name{Assignment: g.percent(5), Range: w.number}).Append(append(b, 3)), sized(fieldsOf(w.values))...)
		}
	}
	return b
}

func rarely[T any](d dice, usual T, odd ...T) T {
	if d.percent(7) {
		return pick(d, odd)
	}
	return usual
}

func (g *tangle) set() model.Set {
	set := model.SetOf(setNumbers[oneOf(g.dice, 0, 0, 1)], oneOf(g.dice, "AS-A", "AS-A", "AS-B"))
	name := set.Name
	longest := name + strings.Repeat("X", 200-len(name))
	set.Name = rarely(g.dice, name, longest, longest+"X", strings.ToLower(name), "AS0"+name[2:], name+" é\n", name[:len(name)-4], name[:len(name)-5], "AS1:AS-A", "")
	return set
}

func (g *tangle) setText() string {
	return oneOf(g.dice, "AS2", "AS2 AS3", "as-x,\né", "\n", fmt.Sprint("AS", g.IntN(1000)))
}

func setValues(set model.Set, action string) map[string]string {
	return map[string]string{"-set": action, "-set-name": set.Name, model.FieldFor(set.Name): ""}
}

// putMembers returns the hash of the text that it has given to values.
func putMembers(values map[string]string, members ...string) string {
	for i, text := range members {
		values[fmt.Sprint("members-", i)] = text
	}
	return model.Hash(sha256.Sum256([]byte(strings.Join(members, "\n")))).String()
}

func (g *tangle) members() (members []string) {
	for range rarely(g.dice, 1, 2, 2, 7, 7, 8) {
		members = append(members, g.setText())
	}
	return members
}

// setStep logs something that bears on AS sets.
func (g *tangle) setStep() {
	switch old := g.believed.Version < 7; {
	case len(g.lateChunks) > 0 && g.percent(5):
		g.believed.Load(g.Size, model.ParseChunk(g.lateChunks[0]))
		g.log(g.lateChunks[0])
		g.lateChunks = g.lateChunks[1:]
	case old && g.percent(80), g.percent(5):
		for _, w := range g.oldSet() {
			c := g.edit(w.number, g.owner(w.number), g.stamp(), w.values)
			g.send(c, g.keysFor(c))
		}
	case g.percent(4):
		number := pick(g.dice, setNumbers)
		op := &entry.RecordOp{Action: model.DeleteRecord, Holder: g.owner(number), Name: theirName(model.Name{Range: number}), Addresses: theirRange(number)}
		g.send(&entry.Change{Context: entry.Hash(g.believed.Context), Stamp: g.stamp(), Op: op}, g.believed.Trustees)
	default:
		g.setChanges()
	}
}

// edit mostly drafts an edit of a number's own record with these values, and otherwise a near miss.
func (g *tangle) edit(number model.Range, holder entry.Hash, stamp entry.Stamp, values map[string]string) *entry.Change {
	if g.percent(4) {
		field := oneOf(g.dice, "a", "-set", "-set-name", model.FieldFor(values["-set-name"]), "members-0", "members-2", "pages", "for", model.MergeFlag)
		values[field] = oneOf(g.dice, "", "x", model.Hash{}.String(), strings.ToUpper(values[field]), values[field]+"\n")
		if g.percent(20) {
			delete(values, field)
		}
	}
	return &entry.Change{Context: entry.Hash(g.believed.Context), Stamp: stamp, Op: &entry.RecordOp{
		Action: rarely[entry.Code](g.dice, model.EditRecord, model.EditRecord, model.CreateRecord), Holder: holder,
		Name: theirName(model.Name{Assignment: g.percent(1), Range: number}), Addresses: theirRange(number), Fields: fieldsOf(values),
	}}
}

// setChanges logs one change to a set, mostly after its pages.
func (g *tangle) setChanges() {
	set, stamp := g.set(), g.stamp()
	holder, values := g.owner(set.AS), setValues(set, oneOf(g.dice, "add", "add", "add", "remove", "remove", "replace", "replace", "end"))
	var pages []map[string]string
	switch {
	case values["-set"] == "end", g.percent(8):
	case g.percent(50):
		putMembers(values, g.members()...)
	default:
		var hashes []string
		for range 1 + g.IntN(3) {
			page := setValues(set, "page")
			pages, hashes = append(pages, page), append(hashes, putMembers(page, g.members()...))
		}
		values["pages"] = strings.Join(hashes, "\n")
	}
	list := g.edit(set.AS, holder, stamp, values)
	keys := g.keysFor(list)
	for _, page := range pages {
		page["for"] = model.Hash(list.ID()).String()
		g.send(g.edit(set.AS, holder, rarely(g.dice, stamp, g.stamp()), page), keys)
		if g.percent(15) {
			g.change()
		}
	}
	g.send(list, keys)
}

// keysFor returns keys with c's authority. If only the trustees have it, they mostly bind a key first.
func (g *tangle) keysFor(c *entry.Change) []model.Key {
	holder := model.Hash(c.Op.(*entry.RecordOp).Holder)
	if !slices.ContainsFunc(memberKeys, func(k model.Key) bool { return g.believed.Has(holder, k, model.RoleEdit) }) && g.percent(80) {
		add := &entry.Change{Context: c.Context, Stamp: g.stamp(), Op: &entry.AddContact{Holder: entry.Hash(holder), Contact: g.contact(pick(g.dice, memberKeys))}}
		g.send(add, g.believed.Trustees)
	}
	return rarely(g.dice, g.entitled(&model.Change{Op: model.EditRecord, Holder: holder}), g.believed.Trustees)
}

// send mostly logs c with these keys' signatures. It may hold that back, or first log a copy that others signed.
func (g *tangle) send(c *entry.Change, keys []model.Key) {
	body := c.AppendBody(nil)
	signedBy := func(keys ...model.Key) []byte { return entry.AppendSignatures(slices.Clone(body), sign(body, keys)) }
	if g.percent(8) {
		g.submit(signedBy(oneOf(g.dice, g.believed.Trustees, memberKeys, spareKeys[:1])...), false)
	}
	switch {
	case g.percent(g.forgery):
		g.submit(signedBy(spareKeys[0]), true)
	case g.percent(g.either(6, 20)):
		g.hidden = append(g.hidden, signedBy(keys...))
	default:
		g.submit(signedBy(keys...), false)
	}
}
