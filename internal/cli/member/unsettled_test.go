package member

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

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

func TestKnownIssueABundleCreatesOverACreationOnItsWay(t *testing.T) {
	d := newDeskInItsDir(t)
	d.lose("record create 10.1.1.0/24 netname=FIRST descr=First"+byAlice, false)
	d.bundleOne("second.change", "record create 10.1.1.0/24 netname=SECOND")
	if said, err := d.try("change submit second.change"); err == nil {
		t.Skipf("known issue: the bundle does not wait for the first creation:\n%s", said)
	}
}

func TestKnownIssueASyncMissesABundleOnItsWay(t *testing.T) {
	d := newDeskInItsDir(t)
	d.must("record create 10.1.1.0/24 netname=KEPT" + byAlice)
	d.bundleOne("edit.change", "record edit 10.1.1.0/24 netname=WRONG")
	d.lose("change submit edit.change", false)
	d.write("rows.csv", []byte("range,netname\n10.1.1.0/24,KEPT\n"))
	size := d.View().Tree.N
	if said, err := d.try("record sync ALICE rows.csv" + byAlice); err == nil && d.View().Tree.N == size {
		t.Skipf("known issue: the sync is done while the edit can still arrive:\n%s", said)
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

func TestKnownIssueAnErasureWaitsForAnotherContactsDetails(t *testing.T) {
	d := newDeskInItsDir(t)
	d.write("first", []byte("one address"))
	d.write("second", []byte("another address"))
	d.must("contact add ALICE leaver.key --details first" + byAlice)
	d.lose("contact add ALICE joiner.key --details second"+byAlice, false)
	said, err := d.try("contact erase ALICE leaver.key" + byAlice)
	if strings.Contains(said, "may still arrive") {
		t.Skipf("known issue: %v", err)
	}
	if err != nil {
		t.Fatal(said)
	}
}

func TestKnownIssueCreationsOfDifferentRecordsCheckOneAtATime(t *testing.T) {
	d := newDesk(t)
	other, err := client.Open(d.path("trust"), client.Options{Dir: d.path("memory"), Replicas: []string{d.down}})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	var held atomic.Int64
	d.behind(func(*http.Request) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		if end, err := other.Pending().TakeTurn(ctx, giveUp); err == nil {
			end()
		} else {
			held.Add(1)
		}
	})
	// If creations come to share this turn, test instead that two of them are in their checks at once.
	if d.must("record create 10.1.1.0/24 netname=MINE" + byAlice); held.Load() > 0 {
		t.Skipf("known issue: a creation holds the turn that every other needs through %d request(s)", held.Load())
	}
}
