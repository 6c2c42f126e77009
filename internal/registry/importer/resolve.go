package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// finish checks the files against each other and makes the manifest.
func (l *loader) finish() (*Result, error) {
	l.objects, l.arrived = l.arrived.join(), nil
	l.checkDisjoint(l.rows)
	chunks := newChunkList()
	if l.report.Count(Conflict) == 0 {
		l.resolve(chunks)
	}
	if err := cmp.Or(l.store.err(), chunks.list.Err()); err != nil {
		return nil, inTemporaryFile(err)
	}
	if l.report.Count(Conflict) == 0 {
		l.checkConsent()
	}
	l.report.sort()
	if l.report.Count(Conflict) > 0 {
		return nil, &Refusal{l.report}
	}
	l.report.Manifest = chunks.link()
	return &Result{First: l.report.Manifest, Chunks: chunks.all, Report: l.report, LeftOut: l.leftOut, Foreign: l.foreign, NamedSources: l.namedSources(), Whole: !l.mayBeCut}, nil
}

func (l *loader) resolve(chunks *chunkList) {
	l.resolveAbuseContacts()
	l.sortObjects()
	slices.SortStableFunc(l.orgs, func(a, b organisation) int { return strings.Compare(a.id, b.id) })
	paired := l.pairOrganisations()
	l.checkFreeRows(paired)
	holderOf := func(org string, at Place) *holder {
		if h := paired[strings.ToUpper(org)]; h != nil {
			return h
		}
		return l.holder(org, at)
	}
	l.describeHolders(holderOf)
	holdings := slices.Concat(l.rows, l.holdingsOfObjects(holderOf))
	if len(holdings) == 0 && len(l.objects) > 0 {
		l.report.add(Place{File: l.objects[0].at.File}, Conflict,
			"no object names its holder in an org attribute; import the registry's delegated-extended file together with this one")
	}
	if l.report.Count(Conflict) > 0 {
		return
	}
	slices.SortFunc(holdings, func(a, b holding) int { return a.Compare(b.Range) })
	l.checkInnerObjects(holdings, paired)
	l.inheritAbuseContacts(holdings, paired)
	assignments := l.placeObjects(holdings)
	routing := l.placeRouting(holdings, paired)

	w := &manifestWriter{loader: l, chunks: chunks}
	w.addHolders()
	w.addHoldings(holdings)
	w.addOwnRecords(holdings, routing)
	w.addAssignments(assignments)
	for _, list := range l.setLists {
		w.add(Place{}, list)
	}
	_, last := w.manifest.Finish()
	chunks.add(last...)
}

// sortObjects puts objects in order of range, and those with one range outermost first.
// Within a file that is the order of their lines. Between files it goes by what the
// objects say, because each trustee must get the same manifest whatever the files are called.
func (l *loader) sortObjects() {
	slices.SortFunc(l.objects, func(a, b object) int {
		if c := a.Compare(b.Range); c != 0 {
			return c
		}
		return cmp.Or(strings.Compare(a.at.File, b.at.File), a.at.Line-b.at.Line)
	})
	for group := range runs(l.objects, sameRange) {
		if group[0].at.File == group[len(group)-1].at.File {
			continue
		}
		files := slices.Collect(runs(group, func(a, b *object) bool { return a.at.File == b.at.File }))
		slices.SortFunc(files, func(a, b []object) int { return slices.CompareFunc(a, b, l.compareContent) })
		copy(group, slices.Concat(files...))
	}
}

// compareContent puts first what the registry itself gave out.
func (l *loader) compareContent(a, b object) int {
	switch {
	case l.direct(&a) == l.direct(&b):
		return bytes.Compare(l.fieldsOf(&a), l.fieldsOf(&b))
	case l.direct(&a):
		return -1
	}
	return 1
}

func sameRange(a, b *object) bool { return a.Range == b.Range }

// runs yields each run of neighbours that are alike.
func runs(objects []object, alike func(a, b *object) bool) iter.Seq[[]object] {
	return func(yield func([]object) bool) {
		for rest := objects; len(rest) > 0; {
			n := 1
			for n < len(rest) && alike(&rest[0], &rest[n]) {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// describeHolders gives each organisation's attributes to its holder.
func (l *loader) describeHolders(holderOf func(string, Place) *holder) {
	seen := map[*holder]organisation{}
	for _, org := range l.orgs {
		h := holderOf(org.id, org.at)
		if first, ok := seen[h]; !ok {
			fields := org.fields.Map()
			fields[rpsl.FieldOrganisation] = org.id
			h.fields, h.at, seen[h] = entry.NewFields(fields), org.at, org
			if !strings.EqualFold(org.id, h.id) { // a holder has one handle, so its identity keeps the key findable
				h.identity = entry.ImportedOrganisation(org.id)
				l.checkUnreserved(org.id, org.at)
			}
			l.report.Objects.Organisations++
		} else if bytes.Equal(first.fields, org.fields) {
			l.report.add(org.at, Duplicate, "%s repeats %s exactly", org.id, first.at)
			l.report.Objects.Duplicates++
		} else {
			l.report.add(org.at, Conflict, "%s is described differently at %s; remove one", org.id, first.at)
		}
	}
}

// ownFields is the holding's own record.
func (l *loader) ownFields(h *holding) entry.Fields {
	fields := h.row.Map()
	if h.own != nil {
		maps.Insert(fields, l.fieldsOf(h.own).All())
	} else if h.holder != nil {
		// Give readers what an object would have told them.
		fields["org"], fields["status"] = cmp.Or(get(h.holder.fields, rpsl.FieldOrganisation), h.holder.id), fields[rpsl.FieldStatus]
		if country := fields[rpsl.FieldCountry]; country != "" && !l.omits("country") {
			fields["country"] = country
		}
	}
	if h.around != nil {
		maps.Insert(fields, l.fieldsOf(h.around).All())
		delete(fields, rpsl.FieldDuplicates)
	}
	return entry.NewFields(fields)
}

// placeObjects sets each holding's own object, and returns the assignments.
func (l *loader) placeObjects(holdings []holding) (assignments []*object) {
	counts := &l.report.Objects
	source := strings.ToUpper(rpsl.CommonRegistry(holdings, func(h holding) string { return get(h.row, rpsl.FieldRegistry) }))
	var open []*object // the assignments that reach the current object
	var over []holding
	for group := range runs(l.objects, sameRange) {
		if len(over) != 1 || !over[0].Contains(group[0].Range) { // most lie in the same as the one before
			over = spans.Overlapping(holdings, group[0].Range)
		}
		if why := homeless(&group[0], over); why != "" {
			for _, o := range group {
				l.lose(LossOrphans, o.at, Orphan, "%s %s, so it cannot be imported", o.Range, why)
			}
			l.leaveOut(LeftOut{Place: group[0].at, Numbers: group[0].Range}, fmt.Sprint(group[0].Range, " ", why))
			counts.LeftOut += len(group)
			continue
		}
		group = l.distinct(group)
		if len(group) == 1 && l.repeatsRow(&group[0], &over[0], source) {
			counts.Duplicates++
			continue
		}
		if h := &over[0]; h.Range == group[0].Range || l.joinsRows(&group[0], over) {
			for i := range over {
				over[i].own = &group[0]
			}
			group = group[1:]
			counts.Holdings++
			if h.holder == nil {
				l.report.add(h.own.at, Orphan, "%s is %s at %s; this object is kept as the record of that holding of the pool", h.Range, get(h.row, rpsl.FieldStatus), h.at)
			}
			if len(group) == 0 {
				continue
			}
			l.report.add(group[0].at, Duplicate, "%s is also at %s, which is the holding's own record; this one becomes an assignment", h.own.Range, h.own.at)
		}
		o := l.fold(group)
		l.lendToRows(o, over)
		if over[0].holder == nil {
			l.report.add(o.at, Orphan, "%s lies in %s, which is %s at %s; it is kept as an assignment in the pool", o.Range, over[0].Range, get(over[0].row, rpsl.FieldStatus), over[0].at)
		}
		for len(open) > 0 && !open[len(open)-1].Overlaps(o.Range) {
			open = open[:len(open)-1]
		}
		if n := len(open); n > 0 && !open[n-1].Contains(o.Range) {
			l.report.add(o.at, Note, "%s overlaps %s at %s without lying inside it; both are kept", o.Range, open[n-1].Range, open[n-1].at)
		}
		open, assignments = append(open, o), append(assignments, o)
		counts.Assignments++
	}
	l.checkDescribed(holdings)
	return assignments
}

// repeatsRow reports whether o is an aut-num that says only what its row of several AS numbers does.
// An export writes one for each number of such a row, since RPSL has no object for them all, and gives it the name
// in its header as a source. That is the commonest of its rows, but not always of its lines.
func (l *loader) repeatsRow(o *object, h *holding, source string) bool {
	if !rpsl.AutNums(h.Range) || h.Range == o.Range || h.own != nil || h.holder == nil {
		return false
	}
	said, known := l.fieldsOf(o).Map(), l.ownFields(h).Map()
	if said["source"] == source || said["source"] == strings.ToUpper(h.issuer) {
		delete(said, "source")
	}
	maps.DeleteFunc(known, func(name, _ string) bool { return rpsl.RowField(name) })
	return maps.Equal(said, known)
}

// homeless says why o cannot be a record of the holdings that it overlaps.
func homeless(o *object, over []holding) string {
	if len(over) == 0 {
		return "lies in no holding"
	}
	for i := 1; i < len(over); i++ {
		if over[i].holder != over[0].holder {
			return fmt.Sprintf("spans numbers of %s at %s and of %s at %s", over[0].holder, over[0].at, over[i].holder, over[i].at)
		}
		if !over[i-1].Abuts(over[i].Range) {
			return "reaches outside every holding"
		}
	}
	if o.First.Less(over[0].First) || over[len(over)-1].Last.Less(o.Last) {
		return "reaches outside every holding"
	}
	return ""
}

// distinct drops exact repeats from objects with one range.
func (l *loader) distinct(group []object) []object {
	if len(group) == 1 {
		return group
	}
	seen := map[string]Place{}
	var kept []object
	for _, o := range group {
		content := string(l.fieldsOf(&o))
		if at, ok := seen[content]; ok {
			l.report.add(o.at, Duplicate, "%s repeats %s exactly", o.Range, at)
			l.report.Objects.Duplicates++
			continue
		}
		seen[content] = o.at
		kept = append(kept, o)
	}
	return kept
}

// fold makes one assignment of objects with one range, since the range is a
// record's name. Dumps list the innermost last, so that one is the record.
func (l *loader) fold(group []object) *object {
	last := &group[len(group)-1]
	if len(group) == 1 {
		return last
	}
	var texts []string
	for _, o := range group[:len(group)-1] {
		l.report.add(o.at, Duplicate, "%s is also at %s, and is kept in that record's %s field", o.Range, last.at, rpsl.FieldDuplicates)
		l.report.Objects.Duplicates++
		fields := l.disclose(subjectOf(entry.Imported{What: entry.ImportRecord}), l.fieldsOf(&o), o.at)
		var text []string
		for name, value := range fields.All() {
			for line := range strings.SplitSeq(value, "\n") {
				text = append(text, name+": "+line)
			}
		}
		texts = append(texts, strings.Join(text, "\n"))
	}
	fields := l.fieldsOf(last).Map()
	fields[rpsl.FieldDuplicates] = strings.Join(texts, "\n\n")
	l.setFields(last, l.trim(fields, last.at))
	return last
}
