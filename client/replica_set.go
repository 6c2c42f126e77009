package client

import (
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// A replicaSet is the connections to every node, and what all calls share in choosing among the replicas.
type replicaSet struct {
	tls *tls.Config
	// list is whom to ask, and turn rotates through it.
	list      atomic.Pointer[[]*endpoint]
	turn      atomic.Uint32
	debt      atomic.Int64       // see moveCost
	throttled atomic.Bool        // a call is waiting out the replicas' limits
	probes    singleflight.Group // by the replica's URL

	mu        sync.Mutex
	endpoints map[string]*endpoint
}

// Replicas returns the URLs that the client asks.
func (c *Client) Replicas() []string {
	if len(c.options.Replicas) > 0 {
		return slices.Clone(c.options.Replicas)
	}
	return slices.Clone(c.Chain().Current().Config.Replicas)
}

func (rs *replicaSet) endpoint(url string) (*endpoint, error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if e := rs.endpoints[url]; e != nil {
		return e, nil
	}
	e, err := newEndpoint(url, rs.tls)
	if err == nil {
		rs.endpoints[url] = e
	}
	return e, err
}

// endpointsAt returns an endpoint for each URL that is valid, once.
func (rs *replicaSet) endpointsAt(urls []string) (list []*endpoint) {
	for _, url := range urls {
		if e, err := rs.endpoint(url); err == nil && !slices.Contains(list, e) {
			list = append(list, e)
		}
	}
	return list
}

func (rs *replicaSet) close() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, e := range rs.endpoints {
		e.Close()
	}
}
