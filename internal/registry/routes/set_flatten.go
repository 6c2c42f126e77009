package routes

import (
	"iter"
	"slices"

	"meridian.example/cadastre/number"
)

// Flatten and Data.Read are part of validity: "Converting AS sets" in docs/spec/rules.md.
// What they make of a set's stored fields must never change, and a test in package rules pins it.

// A FlatSet is a stored set with its edits applied and its pages read.
type FlatSet struct {
	Name string
	// Members are sorted. If the set LacksAPage, they are those that are left.
	Members             []string
	IsEnded, LacksAPage bool
}

// Flatten reads all the sets of a registry, in work that is bounded by their stored size: a page counts
// for only one of the sets that list it. That is the one which it names, or else the first.
func Flatten(sets []Set, fieldsAt func(number.Range) map[string]string) iter.Seq[FlatSet] {
	return func(yield func(FlatSet) bool) {
		places := placesOf(sets, fieldsAt)
		for _, set := range sets {
			if !yield(set.flatten(places)) {
				return
			}
		}
	}
}

// A pagePlace is the record of an address that some set lists.
type pagePlace struct {
	fields map[string]string
	// hash is that of the page in its place, and owner the set for which that counts.
	hash, owner string
}

func placesOf(sets []Set, fieldsAt func(number.Range) map[string]string) map[number.Range]*pagePlace {
	places := map[number.Range]*pagePlace{}
	for _, set := range sets {
		for _, step := range set.steps() {
			for _, page := range step.List.Pages {
				place := places[page.At]
				if place == nil {
					fields := fieldsAt(page.At)
					place = &pagePlace{fields: fields, hash: hashOf(pageText(fields))}
					places[page.At] = place
				}
				if page.Hash == place.hash && (place.owner == "" || place.fields[FieldPageOf] == set.Name) {
					place.owner = set.Name
				}
			}
		}
	}
	return places
}

// members returns those of a set's page, from its place or from where the rules moved it.
func (p *pagePlace) members(set string, page Page) ([]string, bool) {
	fields := p.fields
	if page.Hash != p.hash || set != p.owner {
		fields = map[string]string{}
		for field, aside := range page.FieldsAside(set) {
			fields[field] = p.fields[aside]
		}
	}
	text := pageText(fields)
	if hashOf(text) != page.Hash {
		return nil, false
	}
	members, err := ParseMembers(text)
	return members, err == nil
}

func (s Set) flatten(places map[number.Range]*pagePlace) FlatSet {
	flat, steps, isRead := FlatSet{Name: s.Name, IsEnded: s.isEnded()}, s.steps(), map[Page]bool{}
	// Pages only add, so the last mention of one does all that the others do.
	for i := range slices.Backward(steps) {
		list := &steps[i].List
		list.Members = slices.Clip(list.Members)
		for _, page := range list.Pages {
			if isRead[page] {
				continue
			}
			members, found := places[page.At].members(s.Name, page)
			list.Members = append(list.Members, members...)
			isRead[page], flat.LacksAPage = true, flat.LacksAPage || !found
		}
	}
	flat.Members = fold(steps)
	return flat
}
