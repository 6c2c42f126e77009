package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/memory"
)

// Worker is the role of a node that StartWorkers starts. It is not among a cluster's Nodes.
const Worker Role = "worker"

// StartWorkers starts count workers of so many cores each, which all see the directories
// in sources. It returns them, and the flags with which an audit or a recovery uses them.
func (c *Cluster) StartWorkers(ctx context.Context, count, cores int, sources []string) (nodes []*Node, flags []string, err error) {
	auditorFile, auditor, err := c.NewKey("auditor")
	if err != nil {
		return nil, nil, err
	}
	addresses, err := FreePorts(count)
	if err != nil {
		return nil, nil, err
	}
	flags = []string{"--auditor-key", auditorFile}
	for i, address := range addresses {
		name := fmt.Sprint("worker-", i+1)
		file, key, err := c.NewKey(name)
		if err != nil {
			return nodes, nil, err
		}
		n := &Node{
			Name: name,
			Role: Worker,
			URL:  "http://" + address,
			Key:  file,
			Dir:  filepath.Join(c.Dir, "data", name),
			Log:  filepath.Join(c.Dir, "logs", name+".log"),
		}
		if err := os.MkdirAll(n.Dir, 0o755); err != nil {
			return nodes, nil, err
		}
		n.args = []string{
			string(Worker), "--key", file, "--listen", address, "--auditor", auditor.Public().String(), "--dir", n.Dir,
			"--cores", fmt.Sprint(cores), "--memory", fmt.Sprint(memory.Allowed()/3/uint64(count)>>20 + 1),
		}
		for _, source := range sources {
			n.args = append(n.args, "--source", source)
		}
		if err := c.start(ctx, n); err != nil {
			return nodes, nil, err
		}
		nodes = append(nodes, n)
		flags = append(flags, "--worker", key.Public().String()+"@"+address)
	}
	return nodes, flags, nil
}
