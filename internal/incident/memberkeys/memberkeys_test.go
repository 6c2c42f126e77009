package memberkeys

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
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
	r.Member("BETA", "10.2.0.0/16")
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
	edit(order[len(order)-1])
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

func TestEachHolderGetsAnOrderOfItsOwnAndOneSigningCoversAll(t *testing.T) {
	m := newMailing(t)
	members := []ceremony.MemberKey{{Holder: "ALPHA", Key: tt.Key("a").Public()}, {Holder: "BETA", Key: tt.Key("b").Public()}, {Holder: "ALPHA", Key: tt.Key("c").Public()}}
	_, err := Gather(m.dir, members, m.record, m.recovered, ceremony.Signatures{}, filepath.Join(m.dir, "record"))
	m.check(err)
	signed := m.altered(func(*client.Change) {})
	m.check(signed.SignOrder(tt.Key("trustee-0")))
	_, err = Gather(m.dir, members, m.record, nil, ceremony.Signatures{Returned: []trust.Statement{signed.Statement}}, "")
	m.check(err)
	orders, err := durable.Load(filepath.Join(m.dir, File), client.ParseBundle)
	m.check(err)
	for _, order := range orders {
		if len(orders) != 2 || len(slices.Compact(order.Parties())) != 1 || len(order.Signatures) != 1 {
			t.Errorf("one of %d orders has %d signatures, and is: %s", len(orders), len(order.Signatures), order.Op)
		}
	}
	if ceremony.Digest(m.altered(plantKey).Statement) == ceremony.Digest(m.record) {
		t.Error("the digest does not cover the last order")
	}
}

func TestAnOrderThatIsTooLargeToTravelIsKeptForLater(t *testing.T) {
	testenv.Slow(t)
	m, txn := newMailing(t), state.Empty().Begin()
	var members []ceremony.MemberKey
	for i := range 5000 {
		id := entry.Sum("holder", fmt.Append(nil, i))
		txn.PutHolder(id, rules.Holder{LastResort: true})
		members = append(members, ceremony.MemberKey{Holder: id.String(), Key: tt.Key(id.String()).Public()})
	}
	recovered, path := txn.Commit(), filepath.Join(m.dir, "record")
	m.record.StateRoot = recovered.Root()
	order, err := Gather(m.dir, members, m.record, recovered, ceremony.Signatures{}, path)
	m.check(err)
	sent, err := durable.Load(path, trust.ParseRecord)
	m.check(err)
	saved, err := savedOrder(m.dir, sent)
	m.check(err)
	if len(order) != len(members) || !ceremony.SameOrder(saved, order) || ceremony.Enclosed(sent) != nil || len(sent.Briefing) > 100 {
		t.Errorf("%d changes are saved, and the record has a briefing of %d bytes", len(saved), len(sent.Briefing))
	}
}
