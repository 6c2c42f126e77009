package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/gate"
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

// hasVerdicts reports whether the mirror keeps a recovery's verdicts. It goes by the
// file's name: keepVerdicts reads them, and removes a damaged one.
func (m *Mirror) hasVerdicts(r *trust.Record) bool {
	if r.Kind != trust.Recovery || r.QuarantineRoot.IsZero() || r.QuarantineRoot == (verdict.List{}).Root() {
		return true
	}
	_, err := os.Stat(archive.KeptQuarantinePath(m.config.Dir, r.QuarantineRoot))
	return err == nil
}

// checkVerdicts refuses a recovery's opening checkpoint until its verdicts are here.
// Later ones are not held up, since a quorum of mirrors has the list by then. Nor is
// that one, once it is cosigned here or saved: an idle leader asks for it again, and
// has no verdicts to send.
func (m *Mirror) checkVerdicts(t checkpoint.Tree) error {
	r := m.epoch.Record
	if m.hasVerdicts(r) || t.Size != r.Head.Size+uint64(len(certificate.Entries(r))) {
		return nil
	}
	if t == m.store.State().Last || t == m.notes.Full {
		return nil
	}
	return gate.Refuse(statusNeedsVerdicts, "send the recovery's verdicts to %s first", addVerdictsPath)
}

// serveAddVerdicts takes the next part of the epoch's list, and answers how many
// bytes of it are here. A part that does not start there is ignored.
func (m *Mirror) serveAddVerdicts(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	at, badAt := checkpoint.ParseSize(r.URL.Query().Get("at"))
	size, badSize := checkpoint.ParseSize(r.URL.Query().Get("size"))
	if errors.Join(badAt, badSize) != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "give the part's offset as at, and the whole list's length as size")
	}
	m.arriving.Lock()
	defer m.arriving.Unlock()
	record := m.store.Chain().Current().Record
	if m.hasVerdicts(record) {
		return fmt.Appendf(nil, "%d\n", size), nil
	}
	f, err := os.OpenFile(filepath.Join(m.config.Dir, arrivingFile), os.O_RDWR|os.O_CREATE, 0o644)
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
		err = errors.Join(m.acceptVerdicts(f, record), durable.Remove(f.Name()))
	}
	return fmt.Appendf(nil, "%d\n", held), err
}

func (m *Mirror) acceptVerdicts(f *os.File, record *trust.Record) error {
	// Hashing comes first, since one false verdict can take gigabytes to hold.
	root, _, err := verdict.ReadRoot(io.NewSectionReader(f, 0, math.MaxInt64))
	if err != nil || root != record.QuarantineRoot {
		return errors.Join(gate.Refuse(http.StatusBadRequest, "those are not the verdicts that the record of epoch %d names; send them again", record.Epoch), err)
	}
	list, err := verdict.ReadStore(io.NewSectionReader(f, 0, math.MaxInt64), m.config.Dir)
	if err != nil {
		return err
	}
	return archive.KeepQuarantine(m.config.Dir, list)
}

// keepVerdicts checks the lists that are here, and fetches the others, until ctx ends.
func (m *Mirror) keepVerdicts(ctx context.Context) {
	const lookEvery, longestPause = time.Second, time.Minute
	type attempt struct {
		next  time.Time
		pause time.Duration
	}
	attempts := map[uint64]attempt{}
	for {
		for _, r := range m.store.Chain().Records(0) {
			last := attempts[r.Epoch]
			if r.Kind != trust.Recovery || time.Now().Before(last.next) {
				continue
			}
			pause := 24 * time.Hour
			if err := m.fetchVerdicts(ctx, r); err != nil && ctx.Err() == nil {
				last.pause = min(max(2*last.pause, lookEvery), longestPause)
				pause = last.pause
				m.config.Logger.Warn("a recovery's verdicts are missing; fetching will be retried", "epoch", r.Epoch, "error", err)
			}
			attempts[r.Epoch] = attempt{time.Now().Add(pause), last.pause}
		}
		if !sleep.For(ctx, lookEvery) {
			return
		}
	}
}

func (m *Mirror) fetchVerdicts(ctx context.Context, r *trust.Record) error {
	dir := m.config.Dir
	if err := m.dropDamagedVerdicts(r); err != nil || m.hasVerdicts(r) {
		return err
	}
	m.mu.Lock()
	locations := append([]string{dir}, m.peers()...) // a seed leaves its list in dir
	m.mu.Unlock()
	list, _ := archive.FindQuarantine(ctx, locations, r.QuarantineRoot, r.Head.Size, dir)
	if list == nil {
		return errors.New("no mirror or replica that answers has them")
	}
	return archive.KeepQuarantine(dir, list)
}

func (m *Mirror) dropDamagedVerdicts(r *trust.Record) error {
	m.arriving.Lock()
	defer m.arriving.Unlock()
	if archive.KeepsQuarantine(m.config.Dir, r.QuarantineRoot) {
		return nil
	}
	return durable.Remove(archive.KeptQuarantinePath(m.config.Dir, r.QuarantineRoot))
}

// addVerdicts uploads the round's list, from wherever the mirror has got to.
func (p *Pusher) addVerdicts(ctx context.Context, r Round) error {
	f, err := archive.OpenQuarantine(r.Verdicts)
	if err != nil {
		return err
	}
	defer f.Close()
	start, badStart := f.Seek(0, io.SeekCurrent)
	end, badEnd := f.Seek(0, io.SeekEnd)
	if err := errors.Join(badStart, badEnd); err != nil {
		return err
	}
	for at, size := uint64(0), uint64(end-start); at < size; {
		part := make([]byte, min(size-at, maxBody))
		if _, err := f.ReadAt(part, start+int64(at)); err != nil {
			return err
		}
		reply, err := p.post(ctx, fmt.Sprintf("%s?at=%d&size=%d", addVerdictsPath, at, size), part)
		if err != nil {
			return err
		}
		held, err := checkpoint.ParseSize(strings.TrimSpace(string(reply)))
		if err != nil || held <= at {
			return errors.Join(fmt.Errorf("%s did not take the verdicts from byte %d on", p.remote.URL, at), err)
		}
		p.reached(&p.mostVerdicts, min(held, at+uint64(len(part))))
		at = held
	}
	return nil
}
