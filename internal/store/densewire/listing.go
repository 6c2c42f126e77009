package densewire

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

const (
	// listWait is how long a node's list holds up a reader once another's has come, and listTime how long it may take at all.
	listWait, listTime = 2 * time.Second, 10 * time.Second
	// listLife is how long a list stands that lacks what is wanted. Mirrors add to theirs.
	listLife = time.Minute
	// agreeing is how many nodes must list a form, if so many answer. So no one node can choose
	// a wasteful form, and another can finish the download that it holds up.
	agreeing = 2
)

// A listing is one node's answer about one list. Its client's lock guards it.
type listing struct {
	// ended is zero while it is on its way.
	asked, ended time.Time
	forms        map[[32]byte]Form
	// failed says that no server answered.
	failed bool
}

// find returns the form of a chunk or piece, and the nodes that list it, or none.
func (c *Client) find(ctx context.Context, list string, plain [32]byte) (Form, []*node) {
	nodes := c.unbarred(c.nodes)
	c.mu.Lock()
	defer c.mu.Unlock()
	listings := make([]*listing, len(nodes))
	for i, n := range nodes {
		listings[i] = c.listing(ctx, n, list, plain)
	}
	c.await(ctx, nodes, listings)
	var best Form
	holders, present := map[Form][]*node{}, len(nodes)
	for i, l := range listings {
		if l.failed {
			present--
		}
		if form, isListed := l.forms[plain]; isListed {
			if holders[form] = append(holders[form], nodes[i]); len(holders[form]) > len(holders[best]) {
				best = form
			}
		}
	}
	if len(holders[best]) < min(agreeing, present) {
		return Form{}, nil
	}
	return best, holders[best]
}

// listing asks a node for a list, unless its last answer will do. It needs c.mu.
func (c *Client) listing(ctx context.Context, n *node, list string, plain [32]byte) *listing {
	if l := n.lists[list]; l != nil && (l.ended.IsZero() || time.Since(l.asked) < listLife || l.forms[plain] != Form{}) {
		return l
	}
	l := &listing{asked: time.Now(), forms: map[[32]byte]Form{}}
	n.lists[list] = l
	go func() {
		forms, err := ReadList(context.WithoutCancel(ctx), n.client, n.url, list) // Other readers share it.
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, f := range forms {
			l.forms[f.Plain] = f
		}
		l.ended, l.failed = time.Now(), err != nil && !fetch.IsAbsent(err)
		n.isLate = errors.Is(err, context.DeadlineExceeded) || n.isLate && l.ended.Sub(l.asked) > listWait
		close(c.listEnded)
		c.listEnded = make(chan struct{})
	}()
	return l
}

// ReadList asks the mirror at a URL for a list.
func ReadList(ctx context.Context, client *http.Client, url, name string) ([]Form, error) {
	ctx, cancel := context.WithTimeout(ctx, listTime)
	defer cancel()
	body, err := fetch.Open(ctx, client, url+ListsPath+name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	list, err := io.ReadAll(io.LimitReader(body, MaxListBytes+1))
	if err != nil {
		return nil, err
	}
	return ParseList(list)
}

// await returns once each listing has ended, or is late beside another. While none has come, it is the link that
// holds them up. A node that was late is not waited for again, until it has been prompt. It needs c.mu, and lets go of it meanwhile.
func (c *Client) await(ctx context.Context, nodes []*node, listings []*listing) {
	var late <-chan time.Time
	for ctx.Err() == nil {
		var awaited []*node
		for i, l := range listings {
			if l.ended.IsZero() && !nodes[i].isLate {
				awaited = append(awaited, nodes[i])
			} else if late == nil && !l.ended.IsZero() && !l.failed {
				late = time.After(listWait)
			}
		}
		if awaited == nil {
			return
		}
		ended, isOver := c.listEnded, false
		c.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		case <-late:
			isOver = true
		}
		c.mu.Lock()
		if isOver {
			for _, n := range awaited {
				n.isLate = true
			}
			return
		}
	}
}

// setAside empties some nodes' answers about a list, for its life. None of them gave a file that it
// names, as when they have coded a stride anew, and the next chunk must not wait for them as well.
func (c *Client) setAside(list string, nodes []*node) {
	empty := &listing{asked: time.Now(), ended: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.lists[list] = empty
	}
}
