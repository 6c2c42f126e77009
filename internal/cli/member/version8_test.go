package member

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestAddingAContactKeepsRolesThatAForgeryHid(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE x.key --roles edit,transfer --key ALICE.key")
	recovered := d.View().State.Begin()
	d.must("contact remove ALICE x.key --key ALICE.key")
	d.must("contact add ALICE x.key --key ALICE.key --out add.change")
	if d.replay(recovered, "add.change"); recovered.Contact(d.alice, keyOf("x")).Roles&entry.RoleTransfer == 0 {
		t.Error("the contact has lost a role, though nobody gave --replace")
	}
}

func TestNoCommandAltersAKeysRangeUnasked(t *testing.T) {
	d := newDesk(t)
	d.refuses("contact add ALICE x.key --roles edit,manage --range 10.1.4.0/24 --key ALICE.key", "only the edit role")
	d.refuses("contact add ALICE x.key --range= --key ALICE.key")
	d.must("contact add ALICE x.key --range 10.1.4.0/24 --key ALICE.key --out add.change")
	d.must("change show add.change", "only in 10.1.4.0/24")
	d.must("change submit add.change")
	d.refuses("contact add ALICE x.key --key ALICE.key", "only in 10.1.4.0/24", "--replace", "if no range is involved")
	d.refuses("contact add ALICE x.key --range 10.1.0.0/16 --key ALICE.key", "--replace", "if no range is involved")
	d.refuses("contact grant ALICE x.key manage --key ALICE.key", "contact add --replace")
	d.must("route add 10.1.4.0/24 AS1 --key x.key")
	d.refuses("route add 10.1.5.0/24 AS1 --key x.key", "range")

	d.must("contact add ALICE x.key --replace --roles edit,transfer --key ALICE.key")
	d.must("route add 10.1.5.0/24 AS1 --key x.key")
	d.refuses("contact add ALICE x.key --key ALICE.key", "roles that are not given here")
	d.must("contact add ALICE x.key --replace --range 10.1.4.0/24 --key ALICE.key")
	if c := d.View().State.Contact(d.alice, keyOf("x")); c.Roles != entry.RoleEdit || c.Range.IsZero() {
		t.Errorf("the key has %s", c.Roles.Within(c.Range))
	}
}

func TestSubmittingADraftWithReplaceDoesNotSeemToDemote(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE x.key --roles edit,manage --key ALICE.key --out wide.change")
	d.must("contact add ALICE x.key --key ALICE.key --out narrow.change")
	d.must("change submit wide.change")
	d.refuses("change submit narrow.change --replace", `run "contact add" again`)
}

func TestUnderVersion7AContactIsAddedAndARangeNamesTheUpkeep(t *testing.T) {
	d := newDeskUnder(t, rules.SetsVersion)
	d.refuses("contact add ALICE x.key --range 10.1.4.0/24 --key ALICE.key --out add.change", "upkeep --newest-rules")
	d.must("contact add ALICE x.key --key ALICE.key")
}

func TestAKeyWithARangeReadsOnlyItsOwnDetails(t *testing.T) {
	d := newDesk(t)
	d.write("staff.txt", []byte("staff"))
	d.write("customer.txt", []byte("customer"))
	d.must("contact add ALICE staff.key --details " + d.path("staff.txt") + " --key ALICE.key")
	d.must("contact add ALICE x.key --range 10.1.4.0/24 --details " + d.path("customer.txt") + " --key ALICE.key")
	get := func(of, by string) string {
		details := d.View().State.Contact(d.alice, keyOf(of)).Details
		return fmt.Sprintf("document get %d %s --key %s.key --out %s", details.Index, details.Hash, by, d.path(of+"-for-"+by))
	}
	d.must(get("x", "x"))
	d.must(get("x", "staff"))
	d.refuses(get("staff", "x"), "limited to a range")
}

func TestAHolderDoesNotLockItselfOutOfItsRoutes(t *testing.T) {
	const byBoth = " --key ALICE.key --key colleague.key"
	d := newDesk(t)
	d.must("contact add ALICE colleague.key --key ALICE.key")
	d.must("holder set ALICE routing-threshold=2" + byBoth)
	for _, command := range []string{"contact add ALICE colleague.key --replace --range 10.1.4.0/24", "contact remove ALICE colleague.key"} {
		if said, err := d.try(command + byBoth); err == nil || !strings.Contains(said, "routing-threshold") {
			t.Errorf("%s is not refused for the threshold: %v\n%s", command, err, said)
		}
	}
	d.must("route add 10.1.5.0/24 AS1" + byBoth)

	// A key that is lost or stolen must be removable at once.
	if said, err := d.try("contact remove ALICE colleague.key --key ALICE.key"); err != nil || !strings.Contains(said, "routing-threshold") {
		t.Errorf("a removal by one key is refused, or silent: %v\n%s", err, said)
	}
}

func TestABundleDoesNotLockAHolderOutOfItsRoutes(t *testing.T) {
	const byBoth = " --key ALICE.key --key colleague.key"
	d := newDesk(t)
	d.must("contact add ALICE colleague.key --key ALICE.key")
	d.must("holder set ALICE routing-threshold=2 --out raise.change" + byBoth)
	d.must("contact remove ALICE colleague.key --out remove.change" + byBoth)
	d.must("change bundle raise.change remove.change --out both.change")
	d.refuses("change submit both.change", "routing-threshold of 2")
	d.must("route add 10.1.5.0/24 AS1 --key ALICE.key")
}
