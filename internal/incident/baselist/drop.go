package baselist

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/trust"
)

// A Drop names the bases that the operator wants left out of the next record.
// An empty one was not given, and one that has only "none" withdraws an earlier one.
type Drop []string

const (
	dropAll  = "all"
	dropNone = "none"
)

// ParseDrop reads the values of --drop-base.
func ParseDrop(values []string) (d Drop, _ error) {
	for _, text := range values {
		if text == dropNone && len(values) > 1 {
			return nil, fmt.Errorf("--drop-base %s cannot be given with another", dropNone)
		}
		if text != dropAll && text != dropNone {
			digest, err := entry.ParseHash(text)
			if err != nil {
				return nil, fmt.Errorf("--drop-base %.80q: give a base's whole digest, as `cadastre bases` prints it, or %s, or %s", text, dropAll, dropNone)
			}
			text = digest.String()
		}
		d = append(d, text)
	}
	return d, nil
}

func (d Drop) names(b trust.BaseID) bool {
	return slices.Contains(d, dropAll) || slices.Contains(d, b.Digest.String())
}

// IsIgnoredBy reports whether a record lists a base that d names.
func (d Drop) IsIgnoredBy(r *trust.Record) bool {
	return slices.ContainsFunc(r.Bases, func(b trust.SignedBase) bool { return d.names(b.BaseID) })
}

// check catches a mistyped digest, with which the base that was meant would be carried on.
func (d Drop) check(vouched []trust.BaseID) error {
	for _, text := range d {
		if text != dropAll && text != dropNone && !slices.ContainsFunc(vouched, Drop{text}.names) {
			return fmt.Errorf("--drop-base was given %s, which is no vouched base: see `cadastre bases`, and give it again, or give --drop-base %s", text, dropNone)
		}
	}
	return nil
}
