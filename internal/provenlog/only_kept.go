package provenlog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// OnlyKept lists, in order, the whole chunks that the own copy claims, and that no one source holds whole. Each source
// that has lost part of one is noted as Failed. Nodes are probed, and read only if that leaves a doubt. Call it once the readers are done.
func (l *Log) OnlyKept(ctx context.Context) ([]uint64, error) {
	return (&keptSearch{log: l, atOnce: provingCores()}).run(ctx)
}

// SomeOnlyKept is OnlyKept for those whom a fence waits for. It begins at a random chunk, and leaves
// out those that it has not reached in hurriedSearch, or for which the nodes are too slow.
func (l *Log) SomeOnlyKept(ctx context.Context) ([]uint64, error) {
	return (&keptSearch{log: l, atOnce: provingCores(), isHurried: true}).run(ctx)
}

// hurriedSearch is needed because the nodes take minutes to check a long log.
const hurriedSearch = 20 * time.Second

// The slowest node is asked for a second opinion only while its probes have taken no more
// than secondOpinionTime, and secondOpinionFactor times those of the node that it would confirm.
const (
	secondOpinionTime   = 5 * time.Second
	secondOpinionFactor = 10
)

// A keptSearch looks in the sources for the chunks of the own copy.
type keptSearch struct {
	log       *Log
	atOnce    int
	isHurried bool

	mu sync.Mutex
	// spent is the time that each source's probes have taken. The least goes first, so nodes share the work by their speed.
	spent []time.Duration
	alone []uint64
	// left counts the chunks that a hurried search leaves out.
	left int
	// unconfirmed counts those for which the only second opinion was too slow.
	unconfirmed int
}

func (k *keptSearch) run(ctx context.Context) ([]uint64, error) {
	l := k.log
	sources, count := l.Tree.Sources(), l.Tree.Chunks()
	own, first, began := keeperAmong(sources), rand.Uint64N(count+1), time.Now()
	k.spent = make([]time.Duration, len(sources))
	meter := l.Progress.Meter("asking whether the sources still hold this directory's copy", count*stitch.ChunkSize)
	defer meter.Stop()
	var group errgroup.Group
	group.SetLimit(k.atOnce)
	for i := uint64(0); own != nil && i < count && ctx.Err() == nil; i++ {
		n := (first + i) % count
		meter.Set(i * stitch.ChunkSize)
		from, wasRead := l.used[n]
		if root, whole := l.ChunkHash(n); !whole || !own.Claims(n, root) || wasRead && sources[from] != stitch.Source(own) {
			continue
		}
		group.Go(func() error {
			var isHeld, isKnown bool
			if !k.isHurried || time.Since(began) < hurriedSearch {
				isHeld, isKnown = k.seek(n)
			}
			k.mu.Lock()
			defer k.mu.Unlock()
			if !isKnown {
				k.left++
			} else if !isHeld {
				k.alone = append(k.alone, n)
			}
			return nil
		})
	}
	_ = group.Wait() // a source that fails only holds nothing
	if k.left > 0 {
		l.Progress.Printf("there was no time to ask whether the sources still hold %d entries of this directory's copy: recover does that at its end", k.left*stitch.ChunkSize)
	}
	if k.unconfirmed > 0 {
		l.Progress.Printf("only one node said that it still holds %d entries, since the other that answers is slow: audit --scan reads them", k.unconfirmed*stitch.ChunkSize)
	}
	slices.Sort(k.alone)
	return k.alone, ctx.Err()
}

// seek reports whether an open source holds the nth chunk, and notes those that were read, and were different.
func (k *keptSearch) seek(n uint64) (isHeld, isKnown bool) {
	l, claiming := k.log, k.claiming(n)
	isSlow := func(i int) bool { return k.source(i).slow.Load() }
	vouching, isVouched := k.askNodes(claiming, n)
	if isVouched {
		return true, true
	}
	others := slices.DeleteFunc(slices.Clone(claiming), func(i int) bool { return slices.Contains(vouching, i) })
	reader := l.Tree.NewReader()
	read := reader.Scan
	if k.isHurried {
		read = reader.Check
	}
	for _, i := range slices.Concat(vouching, others) {
		outcome := read(i, n)
		if outcome == stitch.True {
			return true, true
		}
		if outcome == stitch.Different {
			l.mu.Lock()
			l.damaged[i], isKnown = append(l.damaged[i], l.Tree.ChunkSpan(n)), true
			l.mu.Unlock()
		}
	}
	return false, isKnown || !k.isHurried || !slices.ContainsFunc(claiming, isSlow)
}

// askNodes returns some nodes that say that they hold the nth chunk, and whether to believe them. One may lie, so it
// takes two, or one that no other denies. A hurried search takes any one's word, since a whole search follows it.
func (k *keptSearch) askNodes(claiming []int, n uint64) (vouching []int, isVouched bool) {
	isDenied := false
	ask := func(i int, view sourceView) (isEnough bool) {
		err := k.probe(i, view, n)
		if err == nil {
			vouching = append(vouching, i)
		}
		isDenied = isDenied || tiles.IsNotHeld(err)
		return len(vouching) > 1 || len(vouching) > 0 && k.isHurried
	}
	// With a third node that answers, the slowest is not needed. Without one, it would set the pace, and it may be the liar.
	isExcused := false
	excuse := func(i int) bool {
		excused := i == claiming[len(claiming)-1] && len(vouching) > 0 && k.drags(i, vouching[0])
		isExcused = isExcused || excused
		return excused
	}
	promptly := func(i int) bool { return !excuse(i) && ask(i, k.source(i).sourceView) }
	patiently := func(i int) bool {
		return k.source(i).slow.Load() && !slices.Contains(vouching, i) && !excuse(i) && ask(i, k.source(i).view(false, tiles.RequestTimeout))
	}
	isEnough := slices.ContainsFunc(claiming, promptly) || !k.isHurried && slices.ContainsFunc(claiming, patiently)
	if isExcused && !isEnough && !isDenied {
		k.mu.Lock()
		k.unconfirmed++
		k.mu.Unlock()
	}
	return vouching, isEnough || len(vouching) > 0 && !isDenied
}

// drags reports whether source i has used up its time for second opinions on the word of source first.
func (k *keptSearch) drags(i, first int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.spent[i] > secondOpinionTime+secondOpinionFactor*k.spent[first]
}

// claiming returns the open sources that claim the nth chunk, in the order in which to ask them.
func (k *keptSearch) claiming(n uint64) (sources []int) {
	for i, src := range k.log.Tree.Sources() {
		if _, isOpen := src.(*Source); isOpen && k.log.Tree.Claims(i, n) {
			sources = append(sources, i)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	slices.SortStableFunc(sources, func(a, b int) int { return cmp.Compare(k.spent[a], k.spent[b]) })
	return sources
}

func (k *keptSearch) source(i int) *Source { return k.log.Tree.Sources()[i].(*Source) }

// probe asks source i, through a view, whether it holds the nth chunk. Only a node can say.
func (k *keptSearch) probe(i int, view sourceView, n uint64) error {
	if _, isNode := view.of.Log.(*tiles.Client); !isNode || view.of.IsAttached() {
		return errors.ErrUnsupported
	}
	began := time.Now()
	err := view.attempt(request{"probe", k.log.Tree.ChunkSpan(n)}, func(log logstore.Source) error { return log.(*tiles.Client).Probe(n) })
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spent[i] += time.Since(began)
	return err
}
