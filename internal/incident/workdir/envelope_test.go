package workdir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryFlippedBitIsHarmlessOrRefusedByName(t *testing.T) {
	testenv.Slow(t)
	object := map[string]any{"from": 12.0, "says": `"logic":1,"checksum":"00000000"}`}
	for name, want := range map[string]any{SealsFile: object, AdoptedPagesFile: map[string]any{}, AlarmsFile: []any{object, object}} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		check(t, WriteJSON(dir, name, want, 0o644))
		file, err := os.ReadFile(path)
		check(t, err)
		read := func(file []byte) (got any, err error) {
			check(t, os.WriteFile(path, file, 0o644))
			err = ReadJSON(dir, name, &got)
			return got, err
		}
		var indented bytes.Buffer
		check(t, json.Indent(&indented, file, "", "    "))
		for _, whole := range [][]byte{file, indented.Bytes()} {
			if got, err := read(whole); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s reads as %v: %v", whole, got, err)
			}
		}
		for bit := range 8 * len(file) {
			damaged := bytes.Clone(file)
			damaged[bit/8] ^= 1 << (bit % 8)
			if got, err := read(damaged); err == nil && !reflect.DeepEqual(got, want) || errors.Is(err, ErrOutdated) || err != nil && !strings.Contains(err.Error(), path) {
				t.Fatalf("%q reads as %v: %v", damaged, got, err)
			}
		}
	}
}

func TestOfAnEarlierReleasesFilesOnlyThoseThatCannotBeWorkedOutAgainAreBelieved(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, SealsFile), []byte(`{"old":1}`), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, AlarmsFile), []byte(`[{"old":1}]`), 0o644))
	var seals map[string]int
	var alarms []map[string]int
	if err := ReadJSON(dir, SealsFile, new(any)); !errors.Is(err, ErrOutdated) {
		t.Errorf("the seals give %v", err)
	}
	check(t, UpdateJSON(dir, SealsFile, func(*struct{ Old int }) {}))
	check(t, UpdateJSON(dir, AlarmsFile, func(*[]map[string]int) {}))
	check(t, errors.Join(ReadJSON(dir, SealsFile, &seals), ReadJSON(dir, AlarmsFile, &alarms)))
	if files, _ := os.ReadDir(dir); seals["Old"] != 0 || len(alarms) != 1 || alarms[0]["old"] != 1 || len(files) != 2 {
		t.Errorf("after an update there are %v and %v, in %v", seals, alarms, files)
	}
}
