package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Page is the role of the process that serves the members' page.
const Page Role = "page"

// ServePage starts `cadastre web`, unless it runs. The address is the same each time, since a browser keeps its memory by that.
func (c *Cluster) ServePage(ctx context.Context) error {
	if c.Page == nil {
		ports, err := c.unusedPorts(1)
		if err != nil {
			return err
		}
		// A passkey belongs to a name. The trust file stands for the directory, by which a process is known.
		url := "http://" + strings.Replace(ports.take(), "127.0.0.1", "localhost", 1)
		c.Page = &Node{Name: string(Page), Role: Page, URL: url, Dir: c.Trust, Log: filepath.Join(c.Dir, "logs", "page.log")}
	}
	n := c.Page
	if c.Running(n) {
		return nil
	}
	_ = os.Remove(n.Log) // so that it has only this start's words
	err := c.launch(ctx, n, []string{"web", "--trust", c.Trust, "--listen", n.pageAddress()})
	if err == nil {
		err = c.poll(ctx, []*Node{n}, func(ctx context.Context) error {
			_, err := get(ctx, n.URL)
			return err
		})
	}
	if said, _ := os.ReadFile(n.Log); err != nil {
		err = errors.Join(fmt.Errorf("`cadastre web` said: %.300s", strings.TrimSpace(string(said))), c.Stop(n))
		c.Page = nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(err, c.save())
}

func (n *Node) pageAddress() string { return strings.Replace(n.Address(), "localhost", "127.0.0.1", 1) }
