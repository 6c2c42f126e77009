package archive

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The log excuses some absent documents: those of quarantined entries, and personal data that its holder erased. A copy
// may still have them, a recovery may need them, and operators destroy copies once the others are complete. So such a
// document counts as absent only when the copies have been heard out. Retired mirrors never answer again, and so a
// quorum of mirrors that have themselves heard the others out can vouch for those that are silent.

// vouchesHeader, on a pack of documents, is Archive.vouchesFor.
const vouchesHeader = "Cadastre-Vouches-For"

// vouchesFor returns how many entries the archive has, with every document of theirs that it could get.
func (a *Archive) vouchesFor() uint64 { return min(a.Log.Size(), a.filling.from()) }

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
