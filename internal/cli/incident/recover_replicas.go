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
type replicaConfig struct{ path, peerPort string }

// readReplicaConfig refuses now what the replica would refuse while writes are stopped.
func readReplicaConfig(path string) (replicaConfig, error) {
	port, err := node.PeerPortIn(path)
	if err != nil {
		return replicaConfig{}, fmt.Errorf("--replica-config: %w", err)
	}
	return replicaConfig{path, port}, nil
}

// configsFor returns one for each of so many replicas, or none.
func (f *recoverFlags) configsFor(replicas int) ([]replicaConfig, error) {
	switch n := len(f.replicaConfigs); n {
	case 0, replicas:
		return f.replicaConfigs, nil
	case 1:
		return slices.Repeat(f.replicaConfigs, replicas), nil
	default:
		return nil, fmt.Errorf("there are %d replicas, and --replica-config is given %d times: give it once for all, or once for each in their order", replicas, n)
	}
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
	urls := moved.ReplicasOf(&record.Config)
	urls = urls[:min(len(urls), max(len(moved.Replicas), len(record.Config.Replicas)))] // clients try them all
	configs, err := f.configsFor(len(urls))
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
		if configs != nil {
			peerPort = configs[i].peerPort
			own[i] = append(own[i], "--config", configs[i].path)
		} else {
			own[i] = append(own[i], guessedPorts(u, peerPort)...)
		}
		shared = append(shared, "--peer", key.String()+"@"+net.JoinHostPort(u.Hostname(), peerPort))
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
