package follower

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

const (
	// More entries than fedAtMost are read as tiles. Those take more round trips, but are compressed, and each is kept.
	fedAtMost = 8192
	// Entries that take more than tilesBytes to hold are left to a catch-up.
	tilesBytes     = 2 * api.MaxRoundsBytes
	maxRoundsReply = api.MaxRoundsBytes + 4*api.MaxRoundsEntries + checkpoint.MaxNoteBytes
)

// next returns a checkpoint that is newer than at, or nil if none comes for a while. It has the entries after
// the log's edge, if they are few. The feed brings both in one round trip, so its call is never cut short: if
// it is late, the tiles are read beside it.
func (u *upstreams) next(ctx context.Context, at cosigned, edge merkle.Edge) *offer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	feed := u.feed()
	if best, _ := u.newest(); feed == "" || best.number.Size > edge.Size()+fedAtMost {
		waiting, cancel := context.WithTimeout(ctx, failedPause)
		defer cancel()
		u.awaitNewer(waiting, at)
		o, _ := u.readTiles(ctx, at, edge)
		return o
	}
	due := make(chan struct{})
	go func() {
		u.awaitNewer(ctx, at)
		close(due)
	}()
	type given struct {
		*offer
		byFeed, fellShort bool
	}
	ask := func(ctx context.Context, byFeed bool) given {
		if byFeed {
			return given{offer: u.askFeed(ctx, feed, at, edge), byFeed: true}
		}
		o, fellShort := u.readTiles(ctx, at, edge)
		return given{offer: o, fellShort: fellShort}
	}
	var last *offer
	for g := range fetch.OneWay(ctx, fetch.Transfer{Look: feedGrace, Worth: maxRoundsReply, Trials: &u.trials, Due: due}, []bool{true, false}, ask) {
		if g.byFeed && g.offer != nil {
			return g.offer
		}
		// Tiles that fail do not end the feed's call, unless they fail again: the log may be on another branch.
		isFinal := g.offer != nil && (!g.fellShort || last != nil)
		if last = cmp.Or(g.offer, last); isFinal {
			break
		}
	}
	u.shun(feed, failedPause)
	return last
}

// askFeed returns nil unless the feed brings news, and all the entries that lead to it.
func (u *upstreams) askFeed(ctx context.Context, url string, at cosigned, edge merkle.Edge) *offer {
	shown, _ := u.newest()
	path := fmt.Sprintf("%s?after=%d&cosigned=%d", api.PathRounds, at.number.Size, max(0, at.time.Unix()))
	reply, err := archive.NewRemote(url, nil, u.web).Get(ctx, path, maxRoundsReply)
	if err != nil {
		return nil
	}
	rounds, err := api.ParseRounds(reply)
	if err != nil {
		return nil
	}
	c, ok := u.consider(ctx, url, rounds.Checkpoint)
	if !ok {
		c, ok = u.overtaken(rounds.Checkpoint, shown.number)
	}
	if ok && c.newer(at) && provenlog.Extends(edge, rounds.Entries, c.note.Tree) {
		return &offer{c, url, edge.Size(), rounds.Entries}
	}
	return nil
}

// overtaken returns a checkpoint that later ones of its epoch have passed while its entries were on their way, as they
// always do on a far link. It must be no older than the one that was shown when it was asked for, or a feed could trail for ever.
func (u *upstreams) overtaken(file []byte, shown checkpoint.Number) (cosigned, bool) {
	best, _ := u.newest()
	note, err := checkpoint.Parse(file)
	if err != nil || best.note == nil {
		return cosigned{}, false
	}
	c, err := verified(best.chain, note)
	return c, err == nil && c.number.Epoch == best.number.Epoch && !c.number.Less(shown)
}

// readTiles returns the newest checkpoint that has been shown, if that is newer than at, with the entries that upstreams prove.
// It reports whether they were asked for more than that.
func (u *upstreams) readTiles(ctx context.Context, at cosigned, edge merkle.Edge) (_ *offer, fellShort bool) {
	best, _ := u.newest()
	if !best.newer(at) {
		return nil, false
	}
	// A recovery may have left out entries that the log holds, and each upstream's would then be read in vain.
	if best.from == "" || best.recoveredSince(at) || edge.Size() >= best.note.Size || best.note.Size-edge.Size() > api.MaxRoundsEntries {
		return &best, false
	}
	gathered := provenlog.NewExtension(edge, best.note.Tree, tilesBytes)
	u.readFromAny(ctx, best.from, best.note.Size-edge.Size(), func(ctx context.Context, url string) (isDone bool) {
		log, err := tiles.Dial(ctx, strings.TrimSuffix(url, "/")+"/log", u.web)
		tooLarge := err == nil && gathered.Read(log)
		_, whole := gathered.Entries()
		return whole || tooLarge
	})
	entries, whole := gathered.Entries()
	return &offer{best.cosigned, best.from, edge.Size(), entries}, !whole
}

// readFromAny reads so many entries from the upstreams, until read is done. It begins with the one
// that showed their checkpoint. That one may drag them out, and must not set the follower's pace.
func (u *upstreams) readFromAny(ctx context.Context, first string, count uint64, read func(ctx context.Context, url string) (isDone bool)) {
	type given struct {
		from   string
		isDone bool
	}
	ask := func(ctx context.Context, url string) given { return given{url, read(ctx, url)} }
	transfer, pause := fetch.Transfer{Look: feedGrace, Worth: fetch.WorthOf(count), Trials: &u.trials}, failedPause
	for g := range fetch.OneWay(ctx, transfer, distinct(append([]string{first}, u.urls()...)), ask) {
		if g.isDone {
			if g.from != first {
				u.shun(first, pause)
			}
			return
		}
		if g.from == first {
			pause = liedPause
		}
	}
	if ctx.Err() == nil {
		u.shun(first, liedPause)
	}
}
