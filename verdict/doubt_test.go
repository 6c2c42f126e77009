package verdict

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func TestASkippedTransferPutsTooManyPartsInDoubt(t *testing.T) {
	block := func(first uint64) number.Range { return number.Prefix(number.IPv4, number.From64(first), 24) }
	edit := Irregular{Kind: rules.TooManyParts, Op: &entry.RecordOp{Action: entry.CodeEditRecord, Name: entry.Name{Range: block(0)}}}
	var d Doubts
	d.Skipped(&entry.Transfer{Range: block(256)})
	if d.MayBeHonest(edit) {
		t.Error("a transfer of other numbers excuses the edit")
	}
	d.Skipped(&entry.Transfer{Range: block(0)})
	if !d.MayBeHonest(edit) {
		t.Error("the leader saw other cuts in the record, and the edit is not in doubt")
	}
}
