package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/rules"
)

// A disclosure finds the fields that the founding may have left out with --omit, which the registry does not
// remember. Such a field turns up in a later dump, while no imported object of their kind has it.
// A few may have got it since, as a bad value becomes a remark, and those speak for no more than as many others.
type disclosure struct {
	// imported are the fields that the founding is seen to have published.
	imported map[string]bool
	// stored counts the other objects that have each field, and added those that would gain it.
	stored, added map[string]int
	// brought are the fields of the objects that are new.
	brought map[string]bool
}

func newDisclosure() disclosure {
	return disclosure{map[string]bool{}, map[string]int{}, map[string]int{}, map[string]bool{}}
}

func (d disclosure) note(stored rules.Table, last rules.Write, edits map[string]string) {
	for f := range stored.Rows() {
		switch {
		case len(f.Value) == 0 || d.imported[string(f.Name)]:
		case isImport(last):
			d.imported[string(f.Name)] = true
		default:
			d.stored[string(f.Name)]++
		}
	}
	for field, value := range edits {
		if value != "" && isFromAnObject(field) && stored.Get(field) == "" {
			d.added[field]++
		}
	}
}

func (d disclosure) noteNew(object entry.Fields) {
	for field := range object.All() {
		if canBeOmitted(field) {
			d.brought[field] = true
		}
	}
}

func canBeOmitted(field string) bool {
	return isFromAnObject(field) && field != entry.FieldHandle && field != rpsl.FieldOrganisation && field != rpsl.FieldDuplicates && !slices.Contains(fields.Standing, field)
}

func (d disclosure) has(field string) bool { return d.imported[field] || d.stored[field] > 0 }

// hasObjects is false if the registry follows no RPSL objects of this kind yet, and so has omitted nothing from them.
func (d disclosure) hasObjects() bool {
	return slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(d.imported)), maps.Keys(d.stored)), canBeOmitted)
}

// CheckPublished refuses to publish such a field unless it is named, since the log is permanent.
func (p *Plan) CheckPublished(named []string) error {
	unnamed := map[string]bool{}
	for _, d := range []disclosure{p.ofRecords, p.ofHolders} {
		for field := range d.brought {
			if d.hasObjects() && !p.ofRecords.has(field) && !p.ofHolders.has(field) && !slices.Contains(named, field) {
				unnamed[field] = true
			}
		}
		for field, added := range d.added {
			if !d.imported[field] && added > d.stored[field] && !slices.Contains(named, field) {
				unnamed[field] = true
			}
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since objects would gain fields that few or none have yet, as if the founding had left them out, and the log is public and permanent: give --omit %s or --publish %[1]s",
		strings.Join(slices.Sorted(maps.Keys(unnamed)), ","))
}
