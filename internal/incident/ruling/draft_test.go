package ruling

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/trusttest"
)

var (
	draftKey    = trusttest.Key("registrar").Public().String()
	sampleDraft = `{
  "stolen": [{"key": "` + draftKey + `", "since": "2026-03-01T00:00:00Z", "except": [7]}],
  "void": [{"index": 0}],
  "give_up": {"entries": [{"first": 256, "end": 512}]}
}
`
)

func TestARulingSavedOnWindowsIsTheSameRuling(t *testing.T) {
	clean, err := ParseDraft([]byte(sampleDraft))
	incidenttest.Check(t, err)
	saved, err := ParseDraft([]byte("\uFEFF" + strings.ReplaceAll(sampleDraft, "\n", " \r\n")))
	if err != nil || !reflect.DeepEqual(clean, saved) || len(clean.Stolen) != 1 {
		t.Fatalf("got %+v, %v", saved, err)
	}
}

func TestASlipInARulingIsRefusedAndNotIgnored(t *testing.T) {
	for file, want := range map[string]string{
		`{"stolne": []}`: "stolne",
		`{"stolen": [{"key": "` + draftKey + `"}]}`: `"from"`,
		`{"stolen": [{"from": 3}]}`:                 `"key"`,
		"{\n\"void\": [],\n}":                       "line 3",
		"{\"void\": [\n{\"index\": \"3\"}]}":        `line 2: "void.index" cannot take this string`,
		`{"stolen": [{"since": "2026-03-01"}]}`:     `"2026-03-01" is not a time with its zone`,
		`{"void": [{}]}`:                            `"index"`,
		`{"give_up": {"branches": []}}`:             "--cut-at",
		`{"give_up": {"keep_at_least": 9}}`:         "--cut-at",
		`{"version": 2}`:                            "version 2",
		`{} {"void": [{"index": 3}]}`:               "more after",
		`{"give_up": {"entries": [{"first": 5}]}}`:  "empty",
		`{"void": [{"index": 3}], "void": []}`:      "twice",
		``:                                          "bad ruling",
	} {
		if _, err := ParseDraft([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: want an error with %s, got %v", file, want, err)
		}
	}
}

func TestNoMissingValueInARulingReadsAsEntryZero(t *testing.T) {
	theft := `{"stolen": [{"key": "` + draftKey + `", `
	for file, want := range map[string]string{
		`null`:                                          "line 1: null",
		`[]`:                                            "cannot be this array",
		"{\"keep\": [3,\nnull]}":                        "line 2: null",
		`{"revive": [null]}`:                            "null",
		`{"revive": [-1]}`:                              "cannot take this number",
		`{"revive": [1.5]}`:                             "cannot take this number",
		`{"stolen": null}`:                              "null",
		`{"void": [{"index": 3, "id": null}]}`:          "null",
		`{"void": [{"index": 3, "Index": 4}]}`:          "twice",
		`{"void": [{"index": 3, "entry": 4}]}`:          `"entry"`,
		theft + `"from": 0, "except": [null]}]}`:        "null",
		`{"void_irregular": {"first": null, "end": 9}}`: "null",
		`{"void_irregular": {"first": 0, "end": 9, "except": [null]}}`: "null",
		`{"void_irregular": {"end": 9}}`:                               `needs both "first" and "end"`,
		`{"give_up": {"entries": [{"first": null, "end": 9}]}}`:        "null",
		`{"give_up": {"entries": [{"end": 9}]}}`:                       `needs both "first" and "end"`,
	} {
		if _, err := ParseDraft([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: want an error with %s, got %v", file, want, err)
		}
	}
}

func FuzzParseDraft(f *testing.F) {
	f.Add([]byte(sampleDraft))
	f.Fuzz(func(t *testing.T, file []byte) {
		d, err := ParseDraft(file)
		if err != nil {
			return
		}
		written, err := json.Marshal(d)
		if err != nil {
			return // a time zone that JSON reads and does not write
		}
		if _, err := ParseDraft(written); err != nil {
			t.Fatalf("%s does not parse again: %v", written, err)
		}
	})
}
