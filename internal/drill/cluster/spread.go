package cluster

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
)

// A Spread places a cluster's nodes so that other machines can take part.
// Its zero value keeps every node on this machine's loopback address.
type Spread struct {
	// Listen is this machine's address, as the others reach it, with the first of
	// the consecutive ports that its nodes take.
	Listen string
	// Certs is a directory from `cadastre-drill certs`. The mirrors then use TLS,
	// without which they give no documents to another machine.
	Certs string
	// Replicas and Mirrors are the URLs of nodes that somebody else runs. Each list
	// is empty or names them all. They are waited for, and never started or stopped.
	Replicas, Mirrors []string
}

// addresses returns n for this machine's nodes to listen on.
func (s Spread) addresses(n int) (addresses, error) {
	if s.Listen == "" {
		return FreePorts(n)
	}
	host, port, _ := net.SplitHostPort(s.Listen)
	first, err := strconv.Atoi(port)
	if err != nil || host == "" || first < 1 || first+n > 1<<16 {
		return nil, fmt.Errorf("cannot listen from %q: write HOST:PORT, with %d ports free from there", s.Listen, n)
	}
	var all addresses
	for i := range n {
		all = append(all, net.JoinHostPort(host, strconv.Itoa(first+i)))
	}
	return all, nil
}

// place gives the replicas and the mirrors their final URLs.
func (s Spread) place(c *Cluster) error {
	if s.Certs != "" {
		for _, n := range c.Mirrors {
			n.URL = "https://" + n.Address()
		}
	}
	if err := placeRemotely(c.Replicas, s.Replicas, Replica); err != nil {
		return err
	}
	return placeRemotely(c.Mirrors, s.Mirrors, Mirror)
}

func placeRemotely(nodes []*Node, urls []string, role Role) error {
	if len(urls) != 0 && len(urls) != len(nodes) {
		return fmt.Errorf("%d %ss are named on other machines: name all %d, or none", len(urls), role, len(nodes))
	}
	for i, url := range urls {
		nodes[i].URL, nodes[i].Remote = url, true
	}
	return nil
}

// tlsFlags are those that n is started with.
func (s Spread) tlsFlags(n *Node) []string {
	if s.Certs == "" || n.Role != Mirror {
		return nil
	}
	return []string{"--tls-cert", filepath.Join(s.Certs, "cert.pem"), "--tls-key", filepath.Join(s.Certs, "key.pem")}
}
