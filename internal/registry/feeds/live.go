package feeds

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

const (
	// lookEvery separates two passes, so that a busy registry does not keep the disk writing.
	lookEvery = 200 * time.Millisecond
	// currentFor is how long a state is taken for the newest without another look.
	currentFor = 5 * time.Second
	// refreshAfter is the age of cosignatures at which a file whose data is unchanged gets newer ones.
	refreshAfter = 10 * time.Minute
	retryAfter   = 2 * time.Second
	// lateAfter is how long a file may take before it is reported.
	lateAfter = 10 * time.Second
	// stopWithin is how long Run waits at its end for writes, which may never return.
	stopWithin = 5 * time.Second
	// warnEvery keeps strangers' queries from filling the log.
	warnEvery = 10 * time.Second
)

// A Live keeps feeds up with a changing state.
type Live struct {
	// Dir gets the files. If it is empty, only the index is kept.
	Dir string
	// Zones are the registry's own, which get a file each.
	Zones []number.Range
	Options

	current atomic.Pointer[Feed]
	// taken is when the state of current was the newest.
	taken atomic.Pointer[time.Time]
	// caughtUp is set once no file is known to be of a later checkpoint than the state.
	caughtUp atomic.Bool
	// unwritten has, by name, the time since which each file has waited for a write to succeed.
	unwritten sync.Map
	withheld  atomic.Pointer[error]
}

// NoteWithheld has Run log why a filter was not given.
func (l *Live) NoteWithheld(cause error) { l.withheld.Store(&cause) }

// Problem names the files that are late, if any is. l may be nil.
func (l *Live) Problem(now time.Time) string {
	if l == nil {
		return ""
	}
	var late []string
	for name, since := range l.unwritten.Range {
		if now.Sub(since.(time.Time)) > lateAfter {
			late = append(late, name.(string))
		}
	}
	if slices.Sort(late); len(late) == 0 {
		return ""
	}
	return "writing these feeds fails or hangs, so they are out of date: " + strings.Join(late, ", ")
}

var errCutOff = errors.New("neither a fresh checkpoint nor a quorum of witnesses shows that the follower is current: check its links to them and its upstreams")

// Current returns the feed to give filters from, or nil while there is no current state. Unlike
// a file or a WHOIS answer, a filter names no checkpoint, so its reader cannot tell that it is old.
func (l *Live) Current() *Feed {
	if taken := l.taken.Load(); taken == nil || HasLapsed(*taken) {
		return nil
	}
	feed := l.current.Load()
	if feed != nil && feed.CutOff {
		l.NoteWithheld(errCutOff)
		return nil
	}
	return feed
}

// HasLapsed reports whether what was current at a time may no longer be taken for that.
// The monotonic clock stands still while the machine is suspended, so the wall clock is asked too.
func HasLapsed(at time.Time) bool { return max(time.Since(at), time.Since(at.Round(0))) > currentFor }

// IsAhead reports whether the files that an earlier run left may be newer than any state so far. l may be nil.
func (l *Live) IsAhead() bool { return l != nil && !l.caughtUp.Load() }

// A feedFile is one file, and what it was last written from.
type feedFile struct {
	name     string
	write    func(Feed, io.Writer) (int, error)
	revision func(Feed) int

	wasRevision int
	was         *Source
}

func (l *Live) files() (files []*feedFile) {
	if l.Dir == "" {
		return nil
	}
	origins := func(f Feed) int {
		if f.PoolAS0 {
			return f.ofOrigins + f.ofPool
		}
		return f.ofOrigins
	}
	zone := func(name string, apex number.Range) *feedFile {
		write := func(f Feed, w io.Writer) (int, error) {
			f.Replaces = filepath.Join(l.Dir, name)
			return f.WriteZone(w, apex)
		}
		return &feedFile{name: name, write: write, revision: func(f Feed) int { return f.ofDelegations }}
	}
	for _, apex := range l.Zones {
		files = append(files, zone(routes.ZoneName(apex)+"zone", apex))
	}
	return append(files, zone("delegations.zone", number.Range{}),
		&feedFile{name: "vrp.json", write: Feed.WriteVRP, revision: origins}, &feedFile{name: "slurm.json", write: Feed.WriteSLURM, revision: origins})
}

// Run works until ctx ends. While newest returns no state, or one older than theirs, the files stay as they are.
// A file that cannot be written stays as it was, and is tried again. It holds up neither the others nor Current.
func (l *Live) Run(ctx context.Context, newest func() (*state.State, Source), log *slog.Logger) {
	var index *Index
	files := l.files()
	written := floorOf(l.Dir, files)
	l.caughtUp.Store(written.Size == 0)
	var writers sync.WaitGroup
	for _, file := range files {
		writers.Go(func() { l.keepWritten(ctx, file, log) })
	}
	var warned time.Time
	for sleep.For(ctx, lookEvery) {
		if l.withheld.Load() != nil && time.Since(warned) > warnEvery {
			log.Warn("closed a connection with no reply, so that no wrong filter is made", "cause", *l.withheld.Swap(nil))
			warned = time.Now()
		}
		taken := time.Now()
		s, from := newest()
		if s == nil || written.holdsBack(from, log) {
			l.current.Store(nil)
			continue
		}
		l.caughtUp.Store(true)
		if index == nil {
			index = NewIndex(s)
		} else {
			index = index.Next(s)
		}
		l.current.Store(&Feed{index, from, l.Options})
		l.taken.Store(&taken)
	}
	ending, ended := context.WithCancel(context.WithoutCancel(ctx))
	go func() { writers.Wait(); ended() }()
	sleep.For(ending, stopWithin)
}

// keepWritten brings one file up to the newest feed, until ctx ends.
func (l *Live) keepWritten(ctx context.Context, file *feedFile, log *slog.Logger) {
	if err := outfile.RemoveUnfinished(filepath.Join(l.Dir, file.name)); err != nil {
		log.Warn("cannot remove what an earlier run left of a feed", "file", file.name, "cause", err)
	}
	for sleep.For(ctx, lookEvery/4) {
		feed := l.current.Load()
		if feed == nil {
			continue
		}
		l.unwritten.LoadOrStore(file.name, time.Now())
		if err := file.update(l.Dir, *feed); err != nil {
			log.Error("cannot write a feed, which stays as it was", "file", file.name, "cause", err)
			sleep.For(ctx, retryAfter)
		} else {
			l.unwritten.Delete(file.name)
		}
	}
}

func (file *feedFile) update(dir string, f Feed) error {
	if was := file.was; was != nil && file.wasRevision == file.revision(f) && was.Unsealed == f.Unsealed &&
		was.Checkpoint.Epoch == f.Checkpoint.Epoch && f.Cosigned.Sub(was.Cosigned) < refreshAfter {
		return nil
	}
	err := outfile.Stream(filepath.Join(dir, file.name), 0o644, func(w io.Writer) error {
		_, err := file.write(f, w)
		return err
	})
	if err == nil {
		file.wasRevision, file.was = file.revision(f), new(f.Source)
	}
	return err
}
