package importer

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/sig"
)

// A registry's state does not show how old its dump was, nor what the operator left out of it. So a registry in custody has
// one holder that stands for the old database, and keeps those facts. An import can write its fields, and so can the custodian alone.

// Given is what a founding or a later run was given, beyond what it stored.
type Given struct {
	Ages Ages
	// Omitted are the fields that --omit left out, and Sources those whose routes, domains and sets counted. Both are in order.
	Omitted, Sources []string
}

// ReadGiven reads the fields of the holder that stands for the old database. Dates that are not well formed are left out.
func ReadGiven(field func(name string) string) Given {
	list := func(name string) []string {
		return slices.Compact(slices.Sorted(strings.FieldsFuncSeq(field(name), func(r rune) bool { return r == '\n' })))
	}
	ages, _ := ParseAges(field(fields.DumpDates))
	return Given{ages, list(fields.DumpOmitted), list(fields.DumpSources)}
}

// Holder returns the fields of that holder, but for its mark of custody.
func (g Given) Holder() map[string]string {
	described := g.Fields()
	described[entry.FieldHandle], described[fields.OtherRegistry] = fields.OldDatabaseHandle, fields.OldDatabase
	return described
}

// Fields returns those that ReadGiven reads. None is empty.
func (g Given) Fields() map[string]string {
	kept := map[string]string{fields.DumpDates: g.Ages.String(), fields.DumpOmitted: strings.Join(g.Omitted, "\n"), fields.DumpSources: strings.Join(g.Sources, "\n")}
	maps.DeleteFunc(kept, func(_, value string) bool { return value == "" })
	return kept
}

// isFollowed reports whether the files are for a registry that follows its old database.
func (o Options) isFollowed() bool { return o.Stored != nil || o.Custodian != (sig.PublicKey{}) }

func (l *loader) given() Given {
	if !l.options.isFollowed() {
		return Given{}
	}
	return Given{agesOf(l.dated), slices.Compact(slices.Sorted(slices.Values(l.options.Omit))), slices.Sorted(maps.Keys(l.ownSources))}
}

func (l *loader) namedSources() (named []string) {
	for _, name := range l.options.OwnSources {
		if name = strings.ToUpper(name); l.ownSources[name] {
			named = append(named, name)
		}
	}
	return named
}

// oldDatabase returns that holder, if it has anything to keep.
func (l *loader) oldDatabase() (entry.Imported, bool) {
	if h := l.holders[fields.OldDatabaseHandle]; h != nil {
		l.checkUnreserved(h.id, h.at)
	}
	given := l.given()
	described := given.Holder()
	l.mark(described)
	item := entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(fields.OldDatabaseHandle), Fields: entry.NewFields(described)}
	return item, len(given.Fields()) > 0
}

// checkUnreserved refuses an id or an organisation's key that would lead to that holder.
func (l *loader) checkUnreserved(name string, at Place) {
	if strings.EqualFold(name, fields.OldDatabaseHandle) {
		l.report.add(at, Conflict, "the name %s has a meaning of its own here; give that holder another", name)
	}
}

// IsOldDatabase reports whether an item is that holder, which is none of the dump's.
func IsOldDatabase(item entry.Imported) bool {
	return item.What == entry.ImportHolder && item.Holder == entry.ImportedHolder(fields.OldDatabaseHandle)
}
