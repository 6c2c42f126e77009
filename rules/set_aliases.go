package rules

import (
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
)

// Anyone could claim a set's name that has no AS number. Up to version 6 only the import could give one, so a
// sale ended it for good. From version 7 it is the registrar's to give, like the registry's other facts.

// givesAliases returns the sets to which op gives their short names.
func givesAliases(op *entry.RecordOp) []string {
	if op.Name.Kind != entry.KindHolding {
		return nil
	}
	value, _ := fieldIn(op.Fields, routes.FieldAliases)
	if value == "" {
		return nil
	}
	return strings.Split(value, " ")
}

// aliases judges a change that gives some, from version 7.
func (m admission) aliases(op *entry.RecordOp) error {
	for _, alias := range givesAliases(op) {
		if name, owner, err := routes.ParseSetName(alias); err != nil || name != alias || owner.Range() != op.Name.Range {
			return refuse(RefusedValue, "%s has %.40q: list the full names of sets of %s, with one blank between them", routes.FieldAliases, alias, op.Name.Range)
		}
	}
	return m.approved("a set's name without its AS number")
}
