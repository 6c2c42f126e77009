package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// searches limits the reading of old entries, which anyone can cause, and
// remembers how far each search got, so that sending a change again continues it.
type searches struct {
	slots     chan struct{}
	asideSlot chan struct{}
	mu        sync.Mutex
	reached   map[entry.ID]uint64
	// steps has the IDs of the entries that were read lately, by the first index of their step.
	// The changes of a batch that is sent again lie side by side.
	steps map[uint64][]entry.ID
	// prefixes has the sorted first bytes of those IDs, for far more steps. The search for a change that
	// was never saved passes its whole window, and each such change of a batch would read that again.
	prefixes map[uint64][]uint32
}

const (
	maxRememberedSearches = 4096
	maxRememberedSteps    = 64
	// searchStep is the least that a segment decodes, because a change is nearly always just after its stamp.
	searchStep = segment.BlockSize
	// maxPrefixedSteps covers two windows, in 32 MiB.
	maxPrefixedSteps = 2 * rules.Window / searchStep
	// A search that has read shortSearch steps leaves the last timeForOthers of its request to the changes behind it.
	shortSearch, timeForOthers = 4, 2 * time.Second
)

var errLongSearch = errors.New("there is more of the log to read")

var searchBuffers = sync.Pool{New: func() any { return new(segment.Buffer) }}

func newSearches() *searches {
	return &searches{
		slots: make(chan struct{}, 2), asideSlot: make(chan struct{}, 1),
		reached: map[entry.ID]uint64{}, steps: map[uint64][]entry.ID{}, prefixes: map[uint64][]uint32{},
	}
}

func (s *searches) resume(id entry.ID, at uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.reached) >= maxRememberedSearches {
		clear(s.reached)
	}
	s.reached[id] = max(s.reached[id], at)
	return s.reached[id]
}

func prefixOf(id entry.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// rulesOut reports whether an earlier read shows that the whole step at start lacks id.
func (s *searches) rulesOut(start uint64, id entry.ID) bool {
	s.mu.Lock()
	prefixes := s.prefixes[start]
	s.mu.Unlock()
	_, found := slices.BinarySearch(prefixes, prefixOf(id))
	return len(prefixes) == searchStep && !found
}

// remember keeps the IDs that were read from the start of a step.
func (s *searches) remember(start uint64, ids []entry.ID) {
	prefixes := make([]uint32, len(ids))
	for i, id := range ids {
		prefixes[i] = prefixOf(id)
	}
	slices.Sort(prefixes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.steps) >= maxRememberedSteps {
		clear(s.steps)
	}
	if len(s.prefixes) >= maxPrefixedSteps {
		clear(s.prefixes)
	}
	s.steps[start], s.prefixes[start] = ids, prefixes
}

// searchLog looks for c among the saved entries [first, end) that are not set aside.
func (f *changeFinder) searchLog(ctx context.Context, c logged, first, end uint64, aside *verdict.Store) (index uint64, found bool, err error) {
	if first >= end {
		return 0, false, nil
	}
	_, unlisted := c.Op.(*entry.RecordOp)
	search := c.firstKey() // an order's search passes copies at which any other must stop
	deadline, limited := ctx.Deadline()
	for at, reads := f.searches.resume(search, first), 0; at < end; {
		if chunk := at / segment.ChunkSize; !unlisted && chunk < end/segment.ChunkSize && !f.index.MayHold(chunk, c.id) {
			at = (chunk + 1) * segment.ChunkSize
			continue
		}
		start := at - at%searchStep
		if f.searches.rulesOut(start, c.id) {
			at = start + searchStep
			continue
		}
		if reads++; reads > shortSearch && limited && time.Until(deadline) < timeForOthers {
			return 0, false, errLongSearch
		}
		ids, err := f.readIDs(ctx, start, int(min(end-start, searchStep)))
		for i, id := range ids {
			index := start + uint64(i)
			if id != c.id || index < at || aside.Find(index) != nil {
				continue
			}
			if same, err := f.isSame(c, index); same || err != nil {
				return index, same, err
			}
		}
		if err != nil {
			return 0, false, err
		}
		at = f.searches.resume(search, start+uint64(len(ids)))
	}
	return 0, false, nil
}

// readIDs returns the IDs of count saved entries from the start of a step. Those
// that are no change have zero, and so have those that an error kept it from reading.
func (f *changeFinder) readIDs(ctx context.Context, start uint64, count int) ([]entry.ID, error) {
	s := f.searches
	s.mu.Lock()
	ids := s.steps[start]
	s.mu.Unlock()
	if len(ids) >= count {
		return ids[:count], nil
	}
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	buffer := searchBuffers.Get().(*segment.Buffer)
	defer searchBuffers.Put(buffer)
	entries, err := f.log.Read(start, count, buffer)
	ids = make([]entry.ID, count)
	decoder, change := entry.Decoder{Reuse: true}, entry.Change{}
	for i, b := range entries {
		if body, err := decoder.Decode(b, &change); err == nil {
			ids[i] = entry.BodyID(body)
		}
	}
	if err == nil {
		s.remember(start, ids)
	}
	return ids, err
}
