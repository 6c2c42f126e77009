package verifying

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestALongNoticeOpensWithASummaryAndHidesNoTheftOrDraft(t *testing.T) {
	n := &notice.Notice{Holder: entry.HolderID{1}, Exists: true}
	block := number.Prefix(number.IPv4, number.From64(10<<24), 24)
	undo := func(op entry.Op, drafts ...entry.ID) {
		n.Undone = append(n.Undone, notice.Undone{Drafts: drafts, Own: len(drafts) > 0, Item: history.Item{
			Index: uint64(len(n.Undone)), Op: op.Code().String(), Change: &entry.Change{Op: op},
			Verdict: &verdict.Verdict{Class: verdict.Unauthorized, Fault: rules.NoAuthority},
		}})
	}
	edit := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: n.Holder, Addresses: block}
	for range 9000 {
		undo(edit)
	}
	undo(&entry.Transfer{From: n.Holder, To: entry.HolderID{2}, Range: block})
	undo(edit, entry.ID{7})

	var text strings.Builder
	printNotice(&text, n)
	summary, details, _ := strings.Cut(text.String(), "entry 0")
	for _, want := range []string{"Undone: 9,002 changes", "making again: 1.", "1 × transfer from this holder (256 IPv4 addresses)"} {
		if !strings.Contains(summary, want) {
			t.Errorf("the summary lacks %q:\n%s", want, summary)
		}
	}
	for _, want := range []string{"entry 9000", "entry 9001", "8,995 more"} {
		if !strings.Contains(details, want) {
			t.Errorf("the details lack %q", want)
		}
	}
}
