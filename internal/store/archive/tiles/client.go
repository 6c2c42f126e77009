package tiles

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/torchwood"
	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// Parallel is how many requests one read keeps in flight.
	Parallel = 16

	// RequestTimeout is how long a request may take, unless the client is Learning, Within or WhileArriving.
	RequestTimeout = 15 * time.Second

	maxBundle   = segment.TileSize * (2 + segment.MaxEntry)
	cachedTiles = 512
)

// ErrNoLog means that a server answered in full, with something that is no log.
var ErrNoLog = errors.New("it serves no log")

// IsNotHeld reports whether an error of a read says only that the server has looked for some tiles, and does not have them.
func IsNotHeld(err error) bool {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return !slices.ContainsFunc(joined.Unwrap(), func(err error) bool { return !IsNotHeld(err) })
	}
	return isReply(err, notHeldReply)
}

func isReply(err error, body string) bool {
	reply, ok := errors.AsType[*fetch.StatusError](err)
	return ok && string(reply.Body) == body+"\n"
}

// AskCheckpoint returns what get fetches of a log's checkpoint, from a server at that URL that has one.
func AskCheckpoint(ctx context.Context, get func() ([]byte, error)) (note []byte, err error) {
	retry.AmongServersBriefly(ctx, func() bool {
		note, err = get()
		return isReply(err, noCheckpointReply)
	})
	return note, err
}

// A Client is a logstore.Source that reads a remote log, unchecked.
type Client struct {
	ctx    context.Context // a Source's methods take none
	prefix string
	http   *http.Client
	size   uint64
	holes  merkle.Holes
	cache  *hashTiles
	// noExtent says that size is only that of the checkpoint.
	noExtent bool
	patience fetch.Patience
	// reconnects is set for a Learning client.
	reconnects bool
	// shrunk is set once no server at the URL had a tile within size. No more are then sought among them.
	shrunk *atomic.Bool
}

// hashTiles remembers tiles of hashes, since a proof asks for one at each of its levels.
type hashTiles struct {
	mu    sync.Mutex
	tiles map[tlog.Tile]*merkle.Pyramid
}

func (h *hashTiles) get(t tlog.Tile) *merkle.Pyramid {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tiles[t]
}

func (h *hashTiles) put(t tlog.Tile, p *merkle.Pyramid) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.tiles) == cachedTiles {
		clear(h.tiles)
	}
	h.tiles[t] = p
}

// NewClient returns a client of the log at a URL prefix, which works until ctx
// ends. It knows no size, so only Hashes and Read are of use.
func NewClient(ctx context.Context, prefix string, client *http.Client) *Client {
	return &Client{
		ctx:      ctx,
		prefix:   strings.TrimSuffix(prefix, "/") + "/",
		http:     client,
		patience: fetch.Fixed(RequestTimeout),
		shrunk:   new(atomic.Bool),
		cache:    &hashTiles{tiles: map[tlog.Tile]*merkle.Pyramid{}},
	}
}

// Dial is NewClient for the log as it stands now.
func Dial(ctx context.Context, prefix string, client *http.Client) (*Client, error) {
	c := NewClient(ctx, prefix, client)
	b, err := c.get(ctx, "extent", 1<<20)
	if fetch.IsAbsent(err) || fetch.StatusOf(err) == http.StatusForbidden { // as stores of objects say it
		// Any tiled log has a checkpoint.
		note, err := c.Checkpoint()
		if err != nil {
			return nil, err
		}
		signed, err := checkpoint.Parse(note)
		if err != nil {
			return nil, fmt.Errorf("%scheckpoint: %w", c.prefix, err)
		}
		c.size, c.noExtent = min(signed.Size, logstore.MaxSize), true
		return c, nil
	}
	if err != nil {
		return nil, err
	}
	b, ok := bytes.CutPrefix(b, []byte(extentMagic))
	if !ok || len(b) < 8 {
		return nil, fmt.Errorf("%w: %sextent is not of version 1", ErrNoLog, c.prefix)
	}
	c.size = min(binary.BigEndian.Uint64(b), logstore.MaxSize)
	if c.holes, err = logstore.ParseHoles(b[8:]); err != nil {
		return nil, fmt.Errorf("%sextent: %w", c.prefix, err)
	}
	return c, nil
}

// DialShown is Dial for a URL that has shown a checkpoint of some size. If none of its servers has that much, the log is shorter.
func DialShown(ctx context.Context, prefix string, client *http.Client, size uint64) (c *Client, err error) {
	retry.AmongServersBriefly(ctx, func() bool {
		next, failed := Dial(ctx, prefix, client)
		if failed == nil || c == nil {
			c, err = next, failed
		}
		return failed == nil && c.size < size
	})
	return c, err
}

// MayBeLonger reports whether the server did not say how many entries it has past its checkpoint.
func (c *Client) MayBeLonger() bool { return c.noExtent }

// Until returns a client of the same log that works until ctx ends. The two share the hashes that they fetch.
func (c *Client) Until(ctx context.Context) *Client {
	other := *c
	other.ctx = ctx
	return &other
}

// Checkpoint fetches the signed checkpoint.
func (c *Client) Checkpoint() ([]byte, error) {
	note, err := AskCheckpoint(c.ctx, func() ([]byte, error) { return c.Get("checkpoint", checkpoint.MaxNoteBytes) })
	if !isReply(err, noCheckpointReply) {
		return note, err
	}
	// A balancer of connections sends each repeat to the same server, for as long as the connection is kept.
	last, client := *c, *c.http
	last.http, client.Transport = &client, hangingUp{cmp.Or(client.Transport, http.DefaultTransport)}
	return last.Get("checkpoint", checkpoint.MaxNoteBytes)
}

// hangingUp closes the connection of each request.
type hangingUp struct{ http.RoundTripper }

func (h hangingUp) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Close = true
	return h.RoundTripper.RoundTrip(r)
}

// Get fetches another resource under the prefix, of at most limit bytes.
func (c *Client) Get(path string, limit int64) ([]byte, error) { return c.get(c.ctx, path, limit) }

func (c *Client) get(ctx context.Context, path string, limit int64) ([]byte, error) {
	ctx, arrived, cancel := c.patience(ctx)
	defer cancel()
	client, url := *c.http, c.prefix+path // Zstandard costs both ends a fraction of what gzip does
	client.Transport = gzhttp.Transport(fetch.Watching{RoundTripper: cmp.Or(client.Transport, http.DefaultTransport)})
	began, carried := time.Now(), c.Route().Carried()
	reply, err := fetch.Open(fetch.Watch(ctx, arrived), &client, url)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	body, err := io.ReadAll(io.LimitReader(reply, limit+1))
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errOverLimit):
		if fetch.FairTime(max(int64(len(body)), int64(c.Route().Carried()-carried))) < time.Since(began) {
			return nil, fmt.Errorf("%s: %w", url, ErrTrickled)
		}
		return nil, fmt.Errorf("%s: %w", url, ErrUnfinished)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", url, err)
	case int64(len(body)) > limit:
		return nil, fmt.Errorf("%s: the reply is longer than %d bytes", url, limit)
	}
	return body, nil
}

// Size implements logstore.Source.
func (c *Client) Size() uint64 { return c.size }

// Holes implements logstore.Source.
func (c *Client) Holes() merkle.Holes { return c.holes }

// tile returns tile n of a level, wide enough to reach node end.
func (c *Client) tile(level int, n, end uint64) tlog.Tile {
	end = max(end, c.size>>(max(level, 0)*segment.TileLevel))
	return tlog.Tile{H: segment.TileLevel, L: level, N: int64(n), W: int(min(segment.TileSize, end-n*segment.TileSize))}
}

// each fetches the tiles that hold the nodes [first, end) of a level, and
// passes each to use. It gives up on a server that does not answer.
func (c *Client) each(level int, first, end uint64, use func(t tlog.Tile, body []byte) error) error {
	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(Parallel)
	var mu sync.Mutex
	var fault error
	var fetched atomic.Int64
	for n := first / segment.TileSize; first < end && n*segment.TileSize < end && ctx.Err() == nil; n++ {
		t := c.tile(level, n, end)
		group.Go(func() error {
			limit := int64(t.W) * tlog.HashSize
			if level < 0 {
				limit = maxBundle
			}
			body, err := c.getTile(ctx, t, limit, &fetched)
			if err != nil && fetch.StatusOf(err) == 0 { // A server that answered is worth asking for its other tiles.
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				err = use(t, body)
			}
			if errors.Is(err, segment.ErrLimit) {
				return err
			}
			if fault == nil || err != nil && IsNotHeld(fault) { // any other failure leaves more unknown
				fault = err
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), c.ctx.Err(), fault)
}

// getTile is getAmong. The size may be the word of one server behind a load balancer, which others have not reached.
func (c *Client) getTile(ctx context.Context, t tlog.Tile, limit int64, fetched *atomic.Int64) (body []byte, err error) {
	shown := uint64(t.N)*segment.TileSize+uint64(t.W) <= c.size>>(max(t.L, 0)*segment.TileLevel)
	lacked := retry.AmongServers(ctx, func() bool {
		body, err = c.getAmong(ctx, torchwood.TilePath(t), limit, fetched)
		return shown && fetch.IsAbsent(err) && !c.shrunk.Load()
	})
	if lacked && ctx.Err() == nil {
		c.shrunk.Store(true)
	}
	return body, err
}

// getAmong is get for one of a read's tiles, of which so many have been fetched. Only whole chunks can be proven
// and kept, so a Learning client asks again after a broken connection, for as long as other tiles come. It does so
// once after a timeout too: on a full link that drops packets, the other requests can starve one.
func (c *Client) getAmong(ctx context.Context, path string, limit int64, fetched *atomic.Int64) ([]byte, error) {
	for before, wasLate := int64(0), false; ; {
		body, err := c.get(ctx, path, limit)
		if err == nil {
			fetched.Add(1)
			return body, nil
		}
		_, network := errors.AsType[*net.OpError](err)
		broken := network || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
		now, isLate := fetched.Load(), errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
		if !c.reconnects || !broken && (!isLate || wasLate) || now == before {
			return nil, err
		}
		before, wasLate = now, wasLate || isLate
	}
}

// Hashes implements logstore.Source.
func (c *Client) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	if level%segment.TileLevel != 0 {
		return logstore.HashesOf(c, level, first, count)
	}
	hashes := make([]merkle.Hash, count)
	return hashes, c.each(level/segment.TileLevel, first, first+uint64(count), func(t tlog.Tile, body []byte) error {
		if len(body) != t.W*tlog.HashSize {
			return fmt.Errorf("%s%s has %d bytes", c.prefix, torchwood.TilePath(t), len(body))
		}
		for i := range t.W {
			if at := uint64(t.N)*segment.TileSize + uint64(i) - first; at < uint64(count) {
				hashes[at] = merkle.Hash(body[i*tlog.HashSize:])
			}
		}
		return nil
	})
}

// Hash implements logstore.Source.
func (c *Client) Hash(level int, n uint64) (merkle.Hash, error) {
	if err := logstore.CheckNode(level, n, c.size, c.holes); err != nil {
		return merkle.Hash{}, err
	}
	above := level % segment.TileLevel
	t := c.tile(level/segment.TileLevel, n<<above/segment.TileSize, 0)
	p := c.cache.get(t)
	if p == nil {
		base, err := c.Hashes(level-above, uint64(t.N)*segment.TileSize, t.W)
		if err != nil {
			return merkle.Hash{}, err
		}
		p = merkle.NewPyramid(level-above, uint64(t.N)*segment.TileSize, base, c.holes)
		c.cache.put(t, p)
	}
	return p.Hash(level, n)
}

// FetchEdge gets at once the tiles of hashes that the root at a size is made of. Hash would ask for them in turn.
func (c *Client) FetchEdge(size uint64) {
	var fetching sync.WaitGroup
	for level := 0; size>>level > 0; level += segment.TileLevel {
		if count := size >> level; count%segment.TileSize > 0 {
			fetching.Go(func() { _, _ = c.Hash(level, count-1) }) // whoever needs it meets any failure again
		}
	}
	fetching.Wait()
}

// Read implements logstore.Source.
func (c *Client) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	end := first + uint64(count)
	var beyond error
	if c.size > 0 && end > c.size {
		end, beyond = c.size, fmt.Errorf("entry %d %w", max(first, c.size), merkle.ErrBeyond)
	}
	err := c.each(-1, first, end, func(t tlog.Tile, body []byte) (err error) {
		if buf.Full() {
			return segment.ErrLimit
		}
		for i := range uint64(t.W) {
			var e []byte
			if e, body, err = torchwood.ReadTileEntry(body); err != nil {
				return fmt.Errorf("%s%s: %w", c.prefix, torchwood.TilePath(t), err)
			}
			index := uint64(t.N)*segment.TileSize + i
			if _, lost := c.holes.Covering(index); index >= first && index < end && !lost {
				out[index-first] = buf.Alloc(len(e))
				copy(out[index-first], e)
			}
		}
		return nil
	})
	return out, errors.Join(err, beyond)
}
