// Package cluster runs a registry on one machine: every replica, witness and
// mirror is a real process of the cadastre program, with its own key, directory
// and loopback port.
//
//	DIR/trust         the trust file
//	DIR/cluster.json  the nodes
//	DIR/keys/         every key, outside the data directories
//	DIR/data/NAME/    a node's data
//	DIR/logs/NAME.log its output
//
// Up does everything. For finer control, Create or Adopt a cluster, then Start
// nodes and wait for them. Nodes die with this process unless Options.Detach is
// set, and Down stops them in either case.
package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Options say what cluster to make and how to run it. Only Dir is needed.
type Options struct {
	Dir string

	// The shape of a new cluster. Zero means 5 replicas, 40 witnesses with a
	// quorum of five eighths, 3 mirrors, and a small generated data set.
	Replicas, Witnesses, Quorum, Mirrors int
	Imports                              []string
	ImportOptions                        importer.Options
	// Followers is how many the cluster has at least. Up adds them to one that exists, too.
	Followers int
	// Rules is the version of the rules that a new cluster is founded with. Zero means the newest. Before 7 it takes no writes.
	Rules uint32
	// OldKind founds a new cluster as release 0.7.0 did, with no votes and no escrow. It takes no writes.
	OldKind bool
	// Custodian founds a new cluster with a custodian, whose key is Keys.Custodian.
	Custodian bool

	// NewReplicasUnder, unless empty, has the directories of replicas that replace others, as on another disk.
	NewReplicasUnder string

	// Spread lets other machines take part.
	Spread Spread

	// Binary is the cadastre program. If it is empty, FindBinary is used.
	Binary string
	// Detach lets the nodes outlive this process.
	Detach bool
	// Link, if set, is asked as from starts for the host:port at which it should
	// reach to, which listens at address. It can return a proxy's. It is asked
	// again at each restart.
	Link func(from, to *Node, address string) string
	// Prepare, if set, may alter a node's command just before it starts. The
	// node's directory must stay among the arguments.
	Prepare func(n *Node, cmd *exec.Cmd)
}

// Role is what a node does.
type Role string

// The roles.
const (
	Replica  Role = "replica"
	Witness  Role = "witness"
	Mirror   Role = "mirror"
	Follower Role = "follower"
)

// A Node is one process. Read PID through Cluster.Running if other goroutines
// start and stop nodes.
type Node struct {
	Name string `json:"name"` // a cosigner's is its name in the trust file
	Role Role   `json:"role"`
	PID  int    `json:"pid"` // of its last start
	URL  string `json:"url"`
	Dir  string `json:"dir"`
	Key  string `json:"key"` // file
	Log  string `json:"log"` // file
	Seed string `json:"seed,omitempty"`
	// Await says that a replica may start before its seed exists.
	Await bool   `json:"await_seed,omitempty"`
	RDAP  string `json:"rdap,omitempty"`  // base URL
	WHOIS string `json:"whois,omitempty"` // host:port
	Peer  string `json:"peer,omitempty"`  // host:port of Raft and operator calls
	// From is the URL of the follower that feeds this one, if the replicas do not.
	From string `json:"from,omitempty"`
	// Front is the URL of a proxy before a mirror, which its own trust file then gives as its address.
	Front string `json:"front,omitempty"`
	// Remote says that the node is on another machine, where somebody else runs it.
	Remote bool `json:"remote,omitempty"`

	exited chan struct{} // if this process started it
	args   []string      // of a worker, which is in no file
}

// A Cluster is the nodes in one directory. It is safe for concurrent use on
// different nodes.
type Cluster struct {
	Version   int     `json:"version"`
	Dir       string  `json:"dir"`
	Trust     string  `json:"trust"` // file
	Replicas  []*Node `json:"replicas"`
	Witnesses []*Node `json:"witnesses"`
	Mirrors   []*Node `json:"mirrors"`
	Followers []*Node `json:"followers,omitempty"`
	// Page serves the members' page, if ServePage was called. It is no node of the registry.
	Page    *Node    `json:"page,omitempty"`
	Quorum  int      `json:"quorum"`
	Imports []string `json:"imports,omitempty"`
	Keys    KeyFiles `json:"keys"`
	// Unbound is the founding's custodian, until the trustees' orders have bound it.
	Unbound sig.PublicKey `json:"unbound_custodian,omitzero"`

	options Options
	mu      sync.Mutex
}

const (
	stateFile = "cluster.json"
	version   = 1
)

// Nodes returns the witnesses, the mirrors, the replicas and the followers.
func (c *Cluster) Nodes() []*Node {
	return slices.Concat(c.Witnesses, c.Mirrors, c.Replicas, c.Followers)
}

// Cosigners returns the witnesses and the mirrors.
func (c *Cluster) Cosigners() []*Node { return slices.Concat(c.Witnesses, c.Mirrors) }

// Chain reads the trust file.
func (c *Cluster) Chain() (*trust.Chain, error) {
	file, err := os.ReadFile(c.Trust)
	if err != nil {
		return nil, err
	}
	return trust.Parse(file)
}

// Load reads the cluster in o.Dir. If there is none, the error is fs.ErrNotExist.
func Load(o Options) (*Cluster, error) {
	path := filepath.Join(o.Dir, stateFile)
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("no cluster in %s: %w", o.Dir, err)
	}
	c := &Cluster{options: o}
	if err := json.Unmarshal(file, c); err != nil || c.Version != version {
		return nil, errors.Join(fmt.Errorf("%s is not a cluster file of version %d", path, version), err)
	}
	// A copied directory would otherwise run, or stop, the original's nodes.
	here, err1 := os.Stat(o.Dir)
	there, err2 := os.Stat(c.Dir)
	if err1 != nil || err2 != nil || !os.SameFile(here, there) {
		return nil, fmt.Errorf("the cluster in %s was made in %s: move it back", o.Dir, c.Dir)
	}
	return c, nil
}

// save needs c.mu, or a cluster that is not shared yet.
func (c *Cluster) save() error {
	file, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.Dir, stateFile), append(file, '\n'), 0o644)
}

// Up makes the cluster in o.Dir, or starts whichever of its nodes are down, and
// returns once it serves. On failure it stops the nodes that it started.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	if err := durable.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(o.Dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	c, err := Load(o)
	if errors.Is(err, fs.ErrNotExist) {
		c, err = Create(o)
	} else if err == nil {
		err = c.matches(o)
		c.settle(ctx)
	}
	if err == nil {
		err = c.Up(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Up is the function Up for a cluster that was created or loaded.
func (c *Cluster) Up(ctx context.Context) (err error) {
	if err := c.AddFollowers(c.options.Followers - len(c.Followers)); err != nil {
		return err
	}
	down := slices.DeleteFunc(c.Nodes(), c.Running)
	if err = c.Start(ctx, down...); err == nil {
		err = c.Wait(ctx, down...)
	}
	if err == nil {
		err = c.WaitServing(ctx)
	}
	if err == nil && c.Unbound != (sig.PublicKey{}) {
		err = c.bindCustodian(ctx)
	}
	if err != nil {
		return errors.Join(err, c.Stop(down...))
	}
	return nil
}

// matches refuses options that ask for another cluster than the one that exists.
func (c *Cluster) matches(o Options) error {
	differs := func(asked, have int) bool { return asked != 0 && asked != have }
	imports, err := absolute(o.Imports...)
	if err != nil {
		return err
	}
	if o.Custodian && c.Keys.Custodian == "" {
		return fmt.Errorf("%s holds a cluster that was founded without --custodian: use another directory", c.Dir)
	}
	if differs(o.Replicas, len(c.Replicas)) || differs(o.Witnesses, len(c.Witnesses)) || differs(o.Quorum, c.Quorum) ||
		differs(o.Mirrors, len(c.Mirrors)) || len(imports) > 0 && !slices.Equal(imports, c.Imports) {
		return fmt.Errorf("%s holds a cluster of %d replicas, %d witnesses with a quorum of %d, and %d mirrors, founded from %v: "+
			"leave the options out to restart it, or use another directory",
			c.Dir, len(c.Replicas), len(c.Witnesses), c.Quorum, len(c.Mirrors), c.Imports)
	}
	return nil
}

// Down stops every node.
func (c *Cluster) Down() error {
	first := slices.Concat(c.Replicas, c.Followers) // so that an open round can finish
	if c.Page != nil {
		first = append(first, c.Page)
	}
	return errors.Join(c.Stop(first...), c.Stop(c.Cosigners()...))
}

// ReplaceReplicas kills the replicas and starts fresh ones from a recovery's seed,
// at the same addresses, with new directories, new identities and the given log
// key. The old directories stay, as evidence. Follow it with WaitServing.
func (c *Cluster) ReplaceReplicas(ctx context.Context, seed, logKeyFile string) error {
	return c.replaceReplicas(ctx, seed, logKeyFile, false)
}

// ReplaceWithWaitingReplicas is ReplaceReplicas before the seed exists. If seed
// is empty, each replica has a directory of its own for one to be delivered to.
func (c *Cluster) ReplaceWithWaitingReplicas(ctx context.Context, seed, logKeyFile string) error {
	return c.replaceReplicas(ctx, seed, logKeyFile, true)
}

func (c *Cluster) replaceReplicas(ctx context.Context, seed, logKeyFile string, await bool) error {
	paths, err := absolute(seed, logKeyFile)
	if err := errors.Join(err, c.Kill(c.Replicas...)); err != nil {
		return err
	}
	if paths[1] != c.Keys.Log {
		if err := c.replaceOperator(filepath.Dir(paths[1]), paths[0]); err != nil {
			return err
		}
	}
	c.mu.Lock()
	c.Keys.Log = paths[1]
	for _, n := range c.Replicas {
		name := n.Name
		for generation := 2; exists(c.keyFile(name)); generation++ {
			name = fmt.Sprintf("%s.%d", n.Name, generation)
		}
		n.Dir = filepath.Join(cmp.Or(c.options.NewReplicasUnder, filepath.Join(c.Dir, "data")), name)
		n.Seed = paths[0]
		n.Await = await
		if await && seed == "" {
			n.Seed = n.Dir + ".seed"
		}
		if n.Key, _, err = c.NewKey(name); err != nil {
			break
		}
	}
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return c.Start(ctx, c.Replicas...)
}

// FoundingSeed returns the seed that Create wrote.
func (c *Cluster) FoundingSeed() string { return filepath.Join(c.Dir, found.SeedDir) }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func absolute(paths ...string) (all []string, err error) {
	all = make([]string, len(paths))
	for i, path := range paths {
		if all[i], err = filepath.Abs(path); err != nil {
			return all, err
		}
	}
	return all, nil
}
