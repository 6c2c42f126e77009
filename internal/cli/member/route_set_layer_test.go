package member

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// severalPages is a number of members that no one entry holds.
const severalPages = 7000

func TestALargeSetNeedsNoAddressesAndTravelsAsADraft(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.must("transfer 10.1.0.0/16 --to BOB" + byParties)
	d.must("holder set ALICE routing-threshold=2 --key ALICE.key --key colleague.key")
	members := d.list("list", severalPages)
	d.refuses(replaceSet, "refused")
	d.must(replaceSet + " --out set.change")
	file, _ := os.ReadFile(d.path("set.change"))
	d.write("copy.change", file)
	d.must("change show set.change", members[0], members[severalPages-1])
	d.must("change sign copy.change --key colleague.key --yes", members[0], members[severalPages-1])
	d.refuses("change submit set.change", "refused")
	for range 2 {
		d.must("change submit set.change copy.change", "Saved as entry")
	}
	d.expectMembers(members)
}

func TestAListIsNeitherShownNorSignedWithOtherPages(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.list("list", severalPages)
	for name, alter := range map[string]func(*client.Change){
		"none":  func(c *client.Change) { c.Pages = nil },
		"fewer": func(c *client.Change) { c.Pages = c.Pages[:1] },
		"other": func(c *client.Change) {
			c.Pages[1].Op, _ = rules.SetChange{Action: rules.SetPage, Name: customers, Text: "AS1", For: c.ID()}.Op(d.alice)
		},
		"later": func(c *client.Change) { c.Pages[1].Stamp.Seen++ },
	} {
		file := " " + name + ".change"
		d.must(replaceSet + " --out" + file)
		d.alter(name+".change", alter)
		d.refuses("change show"+file, "missing or have been altered")
		d.refuses("change sign --yes --key colleague.key"+file, "missing or have been altered")
	}
}

func TestABundleSavesALargeSetAfterThePurchaseOfItsNumber(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	members := d.list("list", severalPages)
	d.must("transfer AS64496 --to BOB --out sale.change" + byParties)
	d.must("route as-set replace " + customers + " @list --holder BOB --key BOB.key --out set.change")
	d.must("change bundle sale.change set.change --out both.change")
	d.must("change submit both.change", "Saved 2 of 2")
	d.expectMembers(members)
}

func TestOnlyTheSaleOfItsNumberEndsASet(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.must("transfer 10.1.0.0/16 --to BOB --out addresses.change" + byParties)
	d.must("transfer AS64496 --to BOB --out early.change" + byParties)
	members := d.list("list", severalPages)
	d.must(replaceSet)
	d.must("change submit addresses.change")
	d.expectMembers(members)
	d.refuses("change submit early.change", "written since it was drafted")
	d.must("record create AS64496 --holding descr=ours --key ALICE.key")
	d.must("record delete AS64496 --holding --key ALICE.key", "it leaves the set "+customers)
	d.must("transfer AS64496 --to BOB"+byParties, "it ends the set "+customers)
	d.must("transfer AS64496 --to ALICE" + byParties)
	d.refuses("route as-set show "+customers, "has no set")
}

func TestNoKeyOutrunsAnOrderOnASet(t *testing.T) {
	testenv.Slow(t)
	d := newDeskForSets(t, rules.SetsVersion)
	large := d.list("list", severalPages)
	for i, c := range []struct {
		order, meanwhile string
		meant            []string
	}{
		{"remove %s AS666", "add %s AS666", []string{"AS1"}},
		{"replace %s AS1", "add %s AS666", []string{"AS1"}},
		{"replace %s none", "add %s AS666", nil},
		{"add %s AS2", "replace %s AS1 AS666", []string{"AS1", "AS2", "AS666"}},
		{"replace %s @list", "replace %s none", large},
	} {
		order := fmt.Sprintf("order%d.change", i)
		d.must("route as-set replace " + customers + " AS1 AS666 --key ALICE.key")
		d.must(fmt.Sprintf("route as-set "+c.order+" --out "+order, customers))
		d.must(fmt.Sprintf("route as-set "+c.meanwhile+" --key ALICE.key", customers))
		if d.must("change submit " + order + byTrustees); c.meant == nil {
			d.refuses("route as-set show "+customers, "has no set")
		} else {
			d.expectMembers(c.meant)
		}
	}
}

func TestOrdersLeaveASmallHolderRoomForItsSet(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.must("transfer 10.1.0.8-10.1.255.255 --to BOB" + byParties)
	for i := range 2 {
		d.list("list", severalPages, fmt.Sprint("AS", i))
		d.must("route as-set replace " + customers + " @list" + byTrustees)
	}
	members := d.list("list", severalPages)
	d.must(replaceSet)
	d.expectMembers(members)
}

func TestEndedSetsTakeNoRoom(t *testing.T) {
	testenv.Slow(t)
	d := newDeskForSets(t, rules.SetsVersion)
	for i := range 100 {
		name := fmt.Sprintf("AS64496:AS-%0189d", i)
		d.must("route as-set replace " + name + " AS1 --key ALICE.key")
		d.must("route as-set replace " + name + " none --key ALICE.key")
	}
	d.must("route as-set add " + customers + " AS2 --key ALICE.key")
	d.expectMembers([]string{"AS2"})
}

func TestASetIsShownWholeWhileItIsReplaced(t *testing.T) {
	d := newDeskForSets(t, rules.Version)
	old := d.list("list", severalPages)
	d.must(replaceSet)
	next := slices.Sorted(slices.Values(d.list("list", severalPages, "AS1")))
	holder, replaced := *d, make(chan struct{})
	var lookups atomic.Int32
	d.behind(func(req *http.Request) {
		if isPart := req.URL.Path == api.PathLookup && !strings.HasPrefix(req.FormValue("q"), "AS64496"); isPart && lookups.Add(1) == 1 {
			defer close(replaced)
			if said, err := holder.try(replaceSet + " --memory elsewhere"); err != nil {
				t.Error(said)
			}
		}
	})
	said, err := d.try("route as-set show " + customers)
	if lookups.Load() > 0 { // the reader may have asked again, and ended first.
		<-replaced
	}
	if shown := strings.Fields(said); lookups.Load() == 0 || !slices.Equal(shown, old) && !slices.Equal(shown, next) {
		t.Errorf("it lists %d members: %v", len(shown), err)
	}
}

func TestARerunSendsThePagesThatItsNoteHas(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	members := d.list("list", severalPages)
	d.must(replaceSet + " --out set.change")
	d.alter("set.change", func(c *client.Change) { c.InDoubt = true }) // as a command leaves its note if it is killed before it sends anything
	d.refuses("change submit set.change"+offline, "outcome unknown")
	d.must("change submit set.change")
	d.expectMembers(members)

	members = d.list("list", severalPages+1)
	d.abandon(replaceSet)
	d.expectMembers(members[:severalPages])
	d.must(replaceSet, "has already sent change")
	d.expectMembers(members)

	d.abandon(replaceSet)
	members = d.list("list", severalPages+2)
	d.must(replaceSet)
	d.expectMembers(members)
}
