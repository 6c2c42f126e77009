package state

import (
	"testing"

	"meridian.example/cadastre/entry"
)

func TestAnIDThatReadsAsANumberNamesItsHolder(t *testing.T) {
	for _, id := range []entry.HolderID{entry.Pool, {31: 0x15}} {
		if q, err := ParseQuery(id.String()); err != nil || q.Kind != QueryHolder || q.Holder != id {
			t.Errorf("%s is read as %v, %v", id, q, err)
		}
	}
}
