package lists

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
)

type changes []*entry.Change

func (c changes) Read(first uint64, count int, _ *segment.Buffer) (entries [][]byte, _ error) {
	for _, change := range c[first:][:count] {
		entries = append(entries, change.Bytes())
	}
	return entries, nil
}

func TestAListIsWrongIfItLacksOrAddsAChange(t *testing.T) {
	seller, buyer := entry.HolderID{1}, entry.HolderID{2}
	numbers := number.Prefix(number.IPv4, number.From64(1<<24), 24)
	edit := func(holder entry.HolderID, seq uint64) *entry.Change {
		name := entry.Name{Kind: entry.KindAssignment, Range: numbers}
		return &entry.Change{Stamp: entry.Stamp{Seq: seq}, Op: &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: holder, Name: name, Addresses: numbers}}
	}
	log := changes{edit(buyer, 0), edit(buyer, 1), {Op: &entry.Transfer{From: seller, To: buyer, Range: numbers}}, edit(buyer, 3), edit(buyer, 4)}
	for shown, isRight := range map[string]bool{"23": true, "2": false, "123": false, "24": false, "234": false} {
		l := &List{Holder: seller}
		for _, digit := range shown {
			fmt.Fprintf(l, `{"index":%c,"id":"%s","says":""}`+"\n", digit, log[digit-'0'].ID())
		}
		fmt.Fprintf(l, `{"index":4,"recovery":true}`+"\n"+`{"index":2,"id":"%s","parties":["%s"],"revised":true}`+"\n"+`{"next":4}`+"\n", log[2].ID(), seller)
		wrong, err := Check(log, []*List{l}, map[uint64]bool{2: true})
		if logtest.Must(t, err); (len(wrong) == 0) != isRight {
			t.Errorf("with the entries %s, it finds %q", shown, wrong)
		}
	}
}
