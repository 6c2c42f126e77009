package whois

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

const (
	// lineBytes bounds a value's line. Debian's client breaks a line at 2,000
	// bytes, and what followed would begin a line of its own.
	lineBytes = 1024
	// mostAutNumBytes is the size of answer past which a run of AS numbers is not written out.
	mostAutNumBytes = 1 << 20
	abuseField      = reading.AbuseField
)

type attribute = rpsl.Attribute[string]

// A printer writes one answer.
type printer struct {
	query
	b       []byte
	source  string
	objects int
	// lacksHolder says that the holder which was asked for was not found.
	lacksHolder bool
}

func (p *printer) raw(parts ...string) {
	for _, part := range parts {
		p.b = append(p.b, part...)
	}
}

// shownRange narrows a short run of AS numbers to the one that was asked for,
// which is how an export has it.
func shownRange(r, asked number.Range) number.Range {
	if rpsl.AutNums(r) && asked.First == asked.Last {
		return asked
	}
	return r
}

// list prints objects, and then their holder if it is given and wanted.
func (p *printer) list(objects []reading.Object, holder *state.Holder) {
	p.standing(holder)
	for _, o := range objects {
		class, key := rpsl.Key(o.Range)
		autNums := p.wantsAutNumsOf(o.Range)
		if !p.wants(class) && !autNums {
			continue
		}
		attrs := make([]attribute, 0, 24)
		source := p.sourceOf(o.Fields, o.IsAsImported("source"))
		if !p.brief {
			attrs = p.attributes(attrs, o.Fields, source)
			hasStatus := slices.ContainsFunc(attrs, func(a attribute) bool { return a.Name == "status" && a.Value != "" })
			if status, _ := fields.Usable(rpsl.FieldStatus, o.Fields[rpsl.FieldStatus]); status != "" && !hasStatus {
				attrs = append(attrs, attribute{Name: "status", Value: fit(status)})
			}
			if country := p.rowCountry(o); country != "" {
				attrs = append(attrs, attribute{Name: "country", Value: country})
			}
		} else if mailbox := p.mailbox(o, holder); mailbox != "" {
			attrs = append(attrs, attribute{Name: abuseField, Value: fit(mailbox)})
		}
		if o.Holder != nil {
			attrs = append(attrs, attribute{Name: "org", Value: oneLine(o.Holder.Name())})
		}
		if attrs = append(attrs, attribute{Name: "source", Value: source}); autNums {
			p.autNums(o, attrs)
		} else {
			p.object(class, key, o.Origin, attrs)
		}
	}
	if p.objects > 0 && holder != nil && !p.alone && !p.brief {
		p.organisation(holder)
	}
}

// sourceOf returns the source that an object was imported with, as an export does, or else the registry's.
func (p *printer) sourceOf(stored map[string]string, isImported bool) string {
	if isImported && stored["source"] != "" {
		return fit(stored["source"])
	}
	return p.source
}

// standing comes before a holder's objects, so that no flag hides it.
func (p *printer) standing(holder *state.Holder) {
	if custody := reading.Custody(holder); custody != "" {
		p.raw("% ", custody, "\n\n")
	}
	if registry, _ := reading.Departed(holder); registry != "" {
		p.raw("% This holder's numbers have left for another registry: ", registry, ".\n\n")
	}
}

// rowCountry returns the country of a holding whose record has none to show, as after a transfer.
func (p *printer) rowCountry(o reading.Object) string {
	if own, _ := fields.Usable("country", o.Fields["country"]); own != "" || o.Name.Kind != entry.KindHolding {
		return ""
	}
	country, _ := fields.Usable(rpsl.FieldCountry, o.Fields[rpsl.FieldCountry])
	return country
}

// mailbox returns an object's abuse mailbox, or else its holder's.
func (p *printer) mailbox(o reading.Object, holder *state.Holder) string {
	if own := reading.Mailbox(o.Fields); own != "" || holder == nil {
		return own
	}
	return reading.Mailbox(holder.Fields)
}

// wantsAutNumsOf reports whether a list is to show a run of AS numbers as the aut-nums
// that it stands for, since they are wanted and its as-block is not.
func (p *printer) wantsAutNumsOf(r number.Range) bool {
	short := rpsl.AutNums(r) && r.First != r.Last
	return p.long() && short && p.wants("aut-num") && !p.wants("as-block")
}

// autNums prints an aut-num for each number of o. Once the answer is long, it prints the
// run as one object, since each would repeat all of its fields.
func (p *printer) autNums(o reading.Object, attrs []attribute) {
	for rest := o.Range; rest.Valid(); {
		shown := number.Single(number.ASN, rest.First)
		if len(p.b) > mostAutNumBytes {
			shown = rest
		}
		class, key := rpsl.Key(shown)
		p.object(class, key, o.Origin, slices.Clone(attrs))
		rest, _ = rest.Above(shown)
	}
}

func (p *printer) organisation(h *state.Holder) {
	source := p.sourceOf(h.Fields, h.IsAsImported("source"))
	attrs := p.attributes(make([]attribute, 0, 24), h.Fields, source)
	attrs = slices.DeleteFunc(attrs, func(a attribute) bool { return a.Name == entry.FieldHandle || p.brief && a.Name != abuseField })
	p.object("organisation", oneLine(reading.Party{ID: h.ID, Handle: h.Handle}.Name()), h.Origin, append(attrs, attribute{Name: "source", Value: source}))
}

func (p *printer) object(class, key string, origin state.Origin, attrs []attribute) {
	p.objects++
	p.b = append(reading.AppendOrigin(append(p.b, "% "...), origin), "\n\n"...)
	rpsl.Sort(attrs)
	p.b = rpsl.AppendObject(p.b, class, key, attrs)
}

// attributes appends the fields that are shown, in order of name. The object has a line for its source already.
func (p *printer) attributes(attrs []attribute, stored map[string]string, source string) []attribute {
	for name, value := range stored {
		if !rpsl.RowField(name) && (p.unfiltered || !filtered(name, value)) && (name != "source" || !strings.EqualFold(fit(value), source)) {
			attrs = append(attrs, attribute{Name: name, Value: fit(value)})
		}
	}
	slices.SortFunc(attrs, func(a, b attribute) int { return cmp.Compare(a.Name, b.Name) })
	for i, a := range attrs {
		// These are the registry's to say, so a holder's own become remarks.
		if a.Name == "org" || a.Name == "source" || a.Name == "as-block" || !isName(a.Name) {
			attrs[i] = attribute{Name: "remarks", Value: rpsl.Remark(oneLine(a.Name), a.Value)}
			continue
		}
		usable, rest := fields.Usable(a.Name, a.Value)
		if attrs[i].Value = usable; rest == "" {
			continue
		}
		if remark := (attribute{Name: "remarks", Value: rpsl.Remark(a.Name, rest)}); usable == "" {
			attrs[i] = remark
		} else {
			attrs = append(attrs, remark)
		}
	}
	return attrs
}

// isName reports whether a field's name can be an attribute's. The rules allow
// a leading dash or digit, and only a hostile state root anything else.
func isName(name string) bool {
	return name != "" && len(name) <= entry.MaxFieldName && name[0] >= 'a' &&
		!strings.ContainsFunc(name, func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' })
}

// filtered reports whether only -B shows a field.
func filtered(name, value string) bool {
	switch name {
	case "e-mail", "notify", "changed", "upd-to", "mnt-nfy", "ref-nfy":
		return strings.Contains(value, "@")
	}
	return false
}

// fit replaces whatever could steer a terminal or pass for a line's end, and
// breaks lines that are too long.
func fit(value string) string {
	var last rune
	value = strings.Map(func(r rune) rune {
		stays := r == '\n' || printable.Shows(last, r)
		if last = r; stays {
			return r
		}
		return unicode.ReplacementChar
	}, value)
	if len(value) <= lineBytes {
		return value
	}
	var lines []string
	for line := range strings.SplitSeq(value, "\n") {
		for len(line) > lineBytes {
			end := lineBytes
			for !utf8.RuneStart(line[end]) {
				end--
			}
			lines = append(lines, line[:end])
			line = line[end:]
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func oneLine(value string) string {
	line, _, _ := strings.Cut(fit(strings.ReplaceAll(value, "\n", " ")), "\n")
	return line
}
