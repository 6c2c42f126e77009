package member

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

const byParties = " --key ALICE.key --key BOB.key --key registrar.key"

// fieldsAt returns the fields of the first live piece of a record, or nil.
func fieldsAt(s rules.Reader, kind entry.Kind, numbers string) map[string]string {
	name := entry.Name{Kind: kind, Range: servertest.Range(numbers)}
	if pieces := state.ShowRecord(name, s.Record(name)); len(pieces) > 0 {
		return pieces[0].Fields
	}
	return nil
}

func TestASaleDestroysNothingThatIsSavedWhileItIsOnItsWay(t *testing.T) {
	for kind, field := range map[entry.Kind][]string{entry.KindAssignment: {"netname", "LATE"}, entry.KindHolding: {"route-as64500", "max-length 24"}} {
		d := newDesk(t)
		d.must("record create 10.1.9.0/24 netname=COUNTED --key ALICE.key")
		d.must("transfer 10.1.0.0/16 --to BOB --drop-assignments --out sale.change" + byParties)
		meanwhile := sync.OnceFunc(func() { d.Describe("ALICE", kind, "10.1.5.0/24", field...) })
		d.behind(func(req *http.Request) {
			if req.URL.Path == api.PathSubmit {
				meanwhile()
			}
		})
		d.refuses("change submit sale.change", "10.1.5.0/24")
		if fieldsAt(d.View().State, kind, "10.1.5.0/24") == nil {
			t.Errorf("the %s is gone", kind)
		}
		d.refuses("change submit sale.change", "--drop-assignments")
		d.must("change submit sale.change --drop-assignments")
	}
}

func TestASaleDoesNotDropOneAssignmentInPlaceOfAnother(t *testing.T) {
	d := newDesk(t)
	d.must("record create 10.1.9.0/24 netname=COUNTED --key ALICE.key")
	d.must("transfer 10.1.0.0/16 --to BOB --drop-assignments --out sale.change" + byParties)
	d.must("record delete 10.1.9.0/24 --key ALICE.key")
	d.must("record create 10.1.5.0/24 netname=OTHER --key ALICE.key")
	d.refuses("change submit sale.change", "10.1.5.0/24", "--drop-assignments")
}

func TestABundleNeedsTheFlagsThatItsChangesNeedOneByOne(t *testing.T) {
	testenv.Slow(t)
	steps := []string{
		"record create 10.1.1.0/24 netname=A descr=B",
		"record create 10.1.1.0/24 netname=A",
		"record create 10.1.2.0/24 netname=OLD",
		"record edit 10.1.2.0/24 descr=more",
		"record delete 10.1.2.0/24",
		"route add 10.1.0.0/16 AS64500",
		"contact add ALICE colleague.key --roles manage,transfer",
		"contact add ALICE colleague.key --roles edit",
	}
	stopped := map[bool]int{}
	for seed := range uint64(12) {
		dice := rand.New(rand.NewPCG(seed, 2))
		var lines, files []string
		for _, i := range dice.Perm(len(steps))[:1+dice.IntN(4)] {
			lines = append(lines, steps[i]+" --key ALICE.key")
		}
		lines = append(lines, "transfer 10.1.0.0/17 --to BOB "+[]string{"--keep-assignments", "--drop-assignments"}[dice.IntN(2)]+byParties)
		d := newDesk(t)
		d.Describe("ALICE", entry.KindAssignment, "10.1.2.0/24", "netname", "OLD")
		for i, line := range lines {
			files = append(files, fmt.Sprint(i, ".change"))
			d.must(line + " --out " + files[i])
		}
		needsFlag := func(file string) bool {
			_, err := d.try("change submit " + file)
			return err != nil && strings.Contains(err.Error(), "add --")
		}
		d.must("change bundle " + strings.Join(files, " ") + " --out all.change")
		together := needsFlag("all.change --memory " + t.TempDir() + " --replica " + d.Clone().URL())
		if apart := slices.ContainsFunc(files, needsFlag); together != apart {
			t.Errorf("seed %d: stopped together %t, and apart %t:\n%s", seed, together, apart, strings.Join(lines, "\n"))
		}
		stopped[together]++
	}
	if len(stopped) != 2 {
		t.Errorf("the seeds try only one outcome: %v", stopped)
	}
}

func TestABundleBindsNoKeyThatItRemoves(t *testing.T) {
	d := newDesk(t)
	key := keyOf("ALICE")
	d.write("both.change", d.drafts(&entry.RemoveContact{Holder: d.alice, Key: key}, &entry.BindKeys{Bindings: []entry.Binding{{Holder: d.alice, Key: key}}}).Marshal())
	d.refuses("change submit both.change"+byTrustees, "was removed")
}

func TestEverySignerOfASaleIsToldOfTheRouteThatItEnds(t *testing.T) {
	const harm = "it ends route 10.1.0.0/16 AS64500"
	d := newDesk(t)
	d.must("route add 10.1.0.0/16 AS64500 --key ALICE.key --out route.change")
	d.must("transfer 10.1.5.0/24 --to BOB --out early.change" + byParties)
	d.must("change bundle route.change early.change --out both.change")
	d.must("change show both.change", harm)
	d.must("change submit route.change")
	d.refuses("change submit early.change", "10.1.0.0/16")

	d.must("transfer 10.1.5.0/24 --to BOB --key BOB.key --out sale.change", harm)
	d.must("change sign sale.change --key ALICE.key"+offline, harm, "unsigned")
	d.alter("sale.change", func(c *client.Change) { *c = client.Change{Change: c.Change, Checkpoint: c.Checkpoint} })
	d.must("change sign sale.change --key ALICE.key"+offline, "any route")
	d.must("change sign sale.change --key ALICE.key --timeout 1m", harm)
	d.must("change submit sale.change --key registrar.key", harm)
}

func TestAPartThatBecomesInvalidIsNamed(t *testing.T) {
	d := newDesk(t)
	d.must("route add 10.1.0.0/22 AS64500 --max-length 24 --key ALICE.key")
	d.must("route add 10.1.1.0/24 AS64511 --key ALICE.key")
	d.must("transfer 10.1.3.0/24 --to BOB --out sale.change", "INVALID", "10.1.1.0/24")
	d.must("route remove 10.1.0.0/22 AS64500 --out remove.change", "INVALID", "10.1.1.0/24")
	d.must("route add 10.1.1.0/24 AS64500 --key ALICE.key")
	if said, err := d.try("change show sale.change"); err != nil || strings.Contains(said, "INVALID") {
		t.Errorf("with a route of its own, the part stays valid, but the review says:\n%s", said)
	}
}

func TestTidyingARecordWipesNothingThatAForgeryHid(t *testing.T) {
	for line, left := range map[string]int{"delete 10.1.0.0/16 --holding": 0, "create 10.1.0.0/16 --holding --replace netname=NEW": 1} {
		for _, forgery := range []string{"route remove 10.1.0.0/16 AS64500", "record create 10.1.0.0/16 --holding --replace"} {
			d := newDesk(t)
			d.Describe("ALICE", entry.KindHolding, "10.1.0.0/16", "descr", "Old", "route-as64500", "max-length 16")
			recovered := d.View().State.Begin()
			d.must(forgery + " --key ALICE.key")
			d.must("record " + line + " --key ALICE.key --out tidy.change")
			d.must("change submit tidy.change")
			if fields := fieldsAt(d.View().State, entry.KindHolding, "10.1.0.0/16"); len(fields) != left || left == 0 && fields != nil {
				t.Errorf("%s leaves %v", line, fields)
			}
			d.replay(recovered, "tidy.change")
			if fieldsAt(recovered, entry.KindHolding, "10.1.0.0/16")["route-as64500"] == "" {
				t.Errorf("%s wipes the route that %q hid", line, forgery)
			}
		}
	}
}

func TestAHolderIsNotLeftToAKeyThatHasNeverSigned(t *testing.T) {
	for _, line := range []string{
		"contact remove ALICE ALICE.key",
		"contact revoke ALICE ALICE.key manage",
		"contact add ALICE ALICE.key --roles edit --replace",
		"holder threshold ALICE manage 2",
	} {
		d := newDesk(t)
		d.must("contact add ALICE new.key --roles edit,manage --key ALICE.key --out add.change")
		d.must(line + " --key ALICE.key --out leave.change")
		d.must("change bundle add.change leave.change --out both.change")
		d.refuses("change submit both.change", "not known to have signed")
		d.must("change submit add.change")
		d.refuses("change submit leave.change", "not known to have signed")
		d.refuses(line+" --key ALICE.key", "not known to have signed")
		d.must(line + " --key ALICE.key --key new.key")
	}

	d := newDesk(t)
	d.must("contact add ALICE new.key --roles edit,manage --key ALICE.key")
	d.must("contact add ALICE unused.key --roles manage --key ALICE.key")
	d.must("contact remove ALICE unused.key --key ALICE.key")
	d.must("record create 10.1.1.0/24 netname=TEST --key new.key")
	d.must("contact remove ALICE ALICE.key --key ALICE.key")
}

// Release 0.3.0 let such keys in, and the leader counts them.
func TestAKeyThatCannotSignIsNotLeftAsTheOnlyManager(t *testing.T) {
	d, unusable := newDesk(t), sig.PublicKey{1}
	added := d.Change(&entry.AddContact{Holder: d.alice, Contact: entry.Contact{Key: unusable, Roles: entry.AllRoles}}, "ALICE")
	d.Forge(added, added)
	d.refuses("contact remove ALICE ALICE.key --key ALICE.key", unusable.String())
	d.must("contact remove ALICE " + unusable.String() + " --key ALICE.key")
}

func TestARerunWithAnotherListIsANewChange(t *testing.T) {
	for line, lists := range map[string][2]string{
		"route providers AS64496":   {"AS1", "AS2"},
		"route reverse 10.1.0.0/16": {"ns1.example.net", "ns2.example.net"},
	} {
		d := newDesk(t)
		d.must("pool add AS64496 --key registrar.key")
		d.must("transfer AS64496 --to ALICE --key ALICE.key --key registrar.key")
		t.Chdir(d.dir) // where a change in doubt is written
		line += " @list --key ALICE.key"
		d.write("list", []byte(lists[0]))
		d.loses(line)
		d.write("list", nil)
		d.refuses(line, "is empty", "still unknown")
		d.write("list", []byte(lists[1]))
		d.must(line, lists[1])
	}
}

// replay applies a saved draft to the state that a recovery would give it.
func (d *desk) replay(recovered *state.Txn, name string) {
	d.alter(name, func(c *client.Change) {
		rules.Apply(recovered, rules.NewAct(c.Stamp.Seen, c.ID(), c.Change, func(int) bool { return true }))
	})
}

func TestASaleWithNeitherFlagDropsNothingThatAForgeryHid(t *testing.T) {
	d := newDesk(t)
	d.must("record create 10.1.5.0/24 netname=HIDDEN --key ALICE.key")
	recovered := d.View().State.Begin()
	d.must("record delete 10.1.5.0/24 --key ALICE.key")
	d.must("transfer 10.1.0.0/16 --to BOB --out sale.change" + byParties)
	if d.replay(recovered, "sale.change"); fieldsAt(recovered, entry.KindAssignment, "10.1.5.0/24") == nil {
		t.Error("the assignment is gone")
	}
	d.must("record create 10.1.6.0/24 netname=LATE --key ALICE.key")
	d.refuses("change submit sale.change", "--keep-assignments")
	d.refuses("change submit sale.change --drop-assignments", "--keep-assignments")
	d.must("change submit sale.change --keep-assignments")
}

func TestAKeysOwnChangeDoesNotHideAColleagues(t *testing.T) {
	for _, lines := range [][3]string{
		{"holder set ALICE descr=bob", "holder threshold ALICE transfer 1", "holder set ALICE descr=ann"},
		{"contact remove ALICE x.key", "contact remove ALICE x.key", "contact add ALICE x.key --roles edit,transfer"},
		{"contact revoke ALICE x.key transfer", "contact revoke ALICE x.key edit", "contact grant ALICE x.key transfer"},
	} {
		for _, overlapped := range []bool{true, false} {
			d := newDesk(t)
			d.must("contact add ALICE BOB.key --roles edit,manage --key ALICE.key")
			d.must("contact add ALICE x.key --roles edit,transfer --key ALICE.key")
			d.must(lines[0] + " --key BOB.key --out other.change")
			d.must(lines[1] + " --key ALICE.key --out first.change")
			d.must(lines[2] + " --key ALICE.key --out second.change")
			if overlapped {
				d.must("change submit other.change")
			}
			d.must("change submit first.change")
			d.expect(!overlapped, "change submit second.change", nil)
		}
	}
}
