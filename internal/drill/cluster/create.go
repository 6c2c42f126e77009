package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// RegistryName is the name of every registry that Create founds.
const RegistryName = "registry.example"

const (
	trustees, trusteeQuorum = 5, 3
	registrars              = 2
	maxReplicas             = 15
)

// Create founds a registry in o.Dir and starts nothing.
func Create(o Options) (*Cluster, error) {
	witnesses, mirrors := cmp.Or(o.Witnesses, 40), max(0, cmp.Or(o.Mirrors, 3))
	c, err := layOut(o, witnesses, mirrors, Existing{
		Trustees: make([]*sig.PrivateKey, trustees), Registrars: make([]*sig.PrivateKey, registrars),
	})
	if err != nil {
		return nil, err
	}
	c.Quorum = cmp.Or(o.Quorum, found.DefaultQuorum(witnesses))
	if c.Imports, err = absolute(o.Imports...); err != nil {
		return nil, err
	}
	if len(c.Imports) == 0 {
		c.Imports = []string{filepath.Join(c.Dir, "sample-delegated")}
		if err := os.WriteFile(c.Imports[0], sampleData(), 0o644); err != nil {
			return nil, err
		}
	}
	if err := c.found(o.ImportOptions); err != nil {
		return nil, err
	}
	for _, n := range c.Nodes()[len(c.Witnesses):] {
		n.Seed = c.FoundingSeed()
	}
	return c, c.save()
}

func (c *Cluster) found(options importer.Options) error {
	roster, err := c.roster()
	if err != nil {
		return err
	}
	if err := roster.Config.Check(); err != nil {
		return err
	}
	if c.options.Custodian {
		file, key, err := c.NewKey("custodian")
		if err != nil {
			return err
		}
		c.Keys.Custodian, options.Custodian = file, key.Public()
	}
	imported, err := options.Load(c.Imports...)
	if err != nil {
		return err
	}
	c.Unbound = imported.Custodian()
	f, err := found.Draft(roster, imported.Chunks)
	if err != nil {
		return err
	}
	f.Record.V2 = !c.options.OldKind
	if err := f.SignWith(c.Keys.Trustees[:trusteeQuorum]); err != nil {
		return err
	}
	_, err = f.Finish(c.Dir)
	return err
}

func (c *Cluster) roster() (r *found.Roster, err error) {
	public := func(file string) sig.PublicKey {
		key, failure := sig.ReadKeyFile(file)
		err = errors.Join(err, failure)
		if failure != nil {
			return sig.PublicKey{}
		}
		return key.Public()
	}
	group := func(nodes []*Node, quorum int) trust.Group {
		g := trust.Group{Quorum: quorum}
		for _, n := range nodes {
			g.Members = append(g.Members, trust.Cosigner{Name: n.Name, Key: public(n.Key), URL: n.URL})
		}
		return g
	}
	r = &found.Roster{Registry: RegistryName, Pool: entry.Setup{TransferThreshold: 1, ManageThreshold: 1}, Config: trust.Config{
		Rules: cmp.Or(c.options.Rules, rules.Version), LogKey: public(c.Keys.Log), TrusteeQuorum: trusteeQuorum, Replicas: c.ReplicaURLs(),
		Witnesses: group(c.Witnesses, c.Quorum), Mirrors: group(c.Mirrors, min(len(c.Mirrors), len(c.Mirrors)/2+1)),
	}}
	for i, file := range c.Keys.Trustees {
		r.Config.Trustees = append(r.Config.Trustees, trust.Trustee{Name: fmt.Sprintf("trustee-%d", i+1), Key: public(file)})
	}
	for _, file := range c.Keys.Registrars {
		r.Pool.Contacts = append(r.Pool.Contacts, entry.Contact{Key: public(file), Roles: entry.AllRoles})
	}
	return r, err
}

// NoMirrors is the Options.Mirrors of a registry that has none, as earlier releases allowed. It takes no writes.
const NoMirrors = -1

// AddMirror starts an empty mirror for a cluster that has none. The next roster must list it.
func (c *Cluster) AddMirror(ctx context.Context) error {
	ports, err := c.unusedPorts(1)
	if err == nil {
		c.Mirrors, err = c.newNodes(Mirror, 1, nil, nil, &ports)
	}
	if err == nil {
		err = c.Start(ctx, c.Mirrors...)
	}
	if err != nil {
		return err
	}
	return c.Wait(ctx, c.Mirrors...)
}

// ReplicaURLs returns the replicas' base URLs.
func (c *Cluster) ReplicaURLs() []string { return urlsOf(c.Replicas) }

func urlsOf(nodes []*Node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// Existing is a registry that was founded elsewhere, such as a generated history.
// Its records need hold no URLs.
type Existing struct {
	Chain                *trust.Chain
	Trustees, Registrars []*sig.PrivateKey
	LogKey               *sig.PrivateKey // may be nil until ReplaceReplicas
	// Keys in the order of the newest epoch's config.
	Witnesses, Mirrors []*sig.PrivateKey
	// Data directories in the same order, used in place. Where a list is short,
	// the nodes get new ones.
	WitnessDirs, MirrorDirs, ReplicaDirs []string
}

// Adopt makes a cluster in o.Dir around an existing registry, and starts nothing.
// It writes a trust file that points at the new ports.
func Adopt(o Options, from Existing) (*Cluster, error) {
	config := from.Chain.Current().Config
	if len(from.Witnesses) != len(config.Witnesses.Members) || len(from.Mirrors) != len(config.Mirrors.Members) {
		return nil, errors.New("adopting a registry takes the key of each witness and mirror")
	}
	c, err := layOut(o, len(from.Witnesses), len(from.Mirrors), from)
	if err != nil {
		return nil, err
	}
	c.Quorum = config.Witnesses.Quorum
	addresses := trust.Addresses{Replicas: c.ReplicaURLs(), Cosigners: map[string]string{}}
	members := config.Cosigners()
	for i, n := range c.Cosigners() {
		n.Name = members[i].Name
		addresses.Cosigners[n.Name] = n.URL
	}
	if err := durable.WriteFile(c.Trust, from.Chain.WithAddresses(addresses).Marshal(), 0o644); err != nil {
		return nil, err
	}
	return c, c.save()
}

// layOut gives every node its key, ports and directory. Keys that from lacks are made.
func layOut(o Options, witnesses, mirrors int, from Existing) (*Cluster, error) {
	replicas := cmp.Or(o.Replicas, 5)
	if replicas < 1 || replicas > maxReplicas || witnesses < 1 || mirrors < 0 || witnesses+mirrors > trust.MaxCosigners {
		return nil, fmt.Errorf("a cluster has 1 to %d replicas, and 1 to %d witnesses and mirrors", maxReplicas, trust.MaxCosigners)
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if exists(filepath.Join(dir, stateFile)) {
		return nil, fmt.Errorf("%s already holds a cluster", dir)
	}
	c := &Cluster{Version: version, Dir: dir, Trust: filepath.Join(dir, found.TrustFile), options: o}
	ports, err := o.Spread.addresses(witnesses + mirrors + 4*replicas)
	if err := errors.Join(err, os.MkdirAll(filepath.Join(dir, "keys"), 0o700), os.MkdirAll(filepath.Join(dir, "logs"), 0o755)); err != nil {
		return nil, err
	}
	var errs [7]error
	c.Witnesses, errs[0] = c.newNodes(Witness, witnesses, from.Witnesses, from.WitnessDirs, &ports)
	c.Mirrors, errs[1] = c.newNodes(Mirror, mirrors, from.Mirrors, from.MirrorDirs, &ports)
	c.Replicas, errs[2] = c.newNodes(Replica, replicas, nil, from.ReplicaDirs, &ports)
	c.Keys.Trustees, errs[3] = c.putKeys("trustee", from.Trustees)
	c.Keys.Registrars, errs[4] = c.putKeys("registrar", from.Registrars)
	c.Keys.Log, errs[5] = c.putKey("log", from.LogKey)
	c.Keys.Operator, errs[6] = c.putKey("operator", nil)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	return c, o.Spread.place(c)
}

func (c *Cluster) newNodes(role Role, count int, keys []*sig.PrivateKey, dirs []string, ports *addresses) (nodes []*Node, err error) {
	if dirs, err = absolute(dirs...); err != nil {
		return nil, err
	}
	nodes = []*Node{}
	for i := range count {
		name := fmt.Sprintf("%s-%d", role, i+1)
		n := &Node{
			Name: name, Role: role, URL: "http://" + ports.take(),
			Dir: filepath.Join(c.Dir, "data", name), Log: filepath.Join(c.Dir, "logs", name+".log"),
		}
		if role == Replica {
			n.Peer, n.RDAP, n.WHOIS = ports.take(), "http://"+ports.take(), ports.take()
		}
		if i < len(dirs) {
			n.Dir = dirs[i]
		}
		var key *sig.PrivateKey
		if i < len(keys) {
			key = keys[i]
		}
		if n.Key, err = c.putKey(name, key); err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}
