package backup

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestVerdictsThatTheDiskDoesNotTakeAreNotCalledMissing(t *testing.T) {
	testenv.Slow(t)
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

func TestARestoreTakesTheVerdictsOfEveryRecovery(t *testing.T) {
	t.Parallel()
	chain, entries := trusttest.Found(t, trusttest.Founding(4, 3, 0)), logtest.Tiny(0, 0, 30)
	tree := func(size int) checkpoint.Tree {
		return checkpoint.Tree{Size: uint64(size), Root: logtest.Root(entries[:size])}
	}
	verdicts := verdict.List{{Index: 3, Class: verdict.Voided, Fault: rules.Voided}, {Index: 15, Class: verdict.Voided, Fault: rules.Voided}}
	for i, size := range []int{9, 20} {
		record := trusttest.Recovery(chain.Current(), tree(size))
		record.QuarantineRoot = verdicts[:i+1].Root()
		chain = trusttest.Extend(t, chain, record)
	}
	from, dir := cosignedArchive(t, chain, entries), t.TempDir()
	must(t, errors.Join(archive.PutQuarantine(from.Dir, verdicts), archive.KeepQuarantine(from.Dir, verdicts[:1].Store())))
	_, err := Make(t.Context(), from.Dir, dir, chain, registrar)
	must(t, err)
	restored, err := archive.Open(t.TempDir(), archive.Options{Trust: chain, Seed: dir})
	must(t, err)
	defer restored.Close()
	if lacksVerdicts(dir, chain) || lacksVerdicts(restored.Dir, chain) {
		t.Errorf("verdicts are lacking in the restored archive, and in the backup: %t", lacksVerdicts(dir, chain))
	}
}

// cosignedArchive returns an archive whose entries are cosigned in the chain's last epoch.
func cosignedArchive(t *testing.T, chain *trust.Chain, entries [][]byte) *archive.Archive {
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	e, tree := chain.Current(), checkpoint.Tree{Size: uint64(len(entries)), Root: logtest.Root(entries)}
	note := trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.PutRecords(chain.Files()), a.PutCheckpoint(note.Bytes())))
	return a
}
