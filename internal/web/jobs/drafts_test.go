package jobs

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
)

func TestAnEnrolmentIsApprovedFromItsFile(t *testing.T) {
	s := newScene(t)
	carol, registrar := s.as("carol"), s.as("registrar")
	draft := carol.draft("draftEnrolment", EnrolmentRequest{carol.asked(), "CAROL", pairs("name=Carol's Café"), "Her address", false})
	misses(t, carol.review(draft), `A contact of "CAROL" with the manage role`, "The registrar")
	misses(t, carol.sign(draft), "The registrar")
	shared := carol.share(draft)
	if shared.Link != "" {
		t.Error("a link has personal data")
	}
	draft = registrar.open(shared)
	r := registrar.review(draft)
	shows(t, r, "Carol's Café", keyOf("carol"), "for the registrar")
	shows(t, string(do[struct{ Data []byte }](registrar, "draftDocument", DocumentRequest{DraftRequest{draft}, r.Effects[0].Documents[0].Hash}).Data), "Her address")
	saved, err := receipt.Parse(registrar.finish(draft).Receipts[0].Data)
	must(t, err)
	_, err = saved.Verify(s.Trust)
	must(t, err)
	carol.finish(carol.draft("draftHolderFields", HolderFieldsRequest{carol.asked(), "CAROL", pairs("phone=+27 21 555 0100")}))
	rename := HolderFieldsRequest{carol.asked(), "CAROL", pairs("name=Another")}
	carol.refuses("draftHolderFields", rename, "has changed since this form was opened")
	rename.Shown = pairs("name=Carol's Café")
	misses(t, carol.sign(carol.draft("draftHolderFields", rename)), "The registrar")
}

func TestAClaimNeedsTheMemberTheCustodianAndTheRegistrar(t *testing.T) {
	s := newScene(t)
	s.ward("WARD")
	member, custodian, registrar := s.as("member"), s.as("custodian"), s.as("registrar")
	member.refuses("draftClaim", ClaimRequest{member.asked(), "ALICE"}, "is not custodial")
	draft := member.draft("draftClaim", ClaimRequest{member.asked(), "WARD"})
	misses(t, member.review(draft), "The key that claims it", `The registry's custodian, for "WARD"`, "The registrar")
	member.sign(draft)
	draft = custodian.open(member.share(draft))
	misses(t, custodian.sign(draft), "The registrar")

	shared := custodian.share(draft)
	file, err := custody.ParseFile(shared.File.Data)
	must(t, err)
	_, err = file.Enclosed(s.Trust)
	must(t, err)
	if n := len(file.Changes[1].Signatures); n != 1 {
		t.Errorf("the member's own change has %d signatures", n)
	}
	shows(t, registrar.finish(registrar.open(shared)).Says, "3 of the 3")
	registrar.submit(registrar.open(shared), "saved")
	holder, err := registrar.client.Holder(t.Context(), "WARD")
	if must(t, err); holder.Custodial || len(holder.Contacts) != 1 || holder.Contacts[0].Key.String() != keyOf("member") {
		t.Errorf("the holder is now %+v", holder)
	}
}

func TestContactsKeepTheCommandLinesGuards(t *testing.T) {
	s := newScene(t)
	alice, second := s.as("ALICE"), s.as("second")
	add := ContactRequest{Asked: alice.asked(), Holder: "ALICE", Key: keyOf("second"), Roles: []string{"edit", "manage"}, Range: "10.1.0.0/24"}
	alice.refuses("draftContact", add, "has only the edit role")
	add.Roles = []string{"edit"}
	alice.finish(alice.draft("draftContact", add))
	alice.refuses("draftRole", RoleRequest{alice.asked(), "ALICE", keyOf("second"), "manage", true}, "takes no grant")
	second.finish(second.draft("draftRoute", RouteRequest{Asked: second.asked(), Prefix: "10.1.0.0/24", Origin: "AS64496"}))
	outside := second.draft("draftRoute", RouteRequest{Asked: second.asked(), Prefix: "10.1.1.0/24", Origin: "AS64496"})
	misses(t, second.review(outside), `A contact of "ALICE" with the edit role`)
	second.refuses("sign", second.signing(outside), "does not cover this change")

	add.Roles, add.Range = []string{"edit", "manage"}, ""
	add.Answers = alice.asks("draftContact", add, "is a contact already")
	alice.finish(alice.draft("draftContact", add))
	alice.refuses("draftContactRemoval", ContactRemovalRequest{alice.asked(), "ALICE", keyOf("BOB")}, "is not a contact")

	// A key that has never signed may be mistyped.
	add.Key, add.Answers = keyOf("third"), nil
	alice.finish(alice.draft("draftContact", add))
	draft := alice.draft("draftThreshold", ThresholdRequest{alice.asked(), "ALICE", "manage", "3"})
	misses(t, alice.sign(draft), "The managers who stay, to show that their keys work")
	alice.refuses("submit", SubmitRequest{DraftRequest: DraftRequest{draft}}, "would lock it out")
	third := s.as("third")
	third.finish(third.open(alice.share(draft)))
	misses(t, alice.sign(alice.draft("draftRole", RoleRequest{alice.asked(), "ALICE", keyOf("third"), "transfer", true})), `2 contacts of "ALICE" with the manage role`)
}

func TestRecordsAndRoutesShowWhatTheyWriteOver(t *testing.T) {
	s := newScene(t)
	alice := s.as("ALICE")
	r := RecordRequest{Asked: alice.asked(), Action: "create", Range: "10.1.0.0/28", Fields: pairs("netname=CAFE", "owner=A. Person")}
	r.Answers = alice.asks("draftRecord", r, "owner")
	alice.finish(alice.draft("draftRecord", r))
	r.Fields = pairs("netname=CAFE", "owner=A. Person", "birthday=today")
	alice.asks("draftRecord", r, ": birthday")

	r.Fields, r.Answers = pairs("netname=BISTRO"), nil
	r.Answers = alice.asks("draftRecord", r, "would lose its fields")
	shows(t, alice.review(alice.draft("draftRecord", r)).Effects[0].Losses, "owner")
	r.Action, r.Shown = "edit", pairs("netname=CAFE")
	draft := alice.draft("draftRecord", r)
	shows(t, alice.review(draft), "for ALICE", `"BISTRO"`, `Until now: "CAFE"`)
	alice.finish(draft)
	r.Action, r.Fields = "delete", nil
	draft = alice.draft("draftRecord", r)
	shows(t, alice.review(draft).Effects[0].Losses, "BISTRO", "A. Person")
	alice.finish(draft)

	route := RouteRequest{Asked: alice.asked(), Prefix: "10.1.0.0/16", Origin: "AS64496", Remove: true}
	alice.refuses("draftRoute", route, "There is no route 10.1.0.0/16 AS64496.")
	route.Remove, route.MaxLength = false, "24"
	draft = alice.draft("draftRoute", route)
	shows(t, alice.review(draft), "Allows route 10.1.0.0/16 AS64496 max-length 24")
	alice.finish(draft)
	route.Remove, route.MaxLength = true, ""
	draft = alice.draft("draftRoute", route)
	shows(t, alice.review(draft), "Ends route 10.1.0.0/16 AS64496 max-length 24")
	alice.finish(draft)

	s.Do(&entry.AddContact{Holder: s.alice, Contact: entry.Contact{Key: trusttest.Key("second").Public(), Roles: entry.RoleEdit}}, "ALICE")
	s.Do(&entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("routing-threshold", "2")}, "ALICE", "second")
	route.Remove = false
	misses(t, alice.sign(alice.draft("draftRoute", route)), `Another key of "ALICE", for its routing-threshold`)
}

// sale is ALICE's signed sale to BOB of 10.1.0.0/24, which drops its one assignment.
func (s *scene) sale() Shared {
	s.Describe("ALICE", entry.KindAssignment, "10.1.0.0/28", "netname", "CAFE")
	alice := s.as("ALICE")
	r := SaleRequest{Asked: alice.asked(), Range: "10.1.0.0/24", To: "BOB"}
	r.Answers = alice.asks("draftSale", r, "has 1 assignment.")[1:]
	draft := alice.draft("draftSale", r)
	misses(s.t, alice.sign(draft), `A contact of "BOB" with the transfer role`, "The registrar")
	return alice.share(draft)
}

func TestASaleDropsNothingThatItsSignersDidNotSee(t *testing.T) {
	s := newScene(t)
	shared, bob, registrar, stranger := s.sale(), s.as("BOB"), s.as("registrar"), s.as("stranger")
	change, err := client.ParseChange(shared.File.Data)
	must(t, err)
	shows(t, client.Bundle{change}.Reviews(s.Trust)[0], `"ALICE", as of`, `"BOB", as of`)

	draft := stranger.open(shared)
	stranger.review(draft)
	stranger.refuses("sign", stranger.signing(draft), "would count for nothing")

	draft = bob.draft("openDraft", OpenRequest{Link: "https://example.net/#/review?draft=" + shared.Link[:70] + "\r\n " + shared.Link[70:]})
	bob.refuses("sign", bob.signing(draft), "before it has been reviewed")
	shows(t, bob.review(draft), "Transfer 10.1.0.0/24 from ALICE to BOB", "1 assignment will be deleted")
	s.Describe("ALICE", entry.KindAssignment, "10.1.0.16/28", "netname", "LATE")
	bob.refuses("sign", bob.signing(draft), "read it again")
	shows(t, bob.sign(draft), "2 assignments will be deleted")

	draft = registrar.open(bob.share(draft))
	misses(t, registrar.sign(draft))
	q := registrar.submit(draft, "question").Question
	shows(t, q.Text, "its drafter chose that for 1")
	registrar.submit(draft, "saved", q.Choices[0].Answer)
	if id, err := bob.client.HolderOf(t.Context(), servertest.Range("10.1.0.0/24")); id != s.bob {
		t.Errorf("%s holds them: %v", id, err)
	}
}

func TestAWithdrawnSaleIsRefused(t *testing.T) {
	s := newScene(t)
	shared, bob, registrar := s.sale(), s.as("BOB"), s.as("registrar")
	draft := bob.open(shared)
	bob.sign(draft)
	shared = bob.share(draft)
	bob.finish(bob.draft("draftWithdrawal", WithdrawalRequest{bob.asked(), draft}))
	draft = registrar.open(shared)
	shows(t, registrar.sign(draft), "withdraws this transfer, for BOB", keyOf("registrar")+" the registrar")
	registrar.submit(draft, "refused")
	if left := do[UnsettledList](registrar, "unsettled", nil); len(left.Drafts) > 0 {
		t.Errorf("a refused change is unsettled: %v", left)
	}
}

func TestADisputeIsTheCommandLinesFile(t *testing.T) {
	s := newScene(t)
	alice, bob := s.as("ALICE"), s.as("BOB")
	saved, err := receipt.Parse(alice.finish(alice.draft("draftRoute", RouteRequest{Asked: alice.asked(), Prefix: "10.1.0.0/16", Origin: "AS64666"})).Receipts[0].Data)
	must(t, err)
	index := fmt.Sprint(saved.Index)
	bob.refuses("draftDispute", DisputeRequest{Asked: bob.asked(), Holder: "BOB", NotMine: []string{index}}, "is no change in this holder's name")
	alice.refuses("draftDispute", DisputeRequest{Asked: alice.asked(), Holder: "ALICE"}, "names no entry and no key")
	draft := alice.draft("draftDispute", DisputeRequest{alice.asked(), "ALICE", []string{index}, nil, []Theft{{keyOf("thief"), index}}, "Not ours"})
	alice.refuses("share", DraftRequest{draft}, "0 signatures")
	shows(t, alice.sign(draft), "Not mine Entry "+index, "for ALICE", "route-as64666", keyOf("thief"), "Not ours")
	alice.refuses("submit", SubmitRequest{DraftRequest: DraftRequest{draft}}, "not submitted")
	d, err := dispute.Parse(alice.share(draft).File.Data)
	must(t, err)
	logged, err := entry.ParseChange(saved.Entry)
	if must(t, err); d.Holder != s.alice || d.NotMine[0].ID != logged.ID() || d.Origin != s.Trust.Current().Origin {
		t.Errorf("the dispute is %+v", d)
	}
}
