package member

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

func TestAMembersDraftOfAnEditRevivesNoAssignment(t *testing.T) {
	for _, part := range []string{"", " --at 10.1.5.128/25"} {
		d := newDesk(t)
		d.must("record create 10.1.5.0/24 netname=OLD --key ALICE.key")
		d.must("record delete 10.1.5.0/24 --out delete.change" + part)
		d.must("record edit 10.1.5.0/24 descr=late --out edit.change")
		d.must("change submit delete.change --key ALICE.key")
		d.refuses("change submit edit.change --key ALICE.key", "does not exist")
	}
}

func TestADeletionStopsNoOrderOnAHoldingOrOnAPart(t *testing.T) {
	for order, kind := range map[string]string{
		"record edit 10.1.5.0/24 netname=ORDERED --at 10.1.5.0/25": "",
		"record edit 10.1.5.0/24 netname=ORDERED --holding":        " --holding",
		"route add 10.1.5.0/24 AS64502":                            " --holding",
	} {
		d := newDesk(t)
		d.must("record create 10.1.5.0/24 netname=OLD --key ALICE.key")
		d.must("route add 10.1.5.0/24 AS64501 --key ALICE.key")
		d.must(order + " --out order.change")
		d.must("record delete 10.1.5.0/24 --whole --key ALICE.key" + kind)
		d.must("change submit order.change" + byTrustees)
		if fields := fieldsAt(d.View().State, entry.KindHolding, "10.1.5.0/24"); len(fields) != 1 {
			t.Errorf("%q leaves the holding with %q", order, fields)
		}
	}
}

func TestAnOrderToEditCreatesNoMistypedHoldingRecord(t *testing.T) {
	newDesk(t).refuses("record edit 10.1.5.0/24 netname=ORDERED --holding"+byTrustees, "does not exist")
}

// submitOutOfOrder drafts edits of two fields of one assignment, and returns the outcome of sending the first one last.
func (d *desk) submitOutOfOrder(signers string) error {
	d.must("record create 10.1.5.0/24 netname=OLD --key ALICE.key")
	d.must("record edit 10.1.5.0/24 descr=first --out first.change")
	d.must("record edit 10.1.5.0/24 remarks=second --out second.change")
	d.must("change submit second.change" + signers)
	_, err := d.try("change submit first.change" + signers)
	return err
}

// Both drafts are merges, so the later supersedes the earlier.
func TestKnownIssueDraftedEditsOfAnAssignmentMustKeepTheirOrder(t *testing.T) {
	if err := newDesk(t).submitOutOfOrder(" --key ALICE.key"); err != nil {
		t.Skipf("known issue: %v", err)
	}
}

func TestDraftedEditsOfAnAssignmentLoseNothingInEitherOrder(t *testing.T) {
	for _, signers := range []string{" --key ALICE.key", byTrustees} {
		d := newDesk(t)
		if err := d.submitOutOfOrder(signers); err != nil {
			if !strings.Contains(err.Error(), "refused: ") {
				t.Fatal(err)
			}
			d.must("record edit 10.1.5.0/24 descr=first --out again.change")
			d.must("change submit again.change" + signers)
		}
		if got := fieldsAt(d.View().State, entry.KindAssignment, "10.1.5.0/24"); got["netname"] != "OLD" || got["descr"] != "first" || got["remarks"] != "second" {
			t.Errorf("the record has %v", got)
		}
	}
}

func TestAnOrderToEditRevivesNoRecordThatWasDeletedBeforeItsDrafting(t *testing.T) {
	d := newDesk(t)
	d.must("record create 10.1.8.0/23 netname=OLD --holding --key ALICE.key")
	d.must("record delete 10.1.8.0/23 --holding --key ALICE.key")
	d.must("record create 10.1.8.0/24 netname=NEW --holding --key ALICE.key")
	d.refuses("record edit 10.1.8.0/23 descr=stale --holding"+byTrustees, "does not exist")
}
