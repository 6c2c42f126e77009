package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// RefusedRoutingKeys is the code of a refusal for want of the keys that a holder demands for routing changes.
const RefusedRoutingKeys = "routing-threshold"

// HasRouting reports whether t has a value in any field about routes or reverse DNS.
func (t Table) HasRouting() bool {
	for f := range t.Rows() {
		if len(f.Value) > 0 && routes.IsField(string(f.Name)) {
			return true
		}
	}
	return false
}

// Describes reports whether c is live, and is more than routing. A route makes
// its record live in the whole prefix, even where a sale has ended the description.
func (c Cell) Describes(kind entry.Kind) bool {
	return c.Live() && (kind != entry.KindHolding || !routes.IsRoutingRecord(kind, func(yield func(string) bool) {
		for f := range c.Open().Fields.Rows() {
			if len(f.Value) > 0 && !yield(string(f.Name)) {
				return
			}
		}
	}))
}

// OnlyRouting reports whether rec has such fields and no others, and so describes no network.
func (rec Record) OnlyRouting(name entry.Name) bool {
	return name.Kind == entry.KindHolding && routes.IsRoutingRecord(name.Kind, func(yield func(string) bool) {
		for p := range rec.Pieces(name) {
			for f := range p.Cell.Open().Fields.Rows() {
				if len(f.Value) > 0 && !yield(string(f.Name)) {
					return
				}
			}
		}
	})
}

// Demand is how many of h's keys must sign a routing change.
func (h Holder) Demand() int {
	need, _ := routes.ParseThreshold(h.Fields.Get(routes.FieldThreshold))
	return need
}

// A demand is how many of a holder's keys, in any role, must sign a change. The zero value asks for nothing.
type demand struct {
	holder entry.HolderID
	need   int
	what   string
}

// demandOn is given the record that a record change finds.
func demandOn(k Keyring, op entry.Op, was Record) demand {
	of := func(id entry.HolderID, what string) demand { return demand{id, k.Demand(id), what} }
	switch op := op.(type) {
	case *entry.RecordOp:
		if changesRouting(op, was) {
			return of(op.Holder, "a routing change")
		}
	case *entry.SetFields:
		if value, named := fieldIn(op.Fields, routes.FieldThreshold); named {
			// Raising it takes as many keys as it asks for, so that one key cannot lock the others out.
			asked, _ := routes.ParseThreshold(value)
			return demand{op.Holder, max(asked, k.Demand(op.Holder)), "a change to " + routes.FieldThreshold}
		}
	case *entry.AddContact: // or else one stolen key could make itself a second
		return of(op.Holder, "a new contact")
	case *entry.SetRole:
		if op.Grant {
			return of(op.Holder, "a new role")
		}
	case *entry.Transfer: // it may end routes, and a replay applies it without reading any record
		return of(op.From, "a transfer by a holder with a "+routes.FieldThreshold)
	}
	return demand{}
}

// LacksDemandedKeys reports whether the signers of op are fewer than a holder demands, whatever the records hold.
func LacksDemandedKeys(k Keyring, op entry.Op, signers []sig.PublicKey) bool {
	return demandOn(k, op, nil).isUnmet(k, &Act{Op: op, Signers: signers})
}

type everyoneDemands struct{ Keyring }

func (everyoneDemands) Demand(entry.HolderID) int { return 2 }

func (d demand) isUnmet(k Keyring, a *Act) bool {
	return d.need > 1 && countSigners(k, a, d.holder, entry.AllRoles) < d.need
}

func changesRouting(op *entry.RecordOp, was Record) bool {
	if op.Name.Kind != entry.KindHolding {
		return false
	}
	for name, _, rest := op.Fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if routes.IsField(string(name)) {
			return true
		}
	}
	if !op.Replaces() {
		return false
	}
	_, stored := lastRouting(op.Name, was, op.Addresses)
	return stored
}

// routing judges what a valid change would do to a holder's routes.
func (m admission) routing() error {
	var was Record
	switch op := m.a.Op.(type) {
	case *entry.RecordOp:
		if err := m.routingRecord(op); err != nil || op.Name.Kind != entry.KindHolding {
			return err
		}
		was = m.d.Record(op.Name)
	case *entry.Enrol:
		if op.Fields.Map()[routes.FieldThreshold] != "" {
			return refuse(RefusedValue, "set %s after the enrolment, with as many keys as it demands", routes.FieldThreshold)
		}
	case *entry.SetFields:
		if _, err := routes.ParseThreshold(op.Fields.Map()[routes.FieldThreshold]); err != nil {
			return refuse(RefusedValue, "%v", err)
		}
	}
	return m.meets(demandOn(keyringOf(m.d), m.a.Op, was))
}

func (m admission) meets(d demand) error {
	if keys := keyringOf(m.d); d.isUnmet(keys, m.a) && !isOrder(authorityOf(m.d), m.a, d.holder) {
		return refuse(RefusedRoutingKeys, "%s needs %d of the holder's keys, and has %d: give another --key, or pass a draft on with --out",
			d.what, d.need, countSigners(keys, m.a, d.holder, entry.AllRoles))
	}
	return nil
}

func (m admission) routingRecord(op *entry.RecordOp) error {
	writes := false
	for name, value, rest := op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if !routes.IsField(string(name)) {
			continue
		}
		writes = true
		if string(name) == routes.FieldAliases && len(givesAliases(op)) > 0 && m.d.Meta().since7() {
			if err := m.aliases(op); err != nil {
				return err
			}
		} else if err := routes.Check(op.Name, string(name), string(value)); err != nil {
			return refuse(RefusedValue, "%v", err)
		}
		if len(value) > 0 && op.Holder == entry.Pool {
			return refuse(RefusedValue, "the pool's numbers cannot have %s: allocate them first", name)
		}
		if len(value) > 0 && op.Addresses != op.Name.Range {
			return refuse(RefusedValue, "%s is about all of %s, so it cannot be written at a part", name, op.Name.Range)
		}
	}
	if op.Name.Kind != entry.KindHolding || !writes && !op.Replaces() {
		return nil
	}
	last, stored := lastRouting(op.Name, m.d.Record(op.Name), op.Addresses)
	// Two commands at once, even with one key, may both create the record or add to a set. The second would undo the first.
	// From version 7 no record has sets, so an edit or a merge is judged as that of any field is.
	if stored && last >= m.a.Stamp.Seen && !m.order && (op.Replaces() || !m.d.Meta().since7()) {
		return refuse(RefusedConflict, "entry %d changed the routing of %s after this change was drafted: look again and sign afresh", last, op.Name.Range)
	}
	return nil
}

// lastRouting returns the latest entry that wrote a piece of a record that lies in r and has routing fields.
func lastRouting(name entry.Name, rec Record, r number.Range) (index uint64, found bool) {
	for p := range rec.Pieces(name) {
		if cell := p.Cell.Open(); p.Range.Overlaps(r) && cell.Fields.HasRouting() {
			index, found = max(index, cell.Last.Index), true
		}
	}
	return index, found
}
