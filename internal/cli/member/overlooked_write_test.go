package member

import (
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/rules"
)

func TestANewLeaderKnowsOfAnOverlookedWrite(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE BOB.key --roles manage --key ALICE.key")
	d.must("contact add ALICE x.key --key ALICE.key")
	d.must("contact remove ALICE x.key --key BOB.key --out other.change")
	d.must("contact remove ALICE x.key --key ALICE.key --out first.change")
	d.must("contact add ALICE x.key --key ALICE.key --out second.change")
	d.must("change submit other.change")
	d.must("change submit first.change")
	d.alter("second.change", func(c *client.Change) {
		act := rules.NewAct(uint64(d.View().Tree.N), c.ID(), c.Change, func(int) bool { return true })
		if rules.Admit(d.View().State.Begin(), act, time.Now()) == nil {
			t.Error("by the state alone, a key that a colleague removed unseen is added again")
		}
	})
}
