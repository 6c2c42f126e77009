package saved

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

// waypointPrefix and a size name the progress that an audit had made at that size.
const waypointPrefix = workdir.ProgressFile + "-"

// mostWaypoints bounds the disk that they take, which is a state's each.
const mostWaypoints = 4

// Waypoints are the replay.Waypoints in an audit's directory. They only save time, so a
// failure to read or write one is logged and no more.
type Waypoints struct {
	Dir      string
	Registry entry.Hash
	// Tree is the head that is being replayed.
	Tree *stitch.Tree
	Log  *progress.Log
	// writing runs beside the rest of the replay.
	writing sync.WaitGroup
	// Early may be nil.
	Early *EarlyWaypoint
}

// An EarlyWaypoint is being read before it is asked for.
type EarlyWaypoint struct {
	size uint64
	read func() (*Progress, error)
}

func waypointName(size uint64) string { return waypointPrefix + strconv.FormatUint(size, 10) }

// Sizes implements replay.Waypoints.
func (w *Waypoints) Sizes() []uint64 { return waypointSizes(w.Dir) }

func waypointSizes(dir string) []uint64 { return sizesNamed(dir, waypointPrefix) }

// sizesNamed lists, in order, the sizes that follow a prefix in the names of files.
func sizesNamed(dir, prefix string) (sizes []uint64) {
	files, _ := os.ReadDir(dir) // then there are none
	for _, file := range files {
		if rest, ok := strings.CutPrefix(file.Name(), prefix); ok {
			if size, err := strconv.ParseUint(rest, 10, 64); err == nil {
				sizes = append(sizes, size)
			}
		}
	}
	slices.Sort(sizes)
	return sizes
}

// ExpectWaypoint starts to read the one that a ruling which reaches back this far will need, if there is
// any, since the progress must be known before one is asked for.
func ExpectWaypoint(dir string, reach uint64) *EarlyWaypoint {
	sizes := waypointSizes(dir)
	after, _ := slices.BinarySearch(sizes, reach+1)
	if after == 0 {
		return nil
	}
	size := sizes[after-1]
	early := &EarlyWaypoint{size, sync.OnceValues(func() (*Progress, error) { return Read(dir, waypointName(size)) })}
	go early.read() //nolint:errcheck // Load gets the error
	return early
}

func (w *Waypoints) read(size uint64) (*Progress, error) {
	if early := w.Early; early != nil && early.size == size {
		w.Early = nil
		return early.read()
	}
	return Read(w.Dir, waypointName(size))
}

// Load implements replay.Waypoints.
func (w *Waypoints) Load(size uint64) *replay.Result {
	if s := w.progressAt(size); s != nil {
		return s.Replay
	}
	return nil
}

// Latest returns the longest one that the head contains, or nil. It stands in for progress that is damaged, or past a cut.
func (w *Waypoints) Latest() *Progress { return w.LatestUpTo(w.Tree.Size()) }

// LatestUpTo is Latest among those of at most so many entries.
func (w *Waypoints) LatestUpTo(most uint64) *Progress {
	for _, size := range slices.Backward(w.Sizes()) {
		if size > most {
			continue
		}
		if s := w.progressAt(size); s != nil {
			return s
		}
	}
	return nil
}

func (w *Waypoints) progressAt(size uint64) *Progress {
	s, err := w.read(size)
	if err != nil {
		w.Log.Printf("%s is of no use: %v", waypointName(size), err)
		return nil
	}
	if s.Tree.Size != size || s.Fits(w.Registry, w.Tree) != nil {
		return nil
	}
	s.IsWaypoint = true
	return s
}

// Wait waits until those that were kept are written.
func (w *Waypoints) Wait() { w.writing.Wait() }

// Keep is replay.Observers.KeepWaypoint.
func (w *Waypoints) Keep(r *replay.Result) {
	root, proven := w.Tree.RootAt(r.Size)
	if !proven {
		return
	}
	s := &Progress{
		Registry: w.Registry,
		Tree:     checkpoint.Tree{Size: r.Size, Root: root},
		Replay:   r,
	}
	w.writing.Wait()
	w.writing.Go(func() { w.added(r.Size, s.Write(w.Dir, waypointName(r.Size))) })
}

// AdoptProgress makes a waypoint of the saved progress, if that is well past the last one. A directory
// that only ever adds short tails, as a monitor's does, would otherwise keep none near the end of the log.
func (w *Waypoints) AdoptProgress() {
	const leastGap, gapsInLog = 1 << 17, 12
	s, err := Peek(w.Dir)
	if err != nil || !s.Draft.IsZero() || s.Tree.Size >= w.Tree.Size() {
		return
	}
	size := s.Tree.Size
	if last := slices.Max(append(w.Sizes(), 0)); last+max(leastGap, size/gapsInLog) < size {
		w.added(size, durable.Link(filepath.Join(w.Dir, workdir.ProgressFile), filepath.Join(w.Dir, waypointName(size))))
	}
}

// added is told how the writing of a waypoint ended, and makes room for it.
func (w *Waypoints) added(size uint64, err error) {
	for sizes := w.Sizes(); err == nil && len(sizes) > mostWaypoints; sizes = w.Sizes() {
		err = discard(w.Dir, waypointName(leastMissed(sizes, size, w.Tree.Size())))
		dropUnusedReferences(w.Dir)
	}
	if err != nil {
		w.Log.Printf("trying a ruling will take longer, since %s could not be kept: %v", waypointName(size), err)
	}
}

// leastMissed picks, other than the newest, the waypoint without which a replay to the head grows by the least factor.
// The oldest would not do: rulings that begin close together would push out those that a longer reach needs.
func leastMissed(sizes []uint64, newest, head uint64) (least uint64) {
	lowest, before := math.Inf(1), uint64(0)
	for _, size := range sizes {
		if size > head { // it is of another history
			return size
		}
		if factor := float64(head-before) / float64(head-size+1); size != newest && factor < lowest {
			lowest, least = factor, size
		}
		before = size
	}
	return least
}
