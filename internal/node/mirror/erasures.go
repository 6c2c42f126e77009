package mirror

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/trust"
)

const (
	erasuresPath = "/erasures"
	// erasuresDir holds each statement by which the trustees passed members' erasures on.
	erasuresDir, erasuresSuffix = "erasures", ".signed"
	maxErasuresBytes            = 8 << 20 // holds trust.MaxErasures
)

// savedLog tells the archive which entries decide erasures. It names no state, so only the
// trustees' word counts: a holder's key may be the one that was stolen, and the leader the thief.
func (m *Mirror) savedLog() erasure.Saved {
	m.mu.Lock()
	defer m.mu.Unlock()
	// The store may have learned of a recovery that m.saved does not yet allow for.
	return erasure.Saved{Size: m.saved.Load(), Chain: m.store.Chain().UpTo(m.epoch.Number)}
}

// An erasureKeeper lists the erasures that wait for the trustees, and stores and carries out their statements.
type erasureKeeper struct {
	dir     string // of the statements
	archive *archive.Archive
	chain   func() *trust.Chain
	saved   func() uint64 // the size of the saved log
	log     *slog.Logger
	inForce sync.Map // the digests of the statements that the archive was told of
	// Anyone may ask for the list, which takes a read for each erasure, or send a statement, whose short lines take many times their size.
	listing, parsing *witness.Turns
}

// load takes the statements that the mirror was sent before it started. It learns any others from its peers.
func (k *erasureKeeper) load() {
	for _, name := range k.files() {
		path := filepath.Join(k.dir, name)
		s, err := durable.Load(path, trust.ParseErasures)
		if err == nil {
			err = checkErasures(k.chain(), s)
		}
		if err != nil {
			k.log.Warn("cannot use erasures that the trustees passed on", "file", path, "error", err)
			continue
		}
		k.enforce(s)
	}
	k.loadAlleged()
}

func checkErasures(chain *trust.Chain, s *trust.Erasures) error {
	e, err := chain.EpochOfErasures(s)
	if err != nil {
		return err
	}
	return e.Config.Approved(s)
}

// serveWaiting returns the unsigned statement of the erasures that wait for the trustees.
func (k *erasureKeeper) serveWaiting(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	done, err := k.listing.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	return k.waiting()
}

func (k *erasureKeeper) waiting() ([]byte, error) {
	list, err := k.archive.Erasures().Waiting()
	if errors.Is(err, erasure.ErrUnread) {
		return nil, gate.Refuse(http.StatusServiceUnavailable, "%v: try again once the mirror logs that its archive is complete", err)
	}
	if err != nil {
		return nil, err
	}
	return k.chain().Current().Erasures(list[:min(len(list), trust.MaxErasures)]).Marshal(), nil
}

// serveAdd carries out the trustees' statement, and answers as serveWaiting does.
func (k *erasureKeeper) serveAdd(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := witness.ReadBody(w, r, maxErasuresBytes)
	if err != nil {
		return nil, err
	}
	done, err := k.parsing.Take(r)
	if err != nil {
		return nil, err
	}
	s, err := trust.ParseErasures(body)
	done()
	if err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	// The trustees of an earlier epoch may be retired, and their keys loose.
	chain := k.chain()
	if now := chain.Current().Number; s.Epoch != now {
		return nil, gate.Refuse(http.StatusGone, "the erasures are for epoch %d, and the mirror is in epoch %d: draft them again", s.Epoch, now)
	}
	if err := checkErasures(chain, s); err != nil {
		return nil, gate.Refuse(http.StatusForbidden, "%v", err)
	}
	if err := k.take(s); err != nil {
		return nil, err
	}
	return k.waiting()
}

// take stores a statement whose signatures were checked, and has it carried out.
func (k *erasureKeeper) take(s *trust.Erasures) error {
	// A line names its erasure by index alone, so one beyond the saved log would fit whatever the log key puts there.
	saved := k.saved()
	for _, e := range s.List {
		if e.By >= saved {
			return gate.Refuse(http.StatusServiceUnavailable,
				"the mirror's saved log has %d entries, and the statement names entry %d: nothing was erased, so send it again once the mirror has caught up", saved, e.By)
		}
	}
	if err := durable.MkdirAll(k.dir, 0o755); err != nil {
		return err
	}
	if err := durable.WriteFile(k.path(s.Digest()), s.Marshal(), 0o644); err != nil {
		return err
	}
	k.enforce(s)
	return nil
}

func (k *erasureKeeper) enforce(s *trust.Erasures) {
	k.archive.Erasures().PassOn(s)
	k.inForce.Store(s.Digest(), true)
}

// allegedSuffix marks an extract of a statement that too few peers showed. It is not shown to them, and only withholds.
const allegedSuffix = ".alleged"

// allege withholds a statement's documents, also after a start at which no peer shows it.
func (k *erasureKeeper) allege(s *trust.Erasures) {
	news := k.archive.Erasures().Allege(s)
	epoch, err := k.chain().EpochOfErasures(s)
	if len(news) == 0 || err != nil {
		return
	}
	extract := epoch.Erasures(news)
	path := filepath.Join(k.dir, extract.Digest().String()+allegedSuffix)
	if err := errors.Join(durable.MkdirAll(k.dir, 0o755), durable.WriteFile(path, extract.Marshal(), 0o644)); err != nil {
		k.log.Warn("erased documents are withheld only until the next start: run cadastre erasures", "error", err)
	}
}

func (k *erasureKeeper) loadAlleged() {
	names, _ := fs.Glob(os.DirFS(k.dir), "*"+allegedSuffix) // The pattern is well formed.
	for _, name := range names {
		// A peer's statement makes up for one that is damaged.
		if extract, err := durable.Load(filepath.Join(k.dir, name), trust.ParseErasures); err == nil && extract != nil {
			k.archive.Erasures().RecallAlleged(extract)
		}
	}
}
