package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The log excuses some absent documents: those of quarantined entries, and personal data that its holder erased. A copy
// may still have them, a recovery may need them, and operators destroy copies once the others are complete. So such a
// document counts as absent only when the copies have been heard out. Retired mirrors never answer again, and so a
// quorum of mirrors that have themselves heard the others out can vouch for those that are silent.

const (
	// fillingName exists from when an archive takes entries without their documents until it is next complete.
	fillingName   = "filling"
	fillingFormat = "cadastre filling from %d"
	notFilling    = math.MaxUint64
	// vouchesHeader, on a pack of documents, is Archive.vouchesFor.
	vouchesHeader = "Cadastre-Vouches-For"
)

func (a *Archive) fillingPath() string { return filepath.Join(a.Dir, fillingName) }

// fillingFrom returns the first entry that came without its documents, or notFilling. The copies were heard
// out on those before it. It looks at the disk each time, since an operator may delete the file.
func (a *Archive) fillingFrom() uint64 {
	file, err := readFile(a.fillingPath(), 1<<10)
	if a.fillingUnnoted.Load() {
		return 0
	}
	if errors.Is(err, fs.ErrNotExist) {
		return notFilling
	}
	var first uint64
	if _, err := fmt.Sscanf(string(file), fillingFormat, &first); err != nil || string(file) != fillingStamp(first) {
		return 0
	}
	return first
}

func fillingStamp(first uint64) string { return durable.Stamp(fmt.Sprintf(fillingFormat, first)) }

func (a *Archive) isFilling() bool { return a.fillingFrom() != notFilling }

func (a *Archive) beginFilling(first uint64) {
	a.notingFilling.Lock()
	defer a.notingFilling.Unlock()
	if a.opts.Saved != nil && first < a.fillingFrom() {
		a.fillingUnnoted.Store(durable.WriteFile(a.fillingPath(), []byte(fillingStamp(first)), 0o644) != nil)
	}
}

func (a *Archive) endFilling() {
	a.fillingUnnoted.Store(false)
	_ = os.Remove(a.fillingPath()) // If it stays or comes back, the copies are only heard out again.
}

// vouchesFor returns how many entries the archive has, with every document of theirs that it could get.
func (a *Archive) vouchesFor() uint64 { return min(a.Log.Size(), a.fillingFrom()) }

// vouchedIn reads vouchesHeader. A node of release 0.11.0 sends none, and is taken at its answer.
func vouchedIn(reply *http.Response) uint64 {
	size, err := strconv.ParseUint(reply.Header.Get(vouchesHeader), 10, 64)
	if err != nil {
		return math.MaxUint64
	}
	return size
}

// A search is the other copies, as sources of documents.
type search struct {
	*document.Finder
	sources []searched
}

// searched says what one source is.
type searched struct {
	remote  *Remote       // nil for a directory
	mirror  sig.PublicKey // zero for any other copy
	dropped bool          // it is a mirror of earlier epochs only
}

// heardOut reports whether the answers to a search show that no copy is to be waited for, as to the entry at index.
// filling says that this entry came without its documents.
func (a *Archive) heardOut(s *search, answers []document.Answer, index uint64, filling bool) bool {
	chain, allAnswered := a.Chain(), true
	vouches := map[sig.PublicKey]bool{}
	if own := a.others.signer(); own != nil {
		vouches[own.Public()] = !filling
	}
	for i, source := range s.sources {
		switch err := answers[i].Err; {
		case err == nil:
			vouches[source.mirror] = source.remote != nil && index < source.remote.vouchesFor.Load()
		case filling && isYetToHandOver(chain, source.mirror, err):
			return false
		case filling || !source.dropped:
			allAnswered = false
		}
	}
	if allAnswered || chain == nil {
		return allAnswered
	}
	return slices.ContainsFunc(chain.Epochs(), func(e *trust.Epoch) bool {
		mirrors := e.Config.Mirrors
		if mirrors.Quorum == 0 {
			return !filling && e == chain.Current()
		}
		silent := func(m trust.Cosigner) bool { return !vouches[m.Key] }
		return len(slices.DeleteFunc(slices.Clone(mirrors.Members), silent)) >= mirrors.Quorum
	})
}

// isYetToHandOver reports whether a mirror of the epoch before is up, and has not taken the newest record.
func isYetToHandOver(chain *trust.Chain, mirror sig.PublicKey, err error) bool {
	refusal, refused := errors.AsType[*fetch.StatusError](err)
	_, role := chain.Epoch(max(chain.Current().Number, 2) - 1).CosignerByKey(mirror)
	return refused && refusal.Code == http.StatusForbidden && role == trust.Mirror
}
