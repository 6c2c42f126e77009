package drafter

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/precheck"
)

// A Field is as a person gave it. An empty value removes it.
type Field struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Fields checks values for the public log. A repeated name gives a value of several lines.
// Publish has the names, or lists of them with commas, that are meant for everyone although they may hold personal data.
func (d *Drafter) Fields(about fields.Subject, given []Field, publish []string) entry.Fields {
	values := map[string]string{}
	for _, field := range given {
		name, value := strings.ToLower(field.Name), field.Value
		if earlier, repeated := values[name]; repeated {
			value = earlier + "\n" + value
		}
		values[name] = value
	}
	written := entry.NewFields(values)
	d.Fail(written.Check())
	var disclosure fields.Disclosure
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != "" { // a field with any name may be removed
			d.Fail(cmp.Or(fields.CheckName(name), fields.CheckTyped(name, values[name])))
			disclosure.Add(about, name, values[name])
		}
	}
	accepted := strings.Split(strings.ToLower(strings.Join(publish, ",")), ",")
	if names := disclosure.Unaccepted(accepted); len(names) > 0 {
		stop := &precheck.Stop{Reason: "the log is public and nothing in it can be erased, and these are not known as public fields, or hold personal data", Fields: names}
		d.Fail(stop.Then(": leave them out, or publish them with --publish "+strings.Join(names, ","), precheck.Publish))
	}
	return written
}
