package formats

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/trust"
)

// It is here, and not beside the parser, since only a whole recovery can make a seed that verifies.
func FuzzANoticeUndoesOnlyWhatWasSetAside(f *testing.F) {
	var chains []*trust.Chain
	setAside := map[entry.ID]bool{}
	for i, path := range must(filepath.Glob("testdata/*/notices/MEMBER-*.notice")) {
		chains = append(chains, must(trust.Parse(must(os.ReadFile(filepath.Join(path, "../../trust"))))))
		file := must(os.ReadFile(path))
		for _, undone := range must(notice.Verify(chains[i], file)).Undone {
			setAside[undone.Change.ID()] = true
		}
		f.Add(uint(i), file)

		var overwritten notice.File
		check(f, json.Unmarshal(file, &overwritten))
		overwritten.Format = notice.FormatOverwritten
		overwritten.Overwrites = []notice.Overwrite{{Set: "AS64496:AS-EXAMPLE", By: overwritten.Entries[0]}}
		f.Add(uint(i), must(overwritten.Marshal()))
	}
	f.Fuzz(func(t *testing.T, set uint, file []byte) {
		n, err := notice.Verify(chains[set%uint(len(chains))], file)
		if err != nil {
			return
		}
		for _, undone := range n.Undone {
			if !setAside[undone.Change.ID()] {
				t.Errorf("entry %d was not set aside", undone.Index)
			}
		}
		if len(n.Overwritten) > 0 {
			t.Errorf("these registries have no AS set, and yet %v", n.Overwritten)
		}
	})
}
