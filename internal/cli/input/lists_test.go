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
