package worker

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// Workers call the coordinator too, but it listens on no port. So it keeps a spare
// connection open to each. When the worker needs one it sends a byte on that, and from
// then on is the client, while the coordinator opens another.

const callbackProtocol = "cadastre-callback"

// A callbackListener accepts one worker's calls.
type callbackListener struct {
	ctx  context.Context
	url  string
	dial func(context.Context) (net.Conn, error)
}

func (l callbackListener) Close() error   { return nil }
func (l callbackListener) Addr() net.Addr { return &net.UnixAddr{Net: callbackProtocol, Name: l.url} }

func (l callbackListener) Accept() (net.Conn, error) {
	conn, err := l.dial(l.ctx)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(l.ctx, func() { _ = conn.Close() })()
	req, err := http.NewRequestWithContext(l.ctx, http.MethodPost, l.url, nil)
	if err == nil {
		err = req.Write(conn)
	}
	var taken [1]byte
	if err == nil {
		_, err = io.ReadFull(conn, taken[:])
	}
	if err == nil && taken[0] != 0 { // the start of an ordinary reply
		err = fmt.Errorf("%s was refused", l.url)
	}
	if err != nil {
		_ = conn.Close() // it carried nothing
		return nil, err
	}
	return struct{ net.Conn }{conn}, nil // hidden, or the server would expect to end TLS itself
}

// offerCallback holds the coordinator's spare connection until the session takes it.
func (s *session) offerCallback(w http.ResponseWriter, _ *http.Request) error {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Time{}) // a broken connection shows when it is used
	select {
	case s.callbacks <- conn:
	case <-s.ctx.Done():
		_ = conn.Close() // it carried nothing
	}
	return nil
}

func (s *session) dialCoordinator(ctx context.Context) (net.Conn, error) {
	select {
	case conn := <-s.callbacks:
		context.AfterFunc(s.ctx, func() { _ = conn.Close() })
		_, err := conn.Write([]byte{0})
		return conn, err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}
