package client_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func saleOfTwoBlocks(t testing.TB) (*servertest.Registry, client.Bundle) {
	r := servertest.New(t)
	alice, bob := r.Member("ALICE", "10.1.0.0/16"), r.Member("BOB", "10.2.0.0/16")
	c, contract := open(t, r.Trust, t.TempDir(), r.URL()), entry.NewDocument([]byte("sold"))
	var b client.Bundle
	for _, block := range []string{"10.1.1.0/24", "10.1.3.0/24"} {
		b = append(b, must(c.Draft(t.Context(), &entry.Transfer{From: alice, To: bob, Range: servertest.Range(block), Evidence: []entry.Hash{contract.Hash()}}, contract)))
	}
	return r, must(b, c.ProveParties(t.Context(), b))
}

func TestAPartyIsNamedOnlyByAProofAsNewAsTheStamp(t *testing.T) {
	r, drafted := saleOfTwoBlocks(t)
	b := must(client.ParseBundle(append([]byte("\ufeff"), bytes.ReplaceAll(drafted.Marshal(), []byte("\n"), []byte("\r\n"))...)))
	b[0].Stamp.Seen++
	reviews := b.Reviews(r.Trust)
	if stale, proven := reviews[0].Parties[1], reviews[1].Parties[1]; stale.Handle != "" || proven.Handle != "BOB" {
		t.Errorf("the buyers are %s and %s", stale, proven)
	}
	if unproven := b.Reviews(nil)[1].Parties[1]; unproven.Handle != "" {
		t.Errorf("with no trust file, the buyer is %s", unproven)
	}
}

func TestABundleThatIsTooLargeIsRefused(t *testing.T) {
	_, b := saleOfTwoBlocks(t)
	long := slices.Repeat(b, client.MaxBundleChanges/2+1)
	_, unread := client.ParseBundle(long.Marshal())
	for _, err := range []error{long.Check(), unread} {
		if err == nil || !strings.Contains(err.Error(), "make several") {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzParseBundle(f *testing.F) {
	r, b := saleOfTwoBlocks(f)
	f.Add(b.Marshal())
	f.Fuzz(func(t *testing.T, file []byte) {
		b, err := client.ParseBundle(file)
		if err != nil {
			return
		}
		again, err := client.ParseBundle(b.Marshal())
		if err != nil || !bytes.Equal(again.Marshal(), b.Marshal()) || len(b.Reviews(r.Trust)) != len(b) {
			t.Errorf("it changes when it is written and read again: %v", err)
		}
	})
}
