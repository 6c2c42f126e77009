package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// route adds or removes a route for a cell, or for the pair of cells that it is in.
func (l *load) route(c *client.Client, head *client.Head, holder, cell int) *change {
	r, length := numbers(cell, cell), 25
	if rand.IntN(3) == 0 && holder == keeper(cell^1) || cell < marketCells && rand.IntN(3) == 0 {
		r, length = numbers(cell&^1, cell|1), 24
	}
	field := fmt.Sprint("route-as", 64500+skewed(3))
	op := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: l.Holders[holder], Name: entry.Name{Kind: entry.KindHolding, Range: r}, Addresses: r}
	op.Fields = head.Keeping(map[string]string{field: fmt.Sprint("max-length ", length+rand.IntN(3))})
	if rand.IntN(3) == 0 {
		op.Action, op.Fields = entry.CodeEditRecord, entry.NewFields(map[string]string{field: ""})
	}
	return l.sign("route", c, head, op, []int{holder})
}

func routeOf(prefix number.Range, field, value string) string {
	return fmt.Sprint(prefix, " AS", strings.TrimPrefix(field, "route-as"), " ", strings.TrimPrefix(value, "max-length "))
}

func routesIn(form *regexp.Regexp, text string) (routes []string) {
	for _, m := range form.FindAllStringSubmatch(text, -1) {
		_, length, _ := strings.Cut(m[1], "/")
		routes = append(routes, fmt.Sprint(m[1], " ", m[2], " ", cmp.Or(m[3], length)))
	}
	slices.Sort(routes)
	return routes
}

// withRoutes returns one cell's routes after a change.
func withRoutes(routes []string, op *entry.RecordOp) []string {
	routes = slices.Clone(routes)
	for field, value := range op.Fields.All() {
		routes = slices.DeleteFunc(routes, func(r string) bool { return strings.HasPrefix(r, routeOf(op.Name.Range, field, "")) })
		if value != "" {
			routes = append(routes, routeOf(op.Name.Range, field, value))
		}
	}
	slices.Sort(routes)
	return routes
}

// inForce lists the routes at some cells that are the same all over their prefix, which one holder has.
func (m *model) inForce(first, last int, size uint64) (routes []string) {
	for cell := first; cell <= last; cell++ {
		here, other := m.at(cell, size), m.at(cell^1, size)
		for _, r := range here.routes {
			if strings.Contains(r, "/25 ") || here.holder == other.holder && slices.Contains(other.routes, r) {
				routes = append(routes, r)
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// specificWording is the first wording in which WHOIS lists only the most specific routes. Earlier ones list all, as -L does.
const specificWording = 14

// inWhois picks, of the routes in force at a cell, those that WHOIS must list. A flag comes with the cell's prefix.
func inWhois(routes []string, flag string, wording byte) []string {
	pairs := slices.DeleteFunc(slices.Clone(routes), func(r string) bool { return strings.Contains(r, "/25 ") })
	own := less(routes, pairs)
	switch {
	case flag == "-L", flag == "" && wording < specificWording:
		return routes
	case flag == "-l", flag == "" && len(own) == 0:
		return pairs
	}
	return own
}

func less(these, those []string) []string {
	return slices.DeleteFunc(slices.Clone(these), func(s string) bool { return slices.Contains(those, s) })
}

// readFeed reads a vrp.json. It is nil if there is none yet.
func (l *load) readFeed(from, path string) *read {
	r := &read{Call: Call{Raw: true, Replica: from, Start: now()}, Kind: "feed", Cell: -1}
	b, err := os.ReadFile(path)
	if r.End = now(); err != nil {
		return nil
	}
	var feed struct {
		Metadata struct {
			Checkpoint string
			Sealed     bool
		}
		Roas []struct {
			Prefix    string
			ASN       any
			MaxLength int
		}
	}
	if err = json.Unmarshal(b, &feed); err == nil {
		r.At, err = checkpoint.ParseNumber(feed.Metadata.Checkpoint)
	}
	if err != nil || !feed.Metadata.Sealed && !slices.ContainsFunc(l.Thefts, func(t *theft) bool { return t.Epoch == r.At.Epoch }) {
		l.found("N12", "bad-feed", "%s: %v: %.200s", from, err, b)
		return nil
	}
	for _, roa := range feed.Roas {
		r.Saw.Routes = append(r.Saw.Routes, fmt.Sprint(roa.Prefix, " AS", strings.TrimPrefix(fmt.Sprint(roa.ASN), "AS"), " ", roa.MaxLength))
	}
	slices.Sort(r.Saw.Routes)
	return r
}

// watchFollower records a follower's feed of routes. No run forges an entry, so any alarm is false.
func (l *load) watchFollower(ctx context.Context, n *node) {
	var last checkpoint.Number
	for alarmed := false; ctx.Err() == nil; wait(.5) {
		if r := l.readFeed(n.name, l.c.path("feeds", n.name, "vrp.json")); r != nil && r.At != last {
			last = r.At
			add(l.record, &l.Reads, r)
		}
		l.askForFilter(n)
		if s, err := status(n); err == nil && s.Alarm != nil && !alarmed && !l.robbedAt(now()-second, now()) {
			alarmed = true
			l.found("F1 F2", "false-alarm", "%s: %+v", n.name, *s.Alarm)
		}
	}
}

// askForFilter asks a follower as bgpq4 does. The answer names no checkpoint, so it is recorded with the follower's next.
func (l *load) askForFilter(n *node) {
	r := &read{Call: Call{Raw: true, Replica: n.name, Start: now()}, Kind: "filter", Query: fmt.Sprint("AS", 64500+rand.IntN(3)), Cell: -1}
	conn, err := net.DialTimeout("tcp", n.whois, time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	queries := []string{"!g" + r.Query}
	if l.setters > 0 { // otherwise the registry lacks the set's AS number, and the follower would close the connection
		queries = append(queries, "!i"+setName)
	}
	fmt.Fprintf(conn, "!!\n%s\n!q\n", strings.Join(queries, "\n"))
	reply, _ := io.ReadAll(conn)
	parts := filterReply.FindAllStringSubmatch(string(reply), -1)
	s, err := status(n)
	if r.End, r.At = now(), s.Checkpoint; len(parts) != len(queries) || err != nil || !s.Serving {
		return
	}
	r.Saw.Routes = slices.Sorted(slices.Values(strings.Fields(parts[0][1])))
	r.Saw.Partial = l.setters > 0 && !slices.Contains(strings.Fields(parts[1][1]), "AS1")
	add(l.record, &l.Reads, r)
}

var filterReply = regexp.MustCompile(`(?m)^(?:A\d+\n(.*)\nC|C|D)$`)

// checkFilter demands the prefixes of a checkpoint that the follower had lately, and the member that the set always has.
func (c *checker) checkFilter(r *read) {
	if c.robbedAt(r.Start, r.End) {
		return // its filters go on past its checkpoint
	}
	if r.Saw.Partial && r.Start > c.Submits[0].Start+30*second {
		c.violate("N13", "wrong-filter", "%s: the set lacks its first member", r)
	}
	for epoch := r.At.Epoch; epoch > 0; epoch-- {
		for size := r.At.Size; size > 0; size-- {
			if entry.TypeOf(c.entry(size-1)) != entry.TypeSeal {
				continue
			}
			var want []string
			for _, route := range c.models[epoch].inForce(0, cells-1, size) {
				if words := strings.Fields(route); words[1] == r.Query {
					want = append(want, words[0])
				}
			}
			if slices.Equal(r.Saw.Routes, want) {
				return
			}
			if c.firstShown(size-1) < min(r.Start, c.firstShown(r.At.Size-1))-mostLag {
				break
			}
		}
	}
	c.violate("N13", "wrong-filter", "%s: no recent checkpoint has %q", r, r.Saw.Routes)
}

// finalFeeds holds each follower's feed, and an export, to the last checkpoint.
func (l *load) finalFeeds() {
	files := map[string]string{"export": l.c.path("vrp.json")}
	if rc, out := l.c.command("export", "--trust", l.c.trust, "--format", "vrp", "--out", files["export"]); rc != 0 {
		l.found("N11", "no-export", "%s", out)
	}
	for _, n := range l.c.followers {
		files[n.name] = l.c.path("feeds", n.name, "vrp.json")
	}
	for from, path := range files {
		if r := l.readFeed(from, path); r != nil {
			r.Query, r.At = fmt.Sprint("at the end, written at ", r.At), l.At
			add(l.record, &l.Reads, r)
		} else {
			l.found("N12", "bad-feed", "%s has none at the end", from)
		}
	}
}
