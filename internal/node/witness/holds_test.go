package witness_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestWitnessKeepsTheLatestListOfHoldsUntilARecovery(t *testing.T) {
	chain, nodes := witnesstest.New(t, tt.Found(t, tt.Founding(7, 5, 3)))
	n, client, e := nodes[0], cosign.NewClient(nil), chain.Current()
	defer client.Close()
	witnesstest.Start(n)
	offer := func(list *gate.HoldList) error {
		_, err := client.Holds(t.Context(), n.Cosigner, chain, gate.HoldsRequest{Offer: list})
		return err
	}
	want := func(body string) {
		t.Helper()
		list, err := client.Holds(t.Context(), n.Cosigner, chain, gate.HoldsRequest{})
		if err != nil || (list == nil) != (body == "") || list != nil && string(list.Body) != body {
			t.Fatalf("it shows %v with the error %v, want %q", list, err, body)
		}
	}
	want("")
	second := gate.NewHoldList(e, 2, []byte("second"), tt.Key("log-1"))
	for _, list := range []*gate.HoldList{second, gate.NewHoldList(e, 1, []byte("first"), tt.Key("log-1"))} {
		if err := offer(list); err != nil {
			t.Fatal(err)
		}
	}
	for _, bad := range []*gate.HoldList{gate.NewHoldList(e, 3, nil, tt.Key("stranger")), gate.NewHoldList(e, 3, make([]byte, gate.MaxHoldList+1), tt.Key("log-1"))} {
		if err := offer(bad); gate.StatusOf(err) != http.StatusForbidden {
			t.Fatalf("a bad list gave %v", err)
		}
	}
	n.Stop()
	witnesstest.Start(n)
	want("second")

	n.Stop()
	if err := os.Truncate(filepath.Join(n.Dir, "holds"), 60); err != nil {
		t.Fatal(err)
	}
	witnesstest.Start(n)
	want("")
	if err := offer(second); err != nil {
		t.Fatal(err)
	}

	chain = tt.Extend(t, chain, tt.Recovery(e, e.Record.Head))
	if err := client.OpenEpoch(t.Context(), n.Cosigner, chain); err != nil {
		t.Fatal(err)
	}
	want("")
	if err := offer(second); gate.StatusOf(err) != http.StatusConflict || second.Check(chain) == nil {
		t.Fatalf("after the recovery, the old log key's list gave %v", err)
	}
}

// A lying witness signs what it likes with its own key.
func FuzzReplyAboutHoldsShowsOnlyWhatTheLogSigned(f *testing.F) {
	chain := tt.Found(f, tt.Founding(7, 5, 3))
	e, req := chain.Current(), gate.HoldsRequest{Nonce: trust.Hash{1}}
	from := e.Config.Witnesses.Members[0]
	for _, reply := range []gate.HoldsReply{
		req.Reply(chain, gate.NewHoldList(e, 1, []byte("true"), tt.Key("log-1")), tt.Key(from.Name)),
		req.Reply(chain, gate.NewHoldList(e, 9, []byte("made up"), tt.Key(from.Name)), tt.Key(from.Name)),
		gate.HoldsRequest{}.Reply(chain, nil, tt.Key(from.Name)), // replayed from before the list
		{},
	} {
		body, _ := json.Marshal(reply)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var reply gate.HoldsReply
		if json.Unmarshal(body, &reply) != nil {
			return
		}
		if list, err := reply.Verify(chain, from, req); err == nil && (list == nil || string(list.Body) != "true") {
			t.Fatalf("%s passed for the list %v", body, list)
		}
	})
}
