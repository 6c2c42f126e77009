package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
)

// Anyone who can write to a directory can put a record in it. So what an archive does
// rests on the records that verify under the trust file, never on their files' names.

// storedChain returns the latest epoch that the archive in dir has entered, or 0, and
// the chain that ends with it, or with the founding. A sound record or checkpoint shows
// an epoch. The known chain stands in for earlier records that are lost or damaged.
func storedChain(dir string, known *trust.Chain) (chain *trust.Chain, entered uint64) {
	chain = known.UpTo(1)
	for n := uint64(1); ; n++ {
		longer := extendByFile(chain, dir, n)
		if longer != nil {
			entered = n
		} else if standIn := known.Epoch(n); standIn != nil {
			longer, _ = chain.Extend(standIn.Record) // nil if dir is on another line of records
		}
		if longer == nil {
			break
		}
		chain = longer
	}
	if v, err := verifyNote(chain, ReadCheckpoint(dir)); err == nil {
		entered = max(entered, v.Number.Epoch)
	}
	return chain.UpTo(max(entered, 1)), entered
}

// extendByFile adds dir's record of epoch n to chain, or returns nil if that is not sound.
func extendByFile(chain *trust.Chain, dir string, n uint64) *trust.Chain {
	file, _ := readFile(recordPath(dir, n), maxRecords) // what cannot be read does not parse
	r, err := trust.ParseRecord(file)
	if err != nil || r.Epoch != n {
		return nil
	}
	longer, err := chain.Extend(r)
	if err != nil {
		return nil
	}
	return longer
}

func verifyNote(chain *trust.Chain, note []byte) (*trust.Verified, error) {
	signed, err := checkpoint.Parse(note)
	if err != nil {
		return nil, err
	}
	return chain.Verify(signed)
}

// OfOtherRegistry reports whether the first of some records founds another registry.
func OfOtherRegistry(records [][]byte, trusted *trust.Chain) bool {
	if len(records) == 0 {
		return false
	}
	other, err := trust.Parse(records[0])
	return err == nil && other.ID() != trusted.ID()
}

// IsNew reports whether dir shows no sign of having entered an epoch.
func IsNew(dir string) bool {
	files, _ := os.ReadDir(filepath.Join(dir, epochsName)) // Open says why, if it exists
	isRecord := func(f os.DirEntry) bool { return filepath.Ext(f.Name()) == ".record" }
	return !slices.ContainsFunc(files, isRecord) && !hasCheckpoint(dir)
}

func hasCheckpoint(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, checkpointName))
	return err == nil
}

// storedEpochs is what an archive's sound records say. Without a trust file it stays empty.
type storedEpochs struct {
	dir       string
	latest    atomic.Pointer[epochView]
	following sync.Mutex // orders follow
}

type epochView struct {
	chain   *trust.Chain
	entered uint64 // see storedChain
	holes   merkle.Holes
}

func (e *storedEpochs) view() epochView {
	if v := e.latest.Load(); v != nil {
		return *v
	}
	return epochView{}
}

func (e *storedEpochs) givenUp() merkle.Holes { return e.view().holes }

func (e *storedEpochs) set(chain *trust.Chain, entered uint64) error {
	holes, err := HolesOf(chain)
	if err == nil {
		e.latest.Store(&epochView{chain, entered, holes})
	}
	return err
}

// load verifies the records, before the log is opened. Those of the seed, if there is one, may stand in.
func (e *storedEpochs) load(known *trust.Chain, seed string) error {
	if OfOtherRegistry(ReadRecords(e.dir), known) {
		return fmt.Errorf("%s holds another registry than the trust file's: check --dir, --seed and --trust", e.dir)
	}
	if seed != "" {
		known, _ = known.SalvageFiles(ReadRecords(seed)) // Archive.seed says what is wrong, if it matters
	}
	return e.set(storedChain(e.dir, known))
}

// follow reads the records again, and hands their holes to apply.
func (e *storedEpochs) follow(apply func(holes merkle.Holes, changed bool)) error {
	e.following.Lock()
	defer e.following.Unlock()
	before := e.view()
	if before.chain == nil {
		return nil
	}
	if err := e.set(storedChain(e.dir, before.chain)); err != nil {
		return err
	}
	apply(e.givenUp(), !slices.Equal(before.holes, e.givenUp()))
	return nil
}

// Chain returns the chain of the archive's sound records, or nil without Options.Trust.
// The trust file stands in for the founding record, and gives the nodes' addresses.
func (a *Archive) Chain() *trust.Chain { return a.epochs.view().chain }

// mendRecords stores the records that others stood in for, and gives the log their holes.
func (a *Archive) mendRecords() error {
	stored := a.epochs.view()
	if stored.entered == 0 {
		return nil
	}
	return a.PutRecords(stored.chain.Files())
}

// Records returns the epoch records, from the founding on, unchecked.
func (a *Archive) Records() [][]byte { return ReadRecords(a.Dir) }

// PutRecord durably stores the record of an epoch, numbered from 1.
func (a *Archive) PutRecord(number uint64, record []byte) error {
	if err := PutRecord(a.Dir, number, record); err != nil {
		return err
	}
	return a.epochs.follow(a.takeHoles)
}

// PutRecords stores those of the records, from the founding on, that are missing or differ.
func (a *Archive) PutRecords(records [][]byte) error {
	stored := a.Records()
	for i, record := range records {
		if i >= len(stored) || !bytes.Equal(stored[i], record) {
			if err := PutRecord(a.Dir, uint64(i+1), record); err != nil {
				return err
			}
		}
	}
	return a.epochs.follow(a.takeHoles)
}

func (a *Archive) takeHoles(holes merkle.Holes, changed bool) {
	if err := a.Log.TakeHoles(holes); err != nil {
		a.opts.Logger.Warn("cannot record the entries that a recovery gave up; it will be retried", "dir", a.Dir, "error", err)
	}
	if changed {
		a.Recheck()
	}
}

// ParseRecords returns the records among some files, and passes over those that are damaged. It verifies none.
func ParseRecords(files [][]byte) (records []*trust.Record) {
	for _, file := range files {
		if r, err := trust.ParseRecord(file); err == nil {
			records = append(records, r)
		}
	}
	return records
}
