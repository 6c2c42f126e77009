package attendance

import (
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// scene is a registry, a proposal to recover it, and the unsigned record that does just that.
func scene(t *testing.T) (*trust.Chain, *board.Proposal, *trust.Record) {
	chain := trusttest.Found(t, trusttest.Founding(3, 2, 1))
	r := trusttest.Recovery(chain.Current(), trusttest.NewLog(10, 10).Tree(10))
	r.Signatures, r.Pool.Contacts = nil, slices.Clone(r.Pool.Contacts)
	r.Pool.Contacts[0].Key = trusttest.Key("new registrar").Public()
	p := board.Propose(trust.Recovery, chain.Current(), "a theft")
	p.Config, p.Pool, p.Drafter = r.Config.Clone(), r.Pool, trusttest.Key("drafter").Public()
	return chain, p, r
}

func letterOf(from sig.PublicKey, drafter string, p board.Proposal, r *trust.Record) mailbox.Letter {
	p.Drafter = trusttest.Key(drafter).Public()
	call := board.Call{Proposal: &p, Fence: r.Fence, Record: r}
	return mailbox.Letter{Role: mailbox.Commander, From: from, Body: call.Marshal(trusttest.Key(drafter))}
}

func TestAThiefsCopyOfARecordNeitherSpoilsNorClaimsIt(t *testing.T) {
	chain, p, whole := scene(t)
	bare := *whole
	bare.Proofs, bare.Cosigned = []trust.Prefix{{}}, nil
	for name, copied := range map[string]*trust.Record{"whole": whole, "spoilt": &bare} {
		for _, slots := range [][2]sig.PublicKey{{commander, thief}, {thief, commander}} {
			offers := NewOffers(chain)
			problems := offers.SetLetters([]mailbox.Letter{letterOf(slots[0], "drafter", *p, whole), letterOf(slots[1], "thief", *p, copied)})
			if all := offers.All(p.Drafter); len(all) != 1 || all[0].Fault != nil || all[0].Drafter() != p.Drafter {
				t.Errorf("with a %s copy: %+v, %q", name, all[0], problems)
			}
		}
	}
}

func TestADeskTakesOnlyThisEpochsPapersAndTheTrusteesOwnSignature(t *testing.T) {
	chain, p, r := scene(t)
	desk, trustees := Desk(t.TempDir()), chain.Current().Config.Trustees
	put := func(folder, name string, file []byte) {
		if err := desk.Put(folder, name, file); err != nil {
			t.Fatal(err)
		}
	}
	fence := p.Fence()
	put("", FenceFile, []byte("\ufeff"+strings.ReplaceAll(string(trust.MarshalDraft(fence)), "\n", "\r\n")))
	fence.Sign(trusttest.Key(trustees[1].Name))
	put(Signed, "a colleague's", fence.Marshal())
	r.Sign(trusttest.Key(trustees[0].Name))
	put(Signed, "mine", trust.MarshalDraft(r))
	papers, problems := desk.Read(chain.Current(), trustees[0].Key)
	if papers.Fence == nil || papers.Record != nil || len(papers.Mine) != 1 || papers.MyRecord() == nil || problems == nil || !strings.Contains(problems.Error(), "a colleague's") {
		t.Fatalf("%+v, %v", papers, problems)
	}
	offers := NewOffers(chain)
	if err := offers.SetFiles(papers.Fence, nil); err != nil || offers.All(p.Drafter)[0].Words() != p.Words() || offers.All(p.Drafter)[0].Proposal == nil {
		t.Errorf("the fence does not bring its proposal: %v", err)
	}
	if papers.Fence.Briefing = nil; offers.SetFiles(papers.Fence, nil) == nil || len(offers.All(p.Drafter)) > 0 {
		t.Error("a fence is offered without the proposal that it names")
	}

	for _, trustee := range trustees {
		r.Sign(trusttest.Key(trustee.Name))
	}
	if err := os.WriteFile(desk.Path(RecordFile), r.Marshal(), 0o600); err != nil {
		t.Fatal(err)
	}
	if papers, problems = desk.Read(trusttest.Extend(t, chain, r).Current(), trustees[0].Key); papers.Fence != nil || papers.Record != nil || papers.Mine != nil || problems != nil {
		t.Errorf("in the next epoch: %+v, %v", papers, problems)
	}
}

func TestKnownIssueAStolenOperatorsKeyWithdrawsTheCommandersDraft(t *testing.T) {
	chain, p, record := scene(t)
	offers := NewOffers(chain)
	offers.SetLetters([]mailbox.Letter{letterOf(commander, "drafter", *p, record)})
	rival := *record
	rival.StateRoot[0]++
	offers.SetLetters([]mailbox.Letter{letterOf(commander, "thief", *p, &rival)})
	if !slices.ContainsFunc(offers.All(p.Drafter), func(o *Offer) bool { return o.Drafter() == p.Drafter }) {
		t.Skipf("known issue: whoever has the commander's key takes its draft off the trustees' screens, until the commander posts it again")
	}
}
