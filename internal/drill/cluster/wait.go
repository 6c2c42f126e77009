package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"meridian.example/cadastre/api"
)

// waitLimit applies where the caller's context has no deadline of its own.
const waitLimit = 3 * time.Minute

var probe = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func get(ctx context.Context, url string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := probe.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 4<<20))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200s", resp.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// Status returns a replica's own account of itself.
func (n *Node) Status(ctx context.Context) (status api.Status, err error) {
	body, err := get(ctx, n.URL+api.PathStatus)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}

// Leader returns a running replica that says it leads, and its status.
func (c *Cluster) Leader(ctx context.Context) (*Node, api.Status, error) {
	type answer struct {
		node   *Node
		status api.Status
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := c.running(c.Replicas)
	answers := make(chan answer, len(replicas))
	for _, n := range replicas {
		go func() {
			status, _ := n.Status(ctx)
			answers <- answer{n, status}
		}()
	}
	for range replicas {
		if a := <-answers; a.status.Role == "leader" {
			return a.node, a.status, nil
		}
	}
	return nil, api.Status{}, errors.New("no replica is the leader")
}

// Wait returns once each of the nodes does its job: a witness or mirror has
// relearned, and a replica answers reads. It fails at once if one exits.
func (c *Cluster) Wait(ctx context.Context, nodes ...*Node) error {
	return c.poll(ctx, nodes, func(ctx context.Context) error {
		for ; len(nodes) > 0; nodes = nodes[1:] {
			if _, err := get(ctx, nodes[0].URL+"/healthz"); err != nil {
				return fmt.Errorf("%s is not ready (see %s): %w", nodes[0].Name, nodes[0].Log, err)
			}
		}
		return nil
	})
}

// WaitServing returns once a leader answers reads and takes writes, unless its epoch takes none.
func (c *Cluster) WaitServing(ctx context.Context) error {
	return c.poll(ctx, c.running(c.Replicas), func(ctx context.Context) error {
		leader, status, err := c.Leader(ctx)
		if err == nil && (!status.Serving || status.Problem != c.lastingProblem(status)) {
			err = fmt.Errorf("the leader, %s, is not serving (see %s): %s", leader.Name, leader.Log, status.Problem)
		}
		return err
	})
}

// lastingProblem returns what a well leader says of an outdated epoch of the trust file, or "".
func (c *Cluster) lastingProblem(status api.Status) string {
	if chain, err := c.Chain(); err == nil && chain.Current().Number == status.Checkpoint.Epoch {
		if why := chain.Current().Record.CheckWritable(); why != nil {
			return why.Error()
		}
	}
	return ""
}

func (c *Cluster) poll(ctx context.Context, watched []*Node, check func(context.Context) error) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, waitLimit)
		defer cancel()
	}
	for last := error(nil); ; time.Sleep(20 * time.Millisecond) {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(fmt.Errorf("stopped waiting for the cluster: %w", context.Cause(ctx)), last)
		}
		last = err
		for _, n := range watched {
			if !n.Remote && !c.Running(n) {
				return fmt.Errorf("%s has exited. The end of %s:\n%s", n.Name, n.Log, n.LogTail())
			}
		}
	}
}

// LogTail returns the last lines of the node's output.
func (n *Node) LogTail() string {
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(log[max(0, len(log)-2000):]))
}
