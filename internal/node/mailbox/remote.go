package mailbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// ErrNoMailbox and the others are what a mirror may say. It may be lying.
var (
	ErrNoMailbox = errors.New("it has no mailbox, as before release 0.17.0")
	ErrRefused   = errors.New("it does not take this key")
	ErrClosed    = errors.New("it says that the epoch has closed")
)

// slowestCall is longer than any call that a mirror lets finish.
const slowestCall = 75 * time.Second

// A remote makes one pass's calls at one mirror.
type remote struct {
	trust.Cosigner
	client *http.Client
	pass   *Pass
	deputy *sig.PrivateKey
}

func (m *remote) post(ctx context.Context, it *item) error {
	e := &it.Envelope
	target := fmt.Sprintf("%s?sent=%d&size=%d&hash=%s&signature=%x", slotPath, e.Sent, e.Size, e.Hash, e.Signature[:])
	_, err := m.call(ctx, http.MethodPut, target, it.Body, 0)
	return err
}

// list returns the mirror's slots, unchecked, once they differ from those that had the token seen. It also returns the bytes that took.
func (m *remote) list(ctx context.Context, seen string) (l listing, size int, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestWait+15*time.Second)
	defer cancel()
	reply, err := m.call(ctx, http.MethodGet, slotsPath+"?seen="+url.QueryEscape(seen), nil, maxListing)
	if err == nil {
		if l, err = parseListing(reply); err != nil {
			err = fmt.Errorf("%s: %w", m.Name, err)
		}
	}
	return l, len(reply), err
}

// maxSlots is two for each trustee that there can be, and as many for operators as for trustees.
const maxSlots = 3 * trust.MaxTrustees

func parseListing(reply []byte) (l listing, err error) {
	// Each item has three objects. Counting them first keeps a list of empty ones from taking much memory.
	if bytes.Count(reply, []byte("{")) > 1+3*maxSlots || bytes.Count(reply, []byte(",")) > 16*maxSlots ||
		json.Unmarshal(reply, &l) != nil || len(l.Items) > maxSlots || len(l.Token) > 64 {
		return listing{}, errors.New("its reply is no list of letters")
	}
	return l, nil
}

func (m *remote) body(ctx context.Context, e *envelope) ([]byte, error) {
	body, err := m.call(ctx, http.MethodGet, bodiesPath+e.Hash.String(), nil, e.Size)
	if err == nil && !e.holds(body) {
		err = fmt.Errorf("%s: it altered a letter", m.Name)
	}
	return body, err
}

// call returns up to limit bytes of the reply. Its error names the mirror.
func (m *remote) call(ctx context.Context, method, target string, body []byte, limit int) (reply []byte, err error) {
	defer func() {
		if failure, isURL := errors.AsType[*url.Error](err); isURL {
			err = failure.Err // The URL is mostly signatures.
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", m.Name, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, slowestCall)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(m.URL, "/")+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", authorization(m.pass, m.deputy, m.Key, method, target))
	resp, err := m.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }() // It has been read.
	if resp.StatusCode == http.StatusOK {
		return io.ReadAll(io.LimitReader(resp.Body, int64(limit)))
	}
	said, _ := io.ReadAll(io.LimitReader(resp.Body, 200)) // The status says enough.
	switch resp.StatusCode {
	case http.StatusForbidden:
		return nil, fmt.Errorf("%w: %q", ErrRefused, bytes.TrimSpace(said))
	case http.StatusBadRequest:
		if m.pass.Role == Trustee && len(body) > ShortNote {
			return nil, fmt.Errorf("%w, until that mirror is upgraded", ErrTooLarge)
		}
	case http.StatusGone:
		return nil, ErrClosed
	case http.StatusNotFound, http.StatusMethodNotAllowed:
		if !strings.HasPrefix(target, bodiesPath) {
			return nil, ErrNoMailbox
		}
	}
	return nil, fmt.Errorf("status %d, %q", resp.StatusCode, bytes.TrimSpace(said))
}
