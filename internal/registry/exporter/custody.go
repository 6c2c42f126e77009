package exporter

import (
	"cmp"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// standing says which holders an export treats apart.
type standing struct {
	// hasCustodian is false in a registry from before 0.9.0, where a member may have written the fields of a custody alone.
	hasCustodian bool
	// mirrored are those whose data follows the old database, and so goes out as if it were imported.
	mirrored map[entry.HolderID]bool
	// abroad names the registry that a holder stands for. Its numbers are left out.
	abroad map[entry.HolderID]string
}

func standingOf(s *state.State) standing {
	custodians := rules.Custodians(s)
	hasCustodian := len(custodians) > 0
	st := standing{hasCustodian, map[entry.HolderID]bool{entry.Pool: hasCustodian}, map[entry.HolderID]string{}}
	for id, h := range s.Holders() {
		if hasCustodian && rules.InCustody(s, id, h, custodians) {
			st.mirrored[id] = true
		}
		if registry := h.OtherRegistry(); registry != "" && id != entry.Pool {
			st.abroad[id] = registry
		}
	}
	return st
}

func (st standing) holderSource(id entry.HolderID, h rules.Holder) source {
	return source{fields: h.Fields, imported: h.Imported, mirrored: id != entry.Pool && st.mirrored[id]}
}

// chosenID is the id that a holder has in delegated files, if no other holder has it too. That of its rows
// prevails if the holder has no place for it: a custody-id cannot change, and a handle may have to be the organisation's key, or made up.
func (st standing) chosenID(h rules.Holder, inRows string) string {
	if !st.hasCustodian || !state.MayStateID(h) {
		return h.Handle()
	}
	return cmp.Or(inRows, h.Fields.Get(fields.CustodyID), h.Handle())
}

// onlyKeepsDates reports whether a holder is the one that stands for the old database. A JSON export has it only if it has been given numbers.
func onlyKeepsDates(s *state.State, id entry.HolderID) bool {
	if h, _ := s.Holder(id); h.OtherRegistry() != fields.OldDatabase {
		return false
	}
	for range s.EachHeld(id) {
		return false
	}
	return true
}

func goesByOrganisation(h rules.Holder) bool {
	return strings.EqualFold(h.Handle(), h.Fields.Get(rpsl.FieldOrganisation))
}

// standingFields names those of a holder that are no part of a dump. Where they mean nothing, they are its own words.
func (st standing) standingFields(id entry.HolderID, h rules.Holder) (names []string) {
	if st.hasCustodian || h.FoundedInCustody() || st.abroad[id] != "" {
		names = append(names, fields.Standing...)
	}
	if id == entry.Pool {
		names = append(names, fields.CustodianKeys, fields.LastResortPolicy, "source")
	}
	return names
}
