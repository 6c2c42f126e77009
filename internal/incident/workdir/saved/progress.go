// Package saved keeps an audit's progress in its directory, so that the next audit or a recovery
// pays only for what is new. Waypoints are earlier progress, from which a ruling can be tried.
package saved

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/sources"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

const progressHeader = "cadastre audit progress 1\n"

// Progress is what an audit keeps so that the next pays only for what is new.
type Progress struct {
	Registry    entry.Hash         `json:"registry"`
	Tree        checkpoint.Tree    `json:"tree"`
	Documents   findings.Documents `json:"documents"`
	Tally       documents.Tally    `json:"tally"`
	Unwitnessed sources.Known      `json:"strays"`
	// Draft is the digest of the draft ruling.
	Draft entry.Hash `json:"draft,omitzero"`
	// Read is when the oldest entries were last read from a source. Up to release 0.8.0 only the file's own time told.
	Read time.Time `json:"read,omitzero"`
	// IsWaypoint says that it was kept on the way to a later head, and so knows nothing of documents.
	IsWaypoint bool `json:"-"`

	// Reach is the entry from which Unruled is counted.
	Reach uint64 `json:"reach,omitempty"`

	// Reference names the file that has the bulk of a large state. Only Peek gives it.
	Reference string `json:"reference,omitempty"`

	Replay *replay.Result `json:"-"`
	// Unruled, the replay without the ruling, and Named each have a file of their own, and may be nil.
	Unruled *replay.Result  `json:"-"`
	Named   documents.Named `json:"-"`
	// Undecided, unless nil, is Replay as it was before any irregular change was voided. It is not saved.
	Undecided *replay.Result `json:"-"`

	// stored is what this progress, or one that it went on from, was read as. It is nil if that had no state.
	stored *fingerprint
}

// Write keeps it in dir.
func (s *Progress) Write(dir, name string) error {
	defer dropUnusedReferences(dir)
	naming.RLock()
	defer naming.RUnlock()
	reference, save, err := s.Replay.SaveIndexed(dir)
	if err != nil {
		return err
	}
	header := *s
	header.Reference = reference
	line, err := json.Marshal(header)
	if err != nil {
		return err
	}
	return durable.StreamUncached(filepath.Join(dir, name), 0o644, func(w io.Writer) error {
		_, err := io.WriteString(w, progressHeader+durable.Stamp(string(line)))
		return errors.Join(err, save(w))
	})
}

// readHeader reads what comes before the replay.
func readHeader(r *bufio.Reader) (*Progress, error) {
	if header, _ := r.ReadSlice('\n'); string(header) != progressHeader {
		return nil, fmt.Errorf("it does not begin with %q", progressHeader)
	}
	line, err := r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	object := line[:strings.LastIndexByte(line, '}')+1]
	// Releases up to 0.3.0 wrote no checksum.
	if line != durable.Stamp(object) && line != object+"\n" {
		return nil, errors.New("it is damaged")
	}
	s := new(Progress)
	return s, json.Unmarshal([]byte(object), s)
}

// CheckDir refuses a directory that holds the audit of another registry, whose
// findings a run with the wrong trust file would otherwise replace.
func CheckDir(dir string, registry entry.Hash) error {
	// Without progress that can be read, a run starts afresh.
	s, err := Peek(dir)
	if err == nil && s.Registry != registry {
		return fmt.Errorf("%s holds the audit of another registry than the trust file's: check --trust, or name a new --dir", dir)
	}
	return nil
}

// Size is how many entries the progress in dir is of, or 0. It is quick.
func Size(dir string) uint64 {
	s, err := Peek(dir)
	if err != nil {
		return 0
	}
	return s.Tree.Size
}

// Peek reads the progress but for its replay.
func Peek(dir string) (*Progress, error) { return peek(dir, workdir.ProgressFile) }

func peek(dir, name string) (*Progress, error) {
	f, _, err := durable.OpenRegular(filepath.Join(dir, name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readHeader(bufio.NewReader(f))
}

// Read reads the progress, or a waypoint.
func Read(dir, name string) (*Progress, error) { return readBy(replay.LoadInto, dir, name) }

// A ReplayLoader is replay.LoadInto or replay.LoadWithoutState.
type ReplayLoader func(in io.Reader, scratch string) (*replay.Result, error)

// readBy is Read with a choice of how much of the replay to load.
func readBy(load ReplayLoader, dir, name string) (_ *Progress, err error) {
	f, _, err := durable.OpenRegular(filepath.Join(dir, name))
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil { // otherwise the state reads from the file, and the collector closes it
			_ = f.Close()
		}
	}()
	r := bufio.NewReader(f)
	s, err := readHeader(r)
	info, unknown := f.Stat()
	read, lost := f.Seek(int64(-r.Buffered()), io.SeekCurrent)
	if err = cmp.Or(err, unknown, lost); err != nil {
		return nil, err
	}
	s.Reference = "" // which is no part of its fingerprint
	if s.Read.IsZero() {
		s.Read = info.ModTime().UTC().Truncate(time.Second)
	}
	if s.Replay, err = load(io.NewSectionReader(f, read, info.Size()-read), dir); err != nil {
		return nil, err
	}
	if s.Replay.Size != s.Tree.Size || s.Documents.Checked < uint64(len(s.Documents.Missing)) {
		return nil, errors.New("its parts disagree")
	}
	return s, nil
}

// Fits says why the saved replay is not one of a prefix of a tree.
func (s *Progress) Fits(registry entry.Hash, tree *stitch.Tree) error {
	if s.Tally.MoreMissing > 0 {
		return errors.New("too many documents were missing to remember them, and they must be looked for again")
	}
	if s.Replay.Outdated() {
		return errors.New("another release saved it, whose replay may differ")
	}
	if s.Registry != registry || !tree.Contains(s.Tree.Size, s.Tree.Root) {
		return errors.New("it is of a history that the head does not contain")
	}
	return nil
}

// ReadReplay returns the replay saved in dir. A recovery that runs straight
// through saves none: its state is in its seed.
func ReadReplay(dir string) (*replay.Result, error) {
	s, err := Read(dir, workdir.ProgressFile)
	if err != nil {
		return nil, err
	}
	return s.Replay, nil
}

// ReadWithoutState is ReadReplay for a reader of verdicts and erasures.
func ReadWithoutState(dir string) (*replay.Result, error) {
	s, err := readBy(replay.LoadWithoutState, dir, workdir.ProgressFile)
	if err != nil {
		return nil, err
	}
	return s.Replay, nil
}

// Prefetch starts to read the progress in dir, which is large, and returns a function that waits for it.
func Prefetch(load ReplayLoader, dir string) func() (*Progress, error) {
	read := sync.OnceValues(func() (*Progress, error) { return readWithNamed(load, dir) })
	go read() //nolint:errcheck // the caller asks again
	return read
}

// KeepBeforeLoss keeps the last state that had some entries which are now in no source.
// Only that tells which forgeries those entries kept out, and whose numbers they moved. Call it before s,
// the progress of the audit that came to f, is written.
func (s *Progress) KeepBeforeLoss(dir string, f *findings.Findings, head *stitch.Tree) error {
	lacksEntries := findings.FirstNewGap(s.Replay.Gaps, f.Lost) != math.MaxUint64
	kept := workdir.ProgressBeforeLoss(dir, f.Audited)
	if earlier, err := Peek(kept); err == nil {
		if lacksEntries || !head.Contains(earlier.Tree.Size, earlier.Tree.Root) {
			return nil
		}
		// The entries were only out of reach, and a later loss needs a later state.
		if err := durable.RemoveAll(kept); err != nil {
			return err
		}
	}
	size := Size(dir)
	if size == 0 || !lacksEntries && size <= f.Head.Size {
		return nil
	}
	if err := durable.MkdirAll(kept, 0o755); err != nil {
		return err
	}
	if err := linkReference(dir, kept); err != nil {
		return err
	}
	return durable.Link(filepath.Join(dir, workdir.ProgressFile), filepath.Join(kept, workdir.ProgressFile))
}
