package member

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
)

const byAlice = " --key ALICE.key"

func newDeskInItsDir(t *testing.T) *desk {
	d := newDesk(t)
	t.Chdir(d.dir) // where a change of unknown outcome is left
	return d
}

// bundleOne makes a bundle of one command's change.
func (d *desk) bundleOne(name, line string) {
	d.t.Helper()
	d.must(line + " --out part-" + name + byAlice)
	d.must("change bundle part-" + name + " --out " + name)
}

// notesEnding returns the memory's notes that have this ending.
func (d *desk) notesEnding(ending string) []string {
	paths, _ := filepath.Glob(filepath.Join(d.path("memory"), "*", "pending", "*"+ending))
	return paths
}

func TestNoRerunRevivesAWithdrawnSale(t *testing.T) {
	d := newDeskInItsDir(t)
	const sale = "transfer 10.1.1.0/24 --to BOB" + byParties
	d.lose(sale, false)
	left, _ := filepath.Glob("*.change")
	if len(left) != 1 {
		t.Fatalf("the sale has left %v", left)
	}
	d.must("change withdraw " + left[0] + byAlice)
	d.must("route add 10.1.1.0/24 AS1" + byAlice)
	size := d.View().Tree.N
	if said, _ := d.try(sale); d.View().Tree.N != size {
		t.Errorf("the withdrawn sale is made:\n%s", said)
	}
}

func TestNoBundleCreatesOverACreationOnItsWay(t *testing.T) {
	const first = "record create 10.1.1.0/24 netname=FIRST descr=First"
	for _, isBundled := range []bool{false, true} {
		d := newDeskInItsDir(t)
		send := first + byAlice
		if isBundled {
			d.bundleOne("first.change", first)
			send = "change submit first.change"
		}
		d.lose(send, false)
		d.bundleOne("second.change", "record create 10.1.1.0/24 netname=SECOND")
		size := d.View().Tree.N
		if said, err := d.try("change submit second.change"); !strings.Contains(said, "may still arrive") || d.View().Tree.N != size {
			t.Fatalf("the bundle does not wait for the first creation: %v\n%s", err, said)
		}
		d.bundleOne("other.change", "record create 10.1.2.0/24 netname=OTHER")
		d.must("change submit other.change")
		d.must(send)
	}
}

func TestABundleOfCreationsDoesNotWaitForItself(t *testing.T) {
	d := newDeskInItsDir(t)
	d.must("record create 10.1.1.0/24 netname=FIRST --out one" + byAlice)
	d.must("record create 10.1.2.0/24 netname=SECOND --out two" + byAlice)
	d.must("change bundle one two --out both.change")
	d.lose("change submit both.change", false)
	d.must("change submit both.change")
}

func TestASyncWaitsForABundleOnItsWay(t *testing.T) {
	for _, wayOn := range []string{"change submit edit.change", "record sync ALICE rows.csv --afresh" + byAlice} {
		d := newDeskInItsDir(t)
		d.must("record create 10.1.1.0/24 netname=KEPT" + byAlice)
		d.bundleOne("edit.change", "record edit 10.1.1.0/24 netname=WRONG")
		d.lose("change submit edit.change", false)
		d.write("rows.csv", []byte("range,netname\n10.1.1.0/24,KEPT\n"))
		size := d.View().Tree.N
		if said, err := d.try("record sync ALICE rows.csv" + byAlice); err == nil || !strings.Contains(err.Error(), "bundle") || d.View().Tree.N != size {
			t.Fatalf("the sync does not stop while the edit can still arrive: %v\n%s", err, said)
		}
		d.must(wayOn)
		d.must("record sync ALICE rows.csv" + byAlice)
	}
}

func TestABundleHasOneNoteHoweverOftenItIsSubmitted(t *testing.T) {
	d := newDeskInItsDir(t)
	d.bundleOne("route.change", "route add 10.1.1.0/24 AS1")
	for range 3 {
		d.lose("change submit route.change", false)
	}
	if notes := d.notesEnding(string(client.OfBundle)); len(notes) != 1 {
		t.Errorf("one bundle has %d notes", len(notes))
	}
}

func TestAnErasureWaitsForNoOtherContactsDetails(t *testing.T) {
	d := newDeskInItsDir(t)
	d.write("first", []byte("one address"))
	d.write("second", []byte("another address"))
	d.must("contact add ALICE leaver.key --details first" + byAlice)
	const join = "contact add ALICE joiner.key --details second" + byAlice
	d.lose(join, false)
	d.must("contact erase ALICE leaver.key" + byAlice)
	if len(d.notesEnding(".change")) != 1 {
		t.Error("the erasure has ended the note of the other contact's details")
	}
	d.must(join)
}

func TestCreationsOfDifferentRecordsCheckAtOnce(t *testing.T) {
	d := newDesk(t)
	other, err := client.Open(d.path("trust"), client.Options{Dir: d.path("memory"), Replicas: []string{d.down}})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	end, err := other.Pending().ShareTurn(t.Context(), func() {}) // as another creation has it during its checks
	if err != nil {
		t.Fatal(err)
	}
	defer end()
	ended := time.AfterFunc(time.Minute, end)
	if d.must("record create 10.1.1.0/24 netname=MINE" + byAlice); !ended.Stop() {
		t.Error("a creation waits for the checks of another record")
	}
}
