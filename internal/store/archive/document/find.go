package document

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
)

// A Source is somewhere to look for documents.
type Source struct {
	// Scan is as Dir.Scan, and ends with ctx.
	Scan func(ctx context.Context, first, end uint64, visit func(Key, []byte)) error
	// Local sources are never thought slow.
	Local bool
}

const (
	// A node keeps its turn while each window brings a turnShare of what is left. The
	// window doubles with each round, so that an honest slow link is not cut for ever.
	firstWindow = time.Second
	turnShare   = 8
	// A node has stalled if stallTime brings less than stallBytes. It is then not asked
	// for stallMemory, so that it costs one wait and not one for each pack.
	stallTime   = 8 * time.Second
	stallBytes  = 16 << 10
	stallMemory = time.Minute
	// A node that is in the middle of a document has not stalled if stallTime brings stallBytes of it, and
	// partBytes from all the Finder's streams, which may share one link. Nothing proves those bytes yet, so more are asked for.
	partBytes = 256 << 10
)

var (
	errOvertaken = errors.New("another source may be quicker")
	errStalled   = errors.New("it stopped sending documents")
)

// A Finder streams documents from one source at a time, and turns to the next when
// one drags, drips or floods. It is safe for concurrent use.
type Finder struct {
	sources []Source
	arrived atomic.Int64 // the sum of its turns'

	mu      sync.Mutex
	order   []int // the sources that were slow come last
	stalled []time.Time
}

// NewFinder returns a Finder that prefers the earlier sources.
func NewFinder(sources []Source) *Finder {
	f := &Finder{sources: sources, stalled: make([]time.Time, len(sources))}
	for i := range sources {
		f.order = append(f.order, i)
	}
	return f
}

// Compare orders keys by index, and then by hash.
func Compare(a, b Key) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Sorted sorts keys in place, and drops repeats.
func Sorted(keys []Key) []Key {
	slices.SortFunc(keys, Compare)
	return slices.Compact(keys)
}

// A Matcher finds positions in sorted keys, quickly if it is asked in order, as packs nearly are.
type Matcher struct {
	Keys []Key
	next int
}

// Find returns the position of k.
func (m *Matcher) Find(k Key) (i int, ok bool) {
	i = m.next
	ok = m.next < len(m.Keys) && m.Keys[m.next] == k
	if !ok {
		i, ok = slices.BinarySearchFunc(m.Keys, k, Compare)
	}
	m.next = i + 1
	return i, ok
}

// An Answer is what one source gave. It is zero if the source was not heard out.
type Answer struct {
	// Lacks are the positions of the keys that it was asked for and did not send.
	Lacks []int
	// Err is why it could not be read to the end.
	Err error
}

// Find looks for the keys that are not yet found, marks them, and shows each to visit
// once. A node whose reply is cut short is asked for the rest. It returns an Answer for
// each source. The keys must be Sorted, and should be most of those that the log names
// in their range: only they count as progress.
func (f *Finder) Find(ctx context.Context, keys []Key, found []bool, visit func(Key, []byte)) []Answer {
	var queue []request
	f.mu.Lock()
	for _, source := range f.order {
		queue = append(queue, request{source, 0, len(keys)})
	}
	f.mu.Unlock()
	answers := make([]Answer, len(f.sources))
	windows := slices.Repeat([]time.Duration{firstWindow}, len(f.sources))
	for from := slices.Index(found, false); len(queue) > 0 && slices.Contains(found, false); {
		r := queue[0]
		queue = queue[1:]
		r.first = max(r.first, from)
		if r.first >= r.end {
			continue
		}
		otherSource := func(other request) bool { return other.source != r.source }
		t := turn{link: &f.arrived, keys: keys[r.first:r.end], found: found[r.first:r.end], window: windows[r.source], last: !slices.ContainsFunc(queue, otherSource)}
		err := f.ask(ctx, r.source, &t, visit)
		switch {
		case errors.Is(err, errOvertaken):
			queue = append(queue, r)
			from = slices.Index(found, false)
			windows[r.source] = min(2*windows[r.source], stallTime)
		case err != nil && ctx.Err() == nil && !f.sources[r.source].Local && !errors.Is(err, errStalled) && t.bytes.Load() >= stallBytes:
			// The reply was well under way. A time limit or a broken connection cut it.
			queue = append(queue, r.rest(t.sent, found)...)
			from = slices.Index(found, false)
		default:
			answer := &answers[r.source]
			answer.Err = cmp.Or(answer.Err, err)
			for i, sent := range t.sent {
				if !sent {
					answer.Lacks = append(answer.Lacks, r.first+i)
				}
			}
		}
	}
	for _, answer := range answers {
		slices.Sort(answer.Lacks)
	}
	return answers
}

// A request asks one source for the keys at the positions [first, end).
type request struct{ source, first, end int }

// rest returns shorter requests for all that is not found, after the reply to r was cut.
// It splits r where the reply stopped, since a pack is nearly in order. So the documents
// that the source lacks do not make it send the same ones again and again.
func (r request) rest(sent, found []bool) (parts []request) {
	cut := len(sent)
	for cut > 0 && !sent[cut-1] {
		cut--
	}
	if cut == len(sent) { // it was out of order
		cut /= 2
	}
	for _, part := range []request{{r.source, r.first + cut, r.end}, {r.source, r.first, r.first + cut}} {
		for part.first < part.end && found[part.first] {
			part.first++
		}
		for part.first < part.end && found[part.end-1] {
			part.end--
		}
		if part.first < part.end {
			parts = append(parts, part)
		}
	}
	return parts
}

// FindScattered is Find for when most keys are found already, or most are left out. It
// asks only for the stretches that have some to find, several at a time.
func (f *Finder) FindScattered(ctx context.Context, keys []Key, found []bool, visit func(Key, []byte)) []Answer {
	// Across a wider gap, the documents between cost more than another request.
	const widestGap, atOnce = 1 << 13, 8
	answers := make([]Answer, len(f.sources))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	for end := 0; slices.Contains(found[end:], false); {
		first := end + slices.Index(found[end:], false)
		end = first + 1
		for i := end; i < len(keys) && keys[i].Index-keys[end-1].Index <= widestGap; i++ {
			if !found[i] {
				end = i + 1
			}
		}
		keys, found := keys[first:end], found[first:end]
		group.Go(func() error {
			some := f.Find(ctx, keys, found, func(k Key, data []byte) {
				mu.Lock()
				defer mu.Unlock()
				visit(k, data)
			})
			mu.Lock()
			defer mu.Unlock()
			for source, answer := range some {
				answers[source].Err = cmp.Or(answers[source].Err, answer.Err)
				for _, i := range answer.Lacks {
					answers[source].Lacks = append(answers[source].Lacks, first+i)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // failures are in the answers
	return answers
}

// ask gives a source one turn, and remembers if it was slow.
func (f *Finder) ask(ctx context.Context, source int, t *turn, visit func(Key, []byte)) error {
	t.sent = make([]bool, len(t.keys))
	f.mu.Lock()
	stalled := f.stalled[source]
	f.mu.Unlock()
	if time.Since(stalled) < stallMemory {
		return errStalled
	}
	err := t.run(ctx, f.sources[source], visit)
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, errStalled) {
		f.stalled[source] = time.Now()
	}
	if errors.Is(err, errStalled) || errors.Is(err, errOvertaken) {
		f.order = append(slices.DeleteFunc(f.order, func(s int) bool { return s == source }), source)
	}
	return err
}

// A turn is one request of one source.
type turn struct {
	keys        []Key
	found, sent []bool
	window      time.Duration
	// last says that there is no other source to turn to.
	last bool

	count, bytes atomic.Int64
	// arrived counts all the bytes of the reply, if the source reads it through Arriving.
	arrived atomic.Int64
	link    *atomic.Int64 // the same, for all of the Finder's turns
	// visiting is set while the time goes to the caller, which is not the source's fault.
	visiting atomic.Bool
	// waits counts the starts and the ends of Meanwhile.
	waits atomic.Int64
}

func (t *turn) run(ctx context.Context, source Source, visit func(Key, []byte)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !source.Local {
		go t.watch(ctx, cancel)
	}
	matcher := Matcher{Keys: t.keys}
	err := source.Scan(context.WithValue(ctx, arrivedKey{}, t), t.keys[0].Index, t.keys[len(t.keys)-1].Index+1, func(k Key, data []byte) {
		i, ok := matcher.Find(k)
		if !ok || t.sent[i] {
			return
		}
		t.sent[i] = true
		t.count.Add(1)
		t.bytes.Add(int64(headLen + len(data)))
		if !t.found[i] {
			t.found[i] = true
			t.visiting.Store(true)
			visit(k, data)
			t.visiting.Store(false)
		}
		if int(t.count.Load()) == len(t.keys) {
			// Its reply should end now. If it does, the connection is kept.
			time.AfterFunc(firstWindow/10, func() { cancel(nil) })
		}
	})
	if int(t.count.Load()) == len(t.keys) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err)
}

// watch ends a turn that brings too little.
func (t *turn) watch(ctx context.Context, cancel context.CancelCauseFunc) {
	window := t.window
	if t.last {
		window = stallTime
	}
	tick := time.NewTicker(window)
	defer tick.Stop()
	for {
		count, bytes, arrived, link := t.count.Load(), t.bytes.Load(), t.arrived.Load(), t.link.Load()
		waits := t.waits.Load()
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		switch {
		case t.visiting.Load() || waits%2 == 1 || t.waits.Load() != waits:
		case window == stallTime && t.bytes.Load()-bytes < stallBytes:
			// One large document can outlast a window. More bytes than that, and none true, are a flood.
			arriving := t.arrived.Load()-arrived >= stallBytes && t.link.Load()-link >= partBytes
			inDocument := arriving && t.arrived.Load()-t.bytes.Load() <= entry.MaxDocument+partBytes
			if !inDocument {
				cancel(errStalled)
			}
		case !t.last && (t.count.Load()-count)*turnShare < int64(len(t.keys))-count:
			cancel(errOvertaken)
		}
	}
}
