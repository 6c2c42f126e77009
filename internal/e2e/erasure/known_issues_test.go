package erasure

import (
	"path/filepath"
	"testing"
)

// See journal/bugs/depot-voided-erasure-spoils-every-backup.md.
func TestKnownIssueAVoidedErasureSpoilsEveryBackup(t *testing.T) {
	s, _ := voidPassedErasure(t)
	var status int
	within(t, "a backup is made", func() bool {
		_, status = s.Text("backup", "--trust", s.Trust, "--key", s.NewPoolKey, "--from", s.Replicas[0].Dir, "--to", filepath.Join(t.TempDir(), "backup"))
		return status == 0 || status == 4
	})
	if status == 4 {
		t.Skip("known issue: it exits with status 4 until an order erases the document again")
	}
}
