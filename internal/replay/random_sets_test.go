package replay_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/routestest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// The AS numbers below setOwners have sets. Four from firstImportedOwner on are imported, so no change names the last two.
const setOwners, firstImportedOwner = 6, 4

// newHistoryOfSets is founded under a version, with an import of sets that is logged bit by bit.
func newHistoryOfSets(seed, version uint64) *history {
	h := unfounded(seed)
	h.sealOdds, h.orderOdds = pick(h.dice, 1, 6), pick(h.dice, 6, 20)
	holder := entry.ImportedHolder("imported")
	items := []entry.Imported{{What: entry.ImportHolding, Holder: holder, Name: entry.Name{Range: number.Prefix(number.ASN, number.From64(firstImportedOwner), 30)}}}
	for range 40 {
		owner, set := h.someSet()
		items = append(items, entry.Imported{What: entry.ImportRecord, Name: owner, Fields: entry.NewFields(routes.Set{Name: set, Members: h.members()}.Fields())})
		if version >= rules.SetsVersion {
			items = append(items, importedList(owner, set, h.IntN(2), strings.Repeat("AS1 ", 1500)+"AS2"))
		}
	}
	if quiet := routes.ASN(setOwners); version >= rules.SetsVersion {
		items = slices.Insert(items, 1, importedList(entry.Name{Range: quiet.Range()}, quiet.String()+":AS-QUIET", 0, "AS1"))
	}
	h.found(version, items...)
	return h
}

// setsAroundAnAdoption has stored sets of version 6, which an upkeep or a recovery converts, and lasts until rows expire.
func setsAroundAnAdoption(seed uint64) *history {
	h := newHistoryOfSets(seed, rules.SetsVersion-1)
	h.runSets(300)
	if edge := uint64(replay.ChunkSize); h.oneIn(2) {
		h.log.size = pick(h.dice, edge-1, edge, edge+1)
	}
	pick(h.dice, h.upkeep, h.upkeep, h.recover)()
	return h.ageSets()
}

func (h *history) ageSets() *history {
	h.runSets(300)
	h.log.size += rules.Window - 200
	h.edgeOdds = 4
	for _, steps := range []int{150, 60, pick(h.dice, 1, 60)} {
		h.runSets(steps)
		h.log.size += replay.ChunkSize
	}
	if h.oneIn(2) {
		h.recover()
		h.runSets(60)
	}
	if h.oneIn(2) { // rows then expire by a change that touches no set
		h.log.size += rules.Window - replay.ChunkSize
		h.flawlessly(h.enrol)
	}
	h.log.append(filler)
	return h
}

func (h *history) runSets(steps int) {
	for range steps {
		h.stepSets()
	}
}

// stepSets logs something that version 7 treats otherwise than version 6, mostly in the form that the epoch takes.
func (h *history) stepSets() {
	var set string
	h.focus, set = h.someSet()
	switch roll := h.IntN(100); {
	case roll < 60 && (h.txn.Meta().Version >= rules.SetsVersion) != h.oneIn(12):
		h.changeSet(set)
	case roll < 60:
		h.storeSet(set)
	case roll < 65:
		h.trade()
	case roll < 68:
		h.focus.Range = pick(h.dice, h.focus.Range, h.around(h.focus.Range))
		h.submit(h.recordOp(entry.CodeDeleteRecord, nil), h.trustees[:2])
	case roll < 71:
		h.guardedChange()
	case roll < 72:
		holder := h.holderAt(h.focus.Range)
		h.submit(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("routing-threshold", "2")}, h.signersFor(holder, entry.RoleEdit))
	case roll < 74:
		h.importMore()
	case roll < 78:
		h.oddEntry()
	case roll < 88:
		h.overlook()
	case roll < 89:
		h.markFullRecord()
	default:
		h.step()
	}
}

func (h *history) someSet() (owner entry.Name, set string) {
	asn := routes.ASN(1 + h.IntN(setOwners-1))
	return entry.Name{Kind: entry.KindHolding, Range: asn.Range()}, fmt.Sprint(asn, pick(h.dice, ":AS-A", ":AS-A", ":AS-B", ":AS-C"))
}

func (h *history) members() (members []string) {
	for range 1 + h.IntN(3) {
		members = append(members, fmt.Sprint("AS", 1+h.IntN(1000)))
	}
	return members
}

// changeSet logs a set change of version 7. Some of its pages may be lacking, or have other signers.
func (h *history) changeSet(set string) {
	form := func(verb string, values map[string]string) *entry.RecordOp {
		values["-set"], values["-set-name"], values[routes.Set{Name: set}.Field()] = verb, set, ""
		return h.recordOp(entry.CodeEditRecord, entry.NewFields(values))
	}
	verb, values := pick(h.dice, "add", "add", "add", "remove", "replace", "end"), map[string]string{}
	var pages, hashes []string
	switch {
	case (verb == "end") != h.oneIn(15):
	case h.oneIn(3):
		for n := range 1 + h.IntN(3) {
			pages = append(pages, fmt.Sprint(strings.Join(h.members(), " "), " AS", 2000+n))
			hashes = append(hashes, fmt.Sprintf("%x", sha256.Sum256([]byte(pages[n]))))
		}
		values["pages"] = strings.Join(hashes, "\n")
	default:
		values["members-0"] = strings.Join(h.members(), " ")
	}
	list := h.draft(form(verb, values))
	holder := list.Op.Parties()[0]
	keys := slices.Concat(h.signersFor(holder, entry.RoleEdit), pick(h.dice, nil, nil, h.signersFor(holder, entry.RoleManage)))
	for _, text := range pages {
		page := &entry.Change{Context: list.Context, Stamp: list.Stamp, Op: form("page", map[string]string{"for": list.ID().String(), "members-0": text})}
		for range pick(h.dice, 0, 1, 1, 1, 1, 1, 1, 2) {
			h.signAndLog(page, pick(h.dice, keys, keys, keys, h.signersFor(holder, entry.RoleEdit)))
		}
	}
	if !h.oneIn(8) {
		h.signAndLog(list, keys)
	}
}

// storeSet logs a list or an edit of version 6, whose pages lie at addresses of any shard.
func (h *history) storeSet(name string) {
	owner, set := h.focus, routes.Set{Name: name, Seen: h.log.size}
	routestest.Fill(&set, pick(h.dice, nil, h.members(), h.members(), h.members()), pick(h.dice, 0, 1000), func(page entry.Fields) number.Range {
		block := h.prefixIn(pick(h.dice, blocks[:14]...), 3)
		h.focus.Range = number.Single(block.Family, block.Last)
		if h.write(entry.CodeCreateRecord, page.WithMergeFlag()); h.oneIn(8) {
			h.trade()
		}
		return h.focus.Range
	}) // it fails only for too many pages
	values := set.Fields()
	if edit := (routes.Edit{Slot: uint8(h.IntN(8)), Removes: h.oneIn(3), List: set}); !h.oneIn(4) {
		values = map[string]string{edit.Field(): edit.Value()}
	}
	h.focus = owner
	h.write(entry.CodeEditRecord, entry.NewFields(values))
}

// overlook logs a few changes, by any signers, of which none has seen another.
func (h *history) overlook() {
	h.focus = pick(h.dice, h.focus, pick(h.dice, h.names...))
	h.lastSeen = h.log.size - uint64(h.IntN(3))
	for range 4 {
		pick(h.dice, h.recordChange, h.recordChange, h.upperChange, h.trade)()
	}
	h.lastSeen = 0
}

// markFullRecord empties markers in a record that has no room for their rows.
func (h *history) markFullRecord() {
	h.focus = pick(h.dice, h.names...)
	h.flawlessly(func() {
		h.overfill()
		for range 3 {
			h.write(entry.CodeEditRecord, entry.Fields{}.With(fields.Marker+pick(h.dice, "", "", "-1", "-2"), pick(h.dice, "", "", "x")))
		}
	})
}

func importedList(owner entry.Name, set string, position int, text string) entry.Imported {
	return entry.Imported{What: entry.ImportSet, Name: entry.Name{Range: owner.Range}, Set: &entry.ImportedSet{Name: set, Position: uint32(position), Text: text}}
}
