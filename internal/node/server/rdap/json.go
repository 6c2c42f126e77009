package rdap

import (
	"encoding/json"
	"strconv"
	"strings"
)

// A writer appends a response. Building it in place leaves no garbage, which
// encoding/json's structures would.
type writer struct {
	// location is where a redirect leads.
	location string
	b        []byte
	base     string // scheme, host and root, with nothing that needs escaping

	record    string   // the value of recordParameter
	routing   []string // what counts for the numbers of the object in hand
	truncated bool     // the object is one page of several
}

// raw appends JSON syntax, or text that needs no escaping.
func (w *writer) raw(parts ...string) {
	for _, part := range parts {
		w.b = append(w.b, part...)
	}
}

// next appends a comma, unless a list or object has just begun.
func (w *writer) next() {
	if last := w.b[len(w.b)-1]; last != '[' && last != '{' {
		w.b = append(w.b, ',')
	}
}

// text appends a string. All but plain ASCII is left to the library.
func (w *writer) text(s string) {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(s) // a string always encodes
			w.b = append(w.b, quoted...)
			return
		}
	}
	w.raw(`"`, s, `"`)
}

func (w *writer) key(name string) {
	w.next()
	w.raw(`"`, name, `":`)
}

// member appends a string member, unless it is empty.
func (w *writer) member(name, value string) {
	if value != "" {
		w.key(name)
		w.text(value)
	}
}

func (w *writer) number(name string, n uint64) {
	w.key(name)
	w.b = strconv.AppendUint(w.b, n, 10)
}

// lines appends an array with a string for each line.
func (w *writer) lines(name, value string) {
	w.key(name)
	w.raw("[")
	for line := range strings.SplitSeq(value, "\n") {
		w.next()
		w.text(line)
	}
	w.raw("]")
}

// link appends a link from one of this service's paths to another.
func (w *writer) link(rel, from, to string) {
	w.next()
	w.raw(`{"value":"`, w.base, from, `","rel":"`, rel, `","href":"`, w.base, to, `","type":"`, mediaType, `"}`)
}

// notice appends a notice with one link. Without href, it leads to a path of this service.
func (w *writer) notice(title, description, rel, href, otherwise string) {
	w.next()
	w.raw(`{"title":"`, title, `","description":["`, description, `"],"links":[`)
	if href == "" {
		w.link(rel, "/help", otherwise)
	} else {
		w.raw(`{"value":"`, w.base, `/help","rel":"`, rel, `"`)
		w.member("href", href)
		w.raw("}")
	}
	w.raw("]}")
}
