package member

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

const (
	customers  = "AS64496:AS-CUSTOMERS"
	replaceSet = "route as-set replace " + customers + " @list --key ALICE.key"
)

// newDeskWithASNumber is for the last rules that kept sets in records.
func newDeskWithASNumber(t *testing.T) *desk { return newDeskForSets(t, rules.MoveAsideVersion) }

func newDeskForSets(t *testing.T, version uint32) *desk {
	d := newDeskUnder(t, version)
	t.Chdir(d.dir)
	d.must("pool add AS64496 --key registrar.key")
	d.must("transfer AS64496 --to ALICE --key ALICE.key --key registrar.key")
	d.must("contact add ALICE colleague.key --roles edit --key ALICE.key")
	return d
}

// list writes a file of so many members and some more, and returns them in order.
func (d *desk) list(file string, count int, more ...string) (members []string) {
	for i := range count {
		members = append(members, fmt.Sprint("AS", 100000+i))
	}
	members = append(members, more...)
	d.write(file, []byte(strings.Join(members, "\n")))
	return members
}

func (d *desk) expectMembers(want []string) {
	d.t.Helper()
	if said, err := d.try("route as-set show " + customers); err != nil || !slices.Equal(strings.Fields(said), want) {
		d.t.Fatalf("the set has %d members, and not %d: %v", len(strings.Fields(said)), len(want), err)
	}
}

func TestAnEmptySetIsShownAsAnEmptyList(t *testing.T) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.must("route as-set add " + customers + " AS1 --key ALICE.key")
	d.must("route as-set remove " + customers + " AS1 --key ALICE.key")
	var shown struct{ Members []string }
	said, err := d.try("route as-set show --json " + customers)
	if err != nil || json.Unmarshal([]byte(said), &shown) != nil || shown.Members == nil {
		t.Errorf("got %s, %v", said, err)
	}
}

// beforeEach shows see each record change that a command is about to submit.
func (d *desk) beforeEach(see func(*entry.RecordOp)) {
	d.behind(func(req *http.Request) {
		if req.URL.Path != api.PathSubmit {
			return
		}
		body, _ := io.ReadAll(req.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		var sent struct{ Changes []struct{ Entry []byte } }
		if err := json.Unmarshal(body, &sent); err != nil {
			d.t.Error(err)
		}
		for _, c := range sent.Changes {
			if change, err := entry.ParseChange(c.Entry); err != nil {
				d.t.Error(err)
			} else if op, ok := change.Op.(*entry.RecordOp); ok {
				see(op)
			}
		}
	})
}

func isList(op *entry.RecordOp) bool {
	change, _ := rules.SetChangeOf(rules.SetsVersion, op)
	return op.Name.Range.Family == number.ASN && change.Action != rules.SetPage
}

// abandon runs a replacement whose pages are saved, and which is interrupted as it sends its list.
func (d *desk) abandon(line string) (noted string) {
	d.t.Helper()
	direct := d.replica
	var interrupt context.CancelFunc
	d.ctx, interrupt = context.WithCancel(d.t.Context())
	d.beforeEach(func(op *entry.RecordOp) {
		if isList(op) {
			interrupt()
			panic(http.ErrAbortHandler)
		}
	})
	said, err := d.try(line)
	d.ctx, d.replica = d.t.Context(), direct
	for word := range strings.FieldsSeq(said) {
		if strings.HasSuffix(word, ".change") {
			noted = word
		}
	}
	if err == nil || noted == "" {
		d.t.Fatal("the outcome is not unknown:", said)
	}
	return noted
}

func TestARerunOfAFoldSettlesTheFirstChange(t *testing.T) {
	for name, version := range map[string]uint32{"version 6": rules.MoveAsideVersion, "newest": rules.Version} {
		t.Run(name, func(t *testing.T) { rerunFold(t, newDeskForSets(t, version)) })
	}
}

func rerunFold(t *testing.T, d *desk) {
	members := d.list("list", 200)
	for range 3 { // past the room in which a list needs no page
		d.must("route as-set add " + customers + " @list --key ALICE.key")
	}
	noted, err := os.ReadFile(d.abandon(replaceSet))
	if err != nil {
		t.Fatal(err)
	}
	d.write("late.change", noted)
	d.must("change submit late.change --memory elsewhere") // as if only the reply was lost
	d.must("route as-set add " + customers + " AS64511 --key colleague.key --memory elsewhere")
	d.refuses(replaceSet, "has already sent change", "Saved as entry", "has written to the same thing since")
	d.expectMembers(append(members, "AS64511"))
}

func TestAReplacementOverwritesNoPageOfAnother(t *testing.T) {
	d := newDeskWithASNumber(t)
	var mu sync.Mutex
	pages := map[entry.Name]entry.Fields{}
	d.beforeEach(func(op *entry.RecordOp) {
		mu.Lock()
		defer mu.Unlock()
		if was, taken := pages[op.Name]; taken && !isList(op) && !bytes.Equal(was, op.Fields) {
			t.Error("a second page is written at", op.Name)
		}
		pages[op.Name] = op.Fields
	})
	members := d.list("list", 4000, "AS200000")
	slow := d.abandon(replaceSet)
	d.list("other", 4000, "AS300000")
	d.abandon("route as-set replace " + customers + " @other --key colleague.key")
	d.must("change submit " + slow)
	d.expectMembers(members)
}

func TestAnUnfinishedReplacementBlocksNoLaterOneAndIsTidied(t *testing.T) {
	d := newDeskWithASNumber(t)
	d.list("list", 5400, "AS200000")
	d.abandon(replaceSet)
	members := d.list("list", 5400, "AS300000")
	d.must(replaceSet)
	d.expectMembers(members)
	d.must("transfer 10.1.0.0/16 --to BOB --out sale.change", "takes a page of members from the set "+customers)
	d.must("route as-set replace " + customers + " none --key ALICE.key")
	held, _ := number.Parse("10.1.0.0/16")
	if left, err := clientOf(t, d.Registry, d.replica).Records(t.Context(), held); err != nil || len(left) > 0 {
		t.Errorf("%d pages are left: %v", len(left), err)
	}
}

func TestAReplacementSignsNothingThatErasesItsOwnList(t *testing.T) {
	d := newDeskWithASNumber(t)
	owner := routes.ASN(64496).Range()
	forged := routes.Set{Name: customers, Pages: []routes.Page{{At: owner, Hash: strings.Repeat("0", 32)}}}
	d.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: d.alice, Name: inforce.Name(owner), Addresses: owner,
		Fields: entry.NewFields(map[string]string{forged.Field(): forged.Value(), routes.FieldPageOf: customers})}, "colleague")
	d.beforeEach(func(op *entry.RecordOp) {
		if isList(op) && op.Fields.Map()[forged.Field()] == "" {
			t.Error("the command has signed a change that empties the list:", op)
		}
	})
	members := d.list("list", 3)
	d.must(replaceSet)
	d.expectMembers(members)
}

func TestOnlyAReplacementFreesTheAddressesOfUnlistedPages(t *testing.T) {
	d := newDeskWithASNumber(t)
	d.must("transfer 10.1.0.1-10.1.255.255 --to BOB --key ALICE.key --key BOB.key --key registrar.key")
	d.list("list", 300, "AS200000")
	d.abandon(replaceSet)
	members := d.list("list", 300, "AS300000")
	d.refuses(replaceSet, "no address left", "as-set replace")
	d.must("route as-set replace " + customers + " AS1 --key ALICE.key")
	d.must(replaceSet)
	d.expectMembers(members)
}

func TestAListIsNotSentOnceItsPagesAreGone(t *testing.T) {
	d := newDeskWithASNumber(t)
	members := d.list("list", 2)
	d.must(replaceSet)
	d.list("more", 300)
	add := "route as-set add " + customers + " @more --key ALICE.key"
	noted := d.abandon(add)
	d.must("transfer 10.1.0.1-10.1.255.255 --to BOB --key ALICE.key --key BOB.key --key registrar.key --memory elsewhere")
	d.refuses(add, "would end the set")
	d.refuses("change submit "+noted, "would end the set")
	d.expectMembers(members)
}

// A late order outranks a contact's write, so it could remove a page that the contact has listed again.
func TestAnOrderRemovesNoPage(t *testing.T) {
	d := newDeskWithASNumber(t)
	d.list("list", 300, "AS200000")
	d.must(replaceSet)
	d.list("list", 300, "AS300000")
	d.abandon(replaceSet)
	d.beforeEach(func(op *entry.RecordOp) {
		if !isList(op) {
			t.Errorf("the trustees' keys also sent: %s", op)
		}
	})
	d.must("route as-set replace " + customers + " AS1" + byTrustees)
}

func TestAPageThatWasMovedAsideEndsOnlyWithItsOwnSet(t *testing.T) {
	d := newDeskWithASNumber(t)
	d.must("transfer 10.1.0.1-10.1.255.255 --to BOB" + byParties)
	members := d.list("list", 300)
	d.must(replaceSet)
	write := func(at number.Range, fields entry.Fields) {
		change := d.Change(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: d.alice, Name: inforce.Name(at), Addresses: at, Fields: fields.WithMergeFlag()}, "ALICE")
		d.Forge(change, change)
	}
	other := routes.Set{Name: "AS64496:AS-OTHER"}
	_ = other.Fill([]string{"AS1"}, 0, func(fields entry.Fields) (number.Range, error) {
		at, err := number.Parse("10.1.0.0")
		write(at, fields)
		return at, err
	})
	write(routes.ASN(64496).Range(), entry.NewFields(other.Fields()))
	d.must("route as-set show "+other.Name, "AS1\n")
	d.must("route as-set replace " + other.Name + " none --key ALICE.key")
	d.expectMembers(members)
	d.must("transfer 10.1.0.0 --to BOB --out sale.change", "takes a page of members from the set "+customers)
	d.must("route as-set replace " + customers + " none --key ALICE.key")
	if left := fieldsAt(d.View().State, entry.KindHolding, "10.1.0.0"); len(left) > 0 {
		t.Errorf("%d fields of pages are left", len(left))
	}
}
