package member

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACommandIsNotAnsweredByItsRunBeforeAnotherOfUnknownOutcome(t *testing.T) {
	d := newDesk(t)
	const add, remove = "contact add ALICE x.key --key ALICE.key", "contact remove ALICE x.key --key ALICE.key"
	d.must(add)
	for _, line := range []string{remove, add} { // each is saved, and the desk's memory does not learn it
		t.Chdir(t.TempDir()) // where a change in doubt is written
		d.loses(line)
		files, _ := filepath.Glob("*.change")
		content, _ := os.ReadFile(files[0])
		d.write("lost.change", content)
		d.must("change submit lost.change --memory " + t.TempDir())
	}
	if d.must(remove); d.View().State.Contact(d.alice, keyOf("x")).Live {
		t.Error("the command reports the earlier removal, and the key stays")
	}
}
