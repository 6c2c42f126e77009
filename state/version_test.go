package state_test

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Replicas of release 0.4.0 apply any version of the rules as version 3, and read only the first format.
func TestAStateIsUnreadableToAReleaseThatDoesNotKnowItsRules(t *testing.T) {
	for version := uint64(3); version <= rules.Version+1; version++ {
		txn := state.Empty().Begin()
		txn.PutMeta(rules.Meta{Version: version})
		var file bytes.Buffer
		if err := txn.Commit().WriteSnapshot(&file); err != nil {
			t.Fatal(err)
		}
		if old := bytes.HasPrefix(file.Bytes(), []byte("cadastre state v1\n")); old != (version == 3) {
			t.Errorf("under version %d of the rules, the file starts %.18q", version, file.Bytes())
		}
		if _, err := state.ReadSnapshot(&file); (err == nil) != (version <= rules.Version) {
			t.Errorf("under version %d of the rules, reading it gives %v", version, err)
		}
	}
}
