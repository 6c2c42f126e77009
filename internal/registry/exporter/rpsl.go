package exporter

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

type attribute = rpsl.Attribute[[]byte]

func attr(name, value string) attribute { return attribute{Name: []byte(name), Value: []byte(value)} }

type rpslWriter struct {
	*table
	out     io.Writer
	source  attribute
	attrs   []attribute
	line    []byte
	objects int
	// madeUp says that the next objects stand for none that the registry has.
	madeUp bool
}

// writeRPSL writes an RPSL dump in UTF-8, and returns its count of objects.
func writeRPSL(w io.Writer, v View) (int, error) {
	t := newTable(v)
	out := bufio.NewWriterSize(w, 1<<16)
	newWriter := func(w io.Writer) *rpslWriter {
		return &rpslWriter{table: t, out: w, source: attr("source", t.source)}
	}
	fmt.Fprintf(out, "%% checkpoint %s\n%s\n\n", v.Checkpoint, rpsl.EndPromise)
	head := newWriter(out)
	head.organisations(v)
	objects, err := writeAll(out, t.subjects(v.State), func(w io.Writer, batch []subject) int {
		p := newWriter(w)
		for _, d := range batch {
			p.describe(d)
		}
		return p.objects
	})
	if err != nil {
		return 0, err
	}
	head.routing(v.State)
	fmt.Fprintf(out, "%s\n", rpsl.EndMark)
	return head.objects + objects, out.Flush()
}

// routing writes the as-set, route and domain objects, and the providers.
func (p *rpslWriter) routing(s *state.State) {
	p.sets(s)
	for _, family := range number.Families {
		zones := routes.Delegations{}
		for d := range inforce.Overlapping(s, family.All()) {
			zones.Add(d)
		}
		for d := range inforce.Overlapping(s, family.All()) {
			if d.Sets = nil; len(d.Providers) > 0 {
				fmt.Fprintf(p.out, "%s%s: %s\n\n", rpsl.ProvidersOf, d.Numbers, routes.JoinASNs(d.Providers))
			}
			for _, o := range d.Objects() {
				if o.Class != "domain" || zones[o.Numbers].Numbers == d.Numbers {
					p.routingObject(o)
				}
			}
		}
	}
}

// A subject is a row, or else an assignment.
type subject struct {
	row    *row
	name   entry.Name
	record rules.Record
}

// subjects yields the rows and assignments in the order of a dump.
func (t *table) subjects(s *state.State) iter.Seq[subject] {
	return func(yield func(subject) bool) {
		rest := t.rows
		for _, f := range number.Families {
			for name, rec := range s.Records(f.All()) {
				for ; len(rest) > 0 && rest[0].Compare(name.Range) <= 0; rest = rest[1:] {
					if !yield(subject{row: &rest[0]}) {
						return
					}
				}
				if name.Kind == entry.KindAssignment && !yield(subject{name: name, record: rec}) {
					return
				}
			}
		}
		for len(rest) > 0 && yield(subject{row: &rest[0]}) {
			rest = rest[1:]
		}
	}
}

func (p *rpslWriter) describe(d subject) {
	if d.row != nil {
		p.row(*d.row)
		return
	}
	for piece := range d.record.Pieces(d.name) {
		if piece.Cell.Live() {
			p.assignment(piece.Range, sourceOf(piece.Cell.Open()))
		}
	}
}

// namesHolder reports whether a row's object gets an org attribute. One that
// was imported without it, beside a delegated file, goes out as it came until it is edited.
func namesHolder(r row) bool {
	return r.holder != entry.Pool && (!r.asImported || !fromRow(r.fields) || r.fields.Get("org") != "")
}

// organisations writes each holder that has something to say, or is referred to.
func (p *rpslWriter) organisations(v View) {
	referred := map[entry.HolderID]bool{}
	for _, r := range p.rows {
		written := !r.asImported || len(r.Without(r.assigned)) > 0
		referred[r.holder] = referred[r.holder] || written && namesHolder(r) && p.org(r) == p.orgs[r.holder]
	}
	for id, h := range v.State.Holders() {
		if h.OtherRegistry() == fields.OldDatabase { // an import refuses its name, and any numbers of its are left out
			continue
		}
		described := h.Fields.Get(rpsl.FieldOrganisation) != ""
		p.load(p.holderSource(id, h), append(p.standingFields(id, h), entry.FieldHandle, rpsl.FieldOrganisation)...)
		if len(p.attrs) > 0 || described || referred[id] {
			p.madeUp = len(p.attrs) == 0 && !described && p.orgs[id] == p.ids[id]
			p.object("organisation", p.orgs[id])
			p.madeUp = false
		}
	}
}

func (p *rpslWriter) row(r row) {
	if r.holder == entry.Pool {
		var except []string
		if p.misnamesFree(r.Range, r.importedValue("org")) {
			except = []string{"org"} // the delegated file says that the numbers are free
		}
		p.load(r.source, except...)
		if len(p.attrs) > 0 {
			p.ownNumbers(r)
		}
		return
	}
	p.loadHeld(r)
	p.madeUp = r.asImported && !slices.ContainsFunc(p.attrs, func(a attribute) bool { return !rpsl.FromColumns(string(a.Name)) })
	p.ownNumbers(r)
	p.madeUp = false
}

// loadHeld sets the attributes of a row that is not the pool's.
func (p *rpslWriter) loadHeld(r row) {
	p.load(r.source, "org")
	if namesHolder(r) {
		p.attrs = append(p.attrs, attr("org", p.org(r)))
	}
	if len(r.fields) == 0 {
		p.attrs = append(p.attrs, attr("status", status(r)))
	}
	if code := p.receiversCountry(r); code != "" && countryIn(r.fields) == "" {
		p.attrs = append(p.attrs, attr("country", p.country(r)))
	}
}

func (p *rpslWriter) ownNumbers(r row) {
	for _, part := range r.Without(r.assigned) {
		p.numbers(part)
	}
}

func (p *rpslWriter) assignment(r number.Range, s source) {
	over := spans.Overlapping(p.rows, r)
	if len(over) == 0 && len(p.abroad) > 0 { // its numbers have left the registry
		return
	}
	s.mirrored = len(over) > 0 && over[0].mirrored
	except := []string{"org"}
	if duplicates := s.importedValue(rpsl.FieldDuplicates); duplicates != "" {
		except = append(except, rpsl.FieldDuplicates)
		for text := range strings.SplitSeq(duplicates, "\n\n") {
			p.duplicate(r, text)
		}
	}
	p.load(s, except...)
	for f := range s.fields.Rows() { // earlier releases let an assignment have these names, which an import refuses
		if len(f.Value) > 0 && routes.IsField(string(f.Name)) {
			p.attrs = append(p.attrs, attr("remarks", rpsl.Remark(string(f.Name), string(withoutLineBreaks(f.Value)))))
		}
	}
	imported := s.importedValue("org")
	if written := s.fields.Get("org"); written != imported {
		p.attrs = append(p.attrs, attr("remarks", rpsl.Remark("org", string(withoutLineBreaks([]byte(written))))))
	}
	asItCame := s.mirrored || s.imported && s.fields.Get("org") == imported
	p.attrs = append(p.attrs, p.assignedOrg(r, imported, s.importedValue("status"), asItCame)...)
	p.numbers(r)
}

// duplicate writes one of the objects that an import folded into an assignment.
func (p *rpslWriter) duplicate(r number.Range, text string) {
	p.attrs = p.attrs[:0]
	var orgs []string
	status := ""
	for line := range strings.SplitSeq(text, "\n") {
		name, value, _ := strings.Cut(line, ": ")
		switch {
		case name == "org":
			orgs = append(orgs, value)
			continue
		case name == "status":
			status += value + "\n"
		case (entry.Fields{}).With(name, "").Check() != nil:
			name, value = "remarks", line
		}
		p.attrs = append(p.attrs, attr(name, value))
	}
	p.attrs = append(p.attrs, p.assignedOrg(r, strings.Join(orgs, "\n"), status, true)...)
	p.numbers(r)
}

// load sets the next object's attributes. What a holder wrote under a name that is
// the registry's to fill in becomes a remark.
func (p *rpslWriter) load(s source, except ...string) {
	p.attrs = p.attrs[:0]
	for f := range s.fields.Rows() {
		f.Value = withoutLineBreaks(f.Value)
		switch {
		case len(f.Value) == 0 || rpsl.RowField(string(f.Name)) || routes.IsField(string(f.Name)) || slices.Contains(except, string(f.Name)):
		case rpsl.RegistryField(string(f.Name)) && !s.fromImport(f):
			p.attrs = append(p.attrs, attr("remarks", rpsl.Remark(string(f.Name), string(f.Value))))
		case fields.HasStandard(string(f.Name)) && !s.fromImport(f):
			p.addChecked(string(f.Name), string(f.Value))
		default:
			p.attrs = append(p.attrs, attribute{Name: f.Name, Value: f.Value})
		}
	}
}

// addChecked adds a field. What breaks its standard, as earlier releases allowed, becomes a remark.
func (p *rpslWriter) addChecked(name, value string) {
	usable, rest := fields.Usable(name, value)
	if usable != "" {
		p.attrs = append(p.attrs, attr(name, usable))
	}
	if rest != "" {
		p.attrs = append(p.attrs, attr("remarks", rpsl.Remark(name, rest)))
	}
}

var unicodeBreaks = strings.NewReplacer("\u0085", " ", "\u2028", " ", "\u2029", " ")

// withoutLineBreaks blanks the characters at which some readers, such as Python's
// splitlines, end a line. What followed one could pass for an attribute.
func withoutLineBreaks(value []byte) []byte {
	if bytes.IndexByte(value, 0xc2) < 0 && bytes.IndexByte(value, 0xe2) < 0 { // their first bytes
		return value
	}
	return []byte(unicodeBreaks.Replace(string(value)))
}

// numbers writes the object, or as many as it takes to give r keys.
func (p *rpslWriter) numbers(r number.Range) {
	if rpsl.AutNums(r) {
		for n := r.First; !r.Last.Less(n); n = n.Next() {
			p.object(rpsl.Key(number.Single(r.Family, n)))
		}
		return
	}
	for _, block := range blocks(r) {
		p.object(rpsl.Key(block))
	}
}

func (p *rpslWriter) object(class, key string) {
	p.objects++
	rpsl.Sort(p.attrs)
	if n := len(p.attrs); n == 0 || string(p.attrs[n-1].Name) != "source" {
		p.attrs = append(p.attrs, p.source)
	}
	if p.line = p.line[:0]; p.madeUp {
		p.line = append(p.line, rpsl.MadeUp+"\n\n"...) // some readers skip a whole paragraph that begins with a comment
	}
	p.line = rpsl.AppendObject(p.line, class, key, p.attrs)
	_, _ = p.out.Write(p.line) // writeRPSL reports the error
}
