package state

import (
	"maps"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// The state indexes one handle for each holder, where an old database has both an id and an organisation's key.

// OnlyHandleDenied ends the denial of a name. The state indexes only handles, and does not show who wrote a claimed holder's key.
// Saved RDAP and WHOIS answers have these words, so they cannot change.
const OnlyHandleDenied = "A holder may still have that as its organisation's key, or its old id: ask for one of its numbers."

// OtherNames returns, folded, the names in h's fields that are the registry's word: its organisation's key, if that is
// imported or h is custodial, and the id under which a custodian enrolled it. The pool shows whether there is a custodian.
func (h *Holder) OtherNames(pool *Holder) []string {
	key := h.importedKey
	if h.Custodial {
		key = h.Fields[rpsl.FieldOrganisation]
	}
	return otherNames(key, h.Fields[fields.CustodyID], namesACustodian(pool))
}

func namesACustodian(pool *Holder) bool {
	return pool != nil && len(fields.Custodians(pool.Fields[fields.CustodianKeys])) > 0
}

// KeepsKey reports whether h, which was imported under an organisation's key, still has it. If not, it may have gone to another holder.
func (h *Holder) KeepsKey(key string) bool {
	return h != nil && rules.FoldHandle(h.Fields[rpsl.FieldOrganisation]) == rules.FoldHandle(key)
}

// AnswersTo reports whether h, which was imported under an organisation's key, is the answer for it if no other holder is known
// to have it. A custodian may have given it to one that has since been claimed, and whose key then looks like a member's own word.
func (h *Holder) AnswersTo(key string, pool *Holder) bool {
	return h.KeepsKey(key) || h != nil && !namesACustodian(pool)
}

// HolderByOtherName returns the holder that a lookup gives for a name which is nobody's handle, or nil. It may read every holder.
func (s *State) HolderByOtherName(name string) *Holder {
	imported := s.ShowHolder(entry.ImportedOrganisation(name))
	if imported.KeepsKey(name) {
		return imported
	}
	if id, ok := s.HoldersByOtherName()[rules.FoldHandle(name)]; ok {
		return s.ShowHolder(id)
	}
	if imported.AnswersTo(name, s.ShowHolder(entry.Pool)) {
		return imported
	}
	return nil
}

func otherNames(key, custodyID string, hasCustodian bool) (names []string) {
	if key != "" {
		names = append(names, rules.FoldHandle(key))
	}
	if custodyID != "" && hasCustodian {
		names = append(names, rules.FoldHandle(custodyID))
	}
	return names
}

func importedKey(h rules.Holder) string {
	for f := range h.Fields.Rows() {
		if h.Imported && string(f.Name) == rpsl.FieldOrganisation && f.Stamp == (entry.Stamp{}) {
			return string(f.Value)
		}
	}
	return ""
}

// HoldersByOtherName reads every holder, to index its OtherNames. It leaves out a name that two have, and a custody-id
// that a later dump has taken from its holder or given to another. That field cannot change, so only the rows show this.
func (s *State) HoldersByOtherName() map[string]entry.HolderID {
	index, custodians := map[string]entry.HolderID{}, rules.Custodians(s)
	hasCustodian, shared, inRows, stated := len(custodians) > 0, map[string]bool{}, map[entry.HolderID]string{}, map[string]bool{}
	for id, h := range s.Holders() {
		if hasCustodian && id != entry.Pool && MayStateID(h) {
			inRows[id] = s.idInFirstRow(id)
			stated[inRows[id]] = true
		}
	}
	for id, h := range s.Holders() {
		key := importedKey(h)
		if later := h.Fields.Get(rpsl.FieldOrganisation); later != key && hasCustodian && rules.InCustody(s, id, h, custodians) {
			key = later
		}
		enrolledAs := h.Fields.Get(fields.CustodyID)
		if name := rules.FoldHandle(enrolledAs); inRows[id] != name && (inRows[id] != "" || stated[name]) {
			enrolledAs = ""
		}
		for _, name := range otherNames(key, enrolledAs, hasCustodian) {
			if other, taken := index[name]; taken && other != id {
				shared[name] = true
			}
			index[name] = id
		}
	}
	maps.DeleteFunc(index, func(name string, _ entry.HolderID) bool { return shared[name] })
	return index
}

// MayStateID reports whether h's rows can have its id. That of any other holder is its handle.
func MayStateID(h rules.Holder) bool {
	return h.Fields.Get(fields.CustodyID) != "" || strings.EqualFold(h.Handle(), h.Fields.Get(rpsl.FieldOrganisation)) ||
		strings.HasPrefix(h.Handle(), fields.MadeUpHandle)
}

// idInFirstRow is the IDInRow of a holder's first number. A dump gives all its rows one id.
func (s *State) idInFirstRow(id entry.HolderID) string {
	for held := range s.EachHeld(id) {
		first := number.Single(held.Family, held.First)
		for name, record := range s.Records(first) {
			for p := range record.Pieces(name) {
				if name.Kind == entry.KindHolding && p.Cell.Live() && p.Range.Contains(first) {
					if stated := IDInRow(p.Cell.Open().Fields.Get(rpsl.FieldTail)); stated != "" {
						return stated
					}
				}
			}
		}
		break
	}
	return ""
}

// IDInRow returns, folded, the id that a row's delegated-tail states for its holder, or "".
func IDInRow(tail string) string {
	id, _ := rpsl.CutTail(tail)
	return rules.FoldHandle(id)
}
