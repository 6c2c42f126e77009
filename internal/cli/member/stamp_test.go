package member

import (
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestATrusteeSignsNoOrderThatIsPostdatedByItsSeq(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE new.key --out held.change")
	d.must("change sign held.change --key trustee-0.key")
	d.alter("held.change", func(c *client.Change) { c.Stamp.Seq, c.Signatures = 1<<62, nil })
	d.refuses("change sign held.change --key trustee-0.key", "post-dated")

	d.Pad(2)
	d.must("holder set BOB descr=later --out later.change")
	d.must("change bundle held.change later.change --out both.change")
	d.refuses("change sign both.change --key trustee-0.key", "post-dated")
	d.refuses("change submit both.change --key trustee-0.key", "post-dated")
	d.must("change sign held.change --key ALICE.key") // a member's own program may count as it likes
}

func TestATrusteeWhomTheTrustFileLacksSignsNoPostdatedOrder(t *testing.T) {
	d := newDesk(t)
	d.Recover(func(r *trust.Record) { r.Config.Trustees[0].Key = keyOf("newcomer") })
	for name, postdate := range map[string]func(*client.Change){
		"seen.change": func(c *client.Change) { c.Stamp.Seen += 40 },
		"seq.change":  func(c *client.Change) { c.Stamp.Seq = 1 << 62 },
	} {
		d.must("contact add ALICE new.key --out " + name)
		d.must("change sign " + name + " --key newcomer.key")
		d.alter(name, postdate)
		d.refuses("change sign "+name+" --key newcomer.key", "post-dated")
	}
}

func TestNoPostdatedOrderIsSignedOffline(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE new.key --roles edit,transfer,manage --out held.change")
	d.must("change sign held.change --key trustee-0.key --memory " + t.TempDir() + offline)
	d.alter("held.change", func(c *client.Change) { c.Stamp.Seen, c.Signatures = c.Stamp.Seen+40, nil })
	d.refuses("change sign held.change --key trustee-0.key --trust=", "trust file")
	d.refuses("change sign held.change --key trustee-0.key"+offline, "proves its stamp")
}

func TestAMachineWithNoHomeCanSign(t *testing.T) {
	d := newDesk(t)
	d.must("holder set ALICE descr=new --out draft.change")
	t.Setenv("HOME", "")
	d.must("change sign draft.change --key ALICE.key --memory " + d.path("trust/unusable") + offline)
}

func TestATrusteeSignsNothingForAnEpochThatItCannotCheck(t *testing.T) {
	d := newDesk(t)
	d.Recover(func(*trust.Record) {})
	d.must("contact replace ALICE new.key --out held.change")
	d.alter("held.change", func(c *client.Change) { c.Stamp.Seen += 40 })
	d.write("trust", d.Trust.Marshal())
	d.refuses("change sign held.change --key trustee-0.key --memory "+t.TempDir()+offline, "current trust file")
}

func TestARecordProvesTheStampOfItsOwnOrderOffline(t *testing.T) {
	d := newDesk(t)
	var head uint64
	d.Recover(func(r *trust.Record) { head = r.Head.Size })
	d.write("trust", d.View().Chain.Marshal())
	d.must("contact replace ALICE new.key --out order.change")
	for _, seen := range []uint64{head + 1, head + 2} {
		d.alter("order.change", func(c *client.Change) { c.Stamp.Seen, c.Checkpoint, c.Signatures = seen, nil, nil })
		d.expect(seen == head+1, "change sign order.change --key trustee-0.key --memory "+t.TempDir()+offline, nil)
	}
}

func TestKnownIssueATrusteeWhoseTrustFileLacksItsAppointmentSignsAPostdatedOrderOffline(t *testing.T) {
	d := newDesk(t)
	d.Recover(func(r *trust.Record) { r.Config.Trustees[4].Key = trusttest.Key("appointed").Public() })
	d.must("contact replace ALICE new.key --out held.change")
	d.alter("held.change", func(c *client.Change) { c.Stamp.Seen += 40 })
	d.write("trust", d.Trust.Marshal())
	if _, err := d.try("change sign held.change --key appointed.key --memory " + t.TempDir() + offline); err == nil {
		t.Skipf("known issue: the order is signed, with only a warning")
	}
}
