package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A member is one holder's filter, at its place in the log. It passes an event only once that has been reported.
type member struct {
	filter *filter.Filter
	// next is the first entry not yet reported, in the history of the chain that ends at epoch.
	epoch, next uint64
	// asked is the index that it was to start at. If the replicas trail that, it starts where they are, and so may repeat events.
	asked uint64
	// overshot is where it was on a branch that was given up, until it has reported the recovery at next.
	overshot Position
	// told is the last of the events at next that has been reported, if a recovery is there.
	told place
	// byIndex says that the caller may keep no more of the position than its index.
	byIndex bool
	// earlierLosses are the transfers of its numbers from before its first watch.
	earlierLosses []Event
}

// A place orders the events of the recoveries at one entry. A recovery's own has 0 as its
// end, and that of a change which it set aside has the change's index plus one.
type place struct{ epoch, end uint64 }

func (p place) after(q place) bool { return p.epoch > q.epoch || p.epoch == q.epoch && p.end > q.end }

// position is whole, however long.
func (m *member) position() Position {
	f := m.filter
	p := Position{Epoch: m.epoch, Next: m.next, Holder: f.Holder.String(), Held: formatNumbers(f.Numbers), Keys: formatKeys(&f.Contacts) + formatRecords(&f.Records)}
	if len(f.Sold) > 0 {
		p.Sold = formatSales(f.Sold)
	}
	if m.told != (place{}) {
		p.Told = fmt.Sprintf(toldForm, m.told.epoch, m.told.end)
	}
	if m.overshot.Next > 0 {
		p.Epoch, p.Next = m.overshot.Epoch, m.overshot.Next
	}
	return p
}

// adopt moves the member onto the history of a chain. This is the one step back: it may
// have followed entries that a later recovery gave up.
func (m *member) adopt(chain *trust.Chain) {
	for _, record := range chain.Records(m.epoch) {
		lost := func(index uint64) bool {
			return slices.ContainsFunc(record.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End })
		}
		overshot := record.GivesUp() && m.next > record.Head.Size
		if overshot || slices.ContainsFunc(record.Lost, func(h trust.Hole) bool { return h.First < m.next }) {
			m.filter.Lose(record.Head.Size, lost)
		}
		if overshot && m.overshot.Next == 0 {
			m.overshot = Position{Epoch: m.epoch, Next: m.next}
		}
		if record.GivesUp() {
			m.asked = min(m.asked, record.Head.Size)
		}
		if overshot {
			m.next = record.Head.Size
		}
		m.epoch, m.filter.Writes = record.Epoch, filter.Writes{From: m.next}
	}
}

// take reports an entry if it concerns the member. recall tries to make its Writes reach back to an entry.
func (m *member) take(epochs []rules.Epoch, e *filter.Entry, recall func(*member, uint64), report func(Event) error) error {
	if e.Index < m.next {
		return nil
	}
	mark := m.filter.Look(epochs, e)
	if mark == nil {
		return nil
	}
	if mark.Unsure {
		recall(m, mark.Change.Stamp.Seen)
		mark = m.filter.Look(epochs, e)
	}
	if mark.Shown() {
		event := changeEvent(m.filter.Holder, e.Index, mark.Change, mark.Signers)
		event.Foreign, event.Reason = mark.Doubt != "", string(mark.Doubt)
		event.Confirm, event.Order, event.Relist = mark.Confirm, mark.Order, mark.Uncounted
		if err := report(event); err != nil {
			return err
		}
	}
	m.filter.Pass(mark)
	m.next = e.Index + 1
	return nil
}

// A recovery is one of a chain's, and the effects of the epochs up to its own.
type recovery struct {
	record *trust.Record
	epochs []rules.Epoch
}

// takeRecoveries reports those that open at an entry, and what each set aside. There is more than
// one only if a recovery was overtaken. The member passes that entry only with them all.
func (m *member) takeRecoveries(ctx context.Context, source *feed.Feed, index uint64, recoveries []recovery, report func(Event) error) error {
	after := m.filter.Clone()
	for _, r := range recoveries {
		events, err := r.events(ctx, source.RevisionsOf(r.record), after)
		if err != nil {
			return err
		}
		if first := r.record.Head.Size; m.overshot.Next > first && m.overshot.Epoch < r.record.Epoch {
			events[0].Says += fmt.Sprintf(" Any change that was printed earlier as entry %d to %d is LEFT OUT, and has no effect.", first, m.overshot.Next-1)
		}
		for _, e := range events {
			at := place{epoch: r.record.Epoch}
			if e.Revised {
				at.end = e.Index + 1
			}
			if !at.after(m.told) {
				continue
			}
			if err := report(e); err != nil {
				return err
			}
			m.told = at
		}
	}
	m.filter, m.next, m.told, m.overshot = after, index+1, place{}, Position{}
	return nil
}

// events moves a filter past the recovery. It returns the recovery's own event, and then those of the changes that it set aside.
func (r recovery) events(ctx context.Context, revisions *feed.Revisions, f *filter.Filter) ([]Event, error) {
	own, err := revisions.Naming(ctx, f.Holder)
	if err != nil {
		return nil, err
	}
	event := Event{Holder: f.Holder, Index: r.record.Head.Size, Recovery: true, Says: client.Notice{Record: r.record}.String()}
	// A list that was believed after that entry may have been the intruder's, who needs no logged change to alter one.
	event.Relist = r.record.GivesUp() || f.Contacts.Since > revisions.From()
	for _, item := range own {
		f.Undo(item.Change, item.Verdict)
		// The filter takes back what a change added, but does not know the roles or threshold that it replaced.
		event.Relist = event.Relist || filter.BearsOnContacts(item.Change.Op)
	}
	event.LostKeys = f.Open(r.epochs)
	others, more, err := revisions.Touching(ctx, f.Holder, f.Watched(), own)
	if err != nil {
		return nil, err
	}
	if err := revisions.Expect(ctx, own); err != nil {
		return nil, err
	}
	event.More = more
	events := []Event{event}
	for _, item := range slices.SortedFunc(slices.Values(slices.Concat(own, others)), byIndex) {
		e := changeEvent(f.Holder, item.Index, item.Change, item.Signers)
		e.Revised, e.Standing, e.Verdict = true, item.Standing, item.Verdict
		if e.Causes, err = revisions.Causes(ctx, item.Verdict, slices.Contains(item.Change.Parties(), f.Holder)); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

func byIndex(a, b history.Item) int { return cmp.Compare(a.Index, b.Index) }
