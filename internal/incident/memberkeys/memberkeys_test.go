package memberkeys

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/server/servertest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A mailing is a record whose order gives ALPHA a new key, on its way to the trustees.
type mailing struct {
	*testing.T
	dir       string
	chain     *trust.Chain
	record    *trust.Record
	recovered *state.State
}

func newMailing(t *testing.T) mailing {
	r := servertest.New(t)
	r.Member("ALPHA", "10.1.0.0/16")
	m := mailing{t, t.TempDir(), r.Trust, tt.Recovery(r.Trust.Current(), tt.NewLog(20, 20).Tree(10)), r.View().State}
	m.record.StateRoot = m.recovered.Root()
	m.check(m.gather())
	return m
}

func (m mailing) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m mailing) gather(returned ...trust.Statement) error {
	members := []ceremony.MemberKey{{Holder: "ALPHA", Key: tt.Key("new").Public()}}
	_, err := Gather(m.dir, members, m.record, m.recovered, ceremony.Signatures{Returned: returned}, filepath.Join(m.dir, "record"))
	return err
}

// altered is a trustee's review of a copy whose order has been edited.
func (m mailing) altered(edit func(*client.Change)) *ceremony.Review {
	record, err := trust.ParseRecord(trust.MarshalDraft(m.record))
	m.check(err)
	order := ceremony.Enclosed(record)
	edit(order)
	m.check(ceremony.Enclose(record, order, nil))
	review, err := ceremony.NewReview(record, m.chain)
	m.check(err)
	return review
}

func plantKey(order *client.Change) {
	order.Op.(*entry.BindKeys).Bindings[1].Key = tt.Key("planted").Public()
}

func TestTheDigestThatTrusteesCompareCoversTheOrder(t *testing.T) {
	m, digest := newMailing(t), regexp.MustCompile(`Digest: \w+`)
	sent, got := m.altered(func(*client.Change) {}), m.altered(plantKey)
	unsigned := digest.FindString(sent.String())
	if unsigned == digest.FindString(got.String()) {
		t.Error("a copy with another key has the same digest")
	}
	m.check(sent.SignOrder(tt.Key("trustee-0")))
	if unsigned != digest.FindString(sent.String()) {
		t.Error("a signature changes the digest")
	}
}

func TestNoTrusteeSignsAPostdatedOrderWithTheRecord(t *testing.T) {
	review := newMailing(t).altered(func(order *client.Change) { order.Stamp.Seen += 40 })
	if review.SignOrder(tt.Key("trustee-0")) == nil {
		t.Error("it is signed")
	}
}

func TestACopyOnWhichATrusteeSignedAnotherOrderIsNotPassedOver(t *testing.T) {
	m := newMailing(t)
	review := m.altered(plantKey)
	m.check(m.gather(review.Statement)) // anyone can send such a copy
	m.check(review.SignOrder(tt.Key("trustee-0")))
	if err := m.gather(review.Statement); err == nil || !strings.Contains(err.Error(), tt.Key("planted").Public().String()) {
		t.Errorf("the recovery does not name the planted key: %v", err)
	}
	if ceremony.MergeOrder(m.record, review.Statement) == nil {
		t.Error("a merge drops the other order")
	}
}
