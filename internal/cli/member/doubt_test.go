package member

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
)

// loses runs a command whose submission gets no reply, and does not arrive.
func (d *desk) loses(line string) {
	d.t.Helper()
	direct := d.replica
	ctx, interrupt := context.WithCancel(d.t.Context())
	defer interrupt()
	d.ctx = ctx
	d.behind(func(req *http.Request) {
		if req.URL.Path == api.PathSubmit {
			interrupt()
			panic(http.ErrAbortHandler)
		}
	})
	d.refuses(line, "outcome unknown")
	d.ctx, d.replica = d.t.Context(), direct
}

func TestAClaimThatMayBeOnItsWayIsNotCalledRefused(t *testing.T) {
	d := newDesk(t)
	d.ward("WARD")
	d.must("holder claim WARD --key member.key --out claim.change")
	const approve = "custodian submit claim.change --key custodian.key"
	for range 2 {
		d.refuses(approve, "refused: ")
	}
	d.loses(approve + " --key registrar.key")
	d.refuses(approve, "outcome unknown")
	d.refuses("holder claim WARD --key member.key --key custodian.key", "outcome unknown")
	d.must(approve + " --key registrar.key")
}

func TestNoCopyOfABundleInDoubtIsCalledUnsent(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/16 --to BOB --out sale.change" + byParties)
	d.must("change bundle sale.change --out sent.change")
	d.must("change bundle sale.change --out copy.change")
	d.loses("change submit sent.change")
	d.refuses("change submit copy.change"+offline, "outcome unknown")
	d.refuses("change submit sale.change"+offline, "outcome unknown")
	d.must("change submit sale.change")
	if notes, _ := filepath.Glob(d.path("memory/*/pending/*")); len(notes) > 0 {
		t.Errorf("notes remain: %v", notes)
	}
}

func TestACommandIsNewOnceABundleHasSettledIt(t *testing.T) {
	d := newDesk(t)
	t.Chdir(d.dir) // where a change in doubt is written
	add := &entry.AddContact{Holder: d.alice, Contact: entry.Contact{Key: keyOf("x"), Roles: entry.RoleEdit}}
	const remove = "contact remove ALICE x.key --key ALICE.key"
	d.Do(add, "ALICE")
	d.loses(remove)
	files, _ := filepath.Glob("*.change")
	d.must("change bundle " + files[0] + " --out all.change")
	d.must("change submit all.change")
	d.Do(add, "ALICE")
	if d.must(remove); d.View().State.Contact(d.alice, keyOf("x")).Live {
		t.Error("the key is still a contact")
	}
}

func TestACommandIsNewOnceASyncInDoubtHasOvertakenIt(t *testing.T) {
	d := newDesk(t)
	t.Chdir(d.dir)
	const edit, sync = "record edit 10.1.9.0/24 netname=HAND --key ALICE.key", "record sync ALICE rows.csv --key ALICE.key"
	d.Describe("ALICE", entry.KindAssignment, "10.1.9.0/24", "netname", "OLD")
	d.loses(edit)
	files, _ := filepath.Glob("*.change")
	d.must("change submit " + files[0] + " --memory " + t.TempDir())
	d.write("rows.csv", []byte("range,netname\n10.1.9.0/24,SYNC\n"))
	d.loses(sync)
	d.must(sync)
	if d.must(edit); fieldsAt(d.View().State, entry.KindAssignment, "10.1.9.0/24")["netname"] != "HAND" {
		t.Error("the record has the sync's value")
	}
}
