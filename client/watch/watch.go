// Package watch tells a holder of every logged change that concerns it.
//
// An intruder on the replicas can get a forged change cosigned, but only once
// the mirrors hold it. So a member who reads every entry from a mirror, and
// hashes them all into a fully cosigned checkpoint, cannot be kept from seeing
// it. Watching judges nothing: it shows who signed, and the member knows whether
// that was them.
package watch

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

const (
	pollEvery = 500 * time.Millisecond
	// quietAfter is how long a watch may go without a fresh checkpoint before
	// it says so. Silence must not pass for safety.
	quietAfter = 30 * time.Second
	readAtOnce = 16 * segment.TileSize
)

// Options adjust a watch.
type Options struct {
	// Mirrors are the URLs to read in turn. The default is the registry's mirrors.
	Mirrors []string
	// From is the first entry to report. Zero means from now on.
	From uint64
	// Epoch is that of the Position that From was taken from. Without it, entries
	// are reported again wherever From may lie on a branch that was given up.
	Epoch uint64
	// Once stops the watch when it reaches the present.
	Once bool
	TLS  *tls.Config
	// Trouble, if set, hears when the watch starts in a fenced epoch, is not keeping up,
	// or lacks an answer from the replicas. It goes on trying.
	Trouble func(error)
}

type watcher struct {
	http    *http.Client
	subject *subject
	chain   *trust.Chain
	// target is the newest verified tree, and cosigned its time.
	target   checkpoint.Tree
	cosigned time.Time
	// next is the first entry not yet reported. Edge, once a mirror has supplied
	// one that leads to a target, is the tree of the entries before it.
	next uint64
	edge *merkle.Edge
	// missed are the recoveries from before the start that are yet to be reported.
	missed []Event

	contacts *contacts
	holdings *holdings
	reported reported
}

// Run is Follow for a caller that keeps only the entry to resume from.
func Run(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (next uint64, err error) {
	position, err := Follow(ctx, c, holder, options, report)
	return position.Next, err
}

// Follow reports events in log order until ctx ends or report fails, and returns
// the position to resume from. Events come from the mirrors. The replicas are asked
// only for the holder's past, and for what a recovery made of a change.
func Follow(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (Position, error) {
	from := Position{options.Epoch, options.From}
	found, err := c.Holder(ctx, holder)
	if err != nil {
		return from, err
	}
	numbers, err := c.Held(ctx, found.ID)
	if err != nil {
		return from, err
	}
	subject := &subject{id: found.ID, numbers: numbers}
	if options.Trouble == nil {
		options.Trouble = func(error) {}
	}
	if order := c.Fence(); order != nil {
		options.Trouble(errors.New(order.Warning()))
	}
	head := c.Head()
	w := &watcher{
		http:    direct.New(direct.Options{TLS: options.TLS, IdlePerHost: tiles.Parallel}),
		subject: subject, chain: c.Chain(), target: head.Tree, cosigned: head.Time, next: head.Tree.Size,
	}
	defer w.http.CloseIdleConnections()
	if options.From > 0 {
		w.next = min(from.start(w.chain), w.next)
		w.missed = recoveries(w.chain.Records(1), w.next)
	}
	w.contacts = newContacts(ctx, c, found, w.next, options.From > 0)
	w.holdings = newHoldings(found.ID, subject.numbers, head.Tree.Size)
	if options.From > 0 {
		w.reported.before = w.next
	}
	complained := time.Now()
	for turn := 0; ; turn++ {
		mirrors := w.mirrors(options)
		if len(mirrors) == 0 {
			return w.at(w.next), errors.New("the registry has no mirror to watch through; name a copy of its log")
		}
		mirror := mirrors[turn%len(mirrors)]
		events, pollErr := w.poll(ctx, mirror)
		events = w.annotate(ctx, c, w.inOrder(events), options.Trouble)
		for _, event := range events {
			if err := report(event); err != nil {
				return w.at(min(event.Index, w.next)), err
			}
		}
		switch {
		case ctx.Err() != nil:
			return w.at(w.next), ctx.Err()
		case options.Once && (pollErr == nil || turn >= 2*len(mirrors)):
			return w.at(w.next), pollErr
		case time.Since(complained) > quietAfter && (w.next < w.target.Size || time.Since(w.cosigned) > quietAfter):
			complained = time.Now()
			options.Trouble(errors.Join(fmt.Errorf("no entry from %d on has been seen; the newest checkpoint is %s old",
				w.next, time.Since(w.cosigned).Round(time.Second)), pollErr))
		}
		sleep.For(ctx, pollEvery)
	}
}

func (w *watcher) at(next uint64) Position { return Position{w.chain.Current().Number, next} }

// inOrder puts among events the missed recoveries that the watch has now passed.
func (w *watcher) inOrder(events []Event) []Event {
	for len(w.missed) > 0 && w.missed[0].Index < w.next {
		events = append(events, w.missed[0])
		w.missed = w.missed[1:]
	}
	slices.SortStableFunc(events, byIndex)
	return events
}

func (w *watcher) mirrors(options Options) (urls []string) {
	if len(options.Mirrors) > 0 {
		return options.Mirrors
	}
	for _, mirror := range w.chain.Current().Config.Mirrors.Members {
		if mirror.URL != "" {
			urls = append(urls, mirror.URL)
		}
	}
	return urls
}

// poll reads up to the target, and then up to the mirror's own checkpoint.
// Going by way of the target proves that they are one history.
func (w *watcher) poll(ctx context.Context, mirror string) (events []Event, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("mirror %s: %w", mirror, err)
		}
	}()
	mirror = strings.TrimSuffix(mirror, "/")
	// The checkpoint is fetched first, so that the log is at least that long.
	chain, verified, headErr := w.fetchCheckpoint(ctx, mirror)
	log, err := tiles.Dial(ctx, mirror+"/log", w.http)
	if err != nil {
		return nil, err
	}
	if headErr == nil && chain != w.chain {
		events = w.follow(chain, verified.Tree)
	}
	more, err := w.advance(ctx, mirror, log, w.target)
	events = append(events, more...)
	if err != nil || headErr != nil {
		return events, errors.Join(err, headErr)
	}
	if verified.Tree.Size < w.next {
		return events, nil
	}
	more, err = w.advance(ctx, mirror, log, verified.Tree)
	if err == nil && verified.Time.After(w.cosigned) {
		w.cosigned = verified.Time
	}
	return append(events, more...), err
}

func (w *watcher) fetchCheckpoint(ctx context.Context, mirror string) (*trust.Chain, *trust.Verified, error) {
	note, err := tiles.NewClient(ctx, mirror+"/log", w.http).Checkpoint()
	if err != nil {
		return nil, nil, err
	}
	signed, err := checkpoint.Parse(note)
	if err != nil {
		return nil, nil, err
	}
	known := w.chain.Current().Number
	if trust.NumberOf(signed.Checkpoint).Epoch <= known {
		return w.chain.Follow(signed)
	}
	records, err := tiles.NewClient(ctx, mirror, w.http).Get(fmt.Sprintf("epochs?after=%d", known), trust.MaxFileBytes)
	if err != nil {
		return nil, nil, err
	}
	bundle, err := trust.ParseBundle(records)
	if err != nil {
		return nil, nil, err
	}
	return w.chain.Follow(signed, bundle.Records...)
}

// follow moves to a later epoch, whose checkpoint is tree.
func (w *watcher) follow(chain *trust.Chain, tree checkpoint.Tree) []Event {
	records := chain.Records(w.chain.Current().Number)
	for _, record := range records {
		if record.GivesUp() { // perhaps the branch read so far
			w.next = min(w.next, record.Head.Size)
			w.edge = nil
			w.target = tree
		}
	}
	w.chain = chain
	return recoveries(records, 0)
}

// advance reads the entries up to tree, and returns their events only if they
// hash to its root.
func (w *watcher) advance(ctx context.Context, mirror string, log *tiles.Client, tree checkpoint.Tree) (events []Event, err error) {
	ctx, cancel := context.WithCancel(ctx) // which ends any reading ahead
	defer cancel()
	var edge merkle.Edge
	if w.edge != nil {
		edge = *w.edge
	} else {
		if hole, lost := w.holeFrom(w.next); lost && hole.First < w.next {
			w.next = hole.End
		}
		if edge, err = merkle.EdgeOf(log, 0, w.next); err != nil {
			return nil, err
		}
	}
	subject := *w.subject
	see := func(index uint64, logged []byte) {
		if event, ok := subject.see(w.chain, index, logged); ok {
			events = append(events, event)
		}
	}
	chunks := w.newChunkReader(mirror, log, tree.Size)
	var buffer segment.Buffer
	for edge.Size() < tree.Size {
		first := edge.Size()
		end := min(tree.Size, (edge.Size()/readAtOnce+1)*readAtOnce)
		if hole, lost := w.holeFrom(first); lost && hole.First == first {
			edge.AppendSubtree(bits.TrailingZeros64(hole.End-hole.First), hole.Hash)
			continue
		} else if lost {
			end = min(end, hole.First)
		}
		if first%segment.ChunkSize == 0 && first+segment.ChunkSize <= tree.Size {
			if c := chunks.get(ctx, first/segment.ChunkSize); c != nil {
				edge.AppendSubtree(segment.ChunkLevel, c.hash)
				c.each(&subject, first, see)
				continue
			}
		}
		entries, err := log.Read(first, int(end-first), &buffer)
		if err != nil {
			return nil, err
		}
		for i, logged := range entries {
			edge.Append(merkle.Leaf(logged))
			see(first+uint64(i), logged)
		}
	}
	if edge.Root() != tree.Root {
		return nil, fmt.Errorf("its entries do not hash to the cosigned checkpoint of size %d", tree.Size)
	}
	w.edge = &edge
	w.next = tree.Size
	w.target = tree
	*w.subject = subject
	return events, nil
}

// holeFrom returns the first range that the trustees gave up and that ends after
// index. A mirror's own list of holes could hide anything.
func (w *watcher) holeFrom(index uint64) (first trust.Hole, found bool) {
	for _, record := range w.chain.Records(1) {
		for _, hole := range record.Lost {
			if hole.End > index && (!found || hole.First < first.First || hole.First == first.First && hole.End > first.End) {
				first, found = hole, true
			}
		}
	}
	return first, found
}
