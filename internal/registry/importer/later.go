package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// A later dump is compared with a registry, which must not lose an object merely because this run could not use it.

// A LeftOut object is in the files, and the result does not have it as they do.
type LeftOut struct {
	Place
	Why string
	// Class is that of a routing object, or "" for one that describes numbers.
	Class string
	// Numbers are those of its key, and Set is the key of an AS set. Neither is set if the key is malformed.
	Numbers number.Range
	Set     string
	// Field is that of a route whose origin could be read.
	Field string
	// owners is what a set says of whose it is.
	owners *setObject
}

// A Foreign object is a route, domain or set of a source that does not count as the registry's own.
type Foreign struct {
	LeftOut
	Source string
}

// A StoredRow is a holder's row in the delegated file that a registry would export.
type StoredRow struct {
	number.Range
	Holder   entry.HolderID
	ID, Date string
	// HasRecord is false if no delegated file gave the row, so that its date is only that of a transfer.
	HasRecord bool
	// Source is what the RPSL export gives every object that has none.
	Source string
	// Fields returns what the two exports say of the row, as the fields of a record.
	Fields func() map[string]string
}

// A StoredSet is an AS set that a registry has.
type StoredSet struct {
	// Name begins with an AS number.
	Name    string
	Members []string
	// Independent means that the holder signs for itself, so no dump changes the set.
	Independent bool
}

// StoredSets are by their full names, and by the names without an AS number under which they were imported.
type StoredSets map[string]StoredSet

// routingKey returns as much as can be read of which routing object p is.
func routingKey(class, key string, p *paragraph) LeftOut {
	o := LeftOut{Place: p.at, Class: class}
	switch class {
	case "as-set":
		return new(readSetHead(key, p)).key()
	case "domain":
		o.Numbers, _ = routes.ParseZone(key)
	default:
		o.Numbers, _ = number.Parse(key)
		if origin, err := routes.ParseASN(strings.Join(p.values("origin"), ", ")); err == nil {
			o.Field = routes.Route{Origin: origin}.Field()
		}
	}
	return o
}

func (o routingObject) key() LeftOut {
	if len(o.Providers) > 0 {
		return LeftOut{Place: o.at, Class: "aut-num", Numbers: o.Numbers, Field: routes.FieldProviders}
	}
	if len(o.Routes) == 0 {
		return LeftOut{Place: o.at, Class: "domain", Numbers: o.Numbers}
	}
	class, _ := routes.ClassOfField(o.Numbers.Family, o.Routes[0].Field())
	return LeftOut{Place: o.at, Class: class, Numbers: o.Numbers, Field: o.Routes[0].Field()}
}

func (o *setObject) key() LeftOut {
	return LeftOut{Place: o.at, Class: "as-set", Set: o.name, owners: o}
}

func (l *loader) leaveOut(o LeftOut, why string) {
	o.Why = why
	l.leftOut = append(l.leftOut, o)
}

// whoHoldsWhat returns the holders, the holdings and their rows, as a manifest would have them.
func (l *loader) whoHoldsWhat(holdings []holding) (items []entry.Imported) {
	for _, key := range slices.Sorted(maps.Keys(l.holders)) {
		described := l.holders[key].fields.Map()
		described[entry.FieldHandle] = l.holders[key].id
		items = append(items, entry.Imported{What: entry.ImportHolder, Holder: l.holders[key].identity, Fields: entry.NewFields(described)})
	}
	for _, h := range holdings {
		held := entry.Imported{What: entry.ImportHolding, Holder: entry.Pool, Name: entry.Name{Range: h.Range}}
		if h.holder != nil {
			held.Holder = h.holder.identity
		}
		items = append(items, held, entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindHolding, Range: h.Range}, Fields: h.row})
	}
	return items
}

func (s StoredSet) owner() number.Range {
	_, owner, _ := routes.ParseSetName(s.Name) // a set whose name does not parse is not stored
	return owner.Range()
}

// storedAs returns the stored set that an object became. One that came after the founding has only its full name.
func (p *setPlacer) storedAs(o *setObject, org *holder, inFiles map[string]bool) (StoredSet, bool) {
	if set, ok := p.stored[o.name]; ok {
		return set, true
	}
	owner, err := p.ownerOf(o, org)
	if err != nil {
		return StoredSet{}, false
	}
	set, ok := p.stored[owner.String()+":"+o.name]
	return set, ok && !inFiles[set.Name]
}

// checkStoredName refuses a set that would take an imported name from its set.
func (p *setPlacer) checkStoredName(o *setObject, inFiles map[string]bool) error {
	if short := routes.ShortName(o.name); short != o.name && inFiles[short] && p.stored[short].Name == o.name {
		return fmt.Errorf("%s is the full name of %s here: rename one of them", o.name, short)
	}
	if stored, ok := p.stored[o.name]; ok && stored.Name != o.name && o.owner != "" {
		if owner, err := routes.ParseASN(o.owner); err != nil || owner.Range() != stored.owner() {
			return fmt.Errorf("%s was imported as %s, and its name cannot pass to %.40q: name the set for its new AS number", o.name, stored.Name, o.owner)
		}
	}
	return nil
}

// keepStoredSets places the stored members of each set that was left out. Only those sets remain in l.leftOut, unless they are a member's.
func (l *loader) keepStoredSets(p *setPlacer, paired map[string]*holder, inFiles, placed map[string]bool) {
	l.leftOut = slices.DeleteFunc(l.leftOut, func(o LeftOut) bool {
		if o.Class != "as-set" {
			return false
		}
		stored, ok := p.storedAs(o.owners, l.organisation(o.owners.org, paired), inFiles)
		if !ok || placed[o.Set] {
			return true
		}
		if p.taken[stored.Name] {
			return stored.Independent
		}
		if err := p.place(&setObject{name: stored.Name, members: stored.Members, at: o.Place}, nil); err != nil && !stored.Independent {
			l.report.add(o.Place, Conflict, "the registry would lose %s, since %v; remove another", stored.Name, err)
		}
		return stored.Independent
	})
}
