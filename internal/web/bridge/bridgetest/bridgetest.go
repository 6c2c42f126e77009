// Package bridgetest keeps the types that the page's script is checked against in step with those of Go.
package bridgetest

import (
	"encoding"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/web/bridge"
)

var (
	comment     = regexp.MustCompile(`(?s)/\*.*?\*/|//[^\n]*`)
	declaration = regexp.MustCompile(`(?s)interface (\w+)(?: extends (\w+))? \{(|.*?\n)\}`)
	member      = regexp.MustCompile(`(?m)^  (\w+\??): (.*);$`)
	literals    = regexp.MustCompile(`^"[\w-]+"( \| "[\w-]+")*$`)
)

// CheckTypes compares a table with the interface of that name, in the .d.ts files of a folder. Each struct
// needs an interface of its own name. In a reply, a field is optional exactly if Go may leave it out.
func CheckTypes(t *testing.T, dir, name string, calls bridge.Table) {
	t.Helper()
	c := checker{t, read(t, dir), map[string]bool{}}
	want := map[string]string{}
	for name, call := range calls {
		want[name] = fmt.Sprintf("{ request: %s; reply: %s }", c.typeOf(call.Request, false), c.typeOf(call.Reply, true))
	}
	c.compare(name, c.declared[name], want)
}

func read(t *testing.T, dir string) map[string]map[string]string {
	files, _ := filepath.Glob(filepath.Join(dir, "*.d.ts"))
	declared, parents := map[string]map[string]string{}, map[string]string{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range declaration.FindAllStringSubmatch(comment.ReplaceAllString(string(text), ""), -1) {
			declared[d[1]], parents[d[1]] = map[string]string{}, d[2]
			for _, m := range member.FindAllStringSubmatch(d[3], -1) {
				declared[d[1]][m[1]] = literals.ReplaceAllString(m[2], "string")
			}
		}
	}
	for name, parent := range parents {
		maps.Copy(declared[name], declared[parent])
	}
	return declared
}

type checker struct {
	t        *testing.T
	declared map[string]map[string]string
	seen     map[string]bool
}

func (c checker) compare(name string, got, want map[string]string) {
	for _, field := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want))))) {
		if got[field] != want[field] {
			c.t.Errorf("%s.%s is %q for the script, and %q in Go", name, field, got[field], want[field])
		}
	}
}

// typeOf returns the script's name for a type, and checks its interface.
func (c checker) typeOf(t reflect.Type, inReply bool) string {
	switch kind := t.Kind(); {
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()), kind == reflect.String, t == reflect.TypeFor[[]byte]():
		return "string"
	case kind == reflect.Bool:
		return "boolean"
	case kind == reflect.Pointer:
		return c.typeOf(t.Elem(), inReply)
	case kind == reflect.Slice:
		return c.typeOf(t.Elem(), inReply) + "[]"
	case kind == reflect.Map:
		return fmt.Sprintf("Record<string, %s>", c.typeOf(t.Elem(), inReply))
	case kind != reflect.Struct:
		return "number"
	}
	if key := fmt.Sprint(t, inReply); !c.seen[key] {
		c.seen[key] = true
		c.checkStruct(t, inReply)
	}
	return t.Name()
}

func (c checker) checkStruct(t reflect.Type, inReply bool) {
	got, want := map[string]string{}, map[string]string{}
	for field, is := range c.declared[t.Name()] {
		if !inReply {
			field = strings.TrimSuffix(field, "?")
		}
		got[field] = is
	}
	for _, f := range reflect.VisibleFields(t) {
		if f.Anonymous || !f.IsExported() {
			continue
		}
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		if inReply && strings.Contains(options, "omit") {
			name += "?"
		}
		if want[name] = c.typeOf(f.Type, inReply); strings.Contains(options, "string") {
			want[name] = "string"
		}
	}
	c.compare(t.Name(), got, want)
}
