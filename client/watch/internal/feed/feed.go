// Package feed supplies a watch with what it may believe: the entries of a fully cosigned
// checkpoint, and a recovery's verdicts as its record commits to them. It takes each from
// whichever source is quickest, since any one may lie, withhold or drag.
package feed

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// QuietAfter is how long a feed may go without a fresh checkpoint before
	// it says so. Silence must not pass for safety.
	QuietAfter = 30 * time.Second
	// askReplicasAfter is the age of a checkpoint at which the mirrors may be those of a closed epoch.
	askReplicasAfter = 5 * time.Second
	// theReplicas stands in for a mirror's URL where the client was asked.
	theReplicas = "the replicas"
	// batchSize is the most entries that are read before any is proven, and so shown.
	batchSize = 64 * segment.ChunkSize
)

// Config is where a feed reads.
type Config struct {
	Client *client.Client
	// Mirrors, if any, stand in for those of the current epoch.
	Mirrors []string
	TLS     *tls.Config
	// Trouble hears of a fence, and when the feed is not keeping up.
	Trouble func(error)
}

// A Feed reads the log forwards. It is for one goroutine.
type Feed struct {
	config Config
	reader reader
	heads  heads
	// required is a checkpoint that must be read up to, or nil once it has been.
	required *trust.Verified
	// floor is the client's, until the feed has reached it. Only its number may be known.
	floor checkpoint.Number
	// proven is the last tree that was read to its end.
	proven checkpoint.Tree
	// remembered is the checkpoint that Remember last dealt with.
	remembered checkpoint.Number
	// quickest is the source that last won a race.
	quickest string
	// cosigned is the time of the freshest checkpoint that has been read up to, and renewed when
	// the feed got it. complained is when the feed last said that it is old.
	cosigned, renewed, complained time.Time
	// fenced is the last epoch whose fence the feed has warned of.
	fenced uint64
	// askedCosigners is when they were last asked where that epoch ends, and cosignersPause how long until the next time.
	askedCosigners time.Time
	cosignersPause time.Duration
	// books are the recoveries' verdicts, by epoch.
	books map[uint64]*book
	// extract, unless nil, stands in for the entries of a base, until the feed is past them.
	extract *extract
}

// New returns a feed at the log's start, which will read at least as far as the client has seen.
func New(config Config) *Feed {
	f := &Feed{config: config, heads: newHeads(), renewed: time.Now(), complained: time.Now(), books: map[uint64]*book{}}
	f.floor = config.Client.Floor()
	head, chain := config.Client.Head(), config.Client.Chain()
	if head != nil {
		f.required, f.cosigned, chain = head.Verified, head.Time, chain.UpTo(head.Number.Epoch)
	}
	f.reader = reader{chain: chain, http: direct.New(direct.Options{TLS: config.TLS, IdlePerHost: tiles.Parallel})}
	f.reader.http.Transport = metered{f.reader.http.Transport}
	return f
}

// Close closes idle connections, and frees any extract.
func (f *Feed) Close() {
	f.reader.http.CloseIdleConnections()
	f.dropExtract()
}

// Chain is the epochs that the feed has followed. Only Checkpoints moves it on.
func (f *Feed) Chain() *trust.Chain { return f.reader.chain }

// Mirrors are the URLs from which the log is read.
func (f *Feed) Mirrors() []string {
	urls := slices.Clone(f.config.Mirrors)
	if len(urls) == 0 {
		for _, mirror := range f.Chain().Current().Config.Mirrors.Members {
			urls = append(urls, mirror.URL)
		}
	}
	return tidy(urls)
}

func tidy(urls []string) (tidied []string) {
	for _, url := range urls {
		if url = strings.TrimSuffix(url, "/"); url != "" && !slices.Contains(tidied, url) {
			tidied = append(tidied, url)
		}
	}
	return tidied
}

func (f *Feed) askForHeads(ctx context.Context) {
	chain, http, c, cosigned := f.reader.chain, f.reader.http, f.config.Client, f.cosigned
	for _, mirror := range f.Mirrors() {
		f.heads.ask(ctx, mirror, func() (*trust.Chain, *trust.Verified, error) { return fetchCheckpoint(ctx, http, chain, mirror) })
	}
	f.askCosigners(ctx)
	if f.age() < askReplicasAfter {
		return
	}
	// A retired mirror never shows the epoch that retired it. The client asks the witnesses too.
	f.heads.ask(ctx, theReplicas, func() (*trust.Chain, *trust.Verified, error) {
		head, err := c.Refresh(ctx)
		if err != nil {
			return nil, nil, err
		}
		if !head.Time.After(cosigned) && c.Fence() == nil {
			// Only a lookup's answer tells of a fence. If it fails, the next turn asks again.
			_, _ = c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Limit: 1})
		}
		return c.Chain().UpTo(head.Number.Epoch), head.Verified, nil
	})
}

// Checkpoints follows the newest epoch that any source shows. It returns that epoch's checkpoints, newest
// first, and a checkpoint, or nil, to read up to before any of them. It waits for answers as long as patience.
func (f *Feed) Checkpoints(ctx context.Context, patience time.Duration) (required *trust.Verified, newestFirst []*trust.Verified) {
	f.warnOfFence()
	for moved := true; moved; { // the new epoch's mirrors have yet to be asked
		f.askForHeads(ctx)
		f.heads.await(ctx, patience)
		moved = false
		for _, o := range f.heads.latest {
			if f.isLater(o) {
				f.follow(o)
				moved = true
			}
		}
	}
	f.reader.shown = map[string]uint64{}
	for _, o := range f.heads.latest {
		if o.err == nil && o.head.Number.Epoch == f.Chain().Current().Number {
			f.reader.shown[o.source] = o.head.Tree.Size
			newestFirst = append(newestFirst, o.head)
		}
	}
	slices.SortFunc(newestFirst, func(a, b *trust.Verified) int {
		return cmp.Or(cmp.Compare(b.Tree.Size, a.Tree.Size), b.Time.Compare(a.Time))
	})
	f.warnOfFence()
	return f.required, slices.CompactFunc(newestFirst, func(a, b *trust.Verified) bool { return a.Tree == b.Tree })
}

func (f *Feed) isLater(o offer) bool {
	return o.err == nil && o.chain.Current().Number > f.Chain().Current().Number
}

func (f *Feed) follow(o offer) {
	if slices.ContainsFunc(o.chain.Records(f.Chain().Current().Number), (*trust.Record).GivesUp) {
		f.reader.edge, f.required = nil, o.head // the branch read so far may be gone
		f.dropExtract()
	}
	f.reader.chain = o.chain
}

// Read returns the entries that the sieve keeps, from first on. It stops at end or sooner, and returns where. It
// fails unless what it read is in the checkpoint's tree, and so is all that it had read before, if that ended at first.
func (f *Feed) Read(ctx context.Context, sieve filter.Sieve, first, end uint64, head *trust.Verified) (kept []Entry, next uint64, err error) {
	if f.extract != nil && first < f.extract.size {
		return f.extract.read(sieve, first, end)
	}
	if f.dropExtract(); first != f.reader.next {
		f.reader.next, f.reader.edge = first, nil
	}
	if f.reader.edge == nil || first < end || head.Tree != f.proven {
		type reading struct {
			reader reader
			kept   []Entry
		}
		from, stop := f.reader, min(end, (first/batchSize+1)*batchSize)
		worth := readingBytes + (stop-min(first, stop))*entryBytes
		won, err := race(ctx, f, f.Mirrors(), fmt.Sprintf("the entries up to %d", stop), worth, func(ctx context.Context, mirror string) (r reading, err error) {
			r.reader = from
			r.kept, err = r.reader.read(ctx, mirror, sieve.Clone(), stop, head.Tree)
			return r, err
		})
		if err != nil {
			return nil, first, err
		}
		f.reader, kept = won.reader, won.kept
	}
	return kept, f.reader.next, nil
}

func (f *Feed) isLost(index uint64) bool {
	hole, lost := f.Chain().HoleFrom(index)
	return lost && hole.First <= index
}

// Reread is Read for entries that the feed has passed. It keeps its place.
func (f *Feed) Reread(ctx context.Context, sieve filter.Sieve, first, end uint64, head *trust.Verified) (kept []Entry, next uint64, err error) {
	place := f.reader
	defer func() { f.reader = place }()
	return f.Read(ctx, sieve, first, end, head)
}

// Reached notes that every entry of a checkpoint has been dealt with.
func (f *Feed) Reached(head *trust.Verified) {
	if head == f.required {
		f.required = nil
	}
	if !head.Number.Less(f.floor) {
		f.floor = checkpoint.Number{}
	}
	if f.proven = head.Tree; head.Time.After(f.cosigned) {
		f.cosigned, f.renewed = head.Time, time.Now()
	}
}

// ReachedSize is that of the checkpoint that was last reached.
func (f *Feed) ReachedSize() uint64 { return f.proven.Size }

// age is at least how long the feed has had its checkpoint, which holds even if this machine's clock is behind.
func (f *Feed) age() time.Duration { return max(time.Since(f.cosigned), time.Since(f.renewed)) }

func (f *Feed) isBelowFloor() bool { return f.floor != checkpoint.Number{} }

// blind says why a change may have been saved that the watch has not seen.
func (f *Feed) blind(cause error) error {
	age := "no checkpoint has been seen"
	if !f.cosigned.IsZero() {
		age = fmt.Sprintf("the newest checkpoint is %s old by this machine's clock", f.age().Round(time.Second))
	}
	if f.isBelowFloor() {
		age += fmt.Sprintf(", and this client has seen checkpoint %s", f.floor)
	}
	return errors.Join(fmt.Errorf("no entry from %d on has been seen; %s", f.reader.next, age), cause, f.heads.failures())
}

// CheckPresent fails unless the last reading, which ended with readErr, reached the present.
func (f *Feed) CheckPresent(readErr error) error {
	f.warnOfFence()
	if f.isFenced() && readErr == nil {
		readErr = f.checkEnd()
	}
	if readErr != nil || f.isBelowFloor() || f.age() > QuietAfter && !f.isFenced() {
		return f.blind(readErr)
	}
	if ahead := time.Until(f.cosigned); ahead > QuietAfter {
		return fmt.Errorf("the newest checkpoint is dated %s ahead of this machine's clock, so its age is not known: put the clock right", ahead.Round(time.Second))
	}
	return nil
}

// warnOfFence tells once of each fence. The client learns of one when checkpoints stop, and the replicas are asked.
func (f *Feed) warnOfFence() {
	if order := f.config.Client.Fence(); order != nil && order.Epoch > f.fenced {
		f.fenced, f.cosignersPause = order.Epoch, 0
		f.config.Trouble(errors.New(order.Warning()))
	}
}

// WarnIfBlind says so, once in QuietAfter, while the feed has not reached a fresh checkpoint.
func (f *Feed) WarnIfBlind(cause error) {
	if time.Since(f.complained) > QuietAfter && (f.required != nil || f.isBelowFloor() || f.age() > QuietAfter) {
		f.complained = time.Now()
		f.config.Trouble(behind{f.blind(cause)})
	}
}

// ErrBehind is each warning of WarnIfBlind.
var ErrBehind = errors.New("the watch has not reached the present")

type behind struct{ error }

func (b behind) Unwrap() []error { return []error{ErrBehind, b.error} }
