package client_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// Answers give that id for the pool's holdings, and its digits are all zeros.
func TestThePoolsIDIsNotTakenForAS0(t *testing.T) {
	r := servertest.New(t)
	c := open(t, r.Trust, t.TempDir(), r.URL())
	if a := must(c.Find(t.Context(), entry.Pool.String())); a.Holder == nil || a.Holder.ID != entry.Pool {
		t.Errorf("a lookup answers %s", a.Query)
	}
	if subject := must(history.ParseSubject(entry.Pool.String())); subject.Range.Valid() {
		t.Errorf("a history is about %s", subject)
	}
}
