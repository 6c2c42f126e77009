package server

import (
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// roundsWait is how long a call for rounds waits for news. An idle registry has some every 2 seconds.
	roundsWait = 5 * time.Second
	// viewPoll is how often the backend's view is looked at while any such call waits.
	viewPoll = 2 * time.Millisecond
	// usualRounds is several times the bytes of a round at the peak.
	usualRounds = 1 << 20
)

// A Tip is the newest fully cosigned checkpoint whose entries a server holds.
type Tip struct {
	Checkpoint []byte
	Size       uint64
	Cosigned   time.Time
}

func (v *Served) tip() Tip {
	if v.PastAlarm != nil {
		return *v.PastAlarm
	}
	return Tip{v.Checkpoint, v.Number.Size, v.Cosigned}
}

// A roundFeed makes the followers' waiting, and their reading of each round, cost the same for any number of them.
type roundFeed struct {
	mu sync.Mutex
	// changed is closed once the view is no longer watched. It is nil while nobody waits.
	changed chan struct{}
	watched *View
	// reply is the last one that was asked for. Followers that keep up all ask for the same.
	reply   func() ([]byte, int)
	replyTo roundsQuestion

	// long is held while more than usualRounds is read, since a short request can ask for megabytes.
	long sync.Mutex
}

type roundsQuestion struct {
	after, size uint64
	cosigned    int64
}

// rounds answers once the log is longer than "after", or is that long and was cosigned later than "cosigned".
func (s *Server) rounds(ctx *fasthttp.RequestCtx) error {
	after, err := intArg(ctx, "after")
	if err != nil {
		return err
	}
	cosigned, err := intArg(ctx, "cosigned")
	if err != nil {
		return err
	}
	v, err := s.awaitTip(func(t Tip) bool {
		return t.Size > after || t.Size == after && uint64(t.Cosigned.Unix()) > cosigned
	})
	if err != nil {
		return err
	}
	return onDisk(ctx, func() error {
		reply, read := s.sharedRounds(v.tip(), after)()
		connOf(ctx.Conn()).owe(read/entriesPerLookup + costOfProofs(reply))
		ctx.SetContentType(typeBinary)
		ctx.Response.Header.Set(fasthttp.HeaderCacheControl, "no-store")
		ctx.SetBody(reply)
		return nil
	})
}

// awaitTip returns the first view whose tip is news, or the present one after roundsWait.
func (s *Server) awaitTip(isNews func(Tip) bool) (*Served, error) {
	for late := time.After(roundsWait); ; {
		v, err := s.Current()
		if err != nil || isNews(v.tip()) {
			return v, err
		}
		select {
		case <-s.feed.changeOf(v.View, s.backend):
		case <-late:
			return v, nil
		}
	}
}

// changeOf returns a channel that is closed once the backend has another view, or after roundsWait.
// One goroutine watches for all who wait, so that the backend's rounds need not wake them.
func (f *roundFeed) changeOf(view *View, backend Reader) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watched == view {
		return f.changed
	}
	changed := make(chan struct{})
	f.changed, f.watched = changed, view
	go func() {
		for began := time.Now(); backend.View() == view && time.Since(began) < roundsWait; {
			time.Sleep(viewPoll)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.watched == view {
			f.changed, f.watched = nil, nil
		}
		close(changed)
	}()
	return changed
}

func (s *Server) sharedRounds(tip Tip, after uint64) func() (reply []byte, read int) {
	f := &s.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if q := (roundsQuestion{after, tip.Size, tip.Cosigned.Unix()}); f.replyTo != q {
		f.replyTo, f.reply = q, sync.OnceValues(func() ([]byte, int) { return s.readRounds(tip, after) })
	}
	return f.reply
}

// readRounds returns a reply, and how many entries it read.
func (s *Server) readRounds(tip Tip, after uint64) (reply []byte, read int) {
	rounds := api.Rounds{Checkpoint: tip.Checkpoint}
	if tip.Size > after+api.MaxRoundsEntries {
		return rounds.Marshal(), 0
	}
	var all [][]byte
	var holdsLong bool
	defer func() {
		if holdsLong {
			s.feed.long.Unlock()
		}
	}()
	for at, size := after, 0; at < tip.Size; at = after + uint64(len(all)) {
		some, err := s.backend.Entries(int64(at), int(min(tip.Size-at, segment.TileSize-at%segment.TileSize)))
		for _, e := range some {
			size += len(e)
		}
		holdsLong = holdsLong || size > usualRounds && s.feed.long.TryLock()
		fits := size <= usualRounds || holdsLong && size <= api.MaxRoundsBytes
		if err != nil || len(some) == 0 || !fits || slices.ContainsFunc(some, func(e []byte) bool { return e == nil }) {
			return rounds.Marshal(), len(all)
		}
		all = append(all, some...)
	}
	rounds.Entries = all
	return rounds.Marshal(), len(all)
}
