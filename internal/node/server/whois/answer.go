package whois

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/state"
)

const (
	banner      = "% Cadastre WHOIS for "
	headPrefix  = "% proof-head: "
	proofPrefix = "% proof: "

	help = `% Ask for an address, a prefix, a range, an AS number, or a holder's handle.
%
%   -x        the exact range only        -r        no organisation objects
%   -l, -L    one, all less specific      -B        show e-mail addresses
%   -m, -M    one, all more specific      -b        only the abuse contact
%   -T CLASS  only these classes          -k        keep the connection open
%   -i org H  what holder H holds
%
% A long answer gives the query for its next page. End with limit=N to size one.

`
)

// briefPage is the most objects on a page of -b with -m or -M. Each takes a proof of its own.
const briefPage = 25

var errNotFound = fault{"101: no entries found", "That there are none is proven below."}

var errNoHandle = fault{"101: no entries found", "That no holder has that handle is proven below. " + state.OnlyHandleDenied}

var errSetsName = fault{
	"101: no entries found",
	"This server knows no imported set of that name, which is not proven. A set's full name begins with its AS number, as in AS64496:AS-EXAMPLE.",
}

// appendAnswer appends the answer to q, which is r's request. Only its end has
// two blank lines in a row, as clients of -k expect.
func appendAnswer(b []byte, r *reading.Reading, q query) []byte {
	p := printer{b: b, query: q, source: cmp.Or(r.Service.Source, strings.ToUpper(r.Registry))}
	p.raw(banner, r.Registry, "\n% Checkpoint ", r.Checkpoint, ", cosigned ", r.Cosigned, "\n\n")
	if r.Alarm != "" {
		p.raw("% ALARM: ", r.Alarm, "\n\n")
	}
	if r.Warning != "" {
		p.raw("% WARNING: ", r.Warning, "\n\n")
	}
	switch {
	case q.fault.code != "":
		p.b = appendError(p.b, q.fault)
	case q.help:
		p.raw(help)
	default:
		if next := p.search(r); next != nil {
			p.more(*next)
		} else if p.objects == 0 {
			p.nothing()
		}
	}
	return appendProof(p.b, r)
}

// nothing ends an answer that has no object, and claims no more than was looked for.
func (p *printer) nothing() {
	switch {
	case p.long() && p.After != "":
		p.raw("% There is no more.\n\n")
	case p.wantsImportedSet():
		p.b = appendError(p.b, errSetsName)
	case p.lacksHolder && p.Handle != "":
		p.b = appendError(p.b, errNoHandle)
	default:
		p.b = appendError(p.b, errNotFound)
	}
}

func appendProof(b []byte, r *reading.Reading) []byte {
	p := printer{b: b}
	p.raw("% To check this answer, save it and run: cadastre verify --trust TRUSTFILE FILE\n")
	for rest := r.Packed; rest != ""; rest = rest[min(len(rest), lineBytes):] {
		p.raw(headPrefix, rest[:min(len(rest), lineBytes)], "\n")
	}
	for part := range slices.Chunk(r.Proof(), lineBytes/4*3) {
		p.b = append(base64.StdEncoding.AppendEncode(append(p.b, proofPrefix...), part), '\n')
	}
	return append(p.b, "\n\n"...)
}

func appendError(b []byte, f fault) []byte {
	return fmt.Appendf(b, "%%ERROR:%s\n%%\n%% %s\n\n", f.code, oneLine(f.advice))
}

// search prints the objects that match, and returns the query for the next page.
func (p *printer) search(r *reading.Reading) *state.Query {
	if p.wantsImportedSet() {
		p.searchImportedSet(r)
	}
	switch q := p.Query; q.Kind {
	case state.QueryInside:
		return p.searchInside(r)
	case state.QueryHoldings:
		objects, a := r.Held(q)
		p.noteHolder(a)
		p.list(objects, a.Holder)
		return a.Next
	case state.QueryHolder:
		q.After, q.Limit = "", 1 // its contacts are not shown
		a := r.AskHolder(q)
		p.noteHolder(a)
		if a.Holder != nil && p.wants("organisation") {
			p.standing(a.Holder)
			p.organisation(a.Holder)
		}
	case state.QueryNumbers:
		if p.named != "" {
			p.searchNamed(r)
			break
		}
		objects, holder := r.Covering(q.Range)
		if p.brief {
			inheritMailboxes(objects)
		}
		p.list(p.choose(objects), holder)
		p.routing(r.Routing(q.Range, holder))
	}
	return nil
}

// searchInside prints a page of the networks inside a range. The routes, domains and sets follow the last.
func (p *printer) searchInside(r *reading.Reading) *state.Query {
	routing := reading.RoutingList{Query: p.Query, Outermost: p.scope == 'm', AfterNetworks: slices.ContainsFunc(networkClasses, p.wants)}
	if !p.brief {
		routing.Classes = slices.DeleteFunc(slices.Clone(routingClasses), func(class string) bool { return !p.wantsRouting(class) })
	}
	if routing.AfterNetworks || len(routing.Classes) == 0 {
		if next := p.networksInside(r); next != nil || len(routing.Classes) == 0 {
			return next
		}
		routing.After = ""
	}
	objects, next := r.RoutingInside(routing)
	for _, o := range objects {
		p.routingObject(o)
	}
	p.classes, p.typed, p.done = routing.Classes, routing.Classes, reading.Piece{} // for the next query
	return next
}

func (p *printer) networksInside(r *reading.Reading) *state.Query {
	q := p.Query
	if p.brief {
		q.Limit = min(cmp.Or(q.Limit, briefPage), briefPage)
	}
	objects, next := r.Inside(reading.List{Query: q, Outermost: p.scope == 'm', Mailboxes: p.brief, Done: p.done})
	p.list(objects, nil)
	if next == nil {
		return nil
	}
	p.done = next.Done
	return &next.Query
}

// inheritMailboxes leaves each object only the mailbox that answers for it, as -b shows no other field.
func inheritMailboxes(objects []reading.Object) {
	for i := range objects {
		if j := reading.AbuseContact(objects, i); j > i {
			objects[i].SetMailbox(objects[j].Fields[abuseField])
		}
	}
}

// choose applies -x, -l or -L to the objects that cover the query, the most specific first.
func (p *printer) choose(objects []reading.Object) []reading.Object {
	r, scope := p.Range, p.scope
	// An aut-num's as-block is the next less specific object.
	wantsRun := scope != 'x' && p.wants("as-block") && (scope == 'l' || !p.wants("aut-num"))
	for i := 0; i < len(objects) && !wantsRun; i++ {
		objects[i].Range = shownRange(objects[i].Range, r)
	}
	// A holding with no record comes last of all, so that a plain lookup shows a record. But it may lie within one.
	if scope != 0 {
		slices.SortStableFunc(objects, func(a, b reading.Object) int { return a.Range.Span().Compare(b.Range.Span()) })
	}
	switch scope {
	case 'L':
		slices.Reverse(objects)
		return objects
	case 'x':
		return slices.DeleteFunc(objects, func(o reading.Object) bool { return o.Range != r })
	case 'l':
		objects = slices.DeleteFunc(objects, func(o reading.Object) bool { return o.Range == r })
	}
	return objects[:min(1, len(objects))]
}

// noteHolder is for an answer that should have one holder, and may have none or several.
func (p *printer) noteHolder(a *state.Answer) {
	p.lacksHolder = a.Holder == nil
	for _, id := range a.Ambiguous {
		p.objects++
		p.raw("% Several holders have that handle. Ask for one by its id: ", id.String(), "\n\n")
	}
}

// more gives the next page's query. Paging is part of the key, since stock
// clients pass on no flag that they do not know.
func (p *printer) more(next state.Query) {
	flags := "-" + string(cmp.Or(p.scope, 'M'))
	if p.inverse {
		flags = "-i org"
	}
	for i, on := range []bool{p.alone, p.unfiltered, p.brief} {
		if on {
			flags += " -" + "rBb"[i:i+1]
		}
	}
	if p.classes != nil {
		names := slices.Clone(p.classes)
		for i := range names {
			names[i] = cmp.Or(names[i], p.typed[i])
		}
		flags += " -T " + strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ",")
	}
	_, key, _ := strings.Cut(next.String(), ":")
	if p.done != (reading.Piece{}) {
		key += " " + pieceOption + p.done.String()
	}
	p.raw("% There is more. Next query: ", flags, " ", key, "\n\n")
}
