package model

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"strings"
	"unicode/utf8"
)

// A reader takes the notations of docs/spec/entries.md from the front of b. Once it
// is bad, what it returns means nothing.
type reader struct {
	b   []byte
	bad bool
}

func (r *reader) require(ok bool) { r.bad = r.bad || !ok }
func (r *reader) more() bool      { return !r.bad && len(r.b) > 0 }
func (r *reader) done() bool      { return !r.bad && len(r.b) == 0 }

func (r *reader) take(n int) []byte {
	if r.require(n <= len(r.b)); r.bad {
		return make([]byte, n)
	}
	front := r.b[:n]
	r.b = r.b[n:]
	return front
}

func (r *reader) byteIn(low, high byte) byte {
	b := r.take(1)[0]
	r.require(low <= b && b <= high)
	return b
}

func (r *reader) oneOf(allowed ...byte) byte {
	b := r.take(1)[0]
	r.require(bytes.Contains(allowed, []byte{b}))
	return b
}

func (r *reader) flag() bool     { return r.byteIn(0, 1) == 1 }
func (r *reader) threshold() int { return int(r.byteIn(1, 16)) }
func (r *reader) hash() Hash     { return Hash(r.take(32)) }

func (r *reader) uint() uint64 {
	v, _ := binary.Uvarint(r.b)
	shortest := binary.AppendUvarint(nil, v)
	r.require(bytes.Equal(r.take(len(shortest)), shortest))
	return v
}

func (r *reader) count(least, most uint64) int {
	n := r.uint()
	if r.require(least <= n && n <= most && n <= uint64(len(r.b))); r.bad {
		return 0
	}
	return int(n)
}

func (r *reader) bytes() []byte { return r.take(r.count(0, MaxEntry)) }

func (r *reader) optional() (h Hash) {
	if r.flag() {
		h = r.hash()
		r.require(h != Hash{})
	}
	return h
}

func (r *reader) key() Key {
	r.oneOf(1)
	return Key(r.hash())
}

func (r *reader) numbers() (x Range) {
	x.Family = r.oneOf(1, 4, 6)
	width := Widths[x.Family]
	copy(x.First[16-width:], r.take(width))
	copy(x.Last[16-width:], r.take(width))
	r.require(x.First.compare(x.Last) <= 0)
	return x
}

func (r *reader) contact() Member { return Member{r.key(), r.byteIn(0, 7), r.optional()} }
func (r *reader) name() Name      { return Name{r.flag(), r.numbers()} }

var fieldName = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)

func control(c rune) bool { return c < ' ' && c != '\n' || c == 0x7f }

func (r *reader) text() string {
	text := string(r.bytes())
	r.require(utf8.ValidString(text) && !strings.ContainsFunc(text, control))
	return text
}

func (r *reader) fields() map[string]string {
	pairs, fields, last := reader{b: r.bytes()}, map[string]string{}, ""
	for pairs.more() {
		name, value := string(pairs.bytes()), pairs.text()
		pairs.require(fieldName.MatchString(name) && name > last)
		pairs.require(len(value) <= 8192)
		fields[name], last = value, name
	}
	r.require(pairs.done())
	return fields
}
