package input

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestIndexesMayComeFromAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agreed")
	if err := os.WriteFile(path, []byte("8\n9\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadIndexes([]string{"7", "@" + path}); err != nil || !slices.Equal(got, []uint64{7, 8, 9}) {
		t.Errorf("it reads %v, and ends with %v", got, err)
	}
	for _, bad := range []string{"-1", "x", "@" + path + ".absent"} {
		if _, err := ReadIndexes([]string{bad}); err == nil {
			t.Errorf("it takes %q", bad)
		}
	}
}

func TestAColumnWithThousandsSeparatorsIsNotReadAsMoreNumbers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "members")
	for file, want := range map[string]int{
		"174\r\n1,234\r\n": 0, "AS64,496\nAS174\n": 0, "4,200,000,000\n7": 0, "174\n1\u00a0234\n": 0, "174\n1\u202f234\n": 0,
		"174,701\n": 2, "174, 701\n3356\n": 3, "AS174,AS701\n64496,64497\n": 4,
	} {
		if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadList([]string{"@" + path}); len(got) != want || (err != nil) != (want == 0) {
			t.Errorf("%q is read as %q, %v", file, got, err)
		}
	}
}
