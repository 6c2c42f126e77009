package incident

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/sig"
)

// A keyDir holds the keys that recover makes. A key that is there is never replaced,
// so that the same command can be run again.
type keyDir string

// key returns the file of the key with this name, and its public half.
func (d keyDir) key(name string) (string, sig.PublicKey, error) {
	path := filepath.Join(string(d), name+".key")
	key, err := keyfile.ReadPublic(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = durable.MkdirAll(string(d), 0o700); err == nil {
			key, err = makeKey(path, name == "log" || strings.HasPrefix(name, "replica-"))
		}
	}
	if err != nil {
		return path, sig.PublicKey{}, fmt.Errorf("--new-keys: %w", err)
	}
	return path, key, nil
}

// makeKey asks for a passphrase, and warns of none, only if a person will be there to type it.
func makeKey(path string, signsUnattended bool) (sig.PublicKey, error) {
	if !signsUnattended {
		return keyfile.New(path, false)
	}
	key := sig.GenerateKey()
	return key.Public(), sig.WriteKeyFile(path, key)
}

// notedKey is key, but the public half stays beside it, so that no other is made once it
// has been handed over.
func (d keyDir) notedKey(name string) (string, sig.PublicKey, error) {
	path, half := filepath.Join(string(d), name+".key"), filepath.Join(string(d), name+".pub")
	noted, _ := durable.Load(half, func(text []byte) (sig.PublicKey, error) { // a damaged one is written again
		return sig.ParsePublicKey(strings.TrimSpace(string(text)))
	})
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && noted != (sig.PublicKey{}) {
		return path, noted, nil
	}
	_, key, err := d.key(name)
	if err == nil && key != noted {
		err = durable.WriteFile(half, []byte(key.String()+"\n"), 0o644)
	}
	return path, key, err
}

func (d keyDir) has(name string) bool {
	_, err := os.Stat(filepath.Join(string(d), name))
	return err == nil
}

// makeLogKey refuses to replace a log key that has left, since another would start another recovery.
func (f *recoverFlags) makeLogKey() (string, error) {
	d := keyDir(f.keyDir)
	// Release 0.4.0 noted no public halves, but made these keys only for a drafted record.
	_, noRecord := os.Stat(filepath.Join(f.dir, recovery.RecordFile))
	used := d.has("log.pub") || noRecord == nil && (d.has("operator.key") || d.has("replica-1.key"))
	if used && !d.has("log.key") {
		return "", fmt.Errorf("--new-keys: %s has served a recovery, and its log.key is gone. To go on with that recovery, put the key back or give it with --log-key. Another recovery needs a new directory", d)
	}
	path, _, err := d.notedKey("log")
	return path, err
}

// makeKeys stands in for --log-key and --pool-key, where they are not given.
func (f *recoverFlags) makeKeys(ctx context.Context, setup audit.Setup) (err error) {
	if made, _ := os.ReadDir(f.keyDir); len(made) == 0 {
		setup.Log.Printf("Making the next epoch's keys in %s. The log's and replicas' have no passphrase, so guard that directory. Any passphrase that you give another goes to its keeper.", f.keyDir)
	}
	if f.logKey == "" {
		if f.logKey, err = f.makeLogKey(); err != nil {
			return err
		}
	}
	if len(f.poolKeys) > 0 {
		return nil
	}
	logKey, err := keyfile.ReadSecret(f.logKey)
	if err != nil {
		return err
	}
	// A signed record has fixed the registrar's keys, which may have gone to their keepers since.
	if record := recovery.SignedRecord(f.dir, logKey.Public()); record != nil {
		for _, c := range record.Pool.Contacts {
			f.poolKeys = append(f.poolKeys, c.Key.String())
		}
		return nil
	}
	a := audit.Auditor{Setup: setup, Request: audit.Request{Purpose: audit.ForRecovery, FencedHere: recovery.FencedEpoch(f.dir)}}
	a.Learn(ctx) // the trust file may be from before the registrar's last keys
	// A resumed run must name the same keys, even if its trust file has gained a record.
	d := keyDir(f.keyDir)
	made := func(n int) bool {
		return d.has(fmt.Sprintf("registrar-%d.key", n)) || d.has(fmt.Sprintf("registrar-%d.pub", n))
	}
	before := a.Chain.Registrars()
	for n := 1; n <= max(len(before.Contacts), int(f.poolThreshold)) || made(n); n++ {
		_, key, err := d.notedKey(fmt.Sprint("registrar-", n))
		if err != nil {
			return err
		}
		f.poolKeys = append(f.poolKeys, key.String())
	}
	return nil
}

// makesReplicaKeys reports whether recover makes the replicas' keys and an operator's. Replicas that await a seed have their own.
func (f *recoverFlags) makesReplicaKeys() bool { return f.keyDir != "" && len(f.deliver) == 0 }

// newOperators returns the keys of --operator, and the one that --new-keys makes.
func (f *recoverFlags) newOperators() ([]sig.PublicKey, error) {
	keys, err := input.Each(f.operators, input.ReadPublicKey)
	if err != nil {
		return nil, fmt.Errorf("--operator: %w", err)
	}
	if !f.makesReplicaKeys() {
		return keys, nil
	}
	_, made, err := keyDir(f.keyDir).notedKey("operator")
	if !slices.Contains(keys, made) {
		keys = append(keys, made)
	}
	return keys, err
}
