package importer

import (
	"bytes"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// An attribute is a name and a value, as offsets into the text of a paragraph.
type attribute struct{ name, value, end int }

// A paragraph is the attributes of one object. The first gives its class and key.
type paragraph struct {
	at    Place
	text  []byte
	attrs []attribute
	// autNum is what the lines of an aut-num say about sets.
	autNum autNum
	// madeUp says that rpsl.MadeUp came before it.
	madeUp bool
	// deleted says that the old database has deleted it.
	deleted bool
	// providers, if the paragraph has no attributes, is what follows rpsl.ProvidersOf in a comment.
	providers string
}

func (p *paragraph) name(a attribute) []byte  { return p.text[a.name:a.value] }
func (p *paragraph) value(a attribute) []byte { return p.text[a.value:a.end] }

func (p *paragraph) has(name string) bool {
	return slices.ContainsFunc(p.attrs, func(a attribute) bool { return string(p.name(a)) == name })
}

// lines returns every value of an attribute, each on a line.
func (p *paragraph) lines(name string) string {
	var values []string
	for _, a := range p.attrs {
		if string(p.name(a)) == name {
			values = append(values, string(bytes.TrimSpace(p.value(a))))
		}
	}
	return strings.Join(values, "\n")
}

// cutAttribute splits a "name: value" line.
func cutAttribute(line []byte) (name, value []byte, ok bool) {
	name, value, ok = bytes.Cut(line, []byte(":"))
	name = bytes.TrimRight(name, " \t")
	for _, c := range name {
		if lower := c | 0x20; (lower < 'a' || lower > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' {
			return nil, nil, false
		}
	}
	return name, value, ok && len(name) > 0
}

// deletedMark is what IRRd 2 and 3 write over the start of a deleted object, which stays in their dumps.
const deletedMark = "*xx"

func isDeleted(line []byte) bool {
	if !bytes.HasPrefix(line, []byte(deletedMark)) {
		return false
	}
	_, _, ok := cutAttribute(line[1:])
	return ok
}

// addLine adds an attribute, or continues the last one.
func (p *paragraph) addLine(line []byte) bool {
	var value, comment []byte
	if len(p.attrs) == 0 && isDeleted(line) {
		line, p.deleted = line[1:], true
	}
	if len(p.attrs) > 0 && continues(line) {
		value = bytes.TrimLeft(line[1:], " \t")
		comment = p.cutComment()
		if len(value) > 0 && len(p.value(p.attrs[len(p.attrs)-1])) > 0 {
			p.text = append(p.text, ' ')
		}
	} else {
		name, rest, ok := cutAttribute(line)
		if !ok {
			return false
		}
		p.attrs = append(p.attrs, attribute{name: len(p.text), value: len(p.text) + len(name)})
		for _, c := range name {
			if c == '_' {
				c = '-'
			}
			p.text = append(p.text, c|0x20) // digits and "-" have that bit already
		}
		value = bytes.TrimLeft(rest, " \t")
	}
	if string(p.name(p.attrs[0])) == "aut-num" {
		p.autNum.readLine(p.name(p.attrs[len(p.attrs)-1]), value)
	}
	if bytes.IndexByte(value, '\t') >= 0 {
		value = bytes.ReplaceAll(value, []byte("\t"), []byte(" "))
	}
	p.text = append(p.text, value...)
	if len(comment) > 0 {
		p.text = append(append(p.text, ' '), comment...)
	}
	p.attrs[len(p.attrs)-1].end = len(p.text)
	return true
}

func continues(line []byte) bool { return line[0] == ' ' || line[0] == '\t' || line[0] == '+' }

// cutComment takes the comment off the last attribute, if its value is interpreted. A
// comment ends with its line (RFC 2622, 2), so what continues the value goes before it.
func (p *paragraph) cutComment() []byte {
	last := &p.attrs[len(p.attrs)-1]
	value := p.value(*last)
	// Past a field's size the value means nothing, and moving its comment again and again would be slow.
	if len(value) > entry.MaxFieldValue || len(p.attrs) > 1 && !rpsl.Interpreted(string(p.name(*last))) && !slices.Contains(routingClasses, string(p.name(p.attrs[0]))) {
		return nil
	}
	start := bytes.IndexByte(value, '#')
	if start < 0 {
		return nil
	}
	comment := bytes.Clone(value[start:])
	last.end = last.value + len(bytes.TrimRight(value[:start], " "))
	p.text = p.text[:last.end]
	return comment
}

// cutLike reports whether p's source is the start of a longer one in other.
func (p *paragraph) cutLike(other *paragraph) bool {
	last := p.attrs[len(p.attrs)-1]
	return slices.ContainsFunc(other.attrs, func(a attribute) bool {
		return string(p.name(last)) == "source" && string(other.name(a)) == "source" &&
			len(other.value(a)) > len(p.value(last)) && bytes.HasPrefix(other.value(a), p.value(last))
	})
}
