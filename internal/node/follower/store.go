package follower

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/trust"
)

const (
	marksFormat = "cadastre follower 1"
	// snapshotEvery is how many entries a restart may have to replay.
	snapshotEvery = 200_000
)

// marks say which states this follower has worked out. A state file without a mark is
// not used, even if the log seals it: it may be a copy of an intruder's.
type marks struct {
	Format string `json:"format"`
	// States has the newest last. A mark is written before its state, so the one before it is kept too.
	States []mark `json:"states"`
}

type mark struct {
	Root       entry.Hash         `json:"root"`
	Checkpoint *checkpoint.Signed `json:"checkpoint"`
	Checked    api.Checked        `json:"checked"`
}

// claimDir refuses another kind of node's directory, whose documents a follower must not hold.
func claimDir(dir string) error {
	if archive.IsFollowers(dir) {
		return nil
	}
	for _, sign := range []string{"raft", "cosigner", "manifest", filepath.Join("documents", "*.pack")} {
		if found, _ := fs.Glob(os.DirFS(dir), sign); len(found) > 0 {
			return fmt.Errorf("%s is the directory of a replica, a mirror, a seed or a backup: give the follower a --dir of its own", dir)
		}
	}
	return nil
}

// A store keeps the sealed position, from which a restart goes on. All of it can be worked out again.
type store struct {
	archive *archive.Archive
	log     *slog.Logger

	mu   sync.Mutex
	file *statefile.File
	// saved has the mark of the state in file, if there is one.
	saved               []mark
	stateAt, checkpoint checkpoint.Number
}

func newStore(a *archive.Archive, log *slog.Logger) *store {
	return &store{archive: a, log: log, file: statefile.New(archive.StatePath(a.Dir))}
}

// load returns the stored position, or none.
func (d *store) load() (position, api.Checked) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p, err := d.read()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			d.log.Warn("the stored state is of no use, and will be worked out again", "cause", err)
		}
		return position{}, api.Checked{}
	}
	return p, d.saved[0].Checked
}

func (d *store) read() (position, error) {
	stored, err := durable.Load(archive.FollowerPath(d.archive.Dir), func(file []byte) (m marks, err error) {
		err = codec.VersionedJSON(file, marksFormat, &m)
		return m, err
	})
	if err != nil {
		return position{}, err
	}
	file, s, err := statefile.Open(archive.StatePath(d.archive.Dir))
	if err != nil {
		return position{}, err
	}
	i := slices.IndexFunc(stored.States, func(m mark) bool { return m.Root == s.Root() && m.Checkpoint != nil })
	if i < 0 {
		return position{}, errors.New("this follower did not write the state file")
	}
	at, err := verified(d.archive.Chain(), stored.States[i].Checkpoint)
	if err != nil {
		return position{}, err
	}
	d.file, d.saved, d.stateAt = file, stored.States[i:i+1], at.number
	return position{at, s}, nil
}

// lastSealed returns the sealed checkpoint that was last stored, or none. It may be later than the stored state.
func (d *store) lastSealed() (c cosigned) {
	if note, err := checkpoint.Parse(d.archive.Checkpoint()); err == nil {
		c, _ = verified(d.archive.Chain(), note)
	}
	return c
}

// storedAlarm returns the first alarm raised here that holds answers, and that no recovery in chain has dealt with.
func (d *store) storedAlarm(chain *trust.Chain) (first *findings.Alarm) {
	all, err := findings.ReadAlarms(d.archive.Dir, chain)
	if err != nil {
		d.log.Warn("the stored alarms cannot be read; the replay will find them again", "cause", err)
	}
	for _, a := range all {
		// A monitor in the same directory raises these more widely. The replay finds a follower's irregular changes again.
		if !a.DealtWith && a.Kind != findings.AlarmIrregular && a.Kind != findings.AlarmWithheld && a.Kind != findings.AlarmFalseBase {
			first = earlier(first, &a)
		}
	}
	return first
}

// saveEvery separates the syncs, during which the log takes no round. What a crash loses is fetched again.
const saveEvery = 30 * time.Second

func (d *store) keep(ctx context.Context, newest func() *standing) {
	for sleep.For(ctx, time.Second) {
		if s := newest(); s != nil && s.sealed.note != nil {
			d.save(s, snapshotEvery)
			sleep.For(ctx, saveEvery)
		}
	}
}

// save stores the sealed checkpoint, and its state if the stored one is so many entries older.
func (d *store) save(s *standing, every uint64) {
	if s == nil || s.sealed.note == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p := s.sealed
	var err error
	if p.number != d.checkpoint {
		err = d.archive.PutCheckpoint(p.note.Bytes())
	}
	if err == nil && (p.number.Epoch != d.stateAt.Epoch || p.number.Size >= d.stateAt.Size+every) {
		err = d.saveState(p, s.checked)
	}
	if err != nil {
		d.log.Warn("cannot store the state, so a restart will take longer", "cause", err)
		return
	}
	d.checkpoint = p.number
}

func (d *store) saveState(p position, checked api.Checked) error {
	checked.Through = p.number
	next := []mark{{p.state.Root(), p.note, checked}}
	file, err := json.Marshal(marks{marksFormat, slices.Concat(d.saved, next)})
	if err != nil {
		return err
	}
	if err := durable.WriteFile(archive.FollowerPath(d.archive.Dir), file, 0o644); err != nil {
		return err
	}
	if err := d.file.Save(p.state); err != nil {
		return err
	}
	d.saved, d.stateAt = next, p.number
	return nil
}
