package member

import "testing"

func TestTheRegistrarsSignatureDoesNotMakeTwoContactsOne(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE second.key --roles edit --key ALICE.key")
	d.must("holder set ALICE name=One --out one.change --key registrar.key")
	d.must("holder set ALICE name=Two --out two.change --key registrar.key")
	d.must("change bundle two.change --out bundle.change")
	d.must("change submit one.change --key ALICE.key")
	d.refuses("change submit two.change --key second.key", "changed the same object")
	d.refuses("change submit bundle.change --key second.key", "changed the same object")
}

func TestTheRegistrarsSignatureDoesNotMakeOneContactTwo(t *testing.T) {
	d := newDesk(t)
	d.must("holder set ALICE name=One --out name.change --key registrar.key --key ALICE.key")
	d.must("holder set ALICE phone=+15550100 --out phone.change --key ALICE.key")
	d.must("change submit name.change")
	d.must("change submit phone.change")
}
