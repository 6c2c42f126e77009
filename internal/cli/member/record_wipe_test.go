package member

import (
	"maps"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnOrderWipesWhatWasWrittenSinceItsDraft(t *testing.T) {
	for line, left := range map[string]int{"delete 10.1.0.0/16": 0, "create 10.1.0.0/16 --replace descr=new": 1} {
		line = "record " + line + " --holding"
		for _, drafter := range []string{" --whole", " --key trustee-0.key"} {
			d := newDesk(t)
			d.must("route add 10.1.0.0/16 AS64500 --out held.change" + byTrustees)
			d.must("route add 10.1.0.0/16 AS64501 --key ALICE.key")
			d.must(line + drafter + " --out order.change")
			d.must("route add 10.1.0.0/16 AS64502 --key ALICE.key")
			d.must("change submit order.change" + byTrustees)
			d.refuses("change submit held.change")
			if fields := fieldsAt(d.View().State, entry.KindHolding, "10.1.0.0/16"); len(fields) != left {
				t.Errorf("%s%s leaves %q", line, drafter, fields)
			}
		}
	}
}

func TestTrusteesSignNoWipeThatAHolderCanOutrun(t *testing.T) {
	for _, line := range []string{"delete 10.1.0.0/16", "create 10.1.0.0/16 --replace descr=new"} {
		d := newDesk(t)
		d.must("route add 10.1.0.0/16 AS64501 --key ALICE.key")
		d.must("record " + line + " --holding --out draft.change")
		d.refuses("change sign draft.change --key trustee-0.key"+offline, "--whole")
		d.refuses("change submit draft.change"+byTrustees, "--whole")
		d.must("change submit draft.change --key ALICE.key")
	}
}

func TestTrusteesSignNoSuchWipeBehindOneThatWasSent(t *testing.T) {
	d := newDesk(t)
	for name, block := range map[string]string{"ALICE": "10.1.0.0/16", "BOB": "10.2.0.0/16"} {
		d.must("route add " + block + " AS64501 --key " + name + ".key")
		d.must("record delete " + block + " --holding --out " + name + ".change")
	}
	d.must("change bundle ALICE.change BOB.change --out both.change")
	d.refuses("change submit both.change --key ALICE.key", "Saved 1 of 2")
	d.refuses("change sign both.change"+byTrustees, "--whole")
	d.must("change submit both.change --key BOB.key")
}

func TestSuchAWipeIsNotSentOnceTrusteesHaveSignedIt(t *testing.T) {
	d := newDesk(t)
	d.must("route add 10.1.0.0/16 AS64501 --key ALICE.key")
	d.must("record delete 10.1.0.0/16 --holding --out order.change")
	for _, name := range trustees {
		d.alter("order.change", func(c *client.Change) { c.Sign(trusttest.Key(name)) })
	}
	d.refuses("change submit order.change", "--whole")
}

func TestSubmittingWithReplaceLeavesABundleFitForAnOrder(t *testing.T) {
	d := newDesk(t)
	d.must("route add 10.1.0.0/16 AS64501 --out route.change")
	d.must("record create 10.2.0.0/16 --holding descr=new --out record.change")
	d.must("record create 10.2.0.0/16 --holding remarks=late --key BOB.key")
	d.must("change bundle route.change record.change --out order.change")
	d.refuses("change submit order.change --replace --key trustee-0.key", "Saved 0 of 2")
	d.must("change submit order.change --replace" + byTrustees)
}

func TestTrusteesSignNoSuchWipeThatIsInDoubt(t *testing.T) {
	d := newDesk(t)
	d.must("route add 10.1.0.0/16 AS64501 --key ALICE.key")
	d.must("record delete 10.1.0.0/16 --holding --out draft.change")
	d.loses("change submit draft.change --key ALICE.key")
	d.refuses("change sign draft.change"+byTrustees, "--whole")
	d.refuses("change submit draft.change"+byTrustees, "--whole", "outcome unknown")
	d.must("change submit draft.change")
}

func TestTheLeaderTakesNoSuchWipeAsAnOrder(t *testing.T) {
	for _, line := range []string{"delete 10.1.0.0/16", "create 10.1.0.0/16 --replace descr=new"} {
		d := newDesk(t)
		d.must("route add 10.1.0.0/16 AS64501 --key ALICE.key")
		d.must("record " + line + " --holding --out order.change")
		d.alter("order.change", func(c *client.Change) { c.Replaces = false })
		d.refuses("change submit order.change --replace"+byTrustees, "refused: ", "--whole")
	}
}

func TestADeletionDoesNotStopAnOrderToEdit(t *testing.T) {
	for _, drafter := range []string{"", " --key trustee-0.key"} {
		for meanwhile, want := range map[string]map[string]string{
			"edit 10.1.5.0/24 descr=later":          {"netname": "ORDERED", "descr": "later"},
			"delete 10.1.5.0/24":                    {"netname": "ORDERED"},
			"delete 10.1.5.0/24 --at 10.1.5.128/25": {"netname": "ORDERED", "descr": "first"},
		} {
			d := newDesk(t)
			d.must("record create 10.1.5.0/24 netname=OLD descr=first remarks=gone --key ALICE.key")
			d.must("record edit 10.1.5.0/24 netname=ORDERED remarks= --out order.change" + drafter)
			if said, err := d.try("change sign order.change" + byTrustees); err != nil || strings.Contains(said, "would lose") {
				t.Fatalf("the trustees are told: %s", said)
			}
			d.must("record " + meanwhile + " --key ALICE.key")
			d.must("change submit order.change")
			if fields := fieldsAt(d.View().State, entry.KindAssignment, "10.1.5.0/24"); !maps.Equal(fields, want) {
				t.Errorf("after %q the order leaves %q", meanwhile, fields)
			}
		}
	}
}

func TestAnOrderToEditCreatesNoMistypedAssignment(t *testing.T) {
	newDesk(t).refuses("record edit 10.1.5.0/24 netname=ORDERED"+byTrustees, "does not exist")
}
