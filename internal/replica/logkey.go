package replica

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// keyPatience is how long logKey waits for the files. A slower read goes on, and its key is kept for the next call.
const keyPatience = 2 * time.Second

var errKeyFileHangs = errors.New("a file named by --log-key is not read yet: check its disk or mount")

// logKey returns the key that signs checkpoints under config.
//
// A leader that waited for a mount that hangs would go on sending heartbeats, and stop all writes.
func (r *Replica) logKey(config *trust.Config) (*sig.PrivateKey, error) {
	want := config.LogKey
	if key, read := r.logKeys.Load(want); read {
		return key.(*sig.PrivateKey), nil
	}
	select {
	case read := <-r.keyReads.DoChan(want.String(), func() (any, error) { return r.findLogKey(want) }):
		key, _ := read.Val.(*sig.PrivateKey)
		return key, read.Err
	case <-time.After(keyPatience):
		return nil, fmt.Errorf("replica %d: %w", r.group.Self(), errKeyFileHangs)
	}
}

func (r *Replica) findLogKey(want sig.PublicKey) (*sig.PrivateKey, error) {
	keys, err := r.cfg.LogKeys()
	for _, key := range keys {
		if key.Public() == want {
			r.logKeys.Store(want, key)
			return key, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("replica %d lacks the log key %s: put it in a file named by --log-key", r.group.Self(), want), err)
}
