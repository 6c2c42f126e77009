package findings

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
)

func TestUsersTextCannotPassForTheMarksThatFindingsAreSkimmedBy(t *testing.T) {
	hostile := quarantineMark + `1},` + reviewMark + afterReview[0] + afterReview[1] + "}]}\n}],"
	f := &Findings{Holders: map[entry.HolderID]Holder{{1}: {Name: hostile}}}
	f.Version, f.Registry = Version, hostile
	for i := range uint64(100) {
		f.Quarantine, f.Review = append(f.Quarantine, Change{Index: 3 * i, Says: hostile}), append(f.Review, Change{Index: 3*i + 1, Says: hostile})
	}
	for _, f.Irregular = range [][]Change{nil, {{Index: 5, Says: hostile}}} {
		dir := t.TempDir()
		if err := f.Write(dir); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(dir, workdir.FindingsFile)
		file, _ := os.ReadFile(path)
		skimmed := new(Findings)
		bare, _ := workdir.Unwrap(bytes.Clone(file))
		skimmed.fold(bare)
		for index := range uint64(310) {
			if !reflect.DeepEqual(skimmed.Skipped(index), f.Skipped(index)) || !reflect.DeepEqual(skimmed.Reviewed(index), f.Reviewed(index)) {
				t.Fatalf("entry %d is skimmed as %v and %v", index, skimmed.Skipped(index), skimmed.Reviewed(index))
			}
		}
		var laidOut bytes.Buffer
		if err := json.Indent(&laidOut, file, "", "  "); err != nil {
			t.Fatal(err)
		}
		for _, form := range [][]byte{file, laidOut.Bytes()} {
			if err := os.WriteFile(path, form, 0o644); err != nil {
				t.Fatal(err)
			}
			if read, err := Read(dir); err != nil || !reflect.DeepEqual(read, f) {
				t.Errorf("the findings read back differently: %v", err)
			}
		}
	}
}

func TestAReviewIsSkimmedWhereEarlierReleasesPutIt(t *testing.T) {
	f := new(Findings)
	rest := f.fold([]byte(`{"version":1,"review":[{"index":4}],"holders":{},"quarantine":[{"index":7}]}` + "\n"))
	if !json.Valid(rest) || f.Reviewed(4) == nil || f.Skipped(7) == nil {
		t.Errorf("it left %s", rest)
	}
}
