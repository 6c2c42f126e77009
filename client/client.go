package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/trust"
)

const (
	// One replica gets at most this long before the next is asked. A read stays open after that.
	readAttempt  = transport.ReadAttempt
	writeAttempt = 3 * time.Second
	// A replica that failed goes to the back of the queue for this long.
	shunTime = 3 * time.Second
	// refusalPatience outlasts an election. A registry that still turns writes
	// away after that has lost its quorum, and the caller should hear so.
	refusalPatience = 2500 * time.Millisecond
)

// Options adjust a Client. The zero value is right for most uses.
type Options struct {
	// Dir is where the client remembers checkpoints and saves evidence of
	// forks, in one subdirectory for each registry. The default is DefaultDir.
	Dir string
	// Replicas, if given, are the only URLs asked. The default is those in the
	// newest epoch record.
	Replicas []string
	// Timeout bounds each call, on top of its context. The default is 15 s.
	Timeout time.Duration
	// NoPipelining gives each concurrent lookup its own connection, for a proxy
	// that mishandles several requests at once on one. It is off because a busy
	// client's lookups then cost both ends several times the system calls.
	NoPipelining bool
	// TLS configures https connections.
	TLS *tls.Config
	// Notify hears of each recovery that the client follows. By default, those
	// that gave something up are logged as warnings with log/slog.
	Notify func(Notice)
}

// A Client talks to one registry.
type Client struct {
	options Options
	memory  *memory

	heads    headKeeper
	replicas replicaSet
	surveys  surveyor
	sender   sender
	pace     pace
	sequence atomic.Uint64

	mu sync.Mutex
	// untilClose is the context of work that calls share.
	untilClose context.Context
	stopWork   context.CancelFunc
}

// Open returns a client for the registry of a trust file. It makes no request.
func Open(trustFile string, options Options) (*Client, error) {
	file, err := bounded.ReadFile(trustFile, trust.MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("reading the trust file: %w", err)
	}
	chain, err := trust.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("trust file %w", codec.BlameFile(trustFile, file, err))
	}
	return New(chain, options)
}

// New is Open for a trust file that is already parsed.
func New(chain *trust.Chain, options Options) (*Client, error) {
	options.Timeout = cmp.Or(options.Timeout, 15*time.Second)
	if options.Notify == nil {
		options.Notify = logNotice
	}
	c := &Client{options: options, replicas: replicaSet{tls: options.TLS, endpoints: map[string]*endpoint{}}}
	c.surveys.client, c.sender.client = c, c
	c.untilClose, c.stopWork = context.WithCancel(context.Background())
	c.replicas.turn.Store(uint32(time.Now().UnixMicro())) // spreads short-lived clients over the replicas
	for _, url := range options.Replicas {
		if _, err := c.replicas.endpoint(url); err != nil {
			return nil, err
		}
	}
	var err error
	if c.memory, err = openMemory(options.Dir, chain); err != nil {
		return nil, err
	}
	c.heads = headKeeper{trusted: chain, memory: c.memory, notify: options.Notify, background: c.background, moved: c.headMoved}
	c.headMoved(true)
	if err := c.heads.catchUpWithMemory(); err != nil {
		return nil, err
	}
	return c, nil
}

// Head returns the newest checkpoint that the client has seen, or nil.
func (c *Client) Head() *Head { return c.heads.newest.Load() }

// Floor returns the earliest checkpoint that the client accepts, or zero. It is past Head if [Client.Remember] could keep only a number.
func (c *Client) Floor() (n checkpoint.Number) {
	if seen := c.heads.unsaved.Load(); seen != nil { // first, since a newer head clears it
		n = *seen
	}
	if head := c.Head(); head != nil && n.Less(head.Number) {
		n = head.Number
	}
	return n
}

// Reread takes in what other clients with the same memory have seen. Every call that asks a node does so by itself.
func (c *Client) Reread() error { return c.heads.catchUpWithMemory() }

// Dir returns the directory in which the client remembers this registry.
func (c *Client) Dir() string { return c.memory.dir }

// Chain returns the registry's epochs, as far as the client has followed them.
func (c *Client) Chain() *trust.Chain { return c.heads.chain() }

// background returns the context for work that calls share, and that may outlast the one that began it.
func (c *Client) background() (context.Context, context.CancelFunc) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return context.WithTimeout(c.untilClose, c.options.Timeout)
}

// Close closes idle connections, and stops the work that calls left running. Everything remembered is already on disk.
func (c *Client) Close() {
	c.mu.Lock()
	c.stopWork()
	c.untilClose, c.stopWork = context.WithCancel(context.Background())
	c.mu.Unlock()
	c.memory.Release()
	c.replicas.close()
}

func (c *Client) headMoved(toNewEpoch bool) {
	c.pace.note(c.replicas.turn.Load())
	if toNewEpoch {
		c.listReplicas(nil)
	}
}
