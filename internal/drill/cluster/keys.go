package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/sig"
)

// KeyFiles are the keys that belong to no one node.
type KeyFiles struct {
	Trustees   []string `json:"trustees"`
	Registrars []string `json:"registrars"` // the pool's contacts at the founding
	Log        string   `json:"log"`        // what the replicas are started with
	Operator   string   `json:"operator"`   // may make the replicas' operator calls
	// OperatorEpoch dates an operator's key that no record names, or is 0.
	OperatorEpoch uint64 `json:"operator_epoch,omitempty"`
	Custodian     string `json:"custodian,omitempty"`
}

// ReadKeys reads key files, such as those in Cluster.Keys.
func ReadKeys(files ...string) ([]*sig.PrivateKey, error) {
	keys := make([]*sig.PrivateKey, len(files))
	for i, file := range files {
		var err error
		if keys[i], err = sig.ReadKeyFile(file); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func (c *Cluster) keyFile(name string) string { return filepath.Join(c.Dir, "keys", name+".key") }

// NewKey returns the key of this name among the cluster's, making it if need be.
func (c *Cluster) NewKey(name string) (file string, key *sig.PrivateKey, err error) {
	file = c.keyFile(name)
	key = seeded.KeyAt(file)
	if err = sig.WriteKeyFile(file, key); errors.Is(err, fs.ErrExist) {
		key, err = sig.ReadKeyFile(file)
	}
	return file, key, err
}

// putKey stores a given key under a name, or makes one if key is nil.
func (c *Cluster) putKey(name string, key *sig.PrivateKey) (file string, err error) {
	if key != nil {
		if err := sig.WriteKeyFile(c.keyFile(name), key); err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	file, stored, err := c.NewKey(name)
	if err == nil && key != nil && stored.Public() != key.Public() {
		err = fmt.Errorf("%s holds another cluster's key: use a new directory", file)
	}
	return file, err
}

// putKeys stores keys as PREFIX-1, PREFIX-2 and so on.
func (c *Cluster) putKeys(prefix string, keys []*sig.PrivateKey) (files []string, err error) {
	files = make([]string, len(keys))
	for i, key := range keys {
		if files[i], err = c.putKey(fmt.Sprintf("%s-%d", prefix, i+1), key); err != nil {
			return nil, err
		}
	}
	return files, nil
}
