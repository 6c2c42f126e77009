package stored

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// headerWait is how long a node's header is waited for, while another node has the chunk.
const headerWait = 2 * time.Second

// layouts is what the nodes on a measured link have shown of one segment. Each sends its header,
// and those with equal headers send one dictionary between them.
type layouts struct {
	ctx     context.Context // for the requests that searches share
	seg     *openSegment
	sources []*Source
	asked   time.Time

	mu      sync.Mutex
	headers []*segment.Header // by source; nil unless it came
	pending int
	changed chan struct{} // closed and replaced when a node has answered
	indexes map[segment.Header]*sharedIndex
}

type sharedIndex struct {
	done  chan struct{}
	index *segment.Index
	err   error
}

// askForHeaders returns at once.
func askForHeaders(ctx context.Context, seg *openSegment, sources []*Source) *layouts {
	l := &layouts{
		ctx: ctx, seg: seg, sources: sources, asked: time.Now(),
		headers: make([]*segment.Header, len(sources)), changed: make(chan struct{}), indexes: map[segment.Header]*sharedIndex{},
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, src := range sources {
		if src.route != nil {
			l.pending++
			go l.readHeader(i)
		}
	}
	return l
}

func (l *layouts) readHeader(source int) {
	var header segment.Header
	b, err := l.sources[source].read(l.ctx, segment.Name(l.seg.n), segment.Extent{Length: segment.HeaderLen}, make([]byte, segment.HeaderLen))
	if err == nil {
		header, err = segment.ParseHeader(b)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.headers[source] = &header
	}
	l.pending--
	close(l.changed)
	l.changed = make(chan struct{})
}

// A holder is a node and its header.
type holder struct {
	source int
	*segment.Header
}

// holders returns the nodes whose headers fit, once all have answered, or some fit and the rest are late.
func (l *layouts) holders(ctx context.Context, fits func(*segment.Header) bool) []holder {
	for {
		var found []holder
		l.mu.Lock()
		for i, h := range l.headers {
			if h != nil && fits(h) {
				found = append(found, holder{i, h})
			}
		}
		pending, changed := l.pending, l.changed
		l.mu.Unlock()
		if pending == 0 {
			return found
		}
		var late <-chan time.Time
		if found != nil {
			late = time.After(time.Until(l.asked.Add(headerWait)))
		}
		select {
		case <-changed:
		case <-late:
			return found
		case <-ctx.Done():
			return nil
		}
	}
}

// index starts to fetch the dictionary that goes with a header, unless that has begun.
func (l *layouts) index(header *segment.Header) *sharedIndex {
	l.mu.Lock()
	defer l.mu.Unlock()
	shared := l.indexes[*header]
	if shared == nil {
		shared = &sharedIndex{done: make(chan struct{})}
		l.indexes[*header] = shared
		go func() {
			defer close(shared.done)
			shared.index, shared.err = l.readIndex(header)
		}()
	}
	return shared
}

// readIndex fetches only the words that a growing source lacks.
func (l *layouts) readIndex(header *segment.Header) (*segment.Index, error) {
	var known []byte
	for i, src := range l.sources {
		if src.claims == nil {
			continue
		}
		if own, err := l.seg.indexes[i](); err == nil {
			known = own.Words
		}
	}
	x, parts := header.NewIndex(known)
	alike := l.holders(l.ctx, func(h *segment.Header) bool { return *h == *header })
	var group errgroup.Group
	for _, part := range parts {
		var offers []fetch.Offer
		for _, h := range alike {
			offers = append(offers, l.sources[h.source].offer(l.seg.n, segment.Extent{Offset: part.Offset, Length: len(part.Words)}))
		}
		group.Go(func() error {
			_, err := fetch.Download(l.ctx, part.Words, offers)
			return err
		})
	}
	return x, group.Wait()
}
