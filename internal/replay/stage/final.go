package stage

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Final takes what the shards end with, from any number of goroutines. A state.Builder is one.
type Final interface {
	PutRecord(name entry.Name, value rules.Record)
	PutOrdered(s rules.Subject, stamp entry.Stamp)
}
