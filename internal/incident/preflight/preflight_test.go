package preflight

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

var (
	drafter = tt.Key("drafter")
	head    = tt.NewLog(10, 10).Tree(10)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// found names each witness with so many bytes, and gives the first a URL of urlBytes.
func found(t *testing.T, witnesses, nameBytes, urlBytes int) *trust.Chain {
	founding := tt.Escrowing(witnesses, witnesses*5/8+1)
	for i := range founding.Config.Witnesses.Members {
		w := &founding.Config.Witnesses.Members[i]
		w.Name += strings.Repeat("x", max(0, nameBytes-len(w.Name)))
		w.Key = tt.Key(w.Name).Public()
	}
	founding.Config.Witnesses.Members[0].URL = "https://far.example/x" + strings.Repeat("x", urlBytes)
	return tt.Found(t, founding)
}

// next returns a proposal, and its record as every cosigner's answer makes it.
func next(chain *trust.Chain, kind trust.Kind) (*board.Proposal, *trust.Record) {
	e := chain.Current()
	record := tt.Recovery(e, head)
	for _, c := range e.Config.Cosigners()[len(record.Answers):] {
		answer := record.Answers[0]
		answer.Cosigner = c.Name
		answer.Sign(record.Fence, tt.Key(c.Name))
		record.Answers = append(record.Answers, answer)
	}
	slices.SortFunc(record.Answers, func(a, b trust.Answer) int { return strings.Compare(a.Cosigner, b.Cosigner) })
	if record.Kind, record.Pool = kind, chain.Registrars(); kind == trust.Upkeep {
		record.Pool, record.StateRoot = entry.Setup{}, trust.Hash{}
	}
	p := board.Propose(kind, e, record.Fence.Reason)
	p.Config, p.Pool, p.Drafter = record.Config, record.Pool, drafter.Public()
	return p, record
}

// flood returns the briefing of a log in which an intruder has chosen how many verdicts there are, and how wide each is.
func flood(count, width int, s *state.State) []byte {
	var skipped []number.Range
	for i := range width {
		skipped = append(skipped, must(number.Parse(fmt.Sprintf("2001:db8:%x::/48", 2*i+1))))
	}
	change := &entry.Change{Op: &entry.SetFields{Holder: holder(0), Fields: entry.Fields{}.With("descr", strings.Repeat("x", 8000))}, Signatures: make([]entry.Signature, 1)}
	var quarantine verdict.List
	f := newFiller(9)
	for i := range count {
		quarantine = append(quarantine, verdict.Verdict{Index: uint64(i), ID: entry.ID(f.tree().Root), Class: verdict.Unauthorized, Fault: rules.NoAuthority, Skipped: skipped})
	}
	return must(ceremony.Brief(quarantine, count, func(uint64) []byte { return change.Bytes() }, s))
}

func holder(i int) entry.HolderID { return entry.Sum("holder", fmt.Append(nil, i)) }

func members(n int) (_ *state.State, keys []ceremony.MemberKey) {
	txn := state.Empty().Begin()
	for i := range n {
		txn.PutHolder(holder(i), rules.Holder{LastResort: true})
		keys = append(keys, ceremony.MemberKey{Holder: holder(i).String(), Key: tt.Key(fmt.Sprint("new-", i)).Public()})
	}
	return txn.Commit(), keys
}

// Each recovery goes from its proposal to the next chain, through the parsers of all who receive a part of it.
func TestEveryRecoveryThatPassesItsTrialCanFinish(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		pick := func(from ...int) int { return from[random.IntN(len(from))] }
		witnesses, nameBytes, rekeyed := []int{4, 40, 1000}[seed%3], pick(0, trust.MaxNameBytes), []int{0, 1, 400, 5000}[seed%4]
		verdicts, width := pick(1, 1150, 50_000), 0
		if verdicts < 50_000 {
			width = pick(0, 500)
		}
		t.Run(fmt.Sprintf("%d witnesses of %d bytes, %d members, %d verdicts of %d ranges", witnesses, nameBytes, rekeyed, verdicts, width), func(t *testing.T) {
			t.Parallel()
			chain := found(t, witnesses, nameBytes, 0)
			e := chain.Current()
			p, record := next(chain, trust.Recovery)
			recovered, keys := members(rekeyed + 1)
			keys = keys[1:]
			p.Members = keys
			if err := Try(chain, p, nil); err != nil {
				t.Fatal(err)
			}
			call := board.Call{Proposal: p, Fence: p.Fence()}
			if err := TryLetter(chain, call, drafter); err != nil {
				t.Errorf("the record may have to go by hand: %v", err)
			}

			record.StateRoot, record.Briefing = recovered.Root(), flood(verdicts, width, recovered)
			if err := CheckDraft(chain, record); err != nil {
				t.Fatal(err)
			}
			if rekeyed > 0 {
				with := *record
				if err := ceremony.Enclose(&with, must(ceremony.DraftOrder(record, recovered, keys)), recovered); err != nil {
					t.Fatal(err)
				}
				if Carries(&with) {
					record = &with
				} else if rekeyed <= 400 {
					t.Error("the order does not travel with the record")
				}
			}
			call.Fence, call.Record = record.Fence, record
			b := board.New(chain)
			if b.AddCall(drafter.Public(), time.Now(), must(call.Letter(drafter))); len(b.Calls) != 1 {
				t.Fatal(b.Problems)
			}
			for _, trustee := range e.Config.Trustees[:3] {
				mine, key := *b.Calls[0].Record, tt.Key(trustee.Name)
				if order := ceremony.Enclosed(&mine); order != nil {
					order.Sign(key)
					_ = ceremony.Enclose(&mine, order, nil)
				}
				mine.Sign(key)
				reply := board.Reply{Proposal: p.Digest()}
				reply.SetReady(e, tt.Cosign(tt.Sign(e, head), time.Now(), e.Config.Cosigners()...))
				if size := len(reply.Marshal()); size > mailbox.ShortNote {
					t.Errorf("it takes %d bytes to say that a trustee is ready", size)
				}
				if reply.Note(&mine, trustee.Key); len(reply.Marshal()) > mailbox.Trustee.MaxBody() {
					t.Fatalf("a trustee's signatures take %d bytes", len(reply.Marshal()))
				}
				b.AddReply(trustee.Key, time.Now(), reply.Marshal())
			}
			b.Witnessed = time.Now()
			if s := b.Status(b.Calls[0].Call, time.Now()); s.Stage != board.Opening || len(s.Ready()) != 3 {
				t.Fatalf("the board shows %+v", s)
			}
			signed := must(trust.ParseRecord(trust.MarshalDraft(b.Signed(record))))
			if order := ceremony.Enclosed(signed); order != nil && ceremony.OrderSigners(signed, order...) != 3 {
				t.Error("the order lacks its signatures")
			}
			if len(signed.Marshal()) > len(largestRecord(&e.Record.Config, p).Marshal()) {
				t.Error("the record is larger than the largest")
			}
			must(trust.Parse(must(chain.Extend(signed)).Marshal()))
		})
	}
}

func TestUpkeepsLeaveRoomForRecoveriesAndWarnLongBefore(t *testing.T) {
	testenv.Slow(t)
	chain := found(t, 4, 0, 2<<20)
	var warned strings.Builder
	for {
		p, record := next(chain, trust.Upkeep)
		wasWarned := warned.Len() > 0
		if err := Try(chain, p, progress.New(&warned)); err != nil {
			if !wasWarned || !strings.Contains(err.Error(), "kept for recoveries") {
				t.Errorf("after the warnings %q: %v", &warned, err)
			}
			break
		}
		chain = tt.Extend(t, chain, record)
	}
	smaller, _ := next(chain, trust.Upkeep)
	smaller.Config.Witnesses.Members[0].URL = "https://near.example"
	if err := Try(chain, smaller, nil); err != nil {
		t.Errorf("the refusal's way on is refused too: %v", err)
	}
	for range spareRecoveries {
		p, record := next(chain, trust.Recovery)
		if err := Try(chain, p, nil); err != nil {
			t.Fatal(err)
		}
		chain = tt.Extend(t, chain, record)
	}
	must(trust.Parse(chain.Marshal()))
}

func TestAnOddRulingOrReasonIsReadByTrusteesOrRefused(t *testing.T) {
	chain, key := found(t, 4, 0, 0), tt.Key("member").Public()
	theft := func(more string) string { return fmt.Sprintf(`"stolen": [{"key": "%s", %s}]`, key, more) }
	parts := [][]string{
		{"", `"give_up": {}`, `"give_up": {"entries": []}`, `"give_up": {"entries": [{"first": 1, "end": 2}]}`},
		{"", `"stolen": []`, theft(`"from": 0, "except": [], "genuine": [], "disowned": []`), theft(`"since": "2020-01-01T00:00:00.50+00:00", "except": [3, 3]`)},
		{"", `"void": []`, `"void": [{"index": 0}]`},
		{"", `"keep": [], "revive": []`, `"irregular": "void", "keep": [7, 5, 7]`, `"void_irregular": {"first": 1, "end": 9, "except": []}`},
		{"", `"version": 1`},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var chosen []string
		for _, options := range parts {
			if part := options[random.IntN(len(options))]; part != "" {
				chosen = append(chosen, part)
			}
		}
		file := "{" + strings.Join(chosen, ", ") + "}"
		p, _ := next(chain, trust.Recovery)
		p.Ruling, p.Reason = must(ruling.ParseDraft([]byte(file))), []string{"", "März", "<\x00\u2028\ufffd>"}[random.IntN(3)]
		if err := p.CheckReadable(); err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		if err := Try(chain, p, nil); err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		p.Reason = "M\xe4rz"
		if err := p.CheckReadable(); err == nil || !strings.Contains(err.Error(), `"M\xe4rz" is not UTF-8`) {
			t.Fatalf("a reason in Latin-1: %v", err)
		}
	}
}
