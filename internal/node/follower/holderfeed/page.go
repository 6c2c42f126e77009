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
	now      time.Time
}

// An event is one entry of a feed. A reader shows each key once.
type event struct {
	key     string
	at      time.Time
	title   string
	lines   []string
	values  []chronicle.Value
	isKnown bool // whether values has what was there before
}

func (p *page) feed(found *history.Page) (*atom.Feed, error) {
	f := &atom.Feed{
		Title: printable.Text(fmt.Sprintf("%s in %s", p.holder.Handle, p.view.Chain.Name())), ID: p.id(""),
		Author: &atom.Person{Name: p.view.Chain.Name()},
		// Unlike a handle, an id cannot be changed by whoever steals a key.
		Link: []atom.Link{{Rel: "self", Href: p.holder.ID.String() + extension}},
	}
	next, size, tree := found.Next, 0, checkpoint.Tree{Size: p.view.Number.Size, Root: p.view.Tree.Hash}
	for i, logged := range found.Entries {
		if size > mostBytes {
			next = found.Entries[i-1].Index
			break
		}
		item, err := logged.Check(p.view.Chain, p.view.Epoch, tree, history.Subject{Holder: p.holder.ID})
		if err != nil {
			return nil, err
		}
		e := p.entry(p.change(item))
		f.Entry, size = append(f.Entry, e), size+len(e.Content.Body)
	}
	if next > 0 {
		f.Link = append(f.Link, atom.Link{Rel: "next", Href: fmt.Sprintf("%s?before=%d", f.Link[0].Href, next)})
	}
	if p.isNewest {
		for _, e := range p.warnings(next) {
			f.Entry = slices.Insert(f.Entry, 0, p.entry(e))
		}
	}
	slices.SortStableFunc(f.Entry, func(a, b *atom.Entry) int { return cmp.Compare(b.Updated, a.Updated) })
	f.Updated = atom.Time(p.timeOr(p.notes.LoggedBy(0)).UTC())
	if len(f.Entry) > 0 {
		f.Updated = f.Entry[0].Updated
	}
	return f, nil
}

// id is a name by RFC 6920, which is the same at every follower.
func (p *page) id(key string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "cadastre feed\n%s\n%s\n%s", p.view.Chain.ID(), p.holder.ID, key))
	return "ni:///sha-256;" + base64.RawURLEncoding.EncodeToString(sum[:])
}

func (p *page) entry(e event) *atom.Entry {
	at := atom.Time(e.at.UTC()) // The package writes <published> even if it is empty, which is no valid Atom.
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

func (p *page) change(item history.Item) event {
	note, isNoted := p.notes.Note(item.Index, item.ID)
	title, full := p.says(item, note.Handles)
	e := event{key: fmt.Sprint(item.Index, item.ID), title: title, isKnown: isNoted}
	e.values = slices.DeleteFunc(slices.Clone(note.Values), func(v chronicle.Value) bool { return v.Only != "" && v.Only != p.holder.ID.Short() })
	if e.at = time.Unix(note.Seen, 0); !isNoted {
		e.at = p.timeOr(p.notes.LoggedBy(item.Index))
	}
	if item.Change != nil && !isNoted {
		e.values = written(item.Change.Op)
	}
	e.lines = []string{fmt.Sprintf("Entry %d: %s", item.Index, chronicle.Shorten(full, longestLine))}
	if v := item.Verdict; v != nil {
		// It is news, even to a reader who has seen the change.
		recovery := history.LatestRecovery(p.view.Chain, p.view.Epoch).Epoch
		e.key, e.at = e.key+" set aside", p.timeOr(p.notes.OpenedBy(recovery))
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

// warnings are the events that are not changes. Entries below the index next are not on the page.
func (p *page) warnings(next uint64) (events []event) {
	v, today := p.view, p.now.UTC().Truncate(24*time.Hour)
	watch := "cadastre watch " + p.holder.ID.String()
	add := func(key string, at time.Time, title string, lines ...string) {
		events = append(events, event{key: key, at: at, title: title, lines: lines})
	}
	for _, e := range v.Chain.Epochs() {
		if e.Record.Kind == trust.Recovery {
			add(e.Origin, p.timeOr(p.notes.OpenedBy(e.Number)), fmt.Sprintf("The registry was recovered, in epoch %d", e.Number),
				"The trustees have set forged changes aside, and those that relied on them. Recent ones are marked UNDONE here. For all of them, run: "+watch)
		}
	}
	if next > 0 && p.now.Sub(p.timeOr(p.notes.LoggedBy(next-1))) < longestAbsence {
		add("more "+today.Format(time.DateOnly), today, "More has changed this week than one page shows",
			"If you did not expect so many changes, they may be meant to hide one. Read the older pages, or run: "+watch)
	}
	switch {
	case v.Alarm != nil:
		add(fmt.Sprint("alarm ", v.Epoch, v.Alarm.Index), today, "ALARM: the registry's log holds a forgery",
			fmt.Sprintf("Entry %d: %s", v.Alarm.Index, v.Alarm.Reason), "This feed stops before that entry until a recovery. For what has been done since, run: "+watch)
	case p.now.Sub(v.Cosigned) <= longestSilence:
	case v.Fence != nil:
		add(fmt.Sprint("fence ", v.Epoch), v.Cosigned.Add(longestSilence), "The trustees have stopped all writes", "Their reason: "+v.Fence.Reason)
	default:
		add("silence "+today.Format(time.DateOnly), today, "This feed may be out of date",
			fmt.Sprintf("The follower has seen no checkpoint since %s. Ask another, or run: %s", v.Cosigned.UTC().Format(time.RFC3339), watch))
	}
	return events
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
		values = append(values, chronicle.Value{What: name, After: chronicle.Shorten(value, longestLine)})
	}
	return values
}
