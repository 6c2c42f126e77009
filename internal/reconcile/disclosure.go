package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/rules"
)

// A disclosure finds the fields that the founding may have left out with --omit, which the registry does not
// remember. Such a field turns up in an object that the registry already has, while no custodial object of its kind has it.
type disclosure struct {
	// stored are the fields that some object has, and added those that one would gain.
	stored, added map[string]bool
}

func newDisclosure() disclosure { return disclosure{map[string]bool{}, map[string]bool{}} }

func (d disclosure) note(stored rules.Table, edits map[string]string) {
	for f := range stored.Rows() {
		if len(f.Value) > 0 && !d.stored[string(f.Name)] {
			d.stored[string(f.Name)] = true
		}
	}
	for field, value := range edits {
		if value != "" && isFromAnObject(field) {
			d.added[field] = true
		}
	}
}

// CheckPublished refuses to publish such a field unless it is named, since the log is permanent.
func (p *Plan) CheckPublished(named []string) error {
	unnamed := map[string]bool{}
	for _, d := range []disclosure{p.ofRecords, p.ofHolders} {
		for field := range d.added {
			if !d.stored[field] && !slices.Contains(named, field) {
				unnamed[field] = true
			}
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since objects would gain fields that none has yet, as if the founding had left them out, and the log is public and permanent: give --omit %s or --publish %[1]s",
		strings.Join(slices.Sorted(maps.Keys(unnamed)), ","))
}
