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
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

const (
	customers  = "AS64496:AS-CUSTOMERS"
	replaceSet = "route as-set replace " + customers + " @list --key ALICE.key"
)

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
	d := newDeskForSets(t, rules.Version)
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
