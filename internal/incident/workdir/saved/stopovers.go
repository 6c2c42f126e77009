package saved

import (
	"cmp"
	"errors"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
)

// A stopover is one file in the form of the progress, named by its size, and may have another with the replay without the ruling.
// That one is durable first, and the stopover before is removed last. So a crash or a full disk at any moment leaves a whole one.
const (
	stopoverPrefix = workdir.StopoverFile + "-"
	secondSuffix   = ".unruled"
)

func stopoverName(size uint64) string { return stopoverPrefix + strconv.FormatUint(size, 10) }

var stopoverFile = regexp.MustCompile(`^` + stopoverPrefix + `\d+(` + regexp.QuoteMeta(secondSuffix) + `)?$`)

// stopoverFiles lists those of both kinds, and no file of the trustee's own.
func stopoverFiles(dir string) (names []string) {
	files, _ := os.ReadDir(dir) // then there are none
	for _, file := range files {
		if stopoverFile.MatchString(file.Name()) {
			names = append(names, file.Name())
		}
	}
	return names
}

// KeepStopover is for replay.Stopovers.Keep, under a draft that reaches back so far. It replaces any earlier one.
func (w *Waypoints) KeepStopover(stop replay.Stopover, draft entry.Hash, reach uint64) {
	size := stop.Result.Size
	root, proven := w.Tree.RootAt(size)
	if !proven {
		return
	}
	name := stopoverName(size)
	write := func(name string, r *replay.Result) error {
		if r == nil {
			return nil
		}
		s := &Progress{Registry: w.Registry, Tree: checkpoint.Tree{Size: size, Root: root}, Draft: draft, Reach: reach, Replay: r}
		return s.Write(w.Dir, name)
	}
	err := write(name+secondSuffix, stop.Second)
	if err == nil {
		err = write(name, stop.Result)
	}
	isKept := err == nil
	err = errors.Join(err, removeStopovers(w.Dir, func(other string) bool { return (strings.TrimSuffix(other, secondSuffix) == name) != isKept }))
	if err != nil {
		w.Log.Printf("WARNING: if this check is stopped it will fetch more again, since %s could not be kept: %v", name, err)
	}
}

// LastStopover returns the longest after some size that the head contains and that isUsable accepts, or nil, with its replay.Stopover.Second.
func (w *Waypoints) LastStopover(after uint64, isUsable func(*Progress) bool) (_ *Progress, second *replay.Result) {
	for _, size := range slices.Backward(sizesNamed(w.Dir, stopoverPrefix)) {
		if size <= after {
			break
		}
		name := stopoverName(size)
		s, err := Read(w.Dir, name)
		if err != nil {
			w.Log.Printf("%s is of no use: %v", name, err)
		} else if s.IsWaypoint = true; s.Fits(w.Registry, w.Tree) == nil && isUsable(s) {
			return s, readIf(w.Dir, name+secondSuffix, w.Registry, w.Tree, func(*Progress) bool { return true })
		}
	}
	return nil, nil
}

// dropStopovers is for progress that has been written. Without a ruling it does not take the place of one under a ruling, which may be given again.
func (s *Progress) dropStopovers(dir string) error {
	return removeStopovers(dir, func(name string) bool {
		stop, err := peek(dir, name)
		return err != nil || !s.Draft.IsZero() || stop.Draft.IsZero()
	})
}

func removeStopovers(dir string, isSpent func(name string) bool) (err error) {
	for _, name := range stopoverFiles(dir) {
		if isSpent(name) {
			err = cmp.Or(err, discard(dir, name))
			dropUnusedReferences(dir)
		}
	}
	return err
}
