package member

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

func TestSyncsFromOneMemoryRunInTurn(t *testing.T) {
	d := newDesk(t)
	other, err := client.New(d.Trust, client.Options{Dir: d.path("memory"), Replicas: []string{d.replica}})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	expectToWait := func(when string) func() {
		return sync.OnceFunc(func() {
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			end, err := other.Pending().TakeTurn(ctx, giveUp)
			if err == nil {
				end()
				t.Errorf("while a sync %s, another does not wait", when)
			}
		})
	}
	atFirstRead, atSending := expectToWait("reads"), expectToWait("sends")
	d.behind(func(req *http.Request) {
		if atFirstRead(); req.Method == http.MethodPost && req.URL.Path == api.PathSubmit {
			atSending()
		}
	})
	d.write("rows.csv", []byte("range,netname\n10.1.0.0/24,CAFE\n"))
	d.must("record sync ALICE " + d.path("rows.csv") + " --key ALICE.key")
}

// byHand runs a sync that must refuse a row, then the commands that it prints, and then the sync again.
func (d *desk) byHand(sync string) {
	d.t.Helper()
	said, err := d.try(sync)
	if err == nil {
		d.t.Fatalf("nothing is refused: %s", said)
	}
	for line := range strings.Lines(said) {
		if command, isCommand := strings.CutPrefix(line, "    cadastre "); isCommand {
			d.must(strings.ReplaceAll(command, d.path("ALICE.key"), "ALICE.key"))
		}
	}
	d.must(sync, "Saved 0 of 0")
}

func TestTheCommandsThatASyncPrintsMakeItsRefusedRows(t *testing.T) {
	d := newDesk(t)
	sync := "record sync ALICE " + d.path("rows.csv") + " --prune --publish ticket --key ALICE.key"
	d.must("record create 10.1.0.0/25 netname=OLD --key ALICE.key")
	d.write("rows.csv", []byte("range,netname,ticket\n10.1.0.64-10.1.0.191,NEW,7\n"))
	d.byHand(sync)
	d.must("record delete 10.1.0.64-10.1.0.191 --at 10.1.0.128/26 --key ALICE.key")
	d.byHand(sync)
}

func TestADryRunSendsNoUnknownStepAgain(t *testing.T) {
	d := newDesk(t)
	sync := "record sync ALICE " + d.path("rows.csv") + " --key ALICE.key"
	d.write("rows.csv", []byte("range,netname\n10.1.0.0/24,CAFE\n"))
	d.loses(sync)
	size := d.View().Tree.N
	said, err := d.try(sync + " --dry-run")
	if _, ok := errors.AsType[unsettledError](err); !ok || !strings.Contains(said, "CAFE") || !strings.Contains(said, "--afresh") {
		t.Errorf("the dry run says: %s", said)
	}
	if d.must(sync+" --dry-run --afresh", "1 change(s) to make"); d.View().Tree.N != size {
		t.Error("a dry run made a change")
	}
	if d.must(sync, "1 of 1 are saved", "Saved 0 of 0"); fieldsAt(d.View().State, entry.KindAssignment, "10.1.0.0/24")["netname"] != "CAFE" {
		t.Error("the row is not saved")
	}
}
