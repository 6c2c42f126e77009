package server

import (
	"encoding/json"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
)

func TestOpenAPIDescriptionDoesNotDrift(t *testing.T) {
	var description struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct {
				Required   []string
				Properties map[string]any
			}
		}
	}
	file, err := os.ReadFile("../../../api/openapi.json")
	if err == nil {
		err = json.Unmarshal(file, &description)
	}
	if err != nil {
		t.Fatal(err)
	}
	routes := New(nil, Config{}).routes
	for path, route := range routes {
		if description.Paths[path][strings.ToLower(route.method)] == nil {
			t.Errorf("%s %s is not described", route.method, path)
		}
	}
	for _, files := range []string{"/certificates/{name}", "/log/{name}"} { // these are served by prefix
		if description.Paths[files]["get"] == nil {
			t.Errorf("%s is not described", files)
		}
		delete(description.Paths, files)
	}
	if len(description.Paths) != len(routes) {
		t.Errorf("%d paths are described, and %d are served", len(description.Paths), len(routes))
	}
	for _, value := range []any{
		checkpoint.Number{}, api.Error{}, api.ReadableAnswer{}, api.Head{}, api.Consistency{}, api.Entry{}, api.SubmitRequest{},
		api.Submission{}, api.SubmitReply{}, api.Result{}, api.DocumentRequest{}, api.Status{}, api.Cosigner{},
		history.Page{}, history.Logged{}, history.Neighbours{},
	} {
		var all, required []string
		for field := range reflect.TypeOf(value).Fields() {
			name, _, optional := strings.Cut(field.Tag.Get("json"), ",")
			if all = append(all, name); !optional {
				required = append(required, name)
			}
		}
		slices.Sort(all)
		schema := description.Components.Schemas[reflect.TypeOf(value).Name()]
		if !slices.Equal(slices.Sorted(maps.Keys(schema.Properties)), all) || !slices.Equal(schema.Required, required) {
			t.Errorf("%T has the fields %v, of which %v are required", value, all, required)
		}
	}
}
