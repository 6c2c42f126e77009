package modeltest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func theirSet(set model.Set) rules.SetID {
	return rules.SetID{AS: binary.BigEndian.Uint32(set.AS.First[12:]), Name: sha256.Sum256([]byte(set.Name))}
}

// putSets puts the model's rows in want, and what the product has for the same sets and pages in have.
// Any others that the product has show in the root.
func putSets(want, have facts, s *model.State, theirs *state.State) {
	for row, list := range s.Lists {
		want.put(list, "set %q, list %v %v %d", row.Set.Name, row.Stamp, row.ID, row.Position)
	}
	for set, head := range s.Heads {
		theirHead := theirs.SetHead(theirSet(set))
		want.put(head, "set %q", set.Name)
		have.put(model.Head{Floor: model.Stamp(theirHead.Floor), Write: model.Write(theirHead.Last)}, "set %q", set.Name)
		for l := range theirs.SetLists(theirSet(set), entry.Stamp{}) {
			list := model.List{Verb: byte(l.Verb), Index: l.Index, Own: model.Stamp(l.Signed), Text: string(l.Text)}
			have.put(list, "set %q, list %v %v %d", set.Name, model.Stamp(l.Stamp), model.Hash(l.ID), l.Position)
		}
	}
	for row, text := range s.Pages {
		link := sha256.Sum256(slices.Concat(row.For[:], row.Hash[:]))
		page, _ := theirs.WaitingPage(rules.PageKey{Order: row.Order, Set: theirSet(row.Set), Stamp: entry.Stamp(row.Own), Link: link})
		want.put([]string{row.Set.Name, text}, "page %v", row)
		have.put([]string{page.Name, string(page.Text)}, "page %v", row)
	}
}
