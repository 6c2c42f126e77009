package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

const watchStateFormat = "cadastre watch positions 1"

// A watchState is a directory in which one process keeps its watch's positions.
type watchState struct {
	io.Closer
	path string
	// keys are those of this run's holders in the file. The file keeps any others' positions too.
	keys []string
	// unsaved is why the last save failed, if saveOrWarn only warned of that.
	unsaved error
	file    struct {
		Format    string            `json:"format"`
		Positions map[string]string `json:"positions"`
		// Checksum is that of Positions. Releases up to 0.11.0 wrote none.
		Checksum string `json:"checksum"`
	}
}

// checksum catches damage that leaves a position well formed, and could move the watch past a theft.
func (s *watchState) checksum() string {
	positions, _ := json.Marshal(s.file.Positions) // strings always encode
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(positions))
}

func openWatchState(dir string, names []string) (*watchState, error) {
	if err := durable.Reporting.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, fmt.Errorf("%w, or give this watch its own with --state", err)
	}
	s := &watchState{Closer: lock, path: filepath.Join(dir, "positions")}
	for _, name := range names {
		s.keys = append(s.keys, rules.FoldHandle(state.HolderName(name)))
	}
	b, err := os.ReadFile(s.path)
	if err == nil {
		err = codec.VersionedJSON(b, watchStateFormat, &s.file)
	}
	if err == nil && s.file.Checksum != "" && s.file.Checksum != s.checksum() {
		err = errors.New("it is damaged, since its checksum is wrong")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s cannot be read, so remove it, and say where to go on with --from: %w", s.path, err), lock.Close())
	}
	if s.file.Format = watchStateFormat; s.file.Positions == nil {
		s.file.Positions = map[string]string{}
	}
	return s, nil
}

// resume gives the targets their stored positions. find asks the registry for the holder with a name.
func (s *watchState) resume(targets []watch.Target, find func(name string) (*state.Holder, error)) error {
	byName, byID := map[string]watch.Position{}, map[string]watch.Position{}
	for key, text := range s.file.Positions {
		p, err := watch.ParsePosition(text)
		if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		// Releases up to 0.11.0 kept one for each of a holder's names, and only the earliest skips nothing.
		if other, found := byID[p.Holder]; !found || p.Next < other.Next {
			byID[p.Holder] = p
		}
		byName[key] = p
	}
	for i, key := range s.keys {
		p, stored := byName[key]
		if !stored {
			p, stored = byID[strings.ToLower(key)]
		}
		if !stored && len(byID) > 0 {
			holder, err := find(targets[i].Holder)
			if err != nil {
				return err
			}
			p, stored = byID[holder.ID.String()]
		}
		if stored { // By its id, so that an intruder cannot end an unattended watch by moving the handle.
			targets[i] = watch.Target{Holder: p.Holder, From: p}
		}
	}
	return nil
}

func (s *watchState) save(positions []watch.Position) error {
	byID := map[string]string{}
	for _, p := range positions {
		byID[p.Holder] = p.String()
	}
	for key, text := range s.file.Positions { // a holder's other names
		if old, err := watch.ParsePosition(text); err == nil && byID[old.Holder] != "" {
			s.file.Positions[key] = byID[old.Holder]
		}
	}
	for i, p := range positions {
		s.file.Positions[s.keys[i]] = p.String()
	}
	s.file.Checksum = s.checksum()
	b, err := json.Marshal(s.file)
	if err == nil {
		err = durable.Reporting.WriteFile(s.path, append(b, '\n'), 0o600)
	}
	if err != nil {
		return fmt.Errorf("storing the watch's positions: %w", err)
	}
	return nil
}

// saveOrWarn returns a save that ends no watch. An alarm must not wait for room on a disk, and an old position only repeats events.
func (s *watchState) saveOrWarn(warn func(error)) func([]watch.Position) error {
	return func(positions []watch.Position) error {
		if s.unsaved = s.save(positions); s.unsaved != nil {
			warn(fmt.Errorf("%w; the watch goes on, but a restart would not go on from here", s.unsaved))
		}
		return nil
	}
}
