package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// cadastre runs one of the operators' commands.
func (r *run) cadastre(limit time.Duration, args ...string) error {
	binary, err := r.cluster.Binary(r.ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	if out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("cadastre %s %s: %w: %s", args[0], args[1], err, out[max(0, len(out)-1500):])
	}
	return nil
}

const commandLimit = 3 * time.Minute

// must is cadastre for a command that has no reason to fail.
func (r *run) must(args ...string) error {
	if err := r.cadastre(commandLimit, args...); err != nil {
		r.recorder.Saw(promises.Progress, "%v", err)
		return errStuck
	}
	return nil
}

// newKey makes a key whose name no earlier run on this cluster has used.
func (r *run) newKey(purpose string) (name, file string, key *sig.PrivateKey, err error) {
	name = fmt.Sprintf("%s.%x", purpose, r.recorder.Now()/int64(time.Millisecond))
	file, key, err = r.cluster.NewKey(name)
	return name, file, key, err
}

// renew gives a node's place to a new machine, with a new key and no data.
func (r *run) renew(n *cluster.Node) (key, directory string, public sig.PublicKey, _ error) {
	name, file, private, err := r.newKey(n.Name)
	if err != nil {
		return "", "", public, err
	}
	return file, filepath.Join(filepath.Dir(n.Dir), name), private.Public(), nil
}

// operatorFlags address a replica that is up.
func (r *run) operatorFlags() ([]string, error) {
	nodes := r.some(r.free(r.cluster.Replicas), 1)
	if nodes == nil {
		return nil, noVictim
	}
	key, err := sig.ReadKeyFile(nodes[0].Key)
	if err != nil {
		return nil, err
	}
	return []string{"--key", r.cluster.Keys.Operator, "--replica", key.Public().String() + "@" + nodes[0].Peer}, nil
}

func (r *run) trusteeFlags() (flags []string) {
	for _, key := range r.cluster.Keys.Trustees {
		flags = append(flags, "--trustee-key", key)
	}
	return flags
}

// replaceReplica replaces one that is gone for good, or else kills one first.
func (r *run) replaceReplica() (activeFault, error) {
	if len(r.cluster.Replicas) < 3 {
		return activeFault{}, noVictim
	}
	if len(r.gone) == 0 {
		r.gone = r.some(r.cluster.Replicas, 1)
		if err := r.crash(r.gone...); err != nil {
			return activeFault{}, err
		}
	}
	n := r.gone[0]
	old, errOld := sig.ReadKeyFile(n.Key)
	key, dir, public, errNew := r.renew(n)
	flags, errFlags := r.operatorFlags()
	if err := errors.Join(errOld, errNew, errFlags); err != nil {
		return activeFault{}, err
	}
	if err := r.must(append([]string{"operator", "replace", old.Public().String(), public.String() + "@" + n.Peer}, flags...)...); err != nil {
		return activeFault{}, err
	}
	n.Key, n.Dir, r.gone, r.wounded = key, dir, r.gone[1:], append(r.wounded, n)
	return activeFault{detail: n.Name}, r.starter(n)()
}

// nextLogKey is the file in which every replica looks for the next epoch's log key.
func (r *run) nextLogKey() string { return filepath.Join(r.scratch, "next-log.key") }

// upkeep opens an epoch, and returns the trust file that has it.
func (r *run) upkeep(name string, change ...string) (string, error) {
	args, err := r.upkeepArguments(name, change...)
	if err != nil {
		return "", err
	}
	trustFile := filepath.Join(r.scratch, name, upkeep.TrustFile)
	if r.random.IntN(2) == 0 {
		if done, err := r.interrupt(args); done || err != nil {
			return trustFile, err
		}
	}
	return trustFile, r.must(args...)
}

func (r *run) upkeepArguments(name string, change ...string) ([]string, error) {
	flags, err := r.operatorFlags()
	command := []string{"operator", "upkeep", "--trust", r.cluster.Trust, "--dir", filepath.Join(r.scratch, name), "--reason", "a drill"}
	return slices.Concat(command, change, flags, r.trusteeFlags()), err
}

// interrupt restarts the leader while a command runs, and may kill the command too.
func (r *run) interrupt(args []string) (done bool, _ error) {
	leader := r.leader()
	limit := []time.Duration{r.upTo(400 * time.Millisecond), 20 * time.Second}[r.random.IntN(2)]
	ended := make(chan error)
	go func() { ended <- r.cadastre(limit, args...) }()
	r.sleep(r.upTo(300 * time.Millisecond))
	err := errors.Join(r.crash(leader...), r.starter(leader...)())
	done = <-ended == nil
	r.say("upkeep: restarted %s meanwhile; finished at the first try: %t", names(leader), done)
	ctx, cancel := context.WithTimeout(r.ctx, traffic.Patience)
	defer cancel()
	_ = r.cluster.Wait(ctx, leader...) // If it stays down, the next calm says so.
	return done, err
}

func (r *run) rotateLogKey() (activeFault, error) {
	name, file, key, err := r.newKey("log")
	if err == nil {
		err = durable.Copy(file, r.nextLogKey())
	}
	if err == nil {
		_, err = r.upkeep(name, "--log-key", key.Public().String())
	}
	if err != nil {
		return activeFault{}, err
	}
	r.cluster.Keys.Log = file
	return activeFault{detail: name}, r.starter()() // which saves the cluster's file
}

// upkeepAmongLiars opens an epoch while the suspects lie about the log's end and
// a mirror is down. The head must still hold every change that was saved.
func (r *run) upkeepAmongLiars() (activeFault, error) {
	lies, err := r.falseHistories(nil)
	if err != nil {
		return activeFault{}, err
	}
	mirrors := r.take(without(r.suspects, r.cluster.Witnesses), all)
	lift := func() error { return errors.Join(lies.lift(), r.starter(mirrors...)()) }
	if err := r.crash(mirrors...); err != nil {
		return activeFault{}, errors.Join(err, lift())
	}
	r.sleep(time.Second + r.upTo(time.Second))
	if _, err := r.rotateLogKey(); err != nil {
		return activeFault{}, errors.Join(err, lift())
	}
	return activeFault{fmt.Sprintf("%s; down: %s", lies.detail, names(mirrors)), lift}, nil
}

// changeWitness gives a witness's seat to a new key and disk, which start only afterwards.
func (r *run) changeWitness() (activeFault, error) {
	c := r.cluster
	if c.Quorum == len(c.Witnesses) {
		return activeFault{}, noVictim
	}
	n := r.take(c.Witnesses, 1)[0]
	key, dir, _, err := r.renew(n)
	if err != nil {
		return activeFault{}, err
	}
	roster := filepath.Join(r.scratch, "roster")
	if err := r.writeRoster(roster, n, key); err != nil {
		return activeFault{}, err
	}
	trustFile, err := r.upkeep(filepath.Base(dir), "--roster", roster)
	if err == nil {
		err = errors.Join(r.crash(n), durable.Copy(trustFile, c.Trust))
	}
	if err != nil {
		return activeFault{}, err
	}
	n.Key, n.Dir = key, dir
	return activeFault{detail: n.Name}, r.starter(n)()
}

// writeRoster describes the cluster as it is, but for one cosigner's key.
func (r *run) writeRoster(path string, changed *cluster.Node, keyFile string) (err error) {
	c := r.cluster
	chain, err := c.Chain()
	if err != nil {
		return err
	}
	public := func(file string) (key sig.PublicKey) {
		private, failure := sig.ReadKeyFile(file)
		err = errors.Join(err, failure)
		if failure == nil {
			key = private.Public()
		}
		return key
	}
	config := chain.Current().Config
	text := fmt.Appendf(nil, "registry %s\nlog-key %s\nregistrar %s\nwitness-quorum %d\nmirror-quorum %d\ntrustee-quorum %d\n",
		chain.Name(), public(c.Keys.Log), public(c.Keys.Registrars[0]), c.Quorum, config.Mirrors.Quorum, config.TrusteeQuorum)
	for _, t := range config.Trustees {
		text = fmt.Appendf(text, "trustee %s %s\n", t.Name, t.Key)
	}
	for _, n := range c.Cosigners() {
		member := trust.Cosigner{Name: n.Name, Key: public(n.Key), URL: n.URL}
		if n == changed {
			member.Key = public(keyFile)
		}
		text = fmt.Appendf(text, "%s %s %s %s\n", n.Role, member.Name, member.Key, member.URL)
	}
	for _, url := range c.ReplicaURLs() {
		text = fmt.Appendf(text, "replica %s\n", url)
	}
	return errors.Join(err, os.WriteFile(path, text, 0o644))
}
