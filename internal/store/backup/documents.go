package backup

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

// A tally tells a backup's missing documents from its erased ones. It goes by
// the proven entries, since whoever has a disk can write its list of erasures.
type tally struct {
	chain  *trust.Chain
	ledger *erasure.Ledger
	mu     sync.Mutex
	absent []document.Key
}

func newTally(dir string, chain *trust.Chain) *tally {
	return &tally{chain: chain, ledger: erasure.NewLedger(chain, archive.VerdictsIn(dir, ""))}
}

func (t *tally) read(first uint64, entries [][]byte) { t.ledger.Add(t.chain, first, entries) }

func (t *tally) lacks(keys []document.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.absent = append(t.absent, keys...)
}

// forget drops the absent documents of the entries from first on, which are to be read again.
func (t *tally) forget(first uint64) {
	t.absent = slices.DeleteFunc(t.absent, func(k document.Key) bool { return k.Index >= first })
}

// missing returns the absent documents that log does not excuse, once all of it was read.
func (t *tally) missing(log logstore.Source) []document.Key {
	return slices.DeleteFunc(slices.Clone(t.absent), func(k document.Key) bool { return t.ledger.Excuses(k, log) })
}

// finishErasing takes over those erasures of the directory from that the log bears
// out. Its node may have stopped before it removed the documents.
func (t *tally) finishErasing(from string, backup *archive.Archive) error {
	listed, err := document.ReadErased(archive.DocumentDir(from))
	if err != nil {
		return err
	}
	log := backup.Log.Local()
	return backup.Documents.Erase(slices.DeleteFunc(listed, func(k document.Key) bool { return !t.ledger.Erased(k, log) })...)
}
