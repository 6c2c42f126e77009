package state

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/rules"
)

// The state indexes one handle for each holder, where an old database has both an id and an organisation's key.

// ByIdentity returns, if nobody has the handle that was asked for, the same query for each holder
// that would have been imported under that name. [Holder.WasImportedAs] tells whether an answer counts.
func (a *Answer) ByIdentity() (queries []Query) {
	q, isAbsent := a.ByOrganisation()
	if !isAbsent {
		return nil
	}
	queries = append(queries, q)
	for _, q.Holder = range importedIdentities(a.Query.Handle) {
		if !slices.Contains(queries, q) {
			queries = append(queries, q)
		}
	}
	return queries
}

func importedIdentities(id string) []entry.HolderID {
	return []entry.HolderID{entry.ImportedHolder(id), entry.ImportedHolder(strings.ToUpper(id)), entry.ImportedHolder(strings.ToLower(id))}
}

// WasImportedAs reports whether a name is the key of h's imported organisation, or the id that h had before a key became its handle. h may be nil.
func (h *Holder) WasImportedAs(name string) bool {
	return h != nil && (h.ID == entry.ImportedOrganisation(name) ||
		strings.EqualFold(h.Handle, h.Fields[rpsl.FieldOrganisation]) && slices.Contains(importedIdentities(name), h.ID))
}

// OtherNames returns, folded, the names in h's fields that no editor can have written: the imported key of
// its organisation, and the id under which a custodian enrolled it. The pool shows whether there is a custodian.
func (h *Holder) OtherNames(pool *Holder) []string {
	return otherNames(h.importedKey, h.Fields[fields.CustodyID], pool != nil && len(fields.Custodians(pool.Fields[fields.CustodianKeys])) > 0)
}

func otherNames(importedKey, custodyID string, hasCustodian bool) (names []string) {
	if importedKey != "" {
		names = append(names, rules.FoldHandle(importedKey))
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

// HoldersByOtherName reads every holder, to index its OtherNames.
func (s *State) HoldersByOtherName() map[string]entry.HolderID {
	index, hasCustodian := map[string]entry.HolderID{}, len(rules.Custodians(s)) > 0
	for id, h := range s.Holders() {
		for _, name := range otherNames(importedKey(h), h.Fields.Get(fields.CustodyID), hasCustodian) {
			index[name] = id
		}
	}
	return index
}
