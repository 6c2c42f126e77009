// Package delivery takes a recovery's seed to replicas that were started beforehand.
//
// Nearly all of a seed is its state, which is final well before the epoch is
// cosigned. So the state goes first, and the replicas load it as it arrives. It
// passes from each to the next, since one machine's link would take five times as
// long. The other files follow once the recovery is complete, and only then does
// a replica have a seed. One that the chain missed gets the state directly.
//
// The sender proves that it holds the new log key, and each replica its own key.
// That keeps the seed's documents private, and strangers out. It does not make
// the seed true: a replica checks it against the cosigned checkpoint like any other.
package delivery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/sig"
)

const (
	// readyPath takes nothing, and answers if the replica is waiting.
	readyPath = "/seed/1/ready"
	// statePath takes a snapshot in S2's stream format. Each "next" is a replica to pass it on to.
	statePath = "/seed/1/state"
	// filesPath takes the rest as a tar file. "root" is that of the state which belongs with it.
	filesPath = "/seed/1/files"

	// hopPatience is how long the last replica of a chain may stall. Each one before
	// it gets that much more, so that only the link to a stalled replica is cut.
	hopPatience = 2 * time.Second
	// directPatience is for calls that hold up no other replica.
	directPatience = 10 * time.Second
)

var errNoState = errors.New("the seed's state has not arrived")

// post sends body to a replica. It gives up when nothing has moved for as long as patience.
func post(ctx context.Context, key *sig.PrivateKey, to peer.Member, path string, query url.Values, body io.Reader, patience time.Duration) error {
	client, err := peer.NewClient(key, to)
	if err != nil {
		return err
	}
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	plain, err := client.Dial(dialing)
	if err != nil {
		return err
	}
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, client.URL(path)+"?"+query.Encode(), body)
	if err != nil {
		return err
	}
	conn := patientConn{plain, patience}
	if err := req.Write(conn); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusConflict:
		return errNoState
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	return fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reason))
}

// postState sends a compressed snapshot down a chain of replicas.
func postState(ctx context.Context, key *sig.PrivateKey, chain []peer.Member, body io.Reader, patience time.Duration) error {
	query := url.Values{}
	for _, m := range chain[1:] {
		query.Add("next", m.String())
	}
	return post(ctx, key, chain[0], statePath, query, body, patience*time.Duration(len(chain)))
}

// A patientConn limits the time for each read and write, and not for all.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c patientConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.patience)) // fails only once closed
	return c.Conn.Read(b)
}

func (c patientConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.patience))
	return c.Conn.Write(b)
}
