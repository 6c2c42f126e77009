package holderfeed

import (
	"cmp"
	"fmt"
	"html"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/sig"
)

const longestTitle, longestLine = 200, 2 << 10

// says tells what a change is, in short and in full, with handles for ids. then are its parties' handles of that day, if they are known.
func (p *page) says(item history.Item, then []string) (short, full string) {
	if item.Change == nil {
		return "Imported at the founding", headline.WithNames(item.Says, []entry.HolderID{p.holder.ID}, p.handle)
	}
	op := item.Change.Op
	if bind, isBind := op.(*entry.BindKeys); isBind { // Others' keys would bury the holder's.
		op = &entry.BindKeys{Bindings: slices.DeleteFunc(slices.Clone(bind.Bindings), func(b entry.Binding) bool { return b.Holder != p.holder.ID })}
	}
	parties := item.Change.Op.Parties()
	handle := func(id entry.HolderID) string {
		if i := slices.Index(parties, id); i < len(then) {
			return then[i]
		}
		return p.handle(id)
	}
	return headline.WithNames(headline.Of(op), parties, handle), headline.WithNames(op.String(), parties, handle)
}

// handle is empty for a holder that a recovery removed.
func (p *page) handle(id entry.HolderID) string {
	holder, _ := p.view.State.Holder(id)
	return holder.Handle()
}

// whose says for whom a key acts today: the registry, or one of a change's parties.
func (p *page) whose(item history.Item, key sig.PublicKey) string {
	if role := p.view.Chain.Current().Config.RoleOf(key); role != "" {
		return "(" + role + ")"
	}
	if p.view.State.Contact(entry.Pool, key).Live {
		return "(now a key of the registrar)"
	}
	for _, party := range item.Change.Parties() {
		if p.view.State.Contact(party, key).Live {
			return "(now a contact of " + headline.Name(party, p.handle(party)) + ")"
		}
	}
	return ""
}

// html is the only place where text becomes markup.
func (e *event) html() string {
	var b strings.Builder
	for _, line := range e.lines {
		fmt.Fprintf(&b, "<p>%s</p>\n", escape(line))
	}
	if len(e.values) == 0 {
		return b.String()
	}
	absent := "<i>none</i>"
	b.WriteString("<table>\n<tr><th>What</th><th>Before</th><th>After</th></tr>\n")
	for _, v := range e.values {
		before := cmp.Or(escape(v.Before), absent)
		if !e.isKnown {
			before = "<i>not known</i>"
		}
		fmt.Fprintf(&b, "<tr><td>%s</td><td>%s</td><td>%s</td></tr>\n", escape(v.What), before, cmp.Or(escape(v.After), absent))
	}
	return b.String() + "</table>\n"
}

// escape keeps the lines of a repeated field apart.
func escape(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = html.EscapeString(printable.Text(line))
	}
	return strings.Join(lines, "<br>")
}
