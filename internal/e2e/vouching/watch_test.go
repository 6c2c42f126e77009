package vouching

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMembersWatchSaysWhichBaseItRestsOn(t *testing.T) {
	b := newBoard(t)
	size := b.sitInTurn()
	b.grow()
	rests := fmt.Sprintf("Of the first %d entries, 1 name holder", size)
	for flags, want := range map[string]bool{"--from 0": true, "": true, "--from 0 --whole-log": false} {
		said, status := b.Text(append([]string{"watch", "HOLDER-1", "--once", "--trust", b.Trust}, strings.Fields(flags)...)...)
		if status != 0 || strings.Contains(said, rests) != want || strings.Contains(said, "Warning") || strings.Contains(said, "enrol") != (flags != "") {
			t.Errorf("with %q, the status is %d:\n%s", flags, status, said)
		}
	}
}
