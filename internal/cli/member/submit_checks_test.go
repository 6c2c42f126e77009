package member

import (
	"errors"
	"net/http"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
)

func TestSubmittingSignsNoStampThatIsUnproven(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		d := newDesk(t)
		d.must("contact replace ALICE new.key --out held.change")
		d.alter("held.change", func(c *client.Change) { c.Stamp.Seen, c.InDoubt = c.Stamp.Seen+40, inDoubt })
		d.behind(func(req *http.Request) {
			if req.URL.Path == api.PathSubmit {
				t.Error("the order was sent")
			}
			panic(http.ErrAbortHandler)
		})
		_, err := d.try("change submit held.change --timeout 200ms" + byTrustees)
		if failed, _ := errors.AsType[writeError](err); err == nil || inDoubt != (failed.ExitCode() == output.StatusUnknown) {
			t.Errorf("in doubt %t: %v", inDoubt, err)
		}
		d.alter("held.change", func(c *client.Change) {
			if len(c.Signatures) > 0 {
				t.Error("the file has the signatures")
			}
		})
	}
}

func TestAClaimThatWasSentIsSettledThoughItsHolderHasMovedOn(t *testing.T) {
	d := newDesk(t)
	d.ward("WARD")
	const approve = " --key custodian.key --key registrar.key"
	d.must("holder claim WARD --key member.key --out saved.change")
	d.must("holder claim WARD --key rival.key --out lost.change")
	d.loses("custodian submit lost.change" + approve)
	d.must("custodian submit saved.change" + approve)
	d.must("contact add WARD next.key --roles edit,transfer,manage --key member.key")
	d.must("contact remove WARD member.key --key next.key")
	size := d.View().Tree.N
	d.must("custodian submit saved.change"+approve, "Saved 3 of")
	d.must("custodian submit saved.change"+byTrustees, "Saved 3 of")
	d.refuses("custodian submit lost.change"+approve, "outcome unknown")
	d.refuses("custodian sign saved.change"+byTrustees, "not custodial")
	if d.View().Tree.N != size {
		t.Error("a claim was logged again")
	}
}

func TestAHalfSavedBundleLocksNobodyOut(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE mistyped.key --roles manage --key ALICE.key")
	d.must("contact add ALICE new.key --roles manage --out unsigned.change")
	d.must("contact remove ALICE ALICE.key --key ALICE.key --key new.key --out leave.change")
	d.must("change bundle unsigned.change leave.change --out both.change")
	d.refuses("change submit both.change", "not known to have signed")
	d.must("change submit unsigned.change --key ALICE.key")
	d.must("change submit both.change --key ALICE.key")
}

func TestASaleWithNeitherFlagTakesNoLateAssignmentAlong(t *testing.T) {
	for _, flags := range []string{"", " --drop-assignments"} {
		d := newDesk(t)
		d.must("transfer 10.1.0.0/16 --to BOB --out sale.change" + byParties)
		meanwhile := sync.OnceFunc(func() { d.Describe("ALICE", entry.KindAssignment, "10.1.5.0/24", "netname", "LATE") })
		d.behind(func(req *http.Request) {
			if req.URL.Path == api.PathSubmit {
				meanwhile()
			}
		})
		d.refuses("change submit sale.change"+flags, "10.1.5.0/24")
		d.must("change submit sale.change --keep-assignments")
	}
}
