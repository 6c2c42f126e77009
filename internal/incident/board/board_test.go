package board_test

import (
	"bytes"
	"compress/flate"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var (
	now       = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	drafter   = trusttest.Key("drafter")
	commander = trusttest.Key("operator").Public()
)

// scene is a registry, a proposal to recover it, and the unsigned record that would follow.
func scene(t testing.TB) (*trust.Chain, *board.Proposal, *trust.Record) {
	chain := trusttest.Found(t, trusttest.Founding(3, 2, 1))
	record := trusttest.Recovery(chain.Current(), trusttest.NewLog(10, 10).Tree(10))
	record.Signatures = nil
	record.Pool.Contacts = slices.Clone(record.Pool.Contacts)
	record.Pool.Contacts[0].Key = trusttest.Key("new registrar").Public()
	p := board.Propose(trust.Recovery, chain.Current(), "a <stolen> key")
	p.Config, p.Pool, p.Drafter = record.Config.Clone(), record.Pool, drafter.Public()
	p.Ruling.Stolen = []ruling.DraftTheft{{Key: trusttest.Key("member").Public(), Since: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.FixedZone("", 7200)))}}
	p.Members = []ceremony.MemberKey{{Holder: "ORG-\x1b[2J", Key: trusttest.Key("new member").Public()}}
	return chain, p, record
}

func ready(chain *trust.Chain, p *board.Proposal, at time.Time) *board.Reply {
	e := chain.Current()
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: 1}), at, e.Config.Cosigners()...)
	return &board.Reply{State: board.Ready, Proposal: p.Digest(), Checkpoint: note}
}

func signs(r *board.Reply, s trust.Statement, key *sig.PrivateKey) *board.Reply {
	s, _ = trust.ParseStatement(trust.MarshalDraft(s))
	s.Sign(key)
	r.Note(s, key.Public())
	return r
}

func TestAFenceNamesAllOfItsProposal(t *testing.T) {
	chain, p, _ := scene(t)
	if err := p.Check(chain); err != nil {
		t.Fatal(err)
	}
	fence, err := trust.ParseFence(trust.MarshalDraft(p.Fence()))
	if err != nil || !p.IsNamedBy(fence) || ceremony.ReasonOf(fence) != p.Reason || !strings.Contains(fence.Warning(), p.Reason) {
		t.Fatalf("the fence is %+v: %v", fence, err)
	}
	if carried, err := board.ProposalIn(fence); err != nil || carried.Digest() != p.Digest() {
		t.Fatalf("its file carries %+v: %v", carried, err)
	}
	for name, edit := range map[string]func(*board.Proposal){
		"log key":  func(p *board.Proposal) { p.Config.LogKey = commander },
		"ruling":   func(p *board.Proposal) { p.Ruling.Stolen = nil },
		"member":   func(p *board.Proposal) { p.Members[0].Key = commander },
		"operator": func(p *board.Proposal) { p.Operators = []sig.PublicKey{commander} },
		"haste":    func(p *board.Proposal) { p.FenceAnyway = true },
	} {
		other, err := board.ParseProposal(p.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		if edit(other); other.IsNamedBy(fence) || other.Words() == p.Words() {
			t.Errorf("another %s has the same fence or words", name)
		}
		if err := (&board.Call{Proposal: other, Fence: fence}).Check(chain); err == nil {
			t.Errorf("another %s passes with the first one's fence", name)
		}
		fence.Briefing = other.Marshal()
		if _, err := board.ProposalIn(fence); err == nil {
			t.Errorf("another %s passes in the first one's file", name)
		}
	}
}

func TestAProposalHidesNothing(t *testing.T) {
	chain, p, record := scene(t)
	for _, edit := range [][2]string{
		{`{"kind"`, `{"later":1,"kind"`},
		{`{"kind"`, `{"reason":"another","kind"`},
		{`"kind":"recovery"`, `"kind":"upkeep"`},
		{`"kind":"recovery"`, `"kind":"founding"`},
	} {
		if _, err := board.ParseProposal(bytes.Replace(p.Marshal(), []byte(edit[0]), []byte(edit[1]), 1)); err == nil {
			t.Errorf("a proposal with %s is read", edit[1])
		}
	}
	if _, err := board.ParseProposal(slices.Concat([]byte("\ufeff"), bytes.TrimSpace(p.Marshal()), []byte("\r\n"))); err != nil {
		t.Errorf("as an editor saves it: %v", err)
	}
	text := p.Describe(chain)
	for _, key := range []sig.PublicKey{p.Config.LogKey, p.Pool.Contacts[0].Key, p.Members[0].Key} {
		if !strings.Contains(text, key.String()) || strings.Contains(text, "\x1b") {
			t.Errorf("%s is not shown, or not safely, in:\n%q", key, text)
		}
	}
	if lines := p.Departures(record); lines != nil {
		t.Errorf("the record as proposed departs: %q", lines)
	}
	record.Operators, record.Config.LogKey = []sig.PublicKey{commander}, commander
	if lines := p.Departures(record); len(lines) != 3 {
		t.Errorf("with another log key and an operator it departs by %q", lines)
	}
}

func TestOnlyItsDrafterSpeaksForAProposal(t *testing.T) {
	chain, p, record := scene(t)
	b := board.New(chain)
	b.AddCall(commander, now, (&board.Call{Proposal: p, Fence: record.Fence, Record: record}).Marshal(trusttest.Key("operator")))
	if len(b.Calls) != 0 || len(b.Problems) != 1 {
		t.Errorf("the operator's key alone gives %d calls, and the problems %q", len(b.Calls), b.Problems)
	}
}

func TestOnlyAFreshReadyForThisProposalCounts(t *testing.T) {
	chain, p, _ := scene(t)
	other := *p
	other.Reason = "a false alarm"
	old := now.Add(-2 * board.FreshFor)
	trustees := chain.Current().Config.Trustees
	uncosigned := ready(chain, p, now)
	uncosigned.Checkpoint.Signatures = uncosigned.Checkpoint.Signatures[:1]
	for name, c := range map[string]struct {
		reply *board.Reply
		sent  time.Time
		want  bool
	}{
		"fresh":                     {ready(chain, p, now), now, true},
		"replayed":                  {ready(chain, p, now), old, false},
		"dated ahead":               {ready(chain, p, now), now.Add(time.Hour), false},
		"at an old checkpoint":      {ready(chain, p, old), now, false},
		"at an uncosigned one":      {uncosigned, now, false},
		"for another proposal":      {ready(chain, &other, now), now, false},
		"for no proposal":           {&board.Reply{State: board.Ready, Checkpoint: ready(chain, p, now).Checkpoint}, now, false},
		"that is only checking yet": {&board.Reply{State: board.Checking, Proposal: p.Digest()}, now, false},
	} {
		b := board.New(chain)
		b.AddReply(trustees[0].Key, c.sent, c.reply.Marshal())
		b.AddReply(trustees[1].Key, now, ready(chain, p, now).Marshal())
		if got := b.Status(&board.Call{Proposal: p, Fence: p.Fence()}, now).Trustees[0]; got.Ready != c.want {
			t.Errorf("a reply %s gives %+v", name, got)
		}
	}
	b := board.New(chain)
	b.AddReply(trustees[0].Key, now, ready(chain, p, old).Marshal())
	if !b.Status(&board.Call{Proposal: p, Fence: p.Fence()}, now).Trustees[0].Ready {
		t.Error("nobody can be ready once the registry has stopped")
	}
	dated := ready(chain, p, old)
	dated.Checkpoint.Signatures = dated.Checkpoint.Signatures[1:2]
	claimed := ready(chain, p, now)
	claimed.Checkpoint.Signatures = claimed.Checkpoint.Signatures[1:2]
	b.AddReply(trustees[0].Key, now, dated.Marshal())
	b.AddReply(trustees[1].Key, now, claimed.Marshal())
	if !b.Status(&board.Call{Proposal: p, Fence: p.Fence()}, now).Trustees[0].Ready {
		t.Error("one cosignature makes a colleague lag")
	}
	if b.Witnessed = now; !slices.Equal(b.Status(&board.Call{Proposal: p, Fence: p.Fence()}, now).Ready(), []string{trustees[1].Name}) {
		t.Error("a shortened note does not show who lags behind the reader's own")
	}
	upkeep := board.Propose(trust.Upkeep, chain.Current(), "a new witness")
	b.AddReply(trustees[0].Key, now, (&board.Reply{State: board.Ready, Proposal: upkeep.Digest()}).Marshal())
	b.AddReply(trustees[1].Key, now, ready(chain, upkeep, now).Marshal())
	if !b.Status(&board.Call{Proposal: upkeep, Fence: upkeep.Fence()}, now).Trustees[0].Ready {
		t.Error("one trustee's checkpoint holds up an upkeep, for which nobody reads the log")
	}
}

func TestTheStageFollowsCheckedSignatures(t *testing.T) {
	chain, p, record := scene(t)
	config := chain.Current().Config
	b := board.New(chain)
	expect := func(call *board.Call, stage board.Stage, signed int) {
		t.Helper()
		if s := b.Status(call, now); s.Stage != stage || len(s.Signed()) != signed {
			t.Fatalf("want %s with %d signatures, got %+v", stage, signed, s)
		}
	}
	post := func(call *board.Call) *board.Call {
		t.Helper()
		b.Calls = nil
		if b.AddCall(commander, now, call.Marshal(drafter)); len(b.Calls) != 1 {
			t.Fatal(b.Problems)
		}
		return b.Calls[0].Call
	}
	signAll := func(s trust.Statement) {
		for _, trustee := range config.Trustees[:config.TrusteeQuorum] {
			b.AddReply(trustee.Key, now, signs(ready(chain, p, now), s, trusttest.Key(trustee.Name)).Marshal())
		}
	}
	expect(nil, board.None, 0)
	call := post(&board.Call{Proposal: p, Fence: p.Fence()})
	for _, trustee := range config.Trustees {
		b.AddReply(trustee.Key, now, signs(ready(chain, p, now), call.Fence, trusttest.Key("a stranger")).Marshal())
	}
	expect(call, board.Proposed, 0)
	signAll(call.Fence)
	expect(call, board.Signed, config.TrusteeQuorum)
	b.Writes = cosigners.PartlyFenced
	expect(call, board.Signed, config.TrusteeQuorum)
	b.Writes = cosigners.Stopped
	expect(call, board.Fenced, config.TrusteeQuorum)
	if len(call.Fence.Signatures) > 0 {
		t.Error("the call itself was changed")
	}
	call = post(&board.Call{Proposal: p, Fence: record.Fence, Record: record})
	expect(call, board.Drafted, 0)
	signAll(record)
	expect(call, board.Opening, config.TrusteeQuorum)
	b = board.New(trusttest.Extend(t, chain, b.Signed(record).(*trust.Record)))
	expect(nil, board.Complete, config.TrusteeQuorum)
}

func TestALettersWorkIsInProportionToItsBytes(t *testing.T) {
	chain, p, _ := scene(t)
	call := &board.Call{Proposal: p, Fence: p.Fence(), Receipts: [][]byte{make([]byte, 1<<20)}}
	body := call.Marshal(drafter)
	text, signature, err := board.Unseal(body)
	if err != nil {
		t.Fatalf("a letter that would deflate well cannot be read: %v", err)
	}
	if _, err := board.ParseCall(board.Deflate(signature, text, flate.BestCompression)); err == nil {
		t.Error("a letter may inflate a thousandfold")
	}

	look := func(body []byte) []mailbox.Letter {
		return []mailbox.Letter{{Role: mailbox.Commander, From: commander, Body: body}}
	}
	first := board.Read(chain, look(body))
	if again := first.Next(look(slices.Clone(body))); again.Calls[0].Call != first.Calls[0].Call {
		t.Error("the same letter is parsed again")
	}
	for name, edit := range map[string]func(*board.Proposal){
		"reason":   func(p *board.Proposal) { p.Reason = strings.Repeat("a", 1001) },
		"proposal": func(p *board.Proposal) { p.Operators = make([]sig.PublicKey, 40_000) },
	} {
		large := *p
		edit(&large)
		if b := first.Next(look((&board.Call{Proposal: &large, Fence: large.Fence()}).Marshal(drafter))); b.Calls != nil || len(b.Problems) != 1 {
			t.Errorf("too long a %s gives %d calls, and %q", name, len(b.Calls), b.Problems)
		}
	}
}

func FuzzCall(f *testing.F) {
	chain, p, record := scene(f)
	for _, call := range []*board.Call{{Proposal: p, Fence: p.Fence(), Receipts: [][]byte{{1}}}, {Proposal: p, Fence: record.Fence, Record: record}} {
		text, _, _ := board.Unseal(call.Marshal(drafter))
		f.Add(text)
		f.Add(call.Marshal(drafter))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		b := board.New(chain)
		b.AddCall(commander, now, body)
		b.AddCall(commander, now, board.Seal(body, drafter))
		for _, c := range b.Calls {
			again, err := board.ParseCall(c.Marshal(drafter))
			if err != nil || again.Words() != c.Words() || again.Proposal.Digest() != c.Proposal.Digest() {
				t.Fatalf("written and read again, it differs: %v", err)
			}
			if text := c.Proposal.Describe(chain) + b.Status(c.Call, now).Roll(); strings.ContainsAny(text, "\x1b\r") {
				t.Fatalf("it would print %q", text)
			}
		}
	})
}

func FuzzReply(f *testing.F) {
	chain, p, _ := scene(f)
	trustee, call := chain.Current().Config.Trustees[0], &board.Call{Proposal: p, Fence: p.Fence()}
	f.Add(signs(ready(chain, p, now), call.Fence, trusttest.Key(trustee.Name)).Marshal())
	f.Add((&board.Reply{State: board.Wrong, Proposal: p.Digest(), Why: "\x1b[2J"}).Marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		b := board.New(chain)
		b.AddReply(trustee.Key, now, body)
		s := b.Status(call, now)
		if text := s.Roll() + strings.Join(b.Problems, ""); s.Stage != board.Proposed || strings.ContainsAny(text, "\x1b\r") {
			t.Fatalf("one reply gives the stage %s, and prints %q", s.Stage, text)
		}
	})
}

func TestNoWrongClockKeepsATrusteeFromBeingReady(t *testing.T) {
	chain, p, _ := scene(t)
	p.Ruling.Stolen[0].Since = new(time.Now().AddDate(1, 0, 0)) // as it seems to a trustee whose clock is slow
	call := mailbox.Letter{Role: mailbox.Commander, From: commander, Body: (&board.Call{Proposal: p, Fence: p.Fence()}).Marshal(drafter)}
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		reply := mailbox.Letter{Role: mailbox.Trustee, From: chain.Current().Config.Trustees[0].Key, Sent: now.Add(skew), Arrived: now, Body: ready(chain, p, now).Marshal()}
		b := board.Read(chain, []mailbox.Letter{call, reply})
		if len(b.Calls) != 1 {
			t.Fatal(b.Problems)
		}
		if got := b.Status(b.Calls[0].Call, now).Trustees[0]; !got.Ready {
			t.Errorf("with a clock that is off by %v: %+v", skew, got)
		}
		if got := b.Status(b.Calls[0].Call, now.Add(time.Hour)).Trustees[0]; got.State != board.Stale {
			t.Errorf("an hour after its last letter, with a clock that is off by %v: %+v", skew, got)
		}
	}
}
