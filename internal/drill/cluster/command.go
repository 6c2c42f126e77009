package cluster

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/sig"
)

// NextLogKey is the file in which replicas look for the log key that an upkeep
// names. It need not exist.
func (c *Cluster) NextLogKey() string { return c.keyFile("next-log") }

// arguments returns the command line that runs n.
func (c *Cluster) arguments(n *Node) ([]string, error) {
	if n.Role == Worker {
		return n.args, nil
	}
	if n.Role == Follower {
		return c.followerArguments(n), nil
	}
	trustFile, err := c.trustFileFor(n)
	if err != nil {
		return nil, err
	}
	args := []string{string(n.Role), "--trust", trustFile, "--dir", n.Dir, "--key", n.Key, "--listen", n.Address()}
	args = append(args, c.options.Spread.tlsFlags(n)...)
	if n.Seed != "" {
		args = append(args, "--seed", n.Seed)
	}
	if n.Await {
		args = append(args, "--await-seed")
	}
	if n.Role == Mirror && c.options.Link != nil {
		for _, to := range c.Mirrors { // No peer knows a link for its own address, so this mirror is told to trust them.
			link := "http://" + c.link(n, to, to.Address())
			args = append(args, "--dial", link+"="+link)
		}
	}
	if n.Role == Witness {
		return args, nil
	}
	operator, err := sig.ReadKeyFile(c.Keys.Operator)
	if err != nil {
		return nil, err
	}
	args = append(args, "--operator", operators.Grant{Key: operator.Public(), Epoch: c.Keys.OperatorEpoch}.String())
	if n.Role == Mirror {
		return args, nil
	}
	args = append(args, "--log-key", c.Keys.Log, "--log-key", c.NextLogKey(), "--peer-listen", n.Peer,
		"--rdap", hostPort(n.RDAP), "--whois", n.WHOIS)
	for _, peer := range c.Replicas {
		key, err := sig.ReadKeyFile(peer.Key)
		if err != nil {
			return nil, err
		}
		args = append(args, "--peer", key.Public().String()+"@"+c.link(n, peer, peer.Peer))
	}
	if c.options.Link != nil {
		for _, to := range slices.DeleteFunc(c.Nodes(), func(to *Node) bool { return to == n || to.Role == Follower }) {
			args = append(args, "--dial", to.URL+"=http://"+c.link(n, to, to.Address()))
		}
	}
	return args, nil
}

func (c *Cluster) link(from, to *Node, address string) string {
	if c.options.Link == nil || from == to {
		return address
	}
	return c.options.Link(from, to, address)
}

// trustFileFor gives a witness or a mirror its own copy of the trust file, if its
// links lead to other addresses than everyone's.
func (c *Cluster) trustFileFor(n *Node) (string, error) {
	if c.options.Link == nil && n.Front == "" || n.Role == Replica {
		return c.Trust, nil
	}
	chain, err := c.Chain()
	if err != nil {
		return "", err
	}
	moved := chain.Addresses()
	moved.Cosigners = map[string]string{}
	for _, to := range c.Cosigners() {
		moved.Cosigners[to.Name] = "http://" + c.link(n, to, to.Address())
	}
	moved.Cosigners[n.Name] = cmp.Or(n.Front, moved.Cosigners[n.Name])
	path := filepath.Join(c.Dir, "links", filepath.Base(n.Dir)+".trust")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return path, os.WriteFile(path, chain.WithAddresses(moved).Marshal(), 0o644)
}
