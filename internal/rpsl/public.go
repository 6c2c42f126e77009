package rpsl

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// personalWords are the words in field names that usually stand for personal data or a secret.
var personalWords = []string{
	"email", "mail", "phone", "telephone", "tel", "mobile", "cell", "fax", "person", "auth", "password", "passwd", "secret", "token",
}

var emailAddress = regexp.MustCompile(`[\pL\pN._%+-]@[\pL\pN-]+\.[\pL\pN]`)

// Personal reports whether a field is likely to hold personal data or a secret: by its
// name, or because the value has an e-mail address. An abuse mailbox is there to be published.
func Personal(name, value string) bool {
	if value == "" || name == "abuse-mailbox" {
		return false
	}
	for word := range strings.SplitSeq(name, "-") {
		if slices.Contains(personalWords, strings.TrimRight(word, "s0123456789")) || slices.Contains(personalWords, word) {
			return true
		}
	}
	return strings.Contains(value, "@") && emailAddress.MatchString(value)
}

// A PublicField says how much of one field is about to enter the public, permanent log.
type PublicField struct {
	Name   string `json:"name"`
	Values int    `json:"values"`
	// Personal counts the values that are likely to be personal data.
	Personal int `json:"personal"`
}

// A Disclosure counts the fields that are about to be published. Its zero value is empty.
type Disclosure struct{ fields map[string]*PublicField }

// Add counts one value, and reports whether it is [Personal].
func (d *Disclosure) Add(name, value string) (personal bool) {
	if value == "" {
		return false
	}
	field := d.fields[name]
	if field == nil {
		if d.fields == nil {
			d.fields = map[string]*PublicField{}
		}
		field = &PublicField{Name: name}
		d.fields[name] = field
	}
	field.Values++
	personal = Personal(name, value)
	if personal {
		field.Personal++
	}
	return personal
}

// Fields lists what was counted, by name.
func (d *Disclosure) Fields() []PublicField {
	list := []PublicField{}
	for _, name := range slices.Sorted(maps.Keys(d.fields)) {
		list = append(list, *d.fields[name])
	}
	return list
}

// Unaccepted names the fields that have personal values and are not among accepted.
func (d *Disclosure) Unaccepted(accepted []string) (names []string) {
	for _, field := range d.Fields() {
		if field.Personal > 0 && !slices.Contains(accepted, field.Name) {
			names = append(names, field.Name)
		}
	}
	return names
}
