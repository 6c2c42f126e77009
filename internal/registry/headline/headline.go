// Package headline says in a few everyday words what a change is about, for people who read no command's output.
//
// A headline is always shown beside the operation's own String, which is exact and whole. It names holders
// as that does, by the short form of their ids, and has none of the text that a signer is free to choose.
package headline

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
)

// Of returns op's headline.
func Of(op entry.Op) string {
	switch op := op.(type) {
	case *entry.Enrol:
		return "Enrol a new holder"
	case *entry.SetFields:
		return ofFields(op)
	case *entry.SetThreshold:
		return fmt.Sprintf("Change how many must sign for %s, in the %s role, to %d", op.Holder.Short(), op.Role, op.Need)
	case *entry.AddContact:
		return fmt.Sprintf("Let a key sign for %s: %s", op.Holder.Short(), Roles(op.Contact.Roles.Within(op.Range)))
	case *entry.RemoveContact:
		return "Remove a key from " + op.Holder.Short()
	case *entry.SetRole:
		if op.Grant {
			return fmt.Sprintf("Give the %s role to a key of %s", op.Role, op.Holder.Short())
		}
		return fmt.Sprintf("Take the %s role from a key of %s", op.Role, op.Holder.Short())
	case *entry.SetDetails:
		return "Change the private details of a contact of " + op.Holder.Short()
	case *entry.BindKeys:
		if slices.ContainsFunc(op.Bindings, entry.Binding.Replaces) {
			return "Replace a holder's keys, which takes an order of the trustees"
		}
		return "Give holders a key with every role, which takes an order of the trustees"
	case *entry.Erase:
		return "Erase a document of " + op.Holder.Short()
	case *entry.AddNumbers:
		return fmt.Sprintf("Add %s to the pool", op.Range)
	case *entry.Transfer:
		return fmt.Sprintf("Transfer %s from %s to %s", op.Range, op.From.Short(), op.To.Short())
	case *entry.AddEvidence:
		return fmt.Sprintf("Add evidence to %s", op.Range)
	case *entry.Withdraw:
		return "Withdraw a transfer, for " + op.Holder.Short()
	case *entry.RecordOp:
		return ofRecord(op)
	}
	return "A change of another kind"
}

// Roles puts a space after each comma in a list of roles.
func Roles(list string) string {
	return strings.NewReplacer(", ", ", ", ",", ", ").Replace(list)
}

func ofFields(op *entry.SetFields) string {
	written := op.Fields.Map()
	if _, named := written[routes.FieldThreshold]; named {
		return "Change how many must sign the routes of " + op.Holder.Short()
	}
	if mark, named := written[fields.Custody]; named && mark == "" && len(written) == 1 {
		return "End the registry's custody of " + op.Holder.Short()
	}
	return "Change the public details of " + op.Holder.Short()
}

func ofRecord(op *entry.RecordOp) string {
	what := "the assignment " + op.Name.Range.String()
	if op.Name.Kind == entry.KindHolding {
		if routing := ofRouting(op); routing != "" {
			return routing
		}
		what = "the record of " + op.Name.Range.String()
	}
	switch {
	case op.Action == entry.CodeEditRecord:
		return "Edit " + what
	case op.Replaces() && op.Name.Kind == entry.KindHolding && op.Action == entry.CodeDeleteRecord:
		return "Delete " + what + ", with any routing of exactly those numbers"
	case op.Replaces() && op.Name.Kind == entry.KindHolding:
		return "Replace " + what + ", ending any routing of exactly those numbers"
	case op.Action == entry.CodeDeleteRecord:
		return "Delete " + what
	}
	return "Write " + what
}

// ofRouting is empty if op writes no routing. It names a route only if that is all that op does, so that none can hide behind another.
func ofRouting(op *entry.RecordOp) string {
	written := op.Fields
	if op.IsMerge() {
		written = written[len(entry.Fields{}.WithMergeFlag()):]
	}
	var names []string
	signed := routes.Data{Numbers: op.Name.Range}
	for name, value := range written.All() {
		names = append(names, name)
		_ = signed.Read(name, value) // a field that does not parse says nothing
	}
	if !slices.ContainsFunc(names, routes.IsField) {
		return ""
	}
	if len(names) == 1 && !op.Replaces() {
		if len(signed.Routes) == 1 {
			return ofRoute(signed.Routes[0])
		}
		if origin, err := routes.ParseASN(strings.TrimPrefix(names[0], "route-")); err == nil && names[0] == (routes.Route{Origin: origin}).Field() {
			return fmt.Sprintf("Stop %s from announcing %s", origin, op.Name.Range)
		}
	}
	if slices.ContainsFunc(names, func(name string) bool { return !routes.IsField(name) }) {
		return fmt.Sprintf("Change the routing and the record of %s", op.Name.Range)
	}
	return fmt.Sprintf("Change the routing or reverse DNS of %s", op.Name.Range)
}

func ofRoute(r routes.Route) string {
	if int(r.MaxLength) > r.Prefix.Bits() {
		return fmt.Sprintf("Let %s announce %s, and its parts down to /%d", r.Origin, r.Prefix, r.MaxLength)
	}
	return fmt.Sprintf("Let %s announce %s", r.Origin, r.Prefix)
}
