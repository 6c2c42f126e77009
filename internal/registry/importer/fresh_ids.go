package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// A StoredRow is a holder's row in the delegated file that a registry would export.
type StoredRow struct {
	number.Range
	Holder             entry.HolderID
	Registry, ID, Date string
	// Org is the key of the holder's organisation, if it has one besides its id.
	Org string
	// Source is what the RPSL export gives every object that has none.
	Source string
	// Since is the log entry that gave the holder the oldest of its holdings, or 0 for the import.
	Since uint64
	// LostID is set by the importer if the dump has rows of the holder, with their dates, under its organisation and none under its id.
	LostID bool
	// Fields returns what the two exports say of the row, as the fields of a record.
	Fields func() map[string]string
}

// restoreIDs gives the holders of a later dump the ids that the registry has for them, if their producer
// has drawn all or many of its ids afresh. The format promises that an id stays the same only within one file.
// Otherwise a new id is a new holder, even with all the rows of an old one.
func (l *loader) restoreIDs(stored []StoredRow, paired map[string]*holder) {
	orgs := map[*holder]string{}
	for org, h := range paired {
		orgs[h] = org
	}
	byRegistry, oldIDs := map[string][]StoredRow{}, map[*holder]string{}
	for _, row := range stored {
		name := strings.ToLower(row.Registry)
		byRegistry[name] = append(byRegistry[name], row)
	}
	for registry, rows := range byRegistry {
		maps.Copy(oldIDs, l.oldIDsIn(registry, rows, orgs))
	}
	l.displace(oldIDs)
	for i, row := range l.rows {
		if id := oldIDs[row.holder]; id != "" && get(row.row, rpsl.FieldTail) != "" {
			columns := row.row.Map()
			columns[rpsl.FieldTail] = strings.Replace(columns[rpsl.FieldTail], row.holder.id, id, 1)
			l.rows[i].row = entry.NewFields(columns)
		}
	}
	for h, id := range oldIDs { // l.holders keeps the fresh id as its key, since objects may name that
		h.id, h.identity = id, entry.ImportedHolder(id)
	}
	l.markLostIDs(stored, orgs)
}

// markLostIDs tells a seller from a buyer that has its id. A producer that counts its holders gives that to the buyer of a first row.
func (l *loader) markLostIDs(stored []StoredRow, orgs map[*holder]string) {
	underID, underOrg := map[entry.HolderID]bool{}, map[entry.HolderID]bool{}
	for _, row := range l.rows {
		for _, old := range spans.Overlapping(stored, row.Range) {
			if row.holder == nil || old.Date != get(row.row, rpsl.FieldDate) {
				continue
			}
			if strings.EqualFold(row.holder.id, old.ID) {
				underID[old.Holder] = true
			} else if old.Org != "" && strings.EqualFold(orgs[row.holder], old.Org) {
				underOrg[old.Holder] = true
			}
		}
	}
	for i, old := range stored {
		stored[i].LostID = underOrg[old.Holder] && !underID[old.Holder]
	}
}

// displace adds another id for each holder whose own is restored to some other. It is made from the holder's
// lowest row, so that a further run on the same files makes the same.
func (l *loader) displace(oldIDs map[*holder]string) {
	lowest := map[*holder]number.Range{}
	restored := map[*holder]bool{}
	for _, id := range oldIDs {
		restored[l.holders[strings.ToUpper(id)]] = true
	}
	for _, row := range l.rows {
		if h := row.holder; h != nil && restored[h] && oldIDs[h] == "" {
			if known, ok := lowest[h]; !ok || row.Compare(known) < 0 {
				lowest[h] = row.Range
			}
		}
	}
	for h, numbers := range lowest {
		oldIDs[h] = "ID-" + entry.ImportedHolder(h.id+"|"+numbers.String()).Short()
	}
}

// IsUnusual reports whether more of some things are gone than ordinary business takes. It allows one in twenty, about five times what
// AFRINIC's holders lost in 566 days. In a small registry a few changes are more than that, so it also allows ten, but not most.
func IsUnusual(gone, of int) bool { return gone > max(of/20, min(10, of/2), 1) }

// oldIDsIn returns nil unless one registry's ids are fresh. It judges by the oldest holders,
// since an earlier run on these very files may have brought in the others.
func (l *loader) oldIDsIn(registry string, stored []StoredRow, orgs map[*holder]string) map[*holder]string {
	since := slices.MinFunc(stored, func(a, b StoredRow) int { return cmp.Compare(a.Since, b.Since) }).Since
	// An id stays only with some of its rows. A producer that counts its holders gives it to the next when one leaves, or to a buyer.
	staying := map[*holder]bool{}
	for _, row := range l.rows {
		for _, old := range spans.Overlapping(stored, row.Range) {
			if row.holder != nil && strings.EqualFold(row.holder.id, old.ID) && isUnsold(row, old, orgs) {
				staying[row.holder] = true
			}
		}
	}
	var departed []StoredRow
	oldest, anOldestStays := map[string]bool{}, false
	for _, row := range stored {
		if !staying[l.holders[strings.ToUpper(row.ID)]] {
			departed = append(departed, row)
		} else {
			anOldestStays = anOldestStays || row.Since == since
		}
		if row.Since == since {
			oldest[row.ID] = true
		}
	}
	unknown := slices.DeleteFunc(slices.Clone(l.rows), func(row holding) bool {
		return row.holder == nil || row.holder.registry != registry || staying[row.holder]
	})
	oldIDs, renamed := matchByRows(unknown, departed, orgs), 0
	for _, id := range oldIDs {
		if oldest[id] {
			renamed++
		}
		if len(oldIDs) <= 2 && l.holders[strings.ToUpper(id)] != nil { // two holders may well have exchanged their numbers
			return nil
		}
	}
	// A few holders may well have sold everything.
	if IsUnusual(renamed, len(oldest)) || !anOldestStays && len(oldIDs) >= max(2, len(staying)) {
		return oldIDs
	}
	return nil
}

// isUnsold reports whether a row has the date of a stored one. A sale may keep its date, so another organisation is another holder.
func isUnsold(row holding, old StoredRow, orgs map[*holder]string) bool {
	org := orgs[row.holder]
	return old.Date == get(row.row, rpsl.FieldDate) && (org == "" || old.Org == "" || strings.EqualFold(org, old.Org))
}

// matchByRows pairs holders with stored ids, one to one. The pairs that share the most unsold rows go first.
func matchByRows(rows []holding, stored []StoredRow, orgs map[*holder]string) map[*holder]string {
	type pair struct {
		holder *holder
		id     string
	}
	var pairs []pair
	shared := map[pair]int{}
	for _, row := range rows {
		for _, old := range spans.Overlapping(stored, row.Range) {
			if p := (pair{row.holder, old.ID}); isUnsold(row, old, orgs) {
				if shared[p]++; shared[p] == 1 {
					pairs = append(pairs, p)
				}
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(shared[b], shared[a]) })
	oldIDs, taken := map[*holder]string{}, map[string]bool{}
	for _, p := range pairs {
		if oldIDs[p.holder] == "" && !taken[p.id] {
			oldIDs[p.holder], taken[p.id] = p.id, true
		}
	}
	return oldIDs
}
