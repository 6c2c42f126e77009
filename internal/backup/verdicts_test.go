package backup

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestVerdictsThatTheDiskDoesNotTakeAreNotCalledMissing(t *testing.T) {
	t.Parallel()
	const count = 600_000 // too many to keep in memory
	verdicts := make(verdict.List, count)
	for i := range verdicts {
		verdicts[i] = verdict.Verdict{Index: uint64(i), Class: verdict.Unauthorized, Fault: rules.NoAuthority}
	}
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	record := trusttest.Recovery(chain.Current(), trusttest.NewLog(9, 9).Tree(9))
	record.QuarantineRoot = verdicts.Root()
	from := t.TempDir()
	must(t, archive.PutQuarantine(from, verdicts))
	unwritable := filepath.Join(t.TempDir(), "gone")
	if err := copyVerdicts(t.Context(), from, unwritable, trusttest.Extend(t, chain, record)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v, and not the disk's error", err)
	}
}

func TestAnEarlierRecoverysVerdictsCountAsMissing(t *testing.T) {
	t.Parallel()
	chain, dir := trusttest.Found(t, trusttest.Founding(4, 3, 0)), t.TempDir()
	verdicts := verdict.List{{Index: 3, Class: verdict.Voided, Fault: rules.Voided}, {Index: 15, Class: verdict.Voided, Fault: rules.Voided}}
	for i, size := range []uint64{9, 20} {
		record := trusttest.Recovery(chain.Current(), trusttest.NewLog(20, 20).Tree(size))
		record.QuarantineRoot = verdicts[:i+1].Root()
		chain = trusttest.Extend(t, chain, record)
	}
	must(t, archive.PutQuarantine(dir, verdicts))
	if !lacksVerdicts(dir, chain) {
		t.Error("the first recovery's list is not missed")
	}
	must(t, archive.KeepQuarantine(dir, verdicts[:1].Store()))
	if lacksVerdicts(dir, chain) {
		t.Error("with both lists, one is missed")
	}
}
