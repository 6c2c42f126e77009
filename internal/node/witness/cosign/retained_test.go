package cosign_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestAGoodLogSignatureExcusesNoOtherNote(t *testing.T) {
	chain := tt.Found(t, tt.Founding(4, 3, 0))
	e := chain.Current()
	good, other := tt.Sign(e, log.Tree(10)), tt.Sign(e, log.Tree(11))
	client := cosign.NewClient(nil)
	defer client.Close()
	show := func(s *checkpoint.Signed, lines ...[]checkpoint.Signature) error {
		witness := e.Config.Witnesses.Members[0]
		note := tt.Cosign(&checkpoint.Signed{Checkpoint: s.Checkpoint, Signatures: slices.Concat(lines...)}, time.Now(), witness)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode([]*checkpoint.Signed{note})
		}))
		defer server.Close()
		witness.URL = server.URL
		_, err := client.Retained(t.Context(), witness, chain, 0, 20, 1)
		return err
	}
	if err := show(good, good.Signatures); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"no signature":             show(good),
		"another note's signature": show(good, other.Signatures),
		"a false line after it":    show(good, good.Signatures, other.Signatures),
		"the line on another note": show(other, good.Signatures),
	} {
		if err == nil {
			t.Errorf("it passed with %s", name)
		}
	}
}
