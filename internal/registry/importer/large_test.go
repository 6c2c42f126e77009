package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
)

const largeObjects = 4700

func remarksOf(numbers string) string { return strings.Repeat(numbers, 8000/len(numbers)) }

// largeDump writes more than an import keeps in memory, in an order that is not the manifest's.
func largeDump(t *testing.T) string {
	dump := []byte("inetnum: 10.0.0.0/9\norg: ORG-A\nstatus: ALLOCATED PA\nsource: TEST\n\n")
	for i := range largeObjects {
		n := i * 7 % largeObjects
		numbers := fmt.Sprintf("10.%d.%d.0/24", n/256, n%256)
		dump = fmt.Appendf(dump, "inetnum: %s\nremarks: %s\nstatus: ASSIGNED PA\nsource: TEST\n\n", numbers, remarksOf(numbers))
	}
	dump = append(dump, otherEndMark+"\n"...)
	path := filepath.Join(t.TempDir(), "dump")
	if err := os.WriteFile(path, dump, 0o644); err != nil || len(dump) < fieldRoom+2*fieldPage {
		t.Fatal(len(dump), err)
	}
	return path
}

func TestAnImportThatOverflowsMemoryIsWholeOrRefused(t *testing.T) {
	testenv.Slow(t)
	dump, manifest := largeDump(t), filepath.Join(t.TempDir(), "manifest")
	result, err := Options{}.Load(dump)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Save(manifest); err != nil {
		t.Fatal(err)
	}
	if result, err = (Options{}).Load(manifest); err != nil {
		t.Fatal(err)
	}
	var inMemory entry.Manifest
	for chunk := range result.Chunks {
		_, items, _ := entry.ParseImport(chunk)
		for _, item := range items {
			if item.Name.Kind == entry.KindAssignment && item.Fields.Map()["remarks"] != remarksOf(item.Name.Range.String()) {
				t.Fatalf("%s has the fields of another object", item.Name)
			}
			if err := inMemory.Add(item); err != nil {
				t.Fatal(err)
			}
		}
	}
	if first, _ := inMemory.Finish(); first != result.First || result.Report.Records != largeObjects+1 {
		t.Errorf("the manifest has %d records and the hash %s, and its items make %s", result.Report.Records, result.First, first)
	}

	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	for _, path := range []string{dump, manifest} {
		if _, err := (Options{}).Load(path); err == nil || !strings.Contains(err.Error(), "set TMPDIR") {
			t.Errorf("with no temporary file, %s gives: %v", filepath.Base(path), err)
		}
	}
}
