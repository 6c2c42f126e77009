package cluster

import (
	"fmt"
	"path/filepath"
)

const maxFollowers = 100

// AddFollowers gives the cluster so many more, and starts none. Every second one is fed by the one before.
func (c *Cluster) AddFollowers(count int) error {
	if count <= 0 {
		return nil
	}
	if count > maxFollowers-len(c.Followers) {
		return fmt.Errorf("a cluster has at most %d followers", maxFollowers)
	}
	ports, err := c.unusedPorts(3 * count)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for range count {
		i := len(c.Followers)
		name := fmt.Sprintf("%s-%d", Follower, i+1)
		n := &Node{
			Name: name, Role: Follower, URL: "http://" + ports.take(), RDAP: "http://" + ports.take(), WHOIS: ports.take(),
			Dir: filepath.Join(c.Dir, "data", name), Log: filepath.Join(c.Dir, "logs", name+".log"),
		}
		if i%2 == 1 {
			n.From = c.Followers[i-1].URL
		}
		c.Followers = append(c.Followers, n)
	}
	return c.save()
}

// unusedPorts is FreePorts, less the ports of the cluster's nodes that are down.
func (c *Cluster) unusedPorts(count int) (ports addresses, _ error) {
	taken := map[string]bool{}
	for _, n := range c.Nodes() {
		taken[n.Address()], taken[hostPort(n.RDAP)], taken[n.WHOIS], taken[n.Peer] = true, true, true, true
	}
	if c.Page != nil {
		taken[c.Page.pageAddress()] = true
	}
	for len(ports) < count {
		free, err := FreePorts(count - len(ports))
		if err != nil {
			return nil, err
		}
		for _, address := range free {
			if !taken[address] {
				ports, taken[address] = append(ports, address), true
			}
		}
	}
	return ports, nil
}

func (c *Cluster) followerArguments(n *Node) []string {
	args := []string{"follow", "--trust", c.Trust, "--dir", n.Dir, "--listen", n.Address(), "--rdap", hostPort(n.RDAP), "--whois", n.WHOIS}
	if n.From != "" {
		args = append(args, "--from", n.From)
	}
	return args
}

// FollowerURLs returns the followers' base URLs.
func (c *Cluster) FollowerURLs() []string { return urlsOf(c.Followers) }
