package reading

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/state"
)

type LookupRequest struct {
	Query string `json:"query"`
	Save  bool   `json:"save,omitempty"`
}

type Lookup struct {
	Kind     string             `json:"kind"`
	Title    string             `json:"title"`
	Summary  string             `json:"summary"`
	Holder   *Holder            `json:"holder,omitempty"`
	Holdings []Holding          `json:"holdings,omitempty"`
	Records  []RegisteredRecord `json:"records,omitempty"`
	Routing  []Routing          `json:"routing,omitempty"`
	Sets     []AsSet            `json:"sets,omitempty"`
	Links    []Link             `json:"links,omitempty"`
	Next     string             `json:"next,omitempty"`
	History  string             `json:"history,omitempty"`
	Proof    Proof              `json:"proof"`
	Warnings []Warning          `json:"warnings"`
	Receipt  *bridge.Attachment `json:"receipt,omitempty"`
}

type Link struct {
	Label string `json:"label"`
	Query string `json:"query"`
}

func (r *Reader) lookup(ctx context.Context, request LookupRequest) (Lookup, error) {
	q, err := state.ParseTyped(strings.TrimSpace(request.Query))
	if err != nil {
		return Lookup{}, bridge.BadInput(err)
	}
	others, err := answers.OtherReadings(ctx, r.client, request.Query, q.Handle, q.Range)
	if err != nil {
		return Lookup{}, blameInput(err)
	}
	ask := r.client.Lookup
	if q.Kind == state.QueryHolder || q.Kind == state.QuerySet { // A part of the contacts, or of a set's lists, would mislead.
		ask = r.client.LookupAll
	}
	first, err := ask(ctx, q)
	if err != nil {
		return Lookup{}, err
	}
	a, err := answers.Complete(ctx, r.client, first)
	if err != nil {
		return Lookup{}, err
	}
	l := r.showAnswer(q, a)
	for _, other := range others {
		l.Warnings = append(l.Warnings, Warning{Kind: "reading", Title: "That can mean something else too", Text: answers.AlsoMeans(request.Query, q.Range, other)})
		if spelling := other.Spelling(); spelling != "" {
			l.Links = append(l.Links, Link{fmt.Sprintf("Look up %.23s", spelling), spelling})
		}
	}
	switch {
	case answers.LacksHolder(a.Answer.Answer):
		l.Summary = fmt.Sprintf("%q is not an address, a range or an AS number. %s", request.Query, l.Summary)
	case len(a.Ambiguous) > 0:
		l.Summary = "Several holders share that handle, as a recovery can leave them."
	case q.Kind == state.QueryNumbers:
		l.showNumbers(a)
	case q.Kind == state.QueryInside:
		err = r.showInside(ctx, &l, a)
	case q.Kind == state.QueryHolder || q.Kind == state.QueryHoldings:
		err = r.showHolder(ctx, &l, a)
	}
	if saved := a.Receipt(); request.Save && saved != nil {
		l.Receipt = &bridge.Attachment{Name: fmt.Sprintf("answer-%d-%d.json", a.Head.Number.Epoch, a.Head.Number.Size), Data: saved.Marshal()}
	}
	return l, err
}

// showAnswer shows what any kind of answer may have.
func (r *Reader) showAnswer(asked state.Query, a *answers.Full) Lookup {
	l := Lookup{Kind: "other", Title: asked.String(), Summary: answers.Absence(a.Answer.Answer), Holdings: holdingsOf(a.Answer), Routing: routingOf(a.Routing)}
	l.Proof, l.Warnings = proofOf(r.client, a.Head)
	l.Proof.Proven = slices.Insert(l.Proof.Proven, 0, "This is what the registry held at that checkpoint, and nothing that matches is left out.")
	l.Proof.NotProven = append(l.Proof.NotProven, "That every change behind it was authorized. Only its holder, or an audit, can tell.")
	l.Warnings = append(l.Warnings, holdWarnings(a.Holds)...)
	if a.Alarm != nil {
		l.Warnings = append(l.Warnings, followerAlarm(api.AlarmWarning(a.Alarm.Index)))
	}
	for _, gap := range a.Gaps {
		l.Warnings = append(l.Warnings, Warning{Kind: "hold", Title: "The server left a warning unexplained", Text: sentence(gap.Error())})
	}
	if a.Span != nil {
		l.Warnings = append(l.Warnings, Warning{Kind: "span", Title: "This answer was read in several parts", Text: answers.Spanned(a.Span)})
	}
	if a.Holder != nil {
		l.Holder = holderOf(a.Holder, a.Query.Kind == state.QueryHolder)
	}
	for _, id := range a.Ambiguous {
		l.Links = append(l.Links, Link{"Holder " + id.Short(), partyWith(id, "").Query})
	}
	l.Sets = setsOf(a.Answer.Answer)
	if l.Summary == "" {
		l.Summary = summaryOfOthers(a.Answer.Answer)
	}
	l.goOn(a.Answer)
	return l
}

func (l *Lookup) goOn(a *client.Answer) {
	if a.Next != nil {
		l.Next = a.Next.String()
	}
}

func summaryOfOthers(a *state.Answer) string {
	switch {
	case a.Meta != nil:
		return fmt.Sprintf("The rules are at version %d, and an order needs %d of the %d trustees.", a.Meta.RulesVersion, a.Meta.Trustees.Threshold, len(a.Meta.Trustees.Keys))
	case a.Query.Kind == state.QueryRemoved:
		return fmt.Sprintf("The keys that were this holder's contacts, and are not now: %v.", a.Removed)
	case a.Set != nil:
		if _, err := a.Set.Members(); err != nil {
			return sentence("this set is not in force: " + err.Error())
		}
		return "An AS set, with all its members."
	}
	return "The AS sets of these numbers."
}

func (l *Lookup) showNumbers(a *answers.Full) {
	numbers := a.Query.Range
	l.Kind, l.Title, l.History, l.Records = "numbers", numbers.String(), numbers.String(), recordsOf(a.Records)
	switch {
	case a.Holder != nil && a.Holder.ID == entry.Pool:
		l.Summary = fmt.Sprintf("%s is in the registry's pool, and no member holds it.", numbers)
	case a.Holder != nil && a.Extent == numbers:
		l.Summary = fmt.Sprintf("%s holds %s.", nameAndHandle(l.Holder.Party), numbers)
	case a.Holder != nil:
		l.Summary = fmt.Sprintf("%s holds %s, which includes %s.", nameAndHandle(l.Holder.Party), a.Extent, numbers)
	case len(l.Holdings) > 0 || a.Next != nil:
		l.Summary = fmt.Sprintf("No one holder has all of %s. These holdings overlap it.", numbers)
	}
	if a.Holder != nil && a.Extent.First != a.Extent.Last {
		l.Links = append(l.Links, Link{fmt.Sprintf("Records and routes inside %s", a.Extent), state.Query{Kind: state.QueryInside, Range: a.Extent}.String()})
	}
}

func nameAndHandle(p Party) string {
	if p.Name == p.Handle || p.Handle == "" {
		return p.Name
	}
	return fmt.Sprintf("%s (%s)", p.Name, p.Handle)
}

// showInside adds the records that have exactly those numbers, and the routes. Those count only if one holder has all the numbers.
func (r *Reader) showInside(ctx context.Context, l *Lookup, a *answers.Full) error {
	numbers := a.Query.Range
	covering, err := r.client.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: numbers})
	if err != nil {
		return err
	}
	whole, err := answers.Complete(ctx, r.client, covering)
	if err != nil {
		return err
	}
	l.alsoRestsOn(a.Answer, whole.Answer)
	records := a.Records
	var routing []routes.Data
	if a.Query.After == "" {
		exact := slices.DeleteFunc(slices.Clone(whole.Records), func(p state.Record) bool { return p.Name.Range != numbers })
		records = append(exact, slices.DeleteFunc(slices.Clone(records), func(p state.Record) bool { return p.Name.Range == numbers })...)
		routing = slices.DeleteFunc(whole.Routing, func(d routes.Data) bool { return d.Numbers != numbers })
	}
	l.Summary = fmt.Sprintf("The records and routes of %s, and of its parts.", numbers)
	if whole.Holder == nil {
		l.Summary = fmt.Sprintf("The records inside %s. No one holder has it all, so look up a holding to see its routes.", numbers)
	} else {
		inner, err := draft.InForce(ctx, r.client, a.Answer.Answer, whole.Holder.ID)
		if err != nil {
			return err
		}
		l.Holder, routing = holderOf(whole.Holder, false), append(routing, inner...)
	}
	l.Kind, l.Title, l.History, l.Records, l.Routing = "inside", "Inside "+numbers.String(), numbers.String(), recordsOf(records), routingOf(routing)
	if len(l.Records)+len(l.Routing) == 0 && a.Next == nil && a.Query.After == "" {
		l.Summary = fmt.Sprintf("No record lies inside %s.", numbers)
	}
	return nil
}

func (r *Reader) showHolder(ctx context.Context, l *Lookup, a *answers.Full) error {
	party := l.Holder.Party
	l.Kind, l.Title, l.History, l.Summary = "holdings", party.Name, party.Query, fmt.Sprintf("The numbers that %s holds.", nameAndHandle(party))
	if a.Query.Kind == state.QueryHolder {
		held, err := r.client.Lookup(ctx, state.Query{Kind: state.QueryHoldings, Holder: a.Holder.ID})
		if err != nil {
			return err
		}
		l.alsoRestsOn(a.Answer, held)
		l.goOn(held)
		l.Kind, l.Holdings, l.Summary = "holder", holdingsOf(held), fmt.Sprintf("%s, with its contacts and the numbers that it holds.", nameAndHandle(party))
	}
	if len(l.Holdings) == 0 && l.Next == "" && a.Query.After == "" {
		l.Summary = fmt.Sprintf("%s holds no numbers.", nameAndHandle(party))
	}
	return nil
}

// alsoRestsOn says so if a second answer that is shown is of another state. That is usual on a busy registry, and no cause for a warning.
func (l *Lookup) alsoRestsOn(first, second *client.Answer) {
	if first.Head.StateRoot != second.Head.StateRoot {
		l.Proof.NotProven = append(l.Proof.NotProven, fmt.Sprintf("That all of it was so at one moment: a part is proven at the later checkpoint %s.", second.Head.Number))
	}
}
