package model

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	// Slots are the fields for an AS set's edits, in ascending order.
	Slots = func() (names []string) {
		for i := range 256 {
			names = append(names, fmt.Sprintf("as-set-edit-%02x", i))
		}
		return names
	}()
	// Page is the fields of a page. The first names its set.
	Page = []string{"as-set-page", "as-set-page-1", "as-set-page-2", "as-set-page-3"}

	hashedField = regexp.MustCompile(`^as-set-[0-9a-f]{16}$`)
)

func digits(text string) string { return Hash(sha256.Sum256([]byte(text))).String() }

// FieldFor is Field(T) under "Set changes" in docs/spec/entries.md.
func FieldFor(text string) string { return "as-set-" + digits(text)[:16] }

func setOfEdit(value string) string {
	line, _, _ := strings.Cut(value, "\n")
	if set, adds := strings.CutPrefix(line, "add to "); adds {
		return set
	}
	return strings.TrimPrefix(line, "remove from ")
}

// PageCopy returns the field to which this field of the object's page is moved aside.
func (o Object) PageCopy(field string) string {
	value := func(i int) string { return o.Fields[Page[i]].Value }
	return FieldFor(value(0) + " " + digits(value(1) + "\n" + value(2) + "\n" + value(3))[:32] + " " + field)
}

// A displacement is what one change moves aside in one cell.
type displacement struct {
	change   *Change
	old, now Cell     // without the copies, and with them
	cases    []string // the rare ones that it met
}

func (s *State) displace(c *Change, old Cell) displacement {
	d := displacement{change: c, old: old, now: old}
	if s.Version != 6 || c.Op != EditRecord && !s.isMerge(c) || !old.Live || c.Name.Assignment {
		return d
	}
	for _, slot := range Slots {
		value := old.Fields[slot].Value
		if !d.displaces("an edit", []string{slot}, setOfEdit(value), c.Fields[slot] != "") {
			continue
		}
		if i := slices.IndexFunc(Slots, d.free); i >= 0 {
			d.copy("an edit", value, Slots[i])
		} else {
			d.copy("an edit with no free slot", value, FieldFor(value))
		}
	}
	if d.displaces("a page", Page, old.Fields[Page[0]].Value, s.isMerge(c)) {
		for _, field := range Page {
			if value := old.Fields[field].Value; value != "" {
				d.copy("a page", value, old.PageCopy(field))
			}
		}
	}
	return d
}

// displaces is the three conditions. The "or else" of the second is takes.
func (d *displacement) displaces(place string, fields []string, set string, takes bool) bool {
	hasValue := func(f string) bool { return d.old.Fields[f].Value != "" }
	altered := func(f string) bool { return d.change.names(f) && d.change.Fields[f] != d.old.Fields[f].Value }
	switch {
	case Count(fields, hasValue) == 0 || Count(fields, altered) == 0:
	case !takes && Count(slices.Collect(maps.Keys(d.change.Fields)), hashedField.MatchString) == 0:
		d.cases = append(d.cases, place+" ended by a change that names no list")
	case d.change.names(FieldFor(set)):
		d.cases = append(d.cases, place+" ended with its own set's list")
	default:
		if !takes {
			d.cases = append(d.cases, place+" displaced by another set's list")
		}
		return true
	}
	return false
}

func (d *displacement) free(field string) bool {
	return d.now.Fields[field].Value == "" && !d.change.names(field)
}

func (d *displacement) copy(what, value, to string) {
	if !d.free(to) {
		d.cases = append(d.cases, what+" whose field is not free")
		return
	}
	stamp := d.old.Fields[to].Stamp
	d.now.Object = d.now.with(stamp, map[string]string{to: value})
	d.cases = append(d.cases, what+" moved aside")
	if stamp != (Stamp{}) {
		d.cases = append(d.cases, what+" moved to a removed field")
	}
}

// meetDisplacement counts the cases of d, at a number where a has this fault.
func (s *State) meetDisplacement(a Act, d displacement, fault Fault) {
	for _, what := range d.cases {
		if fault == none {
			s.Met[Case{What: what}]++
		}
	}
	if len(d.cases) == 0 || d.now.same(d.old) {
		return
	}
	turned := fault == none && s.mergesInto(a.Change, d.now) && !s.mergesInto(a.Change, d.old)
	s.count(map[string]bool{
		"copies by order":                       fault == none && a.rank.prevails,
		"copies in an imported cell":            fault == none && d.old.Imported,
		"copies in part of a record":            fault == none && a.Numbers != a.Name.Range,
		"copies that keep a merge from wiping":  turned,
		"copies that make a late merge fresh":   turned && !a.rank.judged.exceeds(d.old.highest()),
		"no copies, since a change is too late": fault == superseded,
		"no copies, since a number is not held": fault == notHeld,
	})
}
