package delivery

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// A replica that holds some state fetches what differs in the sender's. The sender has no port, so the
// replica asks on the connection of the call to advancePath, which from then on carries frames: a kind,
// a uint32 length and that many bytes. Replies come in the order of their requests.
const (
	frameRequest = iota
	frameReply
	frameBusy    // the replica is alive
	frameReached // it has stored the state
	frameFailed  // with the reason
)

type frames struct {
	conn    net.Conn
	in      *bufio.Reader
	writing sync.Mutex
}

func (f *frames) write(kind byte, body []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	parts := net.Buffers{binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body))), body}
	_, err := parts.WriteTo(f.conn)
	return err
}

// read gives up when nothing has come for as long as patience.
func (f *frames) read(limit int, patience time.Duration) (kind byte, body []byte, _ error) {
	in := movingBody{io.NopCloser(f.in), func() { _ = f.conn.SetReadDeadline(time.Now().Add(patience)) }}
	var head [5]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return 0, nil, err
	}
	size := int64(binary.BigEndian.Uint32(head[1:]))
	if size > int64(limit) {
		return 0, nil, fmt.Errorf("a frame has %d bytes, and the limit is %d", size, limit)
	}
	body = make([]byte, size)
	_, err := io.ReadFull(in, body)
	return head[0], body, err
}

var (
	errHoldsNone    = errors.New("it holds no state")
	errTooDifferent = errors.New("the state that it holds differs too much")
)

// addSpots has a replica refuse to fetch s if it lacks more than a share of it. One of release 0.9.0 ignores them.
func addSpots(query url.Values, s *state.State, share float64) {
	const count = 256
	query.Set("spots", base64.RawURLEncoding.EncodeToString(s.Spots(count)))
	query.Set("share", fmt.Sprint(share))
}

func lacksSpots(query url.Values, held *state.State) bool {
	spots, badSpots := base64.RawURLEncoding.DecodeString(query.Get("spots"))
	share, badShare := strconv.ParseFloat(query.Get("share"), 64)
	return badSpots == nil && badShare == nil && held.ShareLacking(spots) > share
}

// advance has a replica fetch s, whose root is in the query, and returns the bytes that it was sent. It gives up once those pass the budget.
func (c *caller) advance(ctx context.Context, to peer.Member, s *state.State, query url.Values, budget int64) (sent int64, _ error) {
	dialing, cancel := context.WithTimeout(ctx, hopPatience)
	defer cancel()
	conn, err := c.dial(dialing, to, false)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	f := &frames{conn: conn, in: bufio.NewReader(conn)}
	// Each reply has its own channel, and the channels queue in order.
	replies := make(chan chan []byte, 64)
	tasks.Go(func() error {
		defer close(replies)
		if err := f.call(ctx, urlOf(to, advancePath, query)); err != nil {
			return err
		}
		return f.answerRequests(ctx, s, replies)
	})
	tasks.Go(func() error {
		for next := range replies {
			reply := <-next
			if sent += int64(len(reply)); sent > budget {
				return errTooDifferent
			}
			if err := f.write(frameReply, reply); err != nil {
				return err
			}
		}
		return nil
	})
	err = tasks.Wait()
	return sent, err
}

// call makes the HTTP request after which the connection carries frames.
func (f *frames) call(ctx context.Context, target string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, target, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(f.conn.SetReadDeadline(time.Now().Add(hopPatience)), req.Write(f.conn)); err != nil {
		return err
	}
	resp, err := http.ReadResponse(f.in, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusSwitchingProtocols {
		return errHoldsNone
	}
	return nil
}

func (f *frames) answerRequests(ctx context.Context, s *state.State, replies chan<- chan []byte) error {
	for {
		kind, body, err := f.read(trie.MaxRequest, hopPatience)
		switch {
		case err != nil || kind == frameReached:
			return err
		case kind == frameFailed:
			return errors.New(string(body))
		case kind == frameRequest:
			next := make(chan []byte, 1)
			go func() {
				reply, _ := s.Answer(body) // an empty reply fails the replica's fetch
				next <- reply
			}()
			select {
			case replies <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// serveAdvance is the replica's side of caller.advance.
func (r *Receiver) serveAdvance(w http.ResponseWriter, req *http.Request) {
	var root entry.Hash
	if root.UnmarshalText([]byte(req.URL.Query().Get("root"))) != nil || !r.holdsState() {
		http.Error(w, errHoldsNone.Error(), http.StatusConflict)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer conn.Close()
	f := &frames{conn: conn, in: buffered.Reader}
	// If any of these writes fails, the sender has gone, and the next read fails too.
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	go func() {
		for sleep.For(ctx, hopPatience/10) && f.write(frameBusy, nil) == nil {
		}
	}()
	if err := r.advance(ctx, root, req.URL.Query(), f.asker()); err != nil {
		r.Logger.Warn("cannot fetch what differs in the recovery's state", "cause", err)
		_ = f.write(frameFailed, []byte(err.Error()))
		return
	}
	_ = f.write(frameReached, nil)
}

// asker sends requests in turn, and has each caller read its reply after the caller before it.
func (f *frames) asker() trie.Ask {
	var order sync.Mutex
	last := make(chan error, 1)
	last <- nil
	return func(_ context.Context, request []byte, limit int) (reply []byte, err error) {
		order.Lock()
		earlier, done := last, make(chan error, 1)
		last = done
		err = errors.Join(f.conn.SetWriteDeadline(time.Now().Add(directPatience)), f.write(frameRequest, request), f.conn.SetWriteDeadline(time.Time{}))
		order.Unlock()
		if err = cmp.Or(<-earlier, err); err == nil {
			_, reply, err = f.read(limit, directPatience)
		}
		done <- err
		return reply, err
	}
}

// advance makes the state that the replica holds the one with this root, in memory and on disk.
func (r *Receiver) advance(ctx context.Context, root entry.Hash, query url.Values, ask trie.Ask) error {
	r.arrivals.Lock()
	defer r.arrivals.Unlock()
	a := r.arrival.Load()
	if a == nil {
		return errHoldsNone
	}
	held, _, err := a.settle()
	if held == nil {
		return cmp.Or(err, errHoldsNone)
	}
	if lacksSpots(query, held) {
		return errTooDifferent
	}
	began := time.Now()
	fetcher := state.NewFetcher(held)
	// Scattered changes touch most packs, so the held state must not stay beside its copy.
	fetcher.OnArrival(func(s *state.State) {
		a.file.Note(s)
		a.end(s, nil)
	})
	reached, err := fetcher.Fetch(ctx, root, ask)
	if err != nil {
		return err
	}
	if err := a.file.Append(reached); err != nil {
		r.dropArrival()
		return err
	}
	a.snapshot = root.String()
	a.end(reached, nil)
	r.Logger.Info("fetched what differs in the recovery's state", "root", root, "took", time.Since(began))
	return nil
}
