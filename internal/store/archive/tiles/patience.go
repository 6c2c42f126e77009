package tiles

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
)

// WhileArriving returns a client of the same log with the patience of [fetch.WhileArriving].
func (c *Client) WhileArriving() *Client { return c.with(fetch.WhileArriving(RequestTimeout)) }

func (c *Client) with(patience fetch.Patience) *Client {
	other := *c
	other.patience = patience
	return &other
}

// longestRequest is the most slack that a Learning client gives.
const longestRequest = 20 * time.Minute

// Learning returns a client of the same log whose requests must keep to a fair rate, with a slack of limit, which doubles
// whenever one runs out of it. A server that never begins its reply is given up sooner, by the HTTP client.
func (c *Client) Learning(limit *retry.Limit) *Client {
	other := c.with(fetch.Doubling(limit, RequestTimeout, longestRequest))
	other.reconnects = true
	return other
}

// ErrUnfinished marks a reply that had begun, and was cut off by the limit of Within.
var ErrUnfinished = errors.New("the reply began, but was too slow")

// ErrTrickled is an ErrUnfinished from a node that sent less than a fair rate meanwhile, all its replies together.
var ErrTrickled = fmt.Errorf("%w: it trickles", ErrUnfinished)

// Within returns a client of the same log whose requests may take limit, or their share of a full link for so long.
func (c *Client) Within(limit time.Duration) *Client {
	return c.with(c.Route().Patience(fetch.Limit{Usual: limit, Cause: fmt.Errorf("%w (over %v)", errOverLimit, limit)}))
}

// Route returns the route by which the log is read, or nil if that is not measured.
func (c *Client) Route() *fetch.Route { return fetch.RouteOf(c.http) }

// HTTP returns the client by which the log is read.
func (c *Client) HTTP() *http.Client { return c.http }

var errOverLimit = fmt.Errorf("the request took too long: %w", context.DeadlineExceeded)
