package replica

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// saveUnchecked saves an erasure as release 0.4.0 did, without a look at the entry that it names.
func (g *registry) saveUnchecked(s server.Submission) savedChange {
	g.t.Helper()
	prepared := prepare(s)
	prepared.target.marks = []rules.Mark{rules.Erasure(s.Change.Op.(*entry.Erase), false)}
	c := logged{Change: s.Change, id: s.Change.ID()}
	var d decision
	g.eventually("an erasure is saved", func() bool {
		l := g.at(g.leading()).leader.Load()
		if l == nil {
			return false
		}
		l.mu.Lock()
		at, err := l.admit(c, prepared, &allowance{limit: unlimitedReads})
		l.mu.Unlock()
		if err == nil {
			d = l.await(g.t.Context(), c, at)
		}
		return d.Outcome == api.Saved
	})
	return savedChange{s, int64(d.Index)}
}

// refusal sends s until the leader decides, and returns why it is refused, or "".
func (g *registry) refusal(s server.Submission) string {
	g.t.Helper()
	var result server.Result
	g.eventually("a change is decided", func() bool {
		result = g.submit(0, s)
		return result.Outcome != api.Unknown && !result.Retry
	})
	return result.Reason
}

// holding enrols a holder that refuses the trustees as its last resort, and gives it numbers.
func (g *registry) holding(handle string, details entry.Document, r number.Range) savedChange {
	g.t.Helper()
	enrolment := g.save(0, g.enrol(handle, details))
	g.save(0, g.sign(&entry.AddNumbers{Range: r}))
	g.save(0, g.sign(&entry.Transfer{From: entry.Pool, To: enrolment.Change.ID(), Range: r}, testKey(handle)))
	return enrolment
}

func TestErasureThatWouldEraseNothingIsRefused(t *testing.T) {
	g := newRegistry(t, 1)
	r, err := number.Parse("AS7")
	check(t, err)
	details, contract := entry.NewDocument([]byte("a home address")), entry.NewDocument([]byte("a contract"))
	enrolment := g.holding("ACME", details, r)
	acme, other := enrolment.Change.ID(), g.save(0, g.enrol("OTHER", entry.NewDocument(nil))).Change.ID()
	adding := g.sign(&entry.AddEvidence{Holder: acme, Range: r, Document: contract.Hash()}, testKey("ACME"))
	adding.Documents = [][]byte{contract}
	personal := entry.Erase{Holder: acme, Index: uint64(enrolment.index), Document: details.Hash()}
	evidence := entry.Erase{Holder: acme, Index: uint64(g.save(0, adding).index), Document: contract.Hash()}
	for name, c := range map[string]struct {
		change server.Submission
		reason string
	}{
		"a future entry":     {g.sign(&entry.Erase{Holder: acme, Index: evidence.Index + 100, Document: details.Hash()}, testKey("ACME")), "brought no document"},
		"another entry":      {g.sign(&entry.Erase{Holder: acme, Index: evidence.Index, Document: details.Hash()}, testKey("ACME")), "brought no document"},
		"another holder":     {g.sign(&entry.Erase{Holder: other, Index: personal.Index, Document: details.Hash()}, testKey("OTHER")), "not a party"},
		"the pool's order":   {g.sign(&entry.Erase{Holder: entry.Pool, Index: evidence.Index, Document: contract.Hash()}, trusteeKey), "not a party"},
		"evidence":           {g.sign(&evidence, testKey("ACME")), "only an order"},
		"no last resort":     {g.sign(&evidence, testKey("ACME"), trusteeKey), "only an order"},
		"without its signer": {g.sign(&personal, testKey("OTHER")), "manage"},
	} {
		if why := g.refusal(c.change); !strings.Contains(why, c.reason) {
			t.Errorf("%s: the answer is %q", name, why)
		}
	}
	g.save(0, g.sign(&personal, testKey("ACME")))
	g.eventually("the document is erased", func() bool { return g.at(0).archive.Documents.Erased(erasure.Named(&personal)) })
}

func TestTrusteesSignaturesPassAPauseOnlyAsAnOrder(t *testing.T) {
	g := newRegistry(t, 1)
	r, err := number.Parse("AS7")
	check(t, err)
	acme, other := g.holding("ACME", entry.NewDocument(nil), r).Change.ID(), g.save(0, g.enrol("OTHER", entry.NewDocument(nil))).Change.ID()
	g.pause(0, true)
	sale := g.sign(&entry.Transfer{From: acme, To: other, Range: r}, testKey("ACME"), testKey("OTHER"), trusteeKey)
	if why := g.refusal(sale); !strings.Contains(why, "an alarm") {
		t.Errorf("a sale between holders that refused last resort: %q", why)
	}
	g.save(0, g.sign(&entry.Transfer{From: acme, To: entry.Pool, Range: r}, testKey("ACME"), trusteeKey))
}
