package main

import (
	"context"
	"encoding/xml"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
)

// An atomPage is one page of a holder's Atom feed. It speaks for the entries from Next on, and below Before.
type atomPage struct {
	Follower     string
	Holder       int
	Seen         int64
	Next, Before uint64
	Last         bool                // it was read after the last change
	Undone       map[uint64]bool     // by each listed entry
	Marks        map[uint64][]string // the values of the field "mark" that it shows
}

func (p *atomPage) String() string {
	return fmt.Sprintf("holder %d's feed at %s, %s, from %d and before %d", p.Holder, p.Follower, clock(p.Seen), p.Next, p.Before)
}

var markValue = regexp.MustCompile(`\bm\d+\b`)

// readAtom records at most so many pages of a feed, the newest first.
func (l *load) readAtom(n *node, holder, pages int, last bool) error {
	for before, query := uint64(math.MaxUint64), ""; pages > 0 && before > 0; pages-- {
		text, err := fetchPatiently(fmt.Sprintf("%s/feeds/holders/%s.atom%s", n.url(), l.Holders[holder], query))
		if err != nil {
			return err
		}
		var feed struct {
			Links []struct {
				Rel  string `xml:"rel,attr"`
				Href string `xml:"href,attr"`
			} `xml:"link"`
			Entries []struct {
				Title   string `xml:"title"`
				Content string `xml:"content"`
			} `xml:"entry"`
		}
		if err := xml.Unmarshal(text, &feed); err != nil {
			l.found("Feeds", "atom-malformed", "%s, holder %d: %v", n.name, holder, err)
			return nil
		}
		p := &atomPage{Follower: n.name, Holder: holder, Seen: now(), Before: before, Last: last, Undone: map[uint64]bool{}, Marks: map[uint64][]string{}}
		for _, link := range feed.Links {
			if _, next, ok := strings.Cut(link.Href, "?before="); ok && link.Rel == "next" {
				p.Next, _ = strconv.ParseUint(next, 10, 64)
			}
		}
		for _, e := range feed.Entries {
			var index uint64
			if _, err := fmt.Sscanf(e.Content, "<p>Entry %d:", &index); err == nil && !strings.HasPrefix(e.Title, "ALARM") {
				p.Undone[index] = strings.HasPrefix(e.Title, "UNDONE")
				p.Marks[index] = markValue.FindAllString(e.Content, -1)
			}
		}
		add(l.record, &l.Atoms, p)
		before, query = p.Next, fmt.Sprint("?before=", p.Next)
	}
	return nil
}

func (l *load) keepReadingAtoms(ctx context.Context, n *node) {
	for ; ctx.Err() == nil; waitAbout(.1, .5) {
		_ = l.readAtom(n, 1+rand.IntN(holders), 1+skewed(3), false) // A follower may be away.
	}
}

// lastAtoms reads every holder's feed at every follower of this release, back to its start or for 50 pages.
func (l *load) lastAtoms() {
	each(l.c.followers, func(n *node) {
		for h := 1; h <= holders && n.program == "cadastre"; h++ {
			if err := l.readAtom(n, h, 50, true); err != nil {
				l.found("Feeds", "no-atom", "%s, holder %d: %s", n.name, h, brief(err))
				return
			}
		}
	})
}

// markOf is the value that an entry gives the field "mark", or "".
func (c *checker) markOf(index uint64) string {
	change, _ := entry.ParseChange(c.entry(index))
	switch op := change.Op.(type) {
	case *entry.RecordOp:
		return op.Fields.Map()["mark"]
	case *entry.SetFields:
		return op.Fields.Map()["mark"]
	}
	return ""
}

// checkAtom demands that a page lists just its holder's changes, and a forgery only as undone.
// The last pages must reach the last checkpoint, and mark all that was set aside.
func (c *checker) checkAtom(p *atomPage) {
	all, end := c.ofHolder[p.Holder], uint64(0)
	if p.Last { // Otherwise the follower may be behind, even between two pages.
		end = p.Before
	}
	for index, undone := range p.Undone {
		end = max(end, index+1)
		aside := c.forgeries[index] || c.models[c.At.Epoch].skipped[index] != nil
		switch _, named := slices.BinarySearch(all, index); {
		case !named:
			c.violate("Feeds", "atom-invents", "%s: entry %d", p, index)
		case c.forgeries[index] && !undone:
			c.violate("Feeds F1", "atom-lists-a-forgery", "%s: entry %d", p, index)
		case !undone && c.markOf(index) != "" && !slices.Contains(p.Marks[index], c.markOf(index)):
			c.violate("Feeds", "atom-lacks-the-value", "%s: entry %d sets %s, and shows %v", p, index, c.markOf(index), p.Marks[index])
		case undone != aside && (undone || p.Last):
			c.violate("Feeds", "atom-marks-wrongly", "%s: entry %d, undone %v", p, index, undone)
		}
	}
	for _, index := range all {
		if _, listed := p.Undone[index]; !listed && index >= p.Next && index < end {
			c.violate("Feeds", "atom-misses", "%s: entry %d", p, index)
			return
		}
	}
}
