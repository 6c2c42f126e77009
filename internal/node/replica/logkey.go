package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// keyPatience is how long a caller waits for the files. A slower read goes on, and its key is kept for the next call.
const keyPatience = 2 * time.Second

var errKeyFileHangs = errors.New("a file named by --log-key is not read yet: check its disk or mount")

// logKeys finds the log's private keys among the files that the operator named.
type logKeys struct {
	read    func() ([]*sig.PrivateKey, error)
	replica uint64
	// found is by public key. A rotation needs two at once.
	found sync.Map
	// reads keeps a mount that hangs from holding one more thread for each call.
	reads singleflight.Group
	// givenUp counts the reads that have hung since one ended.
	givenUp atomic.Int32
}

// of returns the key that signs checkpoints under config.
//
// A leader that waited for a mount that hangs would go on sending heartbeats, and stop all writes.
func (k *logKeys) of(config *trust.Config) (*sig.PrivateKey, error) {
	want := config.LogKey
	if key, read := k.found.Load(want); read {
		return key.(*sig.PrivateKey), nil
	}
	read, err := k.await(want.String(), keyPatience, func() (any, error) { return k.find(want) })
	key, _ := read.(*sig.PrivateKey)
	return key, err
}

// list returns the keys in the files. One that is unreadable, or behind a read that hangs, is not listed.
func (k *logKeys) list() []*sig.PrivateKey {
	read, _ := k.await("", operatorTimeout/2, func() (any, error) { return k.read() })
	keys, _ := read.([]*sig.PrivateKey)
	return keys
}

// await joins the read of that name, or starts one. A read may never end although its mount is back, so
// each is given up in time, and each after twice as long as the last.
func (k *logKeys) await(name string, patience time.Duration, read func() (any, error)) (any, error) {
	watched := func() (any, error) {
		defer time.AfterFunc(operatorTimeout<<min(k.givenUp.Load(), 8), func() {
			k.givenUp.Add(1)
			k.reads.Forget(name)
		}).Stop()
		defer k.givenUp.Store(0)
		return read()
	}
	select {
	case read := <-k.reads.DoChan(name, watched):
		return read.Val, read.Err
	case <-time.After(patience):
		return nil, fmt.Errorf("replica %d: %w", k.replica, errKeyFileHangs)
	}
}

func (k *logKeys) find(want sig.PublicKey) (*sig.PrivateKey, error) {
	keys, err := k.read()
	for _, key := range keys {
		if key.Public() == want {
			k.found.Store(want, key)
			return key, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("replica %d lacks the log key %s: put it in a file named by --log-key", k.replica, want), err)
}
