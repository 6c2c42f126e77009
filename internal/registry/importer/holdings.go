package importer

import (
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// checkDisjoint sorts holdings and reports each that overlaps an earlier one.
func (l *loader) checkDisjoint(holdings []holding) {
	slices.SortStableFunc(holdings, func(a, b holding) int { return a.Compare(b.Range) })
	var reach *holding // the one that ends last so far
	for i := range holdings {
		h := &holdings[i]
		if reach != nil && reach.Overlaps(h.Range) {
			l.twoHolders(reach, h)
		}
		if reach == nil || reach.Family != h.Family || reach.Last.Less(h.Last) {
			reach = h
		}
	}
}

func (l *loader) twoHolders(a, b *holding) {
	both, _ := a.Intersect(b.Range)
	if a.holder == b.holder {
		l.report.add(b.at, Conflict, "%s is listed twice for %s: here and at %s; remove one", both, a.holder, a.at)
		return
	}
	l.report.add(b.at, Conflict, "%s has two holders: %s here, and %s at %s; correct one", both, b.describe(), a.describe(), a.at)
}

func (h *holding) describe() string {
	if status := get(h.row, rpsl.FieldStatus); status != "" {
		return h.holder.String() + " (" + status + ")"
	}
	return h.holder.String()
}

func (l *loader) direct(o *object) bool { return rpsl.Direct(l.statusOf(o)) }

// rival reports whether inner is a delegation to another organisation than org.
func (l *loader) rival(inner *object, org string) bool {
	other := l.orgOf(inner)
	return other != "" && !strings.EqualFold(other, org) && rpsl.Delegation(l.statusOf(inner))
}

// registryBlock reports whether the first of the sorted objects stands for a
// registry's own stock, out of which others were delegated.
func (l *loader) registryBlock(objects []object, org string) bool {
	o := &objects[0]
	if o.Range == o.Family.All() {
		return true
	}
	large := o.Family == number.IPv4 && o.CommonBits() <= 8 || o.Family == number.IPv6 && o.CommonBits() <= 23
	if !large && !strings.EqualFold(l.statusOf(o), "ALLOCATED UNSPECIFIED") {
		return false
	}
	for i := 1; i < len(objects) && o.Overlaps(objects[i].Range); i++ {
		if objects[i].Range != o.Range && l.rival(&objects[i], org) {
			return true
		}
	}
	return false
}

// holdingsOfObjects finds the holdings that only the sorted objects tell of:
// the outermost that name an organisation and touch no row.
func (l *loader) holdingsOfObjects(holderOf func(org string, at Place) *holder) []holding {
	var found []holding
	for i := range l.objects {
		o := &l.objects[i]
		org := l.orgOf(o)
		if org == "" || len(spans.Overlapping(l.rows, o.Range)) > 0 {
			continue
		}
		if n := len(found); n > 0 && found[n-1].Contains(o.Range) {
			outer := &found[n-1]
			unranked := o.Range == outer.Range && (o.Family == number.ASN || l.statusOf(o) == l.statusOf(outer.own))
			if outerOrg := l.orgOf(outer.own); l.rival(o, outerOrg) || unranked && !strings.EqualFold(org, outerOrg) {
				l.twoHolders(outer, &holding{Range: o.Range, holder: holderOf(org, o.at), at: o.at})
			}
			continue
		}
		if err := CheckID(org); err != nil {
			l.report.add(o.at, Conflict, "%v", err)
		} else if !l.registryBlock(l.objects[i:], org) {
			found = append(found, holding{Range: o.Range, holder: holderOf(org, o.at), at: o.at, own: o})
		}
	}
	l.checkDisjoint(found)
	return found
}

// pairOrganisations finds the organisations that are a row's holder under
// another id: those whose objects match the rows of one holder, and no other
// organisation's do. The keys are in upper case.
func (l *loader) pairOrganisations() map[string]*holder {
	holders := map[string]*holder{}
	orgs := map[*holder]string{}
	mixed := map[any]bool{}
	for i := range l.objects {
		o := &l.objects[i]
		org := strings.ToUpper(l.orgOf(o))
		if org == "" || i > 0 && l.objects[i-1].Range == o.Range {
			continue
		}
		rows := spans.Overlapping(l.rows, o.Range)
		if homeless(o, rows) != "" || rows[0].First != o.First || rows[len(rows)-1].Last != o.Last || rows[0].holder == nil {
			continue
		}
		if len(rows) > 1 && !l.joinsRows(o, rows) && !l.direct(o) { // it may be a customer's
			continue
		}
		h := rows[0].holder
		if other := l.holders[org]; other != nil && other != h {
			l.lose(LossOtherHolder, o.at, Note, "%s has two holders: %s here, and %s at %s, which is the one that counts", o.Range, other, h, rows[0].at)
		} else if known, ok := holders[org]; ok && known != h && !mixed[org] && other == nil {
			l.report.add(o.at, Note, "%s has objects for the rows of both %s and %s, so it describes neither; check that both files are of the same day", l.orgOf(o), known, h)
		}
		if known, ok := holders[org]; ok && known != h {
			mixed[org] = true
		}
		if known, ok := orgs[h]; ok && known != org {
			mixed[h] = true
		}
		holders[org], orgs[h] = h, org
	}
	for org, h := range holders {
		if mixed[org] || mixed[h] || l.holders[org] != nil {
			delete(holders, org)
		}
	}
	return holders
}

// checkFreeRows finds the objects that give a holder the very numbers that a row calls free.
// An organisation under another id counts only for a delegation, since the registry's own may describe its stock.
func (l *loader) checkFreeRows(paired map[string]*holder) {
	for i := range l.objects {
		o := &l.objects[i]
		org := strings.ToUpper(l.orgOf(o))
		h := l.holders[org]
		if h == nil && paired[org] != nil && l.direct(o) {
			h = paired[org]
		}
		if h == nil {
			continue
		}
		if rows := spans.Overlapping(l.rows, o.Range); len(rows) == 1 && rows[0].Range == o.Range && rows[0].holder == nil {
			l.lose(LossOtherHolder, o.at, Note, "%s has two holders: %s here, and the pool at %s, which is the one that counts", o.Range, h, rows[0].at)
		}
	}
}

// checkInnerObjects finds the objects that give one holder a part of another's holding.
// A holder's customer may hold numbers too, so only an aut-num or a delegation counts.
func (l *loader) checkInnerObjects(holdings []holding, paired map[string]*holder) {
	holds := map[*holder]bool{}
	for _, h := range holdings {
		holds[h.holder] = h.holder != nil
	}
	for i := range l.objects {
		o := &l.objects[i]
		if l.orgOf(o) == "" || !rpsl.NamesHolder(o.Range, l.statusOf(o)) {
			continue
		}
		over := spans.Overlapping(holdings, o.Range)
		if homeless(o, over) != "" || over[0].holder == nil {
			continue
		}
		orgs := slices.DeleteFunc(strings.Split(l.fieldsOf(o).Map()["org"], "\n"), func(line string) bool { return rpsl.Uncomment(line) == "" })
		if over[0].Range == o.Range && (i == 0 || l.objects[i-1].Range != o.Range) {
			orgs = orgs[1:] // that of a holding's own object has been checked
		}
		for _, line := range orgs {
			if named := l.organisation(rpsl.Uncomment(line), paired); holds[named] && named != over[0].holder {
				l.lose(LossOtherHolder, o.at, Note, "%s has two holders: %s here, and %s at %s, which is the one that counts", o.Range, named, over[0].holder, over[0].at)
			}
		}
	}
}
