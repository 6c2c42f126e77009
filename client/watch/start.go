package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A starter makes members from their positions. This is the only place where the registry's word is
// taken, and then only for what a position lacks.
type starter struct {
	client  *client.Client
	options *Options
	// unanswered is set once the replicas have failed, so that each holder does not wait for them again.
	unanswered bool
	// listings await settle.
	listings []listing
}

func (s *starter) newFeed() *feed.Feed {
	return feed.New(feed.Config{Client: s.client, Mirrors: s.options.Mirrors, TLS: s.options.TLS, Trouble: s.options.Trouble})
}

func (s *starter) start(ctx context.Context, target Target) (*member, error) {
	p, o := target.From, overflowOf(s.client)
	id, err := s.findHolder(ctx, target.Holder, p.Holder)
	if err != nil {
		return nil, err
	}
	m := &member{filter: &filter.Filter{Holder: id}, byIndex: p.Holder == ""}
	if last, ok := o.last(id, p.Next); ok && p == (Position{Epoch: p.Epoch, Next: p.Next}) && (p.Epoch == 0 || p.Epoch == last.Epoch) {
		p = last
	}
	if p.Next == 0 { // It starts now, and the keys are those of another entry.
		p.Keys, p.Told = "", ""
	}
	_, _ = fmt.Sscanf(p.Told, toldForm, &m.told.epoch, &m.told.end) // one of another form means that none was told
	numbers, missing, numbersErr := p.numbers(o)
	sold, soldErr := p.sold(o)
	contacts, keysErr := p.contacts(o)
	records, recordsErr := p.records(o)
	if err := errors.Join(numbersErr, soldErr, cmp.Or(keysErr, recordsErr)); err != nil {
		return nil, err
	}
	m.epoch, m.next, m.filter.Numbers, m.filter.Sold = p.Epoch, p.Next, numbers, sold
	if chain := s.client.Chain(); p.Epoch == 0 && p.Next > 0 {
		m.asked = p.start(chain)
		m.epoch, m.next = chain.Current().Number, min(m.asked, max(s.size(), 1))
	}
	listsNumbers := contacts != nil
	if contacts == nil && m.next == 1 { // only the founding record is earlier
		m.filter.Contacts = filter.Unborn()
		m.filter.Open(s.client.Chain().Effects()[:1])
		contacts, records, listsNumbers = &m.filter.Contacts, new(filter.Records), true
	}
	if !listsNumbers || missing != "" || s.options.Relist || len(s.options.Drop) > 0 {
		if err := s.listNumbers(ctx, m, !listsNumbers, missing); err != nil {
			return nil, err
		}
	}
	m.filter.Writes.From = m.next
	if m.filter.Records = *cmp.Or(records, &filter.Records{Unlisted: true}); m.filter.Records.Unlisted || s.options.Relist {
		s.listRecords(ctx, m.filter)
	}
	if contacts != nil && !s.options.Relist {
		if m.filter.Contacts = *contacts; contacts.Demand.Need == 0 {
			s.listDemand(ctx, m)
		}
		return m, nil
	}
	return m, s.listContacts(ctx, m, p, contacts)
}

// size is that of the newest checkpoint that the client has seen.
func (s *starter) size() uint64 {
	if head := s.client.Head(); head != nil {
		return head.Tree.Size
	}
	return 0
}

// findHolder returns whom to watch. A handle can be moved, so a resumed watch stays with
// the holder of its position, even one whose enrolment a recovery has undone.
func (s *starter) findHolder(ctx context.Context, name, was string) (entry.HolderID, error) {
	if was == "" {
		holder, err := s.client.Holder(ctx, name)
		if err != nil {
			return entry.HolderID{}, err
		}
		return holder.ID, nil
	}
	id, err := entry.ParseHash(was)
	if err != nil {
		return id, fmt.Errorf("the position's holder %.80q is not a holder's id: give the position as the last watch printed it", was)
	}
	asked, err := state.ParseTyped("holder:" + state.HolderName(name))
	if err != nil {
		return id, err
	}
	other := fmt.Errorf("the position is that of holder %s, and %q names another: if the handle was yours, it has been moved, "+
		"so watch that id from the same position to see how", id, name)
	if asked.Handle == "" && asked.Holder != id {
		return id, other
	}
	if s.unanswered {
		return id, nil
	}
	switch answer, err := s.client.LookupAll(ctx, asked); {
	case ctx.Err() != nil:
		return id, ctx.Err()
	case err != nil: // The replicas may be down, or an intruder's, just when a watch matters.
		s.unanswered = true
		s.options.Trouble(fmt.Errorf("the replicas gave no answer, so the watch goes on by its position and the mirrors alone: %w", err))
	case answer.Holder != nil && answer.Holder.ID != id:
		return id, other
	case answer.Holder == nil && asked.Handle != "":
		s.options.Trouble(fmt.Errorf("%q names no one holder any more, so the watch stays with holder %s", name, id))
	}
	return id, nil
}

// listNumbers takes the registry's list of the holder's numbers. A member that starts now starts where that was true.
func (s *starter) listNumbers(ctx context.Context, m *member, unlisted bool, missing string) error {
	f := m.filter
	answer, err := s.client.LookupAll(ctx, state.Query{Kind: state.QueryHoldings, Holder: f.Holder, Limit: state.MaxLimit})
	if err != nil {
		return err
	}
	if m.next == 0 {
		m.epoch, m.next = answer.Head.Number.Epoch, answer.Head.Tree.Size
		if answer.Span != nil { // only the log shows what was bought after its page was read
			m.next = answer.Span.First.Size
		}
	}
	var held, older []number.Range
	for _, h := range answer.Holdings {
		// The filter follows a later purchase for itself, and the seller's changes before that are not the member's concern.
		if held = append(held, h.Range); h.Index < m.next || len(h.Evidence) > 0 {
			older = append(older, h.Range)
		}
	}
	listed := filter.Numbers(number.Union(held...))
	if missing != "" && !s.options.Relist && digestOf(formatNumbers(listed)) != missing {
		err := fmt.Errorf("a theft may have been missed: the registry does not list just the numbers that the position had, and their list is not in %s: "+
			"copy the file %s there from the last watch's memory, or check the holdings yourself and run once with --relist", overflowOf(s.client).dir, missing)
		if s.options.Once {
			return err
		}
		s.options.Trouble(err)
	}
	if unlisted || missing != "" || s.options.Relist {
		for _, r := range number.Union(older...) {
			f.Numbers.Add(r)
			f.Sold.Remove(r)
		}
	}
	for _, unwanted := range s.options.Drop {
		for _, r := range listed.Lacks(unwanted) {
			f.Numbers.Remove(r)
			f.Sold.Remove(r)
		}
	}
	return nil
}

// listDemand completes the contacts of an earlier release's position. If no replica answers, the next run tries again.
func (s *starter) listDemand(ctx context.Context, m *member) {
	var answer *client.Answer
	if !s.unanswered {
		var err error
		answer, err = s.client.LookupAll(ctx, state.Query{Kind: state.QueryHolder, Holder: m.filter.Holder})
		s.unanswered = err != nil
	}
	if s.unanswered {
		s.options.Trouble(errors.New("the position is an earlier release's, and lacks the holder's routing-threshold: until the watch is restarted while a replica answers, it flags no route for want of a second key"))
	} else if answer.Holder != nil {
		s.listings = append(s.listings, listing{member: m, holder: *answer.Holder, known: &m.filter.Contacts})
	}
}

// listRecords learns the assignments' statuses, and shows the routing. If no replica answers, more changes are put to the holder, and the next run tries again.
func (s *starter) listRecords(ctx context.Context, f *filter.Filter) {
	if s.unanswered || f.Holder == entry.Pool {
		return
	}
	held, err := s.client.Held(ctx, f.Holder)
	var records []state.Record
	if err == nil {
		records, err = s.client.Records(ctx, held...)
	}
	var sets []routes.Set
	if err == nil && s.options.InForce != nil {
		sets, err = setsOf(ctx, s.client, held)
	}
	if err != nil {
		s.options.Trouble(fmt.Errorf("the records of holder %s cannot be listed, so until the next run its routes are not shown, and more changes to its assignments may be marked: %w", f.Holder.Short(), err))
		return
	}
	f.Records.Given, f.Records.Bought, f.Records.Unlisted = nil, nil, false
	for _, r := range records {
		if r.Name.Kind == entry.KindAssignment {
			f.Records.List(r.Name, r.Fields)
		}
	}
	if s.options.InForce == nil {
		return
	}
	lines := routes.Data{Sets: sets}.Lines()
	for _, d := range inforce.Among(records, f.Holder, func(r number.Range) bool { return len(filter.Numbers(held).Lacks(r)) == 0 }) {
		lines = append(lines, d.Lines()...)
	}
	slices.Sort(lines)
	s.options.InForce(f.Holder, lines)
}

// listContacts takes the registry's present list, for settle to check.
func (s *starter) listContacts(ctx context.Context, m *member, p Position, known *filter.Contacts) error {
	answer, err := s.client.LookupAll(ctx, state.Query{Kind: state.QueryHolder, Holder: m.filter.Holder})
	if err != nil {
		return err
	}
	s.listings = append(s.listings, listing{m, *cmp.Or(answer.Holder, &state.Holder{ID: m.filter.Holder, LastResort: true}), p, known})
	return nil
}
