package attendance

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/mailbox"
)

// progressEvery is how soon a reply is posted again for its progress or its checkpoint alone. Every colleague
// downloads each from every mirror, so the pause doubles, up to board.RepostEvery, until there is news.
const progressEvery = 5 * time.Second

// Mail is a trustee's use of the mailbox. It keeps the newest reply on the board, and no mirror can make its caller wait.
type Mail struct {
	// Views is nil until Open. Failures gives those of posts, if its reader keeps up.
	Views    <-chan mailbox.View
	Failures chan error

	mu    sync.Mutex
	body  []byte
	gist  []byte // the reply without what changes all the time
	short []byte // what is posted if the mirrors find body too large, or nil
	isNew chan struct{}
}

// NewMail returns one that is not open. An offline key's pass may come at any time.
func NewMail() *Mail { return &Mail{Failures: make(chan error, 1), isNew: make(chan struct{}, 1)} }

// Open reads and posts until ctx ends.
func (m *Mail) Open(ctx context.Context, box *mailbox.Box) {
	m.Views = box.Watch(ctx)
	go func() {
		defer box.Close()
		m.keepPosting(ctx, box.Post)
	}()
}

// IsOpen reports whether Open was called.
func (m *Mail) IsOpen() bool { return m.Views != nil }

// Set replaces the reply. A new state or signature is posted at once.
func (m *Mail) Set(r board.Reply) {
	body := r.Marshal()
	r.Done, r.Total, r.SecondsLeft, r.Checkpoint = 0, 0, 0, nil
	gist := r.Marshal()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !bytes.Equal(gist, m.gist) {
		select {
		case m.isNew <- struct{}{}:
		default:
		}
	}
	m.body, m.gist = body, gist
}

// SetShort gives the reply to fall back on. A mirror that is not upgraded cannot take the signatures on a long order, and the record's must not wait for those.
func (m *Mail) SetShort(r board.Reply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.short = r.Marshal()
}

// send falls back on the short reply.
func (m *Mail) send(ctx context.Context, post func(context.Context, []byte) error, body []byte) error {
	err := post(ctx, body)
	m.mu.Lock()
	short := m.short
	m.mu.Unlock()
	if errors.Is(err, mailbox.ErrTooLarge) && short != nil {
		return post(ctx, short)
	}
	return err
}

// Body is the letter of the last reply that was Set, or nil.
func (m *Mail) Body() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.body
}

// keepPosting never has two posts under way, so that replies keep their order.
func (m *Mail) keepPosting(ctx context.Context, post func(context.Context, []byte) error) {
	var posted []byte
	var due time.Time
	stop := func() {}
	defer func() { stop() }()
	for pauses := retry.Doubling(progressEvery, board.RepostEvery); ; {
		pause := pauses.Next()
		if left := time.Until(due); left > 0 {
			pause = min(pause, left)
		}
		select {
		case <-ctx.Done():
			return
		case <-m.isNew:
			pauses.Reset()
		case <-time.After(pause):
		}
		body := m.Body()
		if body == nil || bytes.Equal(body, posted) && time.Now().Before(due) {
			continue
		}
		stop()
		posting, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() {
			if err := m.send(posting, post, body); err != nil && posting.Err() == nil {
				select {
				case m.Failures <- err:
				default:
				}
			}
		})
		posted, due, stop = body, time.Now().Add(board.RepostEvery), func() { cancel(); running.Wait() }
	}
}
