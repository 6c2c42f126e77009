package jobs

import (
	"context"
	"encoding/json"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// lose submits a draft, and closes the page once the submission has reached the relay, which passes it on if arrives.
func (p *page) lose(draft string, arrives bool) {
	p.t.Helper()
	ctx, closePage := context.WithCancel(p.t.Context())
	defer closePage()
	var once sync.Once
	p.cut.Store(new(func(pass func()) {
		once.Do(func() {
			if arrives {
				pass()
			}
			closePage()
		})
	}))
	request, _ := json.Marshal(SubmitRequest{DraftRequest: DraftRequest{draft}})
	reply, err := p.calls.Run(ctx, "submit", request)
	must(p.t, err)
	shows(p.t, string(reply), `"outcome":"unknown"`)
	p.client.Close()
	p.cut.Store(nil)
	p.reload()
}

func (p *page) unsettled(want int) []Unsettled {
	p.t.Helper()
	list := do[UnsettledList](p, "unsettled", nil).Drafts
	if len(list) != want {
		p.t.Fatalf("want %d unsettled, and there are %v", want, list)
	}
	return list
}

func TestAnUnknownOutcomeOutlastsAReloadAndIsMadeOnce(t *testing.T) {
	s := newScene(t)
	alice := s.as("ALICE")
	create := RecordRequest{Asked: alice.asked(), Action: "create", Range: "10.1.0.0/28", Fields: pairs("netname=CAFE")}
	draft := alice.draft("draftRecord", create)
	alice.sign(draft)
	alice.lose(draft, true)
	if !alice.review(draft).Unsettled {
		t.Error("after a reload, the draft's address does not lead to its settling")
	}
	shows(t, alice.unsettled(1), "10.1.0.0/28", alice.unsettled(1)[0].Draft)

	// The same form gives the same change, which must not undo what came after it.
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.1.0.0/28")}
	s.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.alice, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("netname", "BISTRO")}, "ALICE")
	size := s.View().Tree.N
	draft = alice.draft("draftRecord", create)
	if !alice.review(draft).Unsettled {
		t.Error("the same request drafts a second change")
	}
	shows(t, alice.submit(draft, "impaired").Details, "has written to the same thing since")
	if alice.unsettled(0); s.View().Tree.N != size {
		t.Error("settling it added to the log")
	}

	create.Range = "10.1.1.0/28"
	draft = alice.draft("draftRecord", create)
	alice.sign(draft)
	alice.lose(draft, false)
	alice.submit(alice.unsettled(1)[0].Draft, "saved")
	alice.unsettled(0)

	create.Range = "10.1.2.0/28"
	draft = alice.draft("draftRecord", create)
	alice.sign(draft)
	alice.lose(draft, false)
	do[any](alice, "forgetUnsettled", DraftRequest{alice.unsettled(1)[0].Draft})
	if alice.unsettled(0); alice.review(alice.draft("draftRecord", create)).Unsettled {
		t.Error("it is not forgotten")
	}
}

func TestAClaimOfUnknownOutcomeIsSettledWhole(t *testing.T) {
	s := newScene(t)
	s.ward("WARD")
	p := s.as("member")
	draft := p.draft("draftClaim", ClaimRequest{p.asked(), "WARD"})
	for _, p.name = range []string{"member", "custodian", "registrar"} {
		p.sign(draft)
	}
	p.lose(draft, true)
	shows(t, p.submit(p.unsettled(1)[0].Draft, "saved").Says, "3 of the 3")
	if sent, err := p.client.Pending().Sent(); len(sent) > 0 || err != nil {
		t.Errorf("%d changes are still noted: %v", len(sent), err)
	}
}

func TestAnOldLinkThatIsSubmittedAgainDoesNotSeemToBeInForce(t *testing.T) {
	s := newScene(t)
	alice := s.as("ALICE")
	route := RouteRequest{Asked: alice.asked(), Prefix: "10.1.0.0/24", Origin: "AS64496"}
	draft := alice.draft("draftRoute", route)
	alice.sign(draft)
	stranger := s.as("stranger")
	copied := stranger.open(alice.share(draft))
	alice.submit(draft, "saved")
	alice.submit(draft, "saved")
	route.Remove = true
	alice.finish(alice.draft("draftRoute", route))
	shows(t, alice.submit(draft, "impaired").Details, "It was saved earlier")
	stranger.submit(copied, "impaired")
}

func TestASaleThatIsSavedSaysSoInItsReview(t *testing.T) {
	s := newScene(t)
	p := s.as("ALICE")
	draft := p.draft("draftSale", SaleRequest{Asked: p.asked(), Range: "10.1.0.0/24", To: "BOB"})
	for _, p.name = range []string{"ALICE", "BOB", "registrar"} {
		p.sign(draft)
	}
	p.submit(draft, "saved")
	shows(t, p.review(draft).Logged, "needs no more signatures")
}

func TestATabSendsNothingOverAChangeThatIsOnItsWay(t *testing.T) {
	s := newScene(t)
	alice := s.as("ALICE")
	record := func(action, field string) string {
		draft := alice.draft("draftRecord", RecordRequest{Asked: alice.asked(), Action: action, Range: "10.1.0.0/28", Fields: pairs(field)})
		alice.sign(draft)
		return draft
	}
	alice.submit(record("create", "netname=CAFE"), "saved")
	alice.lose(record("edit", "descr=First"), false)
	request, _ := json.Marshal(SubmitRequest{DraftRequest: DraftRequest{record("edit", "descr=Second")}})
	size := s.View().Tree.N
	_, err := alice.calls.Run(t.Context(), "submit", request)
	if err == nil || s.View().Tree.N != size {
		t.Fatal("the second edit is sent")
	}
	shows(t, err.Error(), "Settle that one first")
	alice.submit(alice.unsettled(1)[0].Draft, "saved")
}
