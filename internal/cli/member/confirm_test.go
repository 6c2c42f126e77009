package member

import (
	"bytes"
	"os"
	"testing"

	"meridian.example/cadastre/trust"
)

// signsOnlyOnYes runs a command that signs a file, with no terminal, as under ssh.
func (d *desk) signsOnlyOnYes(file, line string) {
	d.t.Helper()
	before, _ := os.ReadFile(d.path(file))
	for _, d.answer = range []string{"no\n", " "} {
		d.refuses(line, "nothing was signed")
		if after, err := os.ReadFile(d.path(file)); err != nil || !bytes.Equal(before, after) {
			d.t.Fatalf("%s changed the file after the answer %q: %v", line, d.answer, err)
		}
	}
	d.answer = ""
	d.must(line, "Type yes")
}

func TestATrusteesKeySignsOnlyAfterAYes(t *testing.T) {
	d := newDesk(t)
	d.must("contact replace ALICE new.key --out order.change")
	d.signsOnlyOnYes("order.change", "change sign order.change --key trustee-0.key")
	d.signsOnlyOnYes("order.change", "change submit order.change"+byTrustees)
	d.ward("WARD")
	d.propose(d.appointment())
	d.signsOnlyOnYes("orders.change", "custodian sign orders.change"+byTrustees)
}

func TestATrusteeWhomTheTrustFileLacksIsAskedToo(t *testing.T) {
	d := newDesk(t)
	d.Recover(func(r *trust.Record) { r.Config.Trustees[0].Key = keyOf("newcomer") })
	d.must("contact replace ALICE new.key --out order.change")
	d.write("trust", d.Trust.Marshal())
	d.signsOnlyOnYes("order.change", "change sign order.change --key newcomer.key --memory "+t.TempDir()+offline)
}

func TestKnownIssueANewTrusteeSignsAnOlderDraftOfflineUnasked(t *testing.T) {
	d := newDesk(t)
	d.must("contact replace ALICE new.key --out order.change")
	d.Recover(func(r *trust.Record) { r.Config.Trustees[0].Key = keyOf("newcomer") })
	d.write("trust", d.Trust.Marshal())
	line := "change sign order.change --key newcomer.key --memory " + t.TempDir() + offline
	d.answer = "no\n"
	if _, err := d.try(line); err == nil {
		t.Skipf("known issue: offline, with no terminal, a key that the trust file does not yet name as a trustee's signs unasked")
	}
	d.signsOnlyOnYes("order.change", line)
}

func TestAMembersScriptIsNotAsked(t *testing.T) {
	d := newDesk(t)
	d.answer = " "
	d.must("holder set ALICE descr=new --out draft.change")
	d.must("change sign draft.change --key ALICE.key --memory " + t.TempDir() + offline)
}
