package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
)

// replaceOperator retires the operator's key, as a recovery does, and keeps it as operator.N.key. Its file
// gets the key that "recover --new-keys" made in dir, or else a new one, of the seed's epoch.
func (c *Cluster) replaceOperator(dir, seed string) error {
	old, err := sig.ReadKeyFile(c.Keys.Operator)
	if err != nil {
		return err
	}
	c.Keys.OperatorEpoch = 0
	next, err := sig.ReadKeyFile(filepath.Join(dir, "operator.key"))
	if errors.Is(err, fs.ErrNotExist) || err == nil && next.Public() == old.Public() {
		next, err = seeded.KeyAt(c.Keys.Operator), nil
		c.Keys.OperatorEpoch = uint64(len(archive.ReadRecords(seed)))
	}
	if err != nil {
		return err
	}
	kept := c.Keys.Operator
	for generation := 1; exists(kept); generation++ {
		kept = c.keyFile(fmt.Sprint("operator.", generation))
	}
	if err := os.Rename(c.Keys.Operator, kept); err != nil {
		return err
	}
	return sig.WriteKeyFile(c.Keys.Operator, next)
}
