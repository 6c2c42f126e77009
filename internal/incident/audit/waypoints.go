package audit

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
)

// waypointPrefix and a size name the progress that an audit had made at that size.
const waypointPrefix = workdir.ProgressFile + "-"

// mostWaypoints bounds the disk that they take, which is a state's each.
const mostWaypoints = 4

// waypoints are the replay.Waypoints in an audit's directory. They only save time, so a
// failure to read or write one is logged and no more.
type waypoints struct {
	*Auditor
	log *provenlog.Log
	// writing runs beside the rest of the replay.
	writing sync.WaitGroup
	// early may be nil.
	early *earlyWaypoint
}

// An earlyWaypoint is being read before it is asked for.
type earlyWaypoint struct {
	size uint64
	read func() (*saved, error)
}

func waypointName(size uint64) string { return waypointPrefix + strconv.FormatUint(size, 10) }

func (w *waypoints) Sizes() []uint64 { return waypointSizes(w.Dir) }

func waypointSizes(dir string) (sizes []uint64) {
	files, _ := os.ReadDir(dir) // then there are none
	for _, file := range files {
		if rest, ok := strings.CutPrefix(file.Name(), waypointPrefix); ok {
			if size, err := strconv.ParseUint(rest, 10, 64); err == nil {
				sizes = append(sizes, size)
			}
		}
	}
	slices.Sort(sizes)
	return sizes
}

// expectWaypoint starts to read the one that a ruling which reaches back this far will need, if there is
// any, since the progress must be known before one is asked for.
func expectWaypoint(dir string, reach uint64) *earlyWaypoint {
	sizes := waypointSizes(dir)
	after, _ := slices.BinarySearch(sizes, reach+1)
	if after == 0 {
		return nil
	}
	size := sizes[after-1]
	early := &earlyWaypoint{size, sync.OnceValues(func() (*saved, error) { return readSaved(dir, waypointName(size)) })}
	go early.read() //nolint:errcheck // Load gets the error
	return early
}

func (w *waypoints) read(size uint64) (*saved, error) {
	if early := w.early; early != nil && early.size == size {
		w.early = nil
		return early.read()
	}
	return readSaved(w.Dir, waypointName(size))
}

// Load implements replay.Waypoints.
func (w *waypoints) Load(size uint64) *replay.Result {
	s, err := w.read(size)
	if err != nil {
		w.Log.Printf("%s is of no use: %v", waypointName(size), err)
		return nil
	}
	sameLog := s.Registry == w.Chain.ID() && s.Tree.Size == size && w.log.Tree.Contains(size, s.Tree.Root)
	if !sameLog {
		return nil
	}
	return s.replay
}

func (w *waypoints) keep(r *replay.Result) {
	root, proven := w.log.Tree.RootAt(r.Size)
	if !proven {
		return
	}
	s := &saved{
		Registry: w.Chain.ID(),
		Tree:     checkpoint.Tree{Size: r.Size, Root: root},
		replay:   r,
	}
	w.writing.Wait()
	w.writing.Go(func() {
		err := s.write(w.Dir, waypointName(r.Size))
		for sizes := w.Sizes(); err == nil && len(sizes) > mostWaypoints; sizes = w.Sizes() {
			err = os.Remove(filepath.Join(w.Dir, waypointName(leastMissed(sizes, r.Size, w.log.Tree.Size()))))
		}
		if err != nil {
			w.Log.Printf("trying a ruling will take longer, since %s could not be kept: %v", waypointName(r.Size), err)
		}
	})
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
