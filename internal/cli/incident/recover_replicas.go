package incident

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/cli/node"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/trust"
)

// firstPeerPort is where a replica is told to listen for the others, as in the manual.
const firstPeerPort = 7000

// A replicaConfig is the settings file of a replica, which a recovery overrides only in keys, peers and directories.
type replicaConfig struct {
	path string
	// The replica listens for its peers at host and port, and host is "" for every interface. calls are its peer lines' addresses.
	host, port string
	calls      []string
	// address is the one at which the others are to call it.
	address string
}

// readReplicaConfig refuses now what the replica would refuse while writes are stopped.
func readReplicaConfig(path string) (c replicaConfig, _ error) {
	listen, calls, err := node.PeersIn(path)
	if err != nil {
		return c, fmt.Errorf("--replica-config: %w", err)
	}
	c.path, c.calls = path, calls
	c.host, c.port, _ = net.SplitHostPort(listen) // PeersIn has split it
	if ip := net.ParseIP(c.host); ip != nil && ip.IsUnspecified() {
		c.host = ""
	}
	return c, nil
}

// peerAddress works out where the others reach the replica that serves at a public host. formerHosts are those of the closing epoch's URLs.
func (c replicaConfig) peerAddress(public string, formerHosts []string) (string, error) {
	atPublic, atOwn := net.JoinHostPort(public, c.port), net.JoinHostPort(c.host, c.port)
	var onPort []string
	isPublic := true
	for _, call := range c.calls {
		host, port, _ := net.SplitHostPort(call) // PeersIn has split it
		if isPublic = isPublic && slices.Contains(formerHosts, host); port == c.port {
			onPort = append(onPort, call)
		}
	}
	switch {
	case c.host != "" && slices.Contains(c.calls, atOwn):
		return atOwn, nil
	case slices.Contains(c.calls, atPublic): // perhaps through address translation
		return atPublic, nil
	case c.host != "":
		return atOwn, nil
	case isPublic: // the peers met at their public hosts, which have changed
		return atPublic, nil
	case len(onPort) == 1:
		return onPort[0], nil
	}
	return "", fmt.Errorf("--replica-config: %s does not show at which of its peers' addresses the replica at %s listens: "+
		"give a file for each replica, in their order, with that address as its peer-listen", c.path, public)
}

// configsFor returns one for the replica at each URL, with its address, or none.
func (f *recoverFlags) configsFor(urls []string) ([]replicaConfig, error) {
	configs := slices.Clone(f.replicaConfigs)
	switch n := len(configs); n {
	case 0:
		return nil, nil
	case len(urls):
	case 1:
		configs = slices.Repeat(configs, len(urls))
	default:
		return nil, fmt.Errorf("there are %d replicas, and --replica-config is given %d times: give it once for all, or once for each in their order", len(urls), n)
	}
	for i, public := range hostsOf(urls) {
		address, err := configs[i].peerAddress(public, hostsOf(f.formerReplicas))
		if err != nil {
			return nil, err
		}
		if j := slices.IndexFunc(configs[:i], func(c replicaConfig) bool { return c.address == address }); j >= 0 {
			return nil, fmt.Errorf("--replica-config: the replicas at %s and %s would both meet their peers at %s: give a file for each, in their order, with its own peer-listen",
				urls[j], urls[i], address)
		}
		configs[i].address = address
	}
	return configs, nil
}

func hostsOf(urls []string) (hosts []string) {
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil { // the next epoch's config is refused for that
			u = &url.URL{Host: text}
		}
		hosts = append(hosts, u.Hostname())
	}
	return hosts
}

// replicaURLs lists each of a config's replicas once, where it now is.
func replicaURLs(config *trust.Config, moved trust.Addresses) []string {
	urls := moved.ReplicasOf(config)
	return urls[:min(len(urls), max(len(moved.Replicas), len(config.Replicas)))] // clients try them all
}

// tryReplicaConfigs does before the fence what replicaCommands must do after it.
func (f *recoverFlags) tryReplicaConfigs(o *recovery.Options) error {
	now := &o.Chain.Current().Record.Config
	next := *cmp.Or(o.Config, now)
	if len(o.Replicas) > 0 {
		next.Replicas = o.Replicas
	}
	f.formerReplicas = slices.Concat(now.Replicas, o.Chain.Addresses().Replicas)
	_, err := f.configsFor(replicaURLs(&next, o.Chain.Addresses().Outlasting(now, &next)))
	return err
}

// otherSettings tells what the commands of replicaCommands leave out.
func (f *recoverFlags) otherSettings() string {
	if !f.makesReplicaKeys() || len(f.replicaConfigs) > 0 {
		return ""
	}
	return " These serve no RDAP, WHOIS or metrics: add the replica's --config, or give that file to recover as --replica-config."
}

// replicaCommands makes a key for the replica at each of a record's URLs, and returns the commands that
// start them. It returns none if the replicas have keys of their own.
func (f *recoverFlags) replicaCommands(record *trust.Record, moved trust.Addresses) (commands []string, err error) {
	if !f.makesReplicaKeys() {
		return nil, nil
	}
	_, operator, err := keyDir(f.keyDir).notedKey("operator")
	if err != nil {
		return nil, err
	}
	urls := replicaURLs(&record.Config, moved)
	configs, err := f.configsFor(urls)
	if err != nil {
		return nil, err
	}
	shared := []string{"--operator", operators.Grant{Key: operator, Epoch: record.Epoch}.String()}
	own := make([][]string, len(urls))
	onHost := map[string]int{}
	for i, text := range urls {
		u, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		name := fmt.Sprint("replica-", i+1)
		path, key, err := keyDir(f.keyDir).notedKey(name)
		if err != nil {
			return nil, err
		}
		own[i] = []string{
			"replica", "--trust", filepath.Join(f.dir, recovery.PublicTrustFile), "--seed", filepath.Join(f.dir, workdir.SeedDir), "--log-key", f.logKey,
			"--key", path, "--dir", fmt.Sprintf("%s-epoch-%d", name, record.Epoch),
		}
		peerPort := strconv.Itoa(firstPeerPort + onHost[u.Hostname()])
		onHost[u.Hostname()]++
		address := net.JoinHostPort(u.Hostname(), peerPort)
		if configs != nil {
			address = configs[i].address
			own[i] = append(own[i], "--config", configs[i].path)
		} else {
			own[i] = append(own[i], guessedPorts(u, peerPort)...)
		}
		shared = append(shared, "--peer", key.String()+"@"+address)
	}
	for _, words := range own {
		commands = append(commands, output.CommandLine(slices.Concat(words, shared)...))
	}
	return commands, nil
}

// guessedPorts returns the flags with which a replica serves at a URL by itself.
func guessedPorts(u *url.URL, peerPort string) []string {
	local := "" // all interfaces, unless the registry is a rehearsal on one machine
	if direct.IsLoopbackHost(u.Hostname()) {
		local = u.Hostname()
	}
	flags := []string{"--listen", net.JoinHostPort(local, cmp.Or(u.Port(), u.Scheme)), "--peer-listen", net.JoinHostPort(local, peerPort)}
	if u.Scheme == "https" {
		flags = append(flags, "--tls-cert", "cert.pem", "--tls-key", "key.pem")
	}
	return flags
}
