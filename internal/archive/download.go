package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// fairRate is the bytes a second below which a node is taken to trickle on purpose.
const fairRate = 16 << 10

// timeFor returns how long so many bytes may take.
func timeFor(bytes int64) time.Duration { return time.Duration(bytes/fairRate) * time.Second }

type linkKey struct{}

// SharingLink returns a context for asking several nodes at once. Their replies may share one
// link, so it is their sum that must keep to fairRate. Each still ends if it falls silent.
func SharingLink(ctx context.Context) context.Context {
	return context.WithValue(ctx, linkKey{}, new(atomic.Int64))
}

// download gives read a body of at most limit bytes, for as long as it is at most
// getTimeout behind fairRate. It returns how many bytes were read.
func (r *Remote) download(ctx context.Context, path string, limit int64, read func(io.Reader) error) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	link, shared := ctx.Value(linkKey{}).(*atomic.Int64)
	if !shared {
		link = new(atomic.Int64)
	}
	pace := &rateTimer{due: time.Now().Add(getTimeout), link: link, before: link.Load()}
	pace.timer = time.AfterFunc(getTimeout, func() { cancel(context.DeadlineExceeded) })
	defer pace.timer.Stop()
	resp, err := r.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		_, err := readReply(resp, 0)
		return 0, err
	}
	if err := read(io.TeeReader(io.LimitReader(resp.Body, limit), pace)); err != nil {
		return 0, fmt.Errorf("reading %s: %w", resp.Request.URL, err)
	}
	return pace.bytes, nil
}

// A rateTimer postpones its timer by what the bytes on its link have earned.
type rateTimer struct {
	due   time.Time // if no byte had come
	timer *time.Timer
	bytes int64 // written to it
	// link counts the bytes of all the replies that share it, and had counted before at the start.
	link   *atomic.Int64
	before int64
}

func (p *rateTimer) Write(b []byte) (int, error) {
	p.bytes += int64(len(b))
	earned := timeFor(p.link.Add(int64(len(b))) - p.before)
	p.timer.Reset(min(time.Until(p.due)+earned, getTimeout))
	return len(b), nil
}
