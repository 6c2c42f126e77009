package holderfeed

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/tools/blog/atom"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/node/follower/chronicle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// longestAbsence is how long a reader may stay away, and still be told if changes have passed it by.
	longestAbsence = 7 * 24 * time.Hour
	// longestSilence is the age of the newest checkpoint at which a feed says that it may be out of date.
	longestSilence = time.Hour
	// mostBytes ends a page early.
	mostBytes = 512 << 10
)

// A page works out one document of a feed.
type page struct {
	view     *server.Served
	holder   *state.Holder
	notes    *chronicle.Reader
	isNewest bool
	// trails says that the view has changes which still wait for their notes.
	trails       bool
	now, alarmed time.Time
}

// An event is one entry of a feed. A reader shows each key once.
type event struct {
	key string
	// place is the entry of the log at which it came to pass.
	place   uint64
	at      time.Time
	title   string
	lines   []string
	values  []chronicle.Value
	isKnown bool // whether values has what was there before
}

func (p *page) feed(found found) (*atom.Feed, error) {
	f := &atom.Feed{
		Title: printable.Text(fmt.Sprintf("%s in %s", p.holder.Handle, p.view.Chain.Name())), ID: p.id(""),
		Author: &atom.Person{Name: p.view.Chain.Name()},
		// Unlike a handle, an id cannot be changed by whoever steals a key.
		Link: []atom.Link{{Rel: "self", Href: p.holder.ID.String() + extension}},
	}
	events, leftOut, err := p.changes(found)
	if err != nil {
		return nil, err
	}
	next := found.unsearched
	if len(leftOut) > 0 {
		next = leftOut[0].Index + 1
	}
	if next > 0 {
		f.Link = append(f.Link, atom.Link{Rel: "next", Href: fmt.Sprintf("%s?before=%d", f.Link[0].Href, next)})
	}
	if p.isNewest {
		events = slices.Concat(p.recoveries(), events, p.standstill())
	}
	putInOrder(events)
	if p.isNewest && len(leftOut) > 0 && !p.isOld(leftOut[0].Index) {
		events = append(events, p.overflow(events[len(events)-1].at))
	}
	for _, e := range slices.Backward(events) {
		f.Entry = append(f.Entry, p.entry(e))
	}
	f.Updated = dateOf(p.loggedBy(0))
	if len(f.Entry) > 0 {
		f.Updated = f.Entry[0].Updated
	}
	return f, nil
}

// changes returns those that fit on the page, the oldest first, and the entries that do not, the newest first.
func (p *page) changes(found found) (events []event, leftOut []history.Logged, _ error) {
	size, tree := 0, checkpoint.Tree{Size: p.view.Number.Size, Root: p.view.Tree.Hash}
	for i, logged := range found.entries {
		if size > mostBytes || found.overflows && i == len(found.entries)-1 {
			leftOut = found.entries[i:]
			break
		}
		item, err := logged.Check(p.view.Chain, p.view.Epoch, tree, history.Subject{Holder: p.holder.ID})
		if err != nil {
			return nil, nil, err
		}
		e := p.change(item)
		events, size = append(events, e), size+len(e.html())
	}
	slices.Reverse(events)
	return events, leftOut, nil
}

// putInOrder sorts events, and dates each after the one before. Checkpoints are dated in whole seconds, and by other clocks than an alarm.
func putInOrder(events []event) {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.place, b.place) })
	for i := 1; i < len(events); i++ {
		events[i].at = later(events[i].at, events[i-1].at.Add(time.Millisecond))
	}
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

func dateOf(at time.Time) atom.TimeStr {
	return atom.TimeStr(at.UTC().Format("2006-01-02T15:04:05.999-07:00"))
}

// id is a name by RFC 6920, which is the same at every follower.
func (p *page) id(key string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "cadastre feed\n%s\n%s\n%s", p.view.Chain.ID(), p.holder.ID, key))
	return "ni:///sha-256;" + base64.RawURLEncoding.EncodeToString(sum[:])
}

func (p *page) entry(e event) *atom.Entry {
	at := dateOf(e.at) // The package writes <published> even if it is empty, which is no valid Atom.
	return &atom.Entry{
		ID: p.id(e.key), Published: at, Updated: at, Title: printable.Text(chronicle.Shorten(e.title, longestTitle)),
		Content: &atom.Text{Type: "html", Body: e.html()},
	}
}

func (p *page) timeOr(at time.Time, known bool) time.Time {
	if known {
		return at
	}
	return p.view.Cosigned
}

// loggedBy returns a time by which an entry had been logged.
func (p *page) loggedBy(index uint64) time.Time {
	var since uint64 // What was noted before this recovery may be of another entry at that index.
	for _, record := range p.view.Chain.Records(0) {
		if record.Kind == trust.Recovery && record.Head.Size <= index {
			since = record.Epoch
		}
	}
	return p.timeOr(p.notes.LoggedBy(since, index))
}

// isOld reports whether every reader has had its chance to see the entries up to an index.
func (p *page) isOld(index uint64) bool { return p.now.Sub(p.loggedBy(index)) >= longestAbsence }

func (p *page) change(item history.Item) event {
	note, isNoted := p.notes.Note(item.Index, item.ID)
	title, full := p.says(item, note.Handles)
	e := event{key: fmt.Sprint(item.Index, item.ID), place: item.Index, title: title, isKnown: isNoted}
	e.values = slices.DeleteFunc(slices.Clone(note.Values), func(v chronicle.Value) bool { return v.Only != "" && v.Only != p.holder.ID.Short() })
	if e.at = time.Unix(note.Seen, 0); !isNoted {
		e.at = p.loggedBy(item.Index)
	}
	if item.Change != nil && !isNoted {
		e.values = written(item.Change.Op)
	}
	e.lines = []string{fmt.Sprintf("Entry %d: %s", item.Index, chronicle.Shorten(full, longestLine))}
	if v := item.Verdict; v != nil {
		// It is news, even to a reader who has seen the change.
		recovery := history.LatestRecovery(p.view.Chain, p.view.Epoch)
		e.key, e.place, e.at = e.key+" set aside", recovery.Head.Size, p.timeOr(p.notes.OpenedBy(recovery.Epoch))
		mark := "UNDONE: "
		if v.Partly() {
			mark = "UNDONE IN PART: "
		}
		e.title, e.lines = mark+e.title, append(e.lines, history.SetAsideReason(v))
	}
	if note.Order {
		e.lines = append(e.lines, "This is an order of the trustees.")
	}
	for _, key := range item.Signers {
		e.lines = append(e.lines, strings.TrimSpace(fmt.Sprintf("Signed by %s %s", key, p.whose(item, key))))
	}
	if note.Omitted > 0 {
		e.lines = append(e.lines, fmt.Sprintf("It changed %d more values than are shown.", note.Omitted))
	}
	if !isNoted && item.Change != nil {
		e.lines = append(e.lines, "This follower did not see the change arrive, so it knows neither the earlier values nor how much older it is.")
	}
	return e
}

// written returns the fields that an operation writes.
func written(op entry.Op) (values []chronicle.Value) {
	var fields entry.Fields
	switch op := op.(type) {
	case *entry.RecordOp:
		fields = op.Fields
	case *entry.SetFields:
		fields = op.Fields
	case *entry.Enrol:
		fields = op.Fields
	}
	for name, value := range fields.All() {
		values = append(values, chronicle.Value{What: name, After: value})
	}
	return values
}
