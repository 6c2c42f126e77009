package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Once entries are lost, what a recovery quarantined cannot be worked out again. So
// a mirror stores the verdicts before it cosigns the checkpoint that completes a
// recovery, and fetches from its peers those of recoveries that it missed.

const (
	addVerdictsPath     = "/add-verdicts"
	statusNeedsVerdicts = http.StatusExpectationFailed
	// arrivingFile holds the first part of a list that is being uploaded.
	arrivingFile = "verdicts.partial"
)

// checkVerdicts refuses a recovery's opening checkpoint until its verdicts are here.
// Later ones are not held up, since a quorum of mirrors has the list by then. Nor is
// that one, once it is cosigned here or saved: an idle leader asks for it again, and
// has no verdicts to send.
func (m *Mirror) checkVerdicts(t checkpoint.Tree) error {
	r := m.epoch.Record
	if m.verdicts.has(r) || t.Size != r.Head.Size+uint64(len(certificate.Entries(r))) {
		return nil
	}
	if t == m.store.State().Last || t == m.notes.Full {
		return nil
	}
	return gate.Refuse(statusNeedsVerdicts, "send the recovery's verdicts to %s first", addVerdictsPath)
}

// A verdictKeeper has the lists of verdicts in a mirror's directory.
type verdictKeeper struct {
	dir   string
	chain func() *trust.Chain
	peers func() []string
	log   *slog.Logger
	// arriving is held while a list is stored or checked.
	arriving sync.Mutex
}

// has reports whether the mirror keeps a recovery's verdicts. It goes by the
// file's name: run reads them, and removes a damaged one.
func (k *verdictKeeper) has(r *trust.Record) bool {
	if r.Kind != trust.Recovery || r.QuarantineRoot.IsZero() || r.QuarantineRoot == (verdict.List{}).Root() {
		return true
	}
	_, err := os.Stat(archive.KeptQuarantinePath(k.dir, r.QuarantineRoot))
	return err == nil
}

func (k *verdictKeeper) lacksAny() bool {
	return slices.ContainsFunc(k.chain().Records(0), func(r *trust.Record) bool { return !k.has(r) })
}

// serveAdd takes the next part of the epoch's list, and answers how many
// bytes of it are here. A part that does not start there is ignored.
func (k *verdictKeeper) serveAdd(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	at, badAt := checkpoint.ParseSize(r.URL.Query().Get("at"))
	size, badSize := checkpoint.ParseSize(r.URL.Query().Get("size"))
	if errors.Join(badAt, badSize) != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "give the part's offset as at, and the whole list's length as size")
	}
	k.arriving.Lock()
	defer k.arriving.Unlock()
	record := k.chain().Current().Record
	if k.has(record) {
		return fmt.Appendf(nil, "%d\n", size), nil
	}
	f, err := os.OpenFile(filepath.Join(k.dir, arrivingFile), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	held, err := f.Seek(0, io.SeekEnd)
	if err == nil && uint64(held) == at {
		var added int64
		added, err = io.Copy(f, r.Body)
		held += added
	}
	if err == nil && uint64(held) >= size {
		err = errors.Join(k.accept(f, record), durable.Remove(f.Name()))
	}
	return fmt.Appendf(nil, "%d\n", held), err
}

func (k *verdictKeeper) accept(f *os.File, record *trust.Record) error {
	// Hashing comes first, since one false verdict can take gigabytes to hold.
	root, _, err := verdict.ReadRoot(io.NewSectionReader(f, 0, math.MaxInt64))
	if err != nil || root != record.QuarantineRoot {
		return errors.Join(gate.Refuse(http.StatusBadRequest, "those are not the verdicts that the record of epoch %d names; send them again", record.Epoch), err)
	}
	list, err := verdict.ReadStore(io.NewSectionReader(f, 0, math.MaxInt64), k.dir)
	if err != nil {
		return err
	}
	return archive.KeepQuarantine(k.dir, list)
}

// run checks the lists that are here, and fetches the others, until ctx ends.
func (k *verdictKeeper) run(ctx context.Context) {
	const lookEvery, longestPause, recheckEvery = time.Second, time.Minute, 24 * time.Hour
	due, pauses := map[uint64]time.Time{}, map[uint64]*retry.Pauses{} // by epoch
	for {
		for _, r := range k.chain().Records(0) {
			if r.Kind != trust.Recovery || time.Now().Before(due[r.Epoch]) {
				continue
			}
			pause := recheckEvery
			if err := k.fetch(ctx, r); err != nil && ctx.Err() == nil {
				pauses[r.Epoch] = cmp.Or(pauses[r.Epoch], retry.Doubling(lookEvery, longestPause))
				pause = pauses[r.Epoch].Next()
				k.log.Warn("a recovery's verdicts are missing; fetching will be retried", "epoch", r.Epoch, "error", err)
			}
			due[r.Epoch] = time.Now().Add(pause)
		}
		if !sleep.For(ctx, lookEvery) {
			return
		}
	}
}

func (k *verdictKeeper) fetch(ctx context.Context, r *trust.Record) error {
	if err := k.dropDamaged(r); err != nil || k.has(r) {
		return err
	}
	locations := append([]string{k.dir}, k.peers()...) // a seed leaves its list in the directory
	list, _ := archive.FindQuarantine(ctx, locations, r.QuarantineRoot, r.Head.Size, k.dir)
	if list == nil {
		return errors.New("no mirror or replica that answers has them")
	}
	return archive.KeepQuarantine(k.dir, list)
}

func (k *verdictKeeper) dropDamaged(r *trust.Record) error {
	k.arriving.Lock()
	defer k.arriving.Unlock()
	if archive.KeepsQuarantine(k.dir, r.QuarantineRoot) {
		return nil
	}
	return durable.Remove(archive.KeptQuarantinePath(k.dir, r.QuarantineRoot))
}
