package replica

import (
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/number"
)

// A routedPrefix is 20.0.0.0/22, with a route for its lower half.
type routedPrefix struct {
	*registry
	seller, buyer entry.HolderID
}

func newRoutedPrefix(t *testing.T) *routedPrefix {
	p := &routedPrefix{registry: newRegistry(t, 1)}
	p.seller = p.holding("SELLER", entry.NewDocument(nil), p.numbers("20.0.0.0/22")).Change.ID()
	p.buyer = p.save(0, p.enrol("BUYER", entry.NewDocument(nil))).Change.ID()
	p.save(0, p.write(entry.CodeCreateRecord, "20.0.0.0/23", map[string]string{"route-as1": "max-length 24"}))
	return p
}

func (p *routedPrefix) numbers(text string) number.Range {
	r, err := number.Parse(text)
	check(p.t, err)
	return r
}

func (p *routedPrefix) write(action entry.Code, at string, fields map[string]string) server.Submission {
	name := entry.Name{Kind: entry.KindHolding, Range: p.numbers("20.0.0.0/23")}
	return p.sign(&entry.RecordOp{Action: action, Holder: p.seller, Name: name, Addresses: p.numbers(at), Fields: entry.NewFields(fields)}, testKey("SELLER"))
}

func (p *routedPrefix) sell(numbers string) server.Submission {
	return p.sign(&entry.Transfer{From: p.seller, To: p.buyer, Range: p.numbers(numbers)}, testKey("SELLER"), testKey("BUYER"))
}

func TestAHoldRefusesWhatWouldEndTheRouteOfItsNumbers(t *testing.T) {
	p := newRoutedPrefix(t)
	p.placeHold("20.0.0.0/24", time.Hour)
	for name, s := range map[string]server.Submission{
		"a sale":     p.sell("20.0.1.0/24"),
		"a deletion": p.write(entry.CodeDeleteRecord, "20.0.1.0/24", nil),
		"an edit":    p.write(entry.CodeEditRecord, "20.0.1.0/24", map[string]string{"route-as1": ""}),
	} {
		if reason := p.refusal(s); !api.SaysHeld(reason) {
			t.Errorf("%s in the other half is not held: %q", name, reason)
		}
	}
	p.save(0, p.write(entry.CodeEditRecord, "20.0.1.0/24", map[string]string{"remarks": "the route stays"}))
	p.save(0, p.sell("20.0.2.0/24"))
}

func TestARouteThatHasEndedWidensNoHold(t *testing.T) {
	p := newRoutedPrefix(t)
	p.save(0, p.sell("20.0.1.0/25"))
	p.placeHold("20.0.0.0/24", time.Hour)
	p.save(0, p.sell("20.0.1.128/25"))
}

func TestAHoldWaitsForAnAdmittedSaleThatEndsItsRoute(t *testing.T) {
	p := newRoutedPrefix(t)
	sale, l := p.sell("20.0.1.0/24"), p.at(0).leader.Load()
	defer p.holdVotes(0)()
	l.mu.Lock()
	_, err := l.admit(l.finder.submitted(sale.Change), prepare(sale), &allowance{limit: unlimitedReads})
	l.mu.Unlock()
	check(t, err)
	if !l.awaitsCovered(holds.List{Holds: []api.Hold{{Range: new(p.numbers("20.0.0.0/24")), Until: time.Now().Add(time.Hour)}}}) {
		t.Error("the hold can be confirmed before the sale is saved")
	}
}
