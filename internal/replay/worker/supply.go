package worker

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// The paths at which workers call the coordinator.
const (
	basePath    = "/base/"
	earlierPath = "/earlier"
	effectsPath = "/effects/"
	entriesPath = "/entries/"
	sourcePath  = "/source/"
)

// A supply answers workers' calls to the coordinator.
type supply struct {
	*http.ServeMux
	coordinator *coordinator
	// base is coordinator.divideBase, done once.
	base func() ([][]kept, error)
	// reading ends when no more entries are to be read.
	reading     context.Context
	stopReading func()
	reads       singleflight.Group
	// readers has a place for each read that may run at once. huge is held for one that may be huge.
	readers chan stage.Reader
	huge    sync.Mutex

	mu sync.Mutex
	// gaps has what each chunk that has been read lacks.
	gaps map[uint64]stage.Gaps
}

func newSupply(c *coordinator) *supply {
	s := &supply{ServeMux: http.NewServeMux(), coordinator: c, readers: make(chan stage.Reader, runtime.GOMAXPROCS(0)), gaps: map[uint64]stage.Gaps{}}
	for range cap(s.readers) {
		s.readers <- nil
	}
	reading, cancel := context.WithCancel(c.ctx)
	s.reading, s.stopReading = reading, sync.OnceFunc(func() {
		cancel()
		for range cap(s.readers) {
			<-s.readers
		}
	})
	s.base = sync.OnceValues(c.divideBase)
	s.Handle("POST "+basePath+"{shard}", handler(s.serveBase))
	s.Handle("POST "+earlierPath, handler(s.serveEarlier))
	s.Handle("POST "+effectsPath+"{span}", handler(s.serveEffects))
	s.Handle("POST "+entriesPath+"{chunk}", handler(s.serveEntries))
	for i, location := range c.log.Locations() {
		if src := c.sources[i]; src.URL == "" && len(src.Disks) == 0 {
			base := fmt.Sprint(sourcePath, i)
			s.Handle("GET "+base+stored.Path, http.StripPrefix(base, stored.UncachedHandler(archive.LogDir(location))))
		}
	}
	return s
}

func (s *supply) serveEarlier(w http.ResponseWriter, _ *http.Request) error {
	if _, err := s.coordinator.Plan.Earlier.WriteTo(w); err != nil {
		panic(http.ErrAbortHandler) // so that a part does not pass for all
	}
	return nil
}

func (s *supply) serveEffects(w http.ResponseWriter, r *http.Request) error {
	n, err := number(r, "span", len(s.coordinator.spans))
	if err != nil {
		return err
	}
	span := s.coordinator.spans[n]
	if err := s.coordinator.await(r.Context(), span.followed); err != nil {
		return err
	}
	b, err := span.effects.read()
	if err != nil {
		return err
	}
	s.coordinator.traffic.effects.Add(uint64(len(b)))
	return s.send(w, b)
}

func (s *supply) send(w http.ResponseWriter, b []byte) error {
	err := reply(w, b)
	if err != nil {
		s.coordinator.giveUp(err)
	}
	return err
}

func (s *supply) serveEntries(w http.ResponseWriter, r *http.Request) error {
	n, err := number(r, "chunk", int((s.coordinator.Plan.Size+stage.ChunkSize-1)/stage.ChunkSize))
	if err != nil {
		return err
	}
	b, err, _ := s.reads.Do(fmt.Sprint(n), func() (any, error) { return s.read(uint64(n)) })
	if err != nil {
		return err
	}
	return s.send(w, b.([]byte))
}

// errHuge leaves a huge chunk to the coordinator, which need not hold it whole as a worker would.
var errHuge = &statusError{statusTooLarge, fmt.Sprintf("a chunk of the log takes over %d MiB, which is too much to send", segment.MaxHeld>>20)}

// read proves a chunk here, from whatever parts of it the sources hold.
func (s *supply) read(n uint64) ([]byte, error) {
	var read stage.Reader
	select {
	case read = <-s.readers:
	case <-s.reading.Done():
		return nil, s.reading.Err()
	}
	if read == nil {
		read = s.coordinator.NewReader()
	}
	huge := false
	defer func() {
		if huge {
			read = nil // and its memory with it
			s.huge.Unlock()
		}
		s.readers <- read
	}()
	first := n * stage.ChunkSize
	count := min(stage.ChunkSize, s.coordinator.Plan.Size-first)
	entries, err := read(stage.WithTurn(s.reading, sync.OnceFunc(func() {
		s.huge.Lock()
		huge = true
	})), first, count)
	if err == nil && huge && uint64(len(entries)) < count {
		s.coordinator.giveUp(errHuge)
		return nil, errHuge
	}
	if err == nil && uint64(len(entries)) != count {
		err = fmt.Errorf("asked for entries %d to %d of the log, and got %d", first, first+count, len(entries))
	}
	if err != nil {
		if s.reading.Err() == nil {
			s.coordinator.fail(err)
		}
		return nil, err
	}
	size := 0
	for _, e := range entries {
		size += len(e) + 4
	}
	if size > maxBody {
		s.coordinator.giveUp(errTooLarge)
		return nil, errTooLarge
	}
	s.note(n, stage.GapsIn(entries, first))
	return codec.AppendEntries(make([]byte, 0, size), entries), nil
}

// note records what one read of a chunk lacked, and reports whether it was
// the first. A replay must not mix two reads that differ, as they can if the only copy
// of some entries comes or goes.
func (s *supply) note(n uint64, gaps stage.Gaps) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, again := s.gaps[n]
	if again && !slices.Equal(before, gaps) {
		s.coordinator.giveUp(fmt.Errorf("the only copy of some entries from %d on changed between two reads", n*stage.ChunkSize))
	}
	s.gaps[n] = gaps
	return !again
}
