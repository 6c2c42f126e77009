package runbook

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheSameCommandWithoutItsLogKeyStartsNoOtherRecovery(t *testing.T) {
	r := small(t)
	keys := r.path("keys-2")
	r.JSON(0, r.withNewKeys(keys)...)
	// The second round leaves what release 0.4.0 would, which notes no public halves.
	for _, gone := range [][]string{{"log.key", "registrar-1.key"}, {"log.pub", "registrar-1.pub"}} {
		for _, name := range gone {
			r.Check(os.RemoveAll(filepath.Join(keys, name)))
		}
		r.says(1, "log.key", r.withNewKeys(keys)...)
		if _, err := os.Stat(filepath.Join(keys, "log.key")); err == nil || r.record().Epoch != 2 {
			t.Fatalf("without %s, it made a log key, and the record is of epoch %d", gone, r.record().Epoch)
		}
	}
}

func TestARegistrarsKeyThatLeavesWhileTheTrusteesSignIsNotMadeAgain(t *testing.T) {
	r := small(t)
	args := []string{"recover", "--trust", r.Trust, "--dir", r.AuditDir, "--new-keys", r.path("keys-2")}
	r.draft(args)
	r.sendBack("record", r.Keys.Trustees[:3])
	handed := r.path("keys-2/registrar-1.key")
	r.Check(os.Remove(handed))
	r.JSON(0, args...)
	if _, err := os.Stat(handed); err == nil {
		t.Error("a false key was made")
	}
}

func TestTheOrderKeepsASignatureThatWasMadeInPlace(t *testing.T) {
	r := small(t)
	args := r.apart(r.memberKey()...)
	r.draft(args)
	r.sendBack("record", r.Keys.Trustees[1:3], "--member-keys")
	r.JSON(0, "trustee", "sign", r.file("record"), "--trust", r.Trust, "--key", r.Keys.Trustees[0], "--yes", "--member-keys")
	r.JSON(0, args...)
	if signers := r.orderSigners(); len(signers) != 3 {
		t.Fatalf("the order has %d of its 3 signatures", len(signers))
	}
}
