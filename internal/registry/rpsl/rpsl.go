// Package rpsl names the fields in which records keep what registries publish,
// and writes RPSL objects, for dumps and for WHOIS. Every line of a value is
// given its attribute's name, so no value can begin another attribute, an object
// or a comment.
package rpsl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/number"
)

// MaxAutNums is the longest range of AS numbers that stands for an aut-num
// for each. A longer one is an as-block.
const MaxAutNums = 1024

// MadeUp is the comment before an object that an export wrote for a row, or a holder, that has none.
const MadeUp = "% the next object is made up from the delegated file"

// ProvidersOf begins the comment in which an export gives an AS number and, after a colon, its providers.
// RPSL has no attribute for those, and other programs refuse one that they do not know.
const ProvidersOf = "% as-providers of "

// FromColumns reports whether an import gives this attribute to a row that has no object.
func FromColumns(name string) bool { return name == "org" || name == "status" || name == "country" }

// An export starts with EndPromise and ends with EndMark, so that an import can tell
// if it was cut. To other programs they are comments.
const (
	EndPromise = `% this dump is whole if its last line is "% end of dump"`
	EndMark    = "% end of dump"
)

// Text is a name or a value.
type Text interface{ string | []byte }

// An Attribute is a name and a value of one or more lines.
type Attribute[T Text] struct{ Name, Value T }

// Key returns the class and key of the object for r.
func Key(r number.Range) (class, key string) {
	class, f := Class(r.Family), r.Family
	switch {
	case f == number.IPv6 && r.IsPrefix():
		return class, f.Format(r.First) + "/" + strconv.Itoa(r.CommonBits())
	case f == number.ASN && r.First == r.Last:
		return class, f.Format(r.First)
	case f == number.ASN:
		class = "as-block"
	}
	return class, f.Format(r.First) + " - " + f.Format(r.Last)
}

// Sort puts attributes in their customary order, as far as there is one.
func Sort[T Text](attrs []Attribute[T]) {
	slices.SortStableFunc(attrs, func(a, b Attribute[T]) int { return cmp.Compare(rank(a.Name), rank(b.Name)) })
}

func rank[T Text](name T) int {
	switch string(name) {
	case "netname", "as-name", "org-name":
		return -3
	case "descr":
		return -2
	case "org", "status":
		return -1
	case "created", "changed", "last-modified":
		return 1
	case "source":
		return 2
	}
	return 0
}

// AppendObject appends an object and the blank line that ends it. The key must
// be one line. An attribute whose name is reserved is written as a remark.
func AppendObject[T Text](b []byte, class, key string, attrs []Attribute[T]) []byte {
	b = appendLine(b, class, key)
	for _, a := range attrs {
		reserved := Reserved(string(a.Name))
		start := 0
		for end := 0; end <= len(a.Value); end++ {
			if end < len(a.Value) && a.Value[end] != '\n' {
				continue
			}
			if line := a.Value[start:end]; reserved {
				b = appendLine(b, "remarks", string(a.Name)+": "+string(line))
			} else {
				b = appendLine(b, a.Name, line)
			}
			start = end + 1
		}
	}
	return append(b, '\n')
}

// Remark returns a field as the value of a remarks attribute, with its name on every line.
func Remark(name, value string) string {
	return name + ": " + strings.ReplaceAll(value, "\n", "\n"+name+": ")
}

func appendLine[T Text](b []byte, name, value T) []byte {
	const padding = "               "
	b = append(append(b, name...), ':')
	if len(value) > 0 {
		b = append(append(b, padding[min(len(name), len(padding)-1):]...), value...)
	}
	return append(b, '\n')
}
