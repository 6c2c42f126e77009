package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

func listening(t *testing.T, chain *trust.Chain, dir string, notices *[]client.Notice, replicas ...string) *client.Client {
	c := must(client.New(chain, client.Options{Dir: dir, Replicas: replicas, Notify: func(n client.Notice) { *notices = append(*notices, n) }}))
	t.Cleanup(c.Close)
	return c
}

func TestClientFollowsARecoveryAndNeverReturnsToTheOldEpoch(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	alice := r.Member("ALICE", "10.1.0.0/16")
	var notices []client.Notice
	c := listening(t, r.Trust, dir, &notices, r.URL())
	holderAt(t, c, "10.1.0.1")
	stolen := r.Clone()
	r.Recover(nil)
	must(c.Refresh(t.Context()))
	saved := must(c.Do(t.Context(), assignment(alice, "10.1.0.0/24"), keys("ALICE")))
	if len(notices) != 1 || notices[0].Record.Epoch != 2 || notices[0].Forgotten != nil {
		t.Errorf("notices: %v", notices)
	}
	if proven := must(must(receipt.Parse(saved.Marshal())).Verify(r.Trust)); proven.Checkpoint.Epoch != 2 {
		t.Errorf("the receipt is of epoch %d", proven.Checkpoint.Epoch)
	}
	for _, handle := range []string{"A", "B", "C"} { // longer than the recovered log
		stolen.Member("THIEF-"+handle, "10.9.0."+string('0'+handle[0]-'A'))
	}
	if err := failedFind(t, r.Trust, dir, heedless(t, stolen.URL()), "10.9.0.0"); err == nil {
		t.Error("it went back to the earlier epoch")
	}
}

func TestDraftJustAfterARecoveryIsSignedAgain(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	holderAt(t, c, "10.1.0.1")
	r.Recover(nil)
	if _, err := c.Do(t.Context(), assignment(alice, "10.1.0.0/24"), keys("ALICE")); err != nil {
		t.Error(err)
	}
}

func TestRecoveryThatDropsASeenCheckpointMustAdmitIt(t *testing.T) {
	for name, admitted := range map[string]bool{"admitted": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			r, dir := servertest.New(t), t.TempDir()
			branch := r.Clone()
			branch.Member("ALICE", "10.1.0.0/16")
			seen := must(open(t, r.Trust, dir, branch.URL()).Refresh(t.Context()))
			r.Recover(func(record *trust.Record) {
				if admitted {
					record.Abandoned = []checkpoint.Tree{seen.Tree}
				}
			})
			var notices []client.Notice
			answer, err := listening(t, r.Trust, dir, &notices, r.URL()).Find(t.Context(), "10.1.0.1")
			if !admitted {
				checkEvidence(t, r.Trust, err)
				return
			}
			if err != nil || answer.Holder.Handle != "POOL" {
				t.Fatalf("got %+v, %v", answer, err)
			}
			if len(notices) != 1 || *notices[0].Forgotten != seen.Number || !strings.Contains(notices[0].String(), "given up") {
				t.Errorf("notices: %v", notices)
			}
		})
	}
}

func TestMovedReplicasAreFoundThroughAMirror(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) }
	r.Member("BOB", "10.2.0.0/16")
	fenced := r.Clone().URL() // still answering, from the closed epoch
	r.Clock = time.Now
	moved := r.URL()
	r.Recover(func(record *trust.Record) { record.Config.Replicas = []string{moved} })
	r.Member("ALICE", "10.1.0.0/16")
	mirror := proxy(t, "", func(*http.Request, func() (int, []byte)) (int, []byte) {
		return http.StatusOK, trust.Bundle{Records: r.View().Chain.Records(1)}.Marshal()
	})
	for _, old := range []string{fenced, testenv.RefusingURL(t)} {
		chain := r.Trust.WithAddresses(trust.Addresses{Replicas: []string{old}, Cosigners: map[string]string{"mirror-1": mirror}})
		if holder := holderAt(t, open(t, chain, t.TempDir()), "10.1.0.1"); holder != "ALICE" {
			t.Errorf("holder is %q", holder)
		}
	}
}

func TestNewerTrustFileRetiresTheRememberedEpoch(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	fenced := r.Clone().URL()
	holderAt(t, open(t, r.Trust, dir, fenced), "10.1.0.1")
	r.Recover(nil)
	if err := failedFind(t, r.View().Chain, dir, fenced, "10.1.0.1"); !errors.Is(err, trust.ErrOldEpoch) {
		t.Errorf("got %v", err)
	}
	if head := must(open(t, r.View().Chain, dir, r.URL()).Refresh(t.Context())); head.Number.Epoch != 2 {
		t.Errorf("reached only %s", head.Number)
	}
}
