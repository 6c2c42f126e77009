package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// A shard on a worker has no base to lie over. To go on from a state it follows the effects
// that lead to that, and is then given the state's orders, and its share of the records.

// PutOrdered takes the stamp of the latest order on a subject.
func (s *Shard) PutOrdered(subject rules.Subject, stamp entry.Stamp) { s.upper.orders[subject] = stamp }

// PutRecord takes a copy of a record.
func (s *Shard) PutRecord(name entry.Name, value rules.Record) { s.adopt(name, value) }
