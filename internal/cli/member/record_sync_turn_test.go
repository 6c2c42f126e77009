package member

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
)

func TestSyncsFromOneMemoryPlanInTurn(t *testing.T) {
	d := newDesk(t)
	other, err := client.New(d.Trust, client.Options{Dir: d.path("memory"), Replicas: []string{d.replica}})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	expectToWait := func(when string, want bool) func() {
		return sync.OnceFunc(func() {
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			end, err := other.Pending().TakeTurn(ctx, giveUp)
			if err == nil {
				end()
			}
			if waits := err != nil; waits != want {
				t.Errorf("while a sync %s, another waits: %t", when, waits)
			}
		})
	}
	atFirstRead, atSending := expectToWait("reads", true), expectToWait("sends", false)
	d.behind(func(req *http.Request) {
		if atFirstRead(); req.Method == http.MethodPost && req.URL.Path == api.PathSubmit {
			atSending()
		}
	})
	d.write("rows.csv", []byte("range,netname\n10.1.0.0/24,CAFE\n"))
	d.must("record sync ALICE " + d.path("rows.csv") + " --key ALICE.key")
}
