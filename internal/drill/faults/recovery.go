package faults

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func (r *run) recovery() (activeFault, error) { return r.intrudeAndRecover(r.withFewWitnesses) }

// withFewWitnesses runs recover three times. The first attempt has too few
// witnesses, the second is killed, and the third has a bare quorum.
func (r *run) withFewWitnesses(_ string, args []string) (began int64, _ activeFault, _ error) {
	var down []*cluster.Node
	loss, err := r.outage(false, func(nodes []*cluster.Node) (activeFault, error) {
		down = nodes
		return activeFault{lift: r.starter(nodes[0])}, r.crash(nodes...)
	})
	if err != nil {
		return 0, activeFault{}, err
	}
	began = r.recorder.Now()
	r.noteRecovery(promises.Recovery{Complete: r.cadastre(20*time.Second, args...) == nil}, began)
	if err := errors.Join(loss.lift(), r.cluster.Wait(r.ctx, down[0])); err != nil {
		return 0, activeFault{}, err
	}
	began = r.recorder.Now()
	_ = r.cadastre(r.upTo(500*time.Millisecond), args...) // killed at any step
	if err := r.must(args...); err != nil {
		return 0, activeFault{}, errors.Join(err, r.starter(down...)())
	}
	return began, activeFault{"with a bare quorum", r.starter(down...)}, nil
}

// intrudeAndRecover stages an intrusion, lets the load trade what was stolen, and
// has attempts run the recover command to its end. The hardship under which it did
// so lasts until the new replicas have saved a change.
func (r *run) intrudeAndRecover(attempts func(dir string, args []string) (began int64, hardship activeFault, err error)) (activeFault, error) {
	c := r.cluster
	name, logKey, _, errLog := r.newKey("log")
	_, registrarFile, registrar, errRegistrar := r.newKey("registrar")
	if err := errors.Join(errLog, errRegistrar, r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	// Not among the scratch files: replicas keep the seed.
	dir := filepath.Join(c.Dir, "recovery."+name)
	tampered := filepath.Join(r.scratch, "tampered."+name)
	epoch, err := r.intrude(tampered)
	if err == nil {
		err = r.heal()
	}
	if err != nil {
		return activeFault{}, err
	}
	r.sleep(2*time.Second + r.upTo(time.Second))

	args := []string{"recover", "--trust", c.Trust, "--dir", dir, "--log-key", logKey, "--pool-key", registrar.Public().String(), "--source", tampered}
	for _, n := range c.Replicas {
		args = append(args, "--source", n.Dir)
	}
	args = append(args, r.trusteeFlags()...)
	began, hardship, err := attempts(dir, args)
	if err != nil {
		return activeFault{}, err
	}
	findings, err := findings.Read(dir)
	if err != nil {
		return activeFault{}, err
	}
	done := promises.Recovery{Complete: true, Epoch: epoch + 1}
	for _, v := range findings.Verdicts() {
		done.Quarantined = append(done.Quarantined, v.Index)
	}
	r.noteRecovery(done, began)
	r.firstForgery = 0
	r.sleep(r.upTo(time.Second)) // Meanwhile clients still reach the old replicas.
	c.Keys.Registrars = []string{registrarFile}
	r.load.SetRegistrars([]*sig.PrivateKey{registrar})
	if err := c.ReplaceReplicas(r.ctx, filepath.Join(dir, "seed"), logKey); err != nil {
		return activeFault{}, err
	}
	return activeFault{fmt.Sprintf("epoch %d, %d quarantined, %s", done.Epoch, len(done.Quarantined), hardship.detail), func() error {
		return errors.Join(r.heal(), hardship.lift(), r.keepOldDisks())
	}}, nil
}

func (r *run) noteRecovery(run promises.Recovery, began int64) {
	run.Span = r.recorder.Since(began)
	r.recorder.With(func(record *promises.Record) { record.Recoveries = append(record.Recoveries, run) })
}

// intrude forges sales on the replicas' disks and has them cosigned. It leaves a
// copy with more that no witness saw, and returns the epoch.
func (r *run) intrude(tampered string) (epoch uint64, _ error) {
	c := r.cluster
	keys, err := cluster.ReadKeys(c.Keys.Log, c.Keys.Registrars[0])
	if err != nil {
		return 0, err
	}
	chain, held, err := r.lookAround()
	if err != nil {
		return 0, err
	}
	if err := c.Stop(c.Replicas...); err != nil {
		return 0, err
	}
	dirs := r.replicaDisks()
	disk, err := intruder.Longest(r.ctx, dirs)
	if err != nil {
		return 0, err
	}
	forge := func(dir string, goods []promises.Held, witnessed bool) (err error) {
		in, err := intruder.Break(dir, chain, keys[0])
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, in.Close()) }()
		if err := r.steal(in, goods, keys[1], witnessed); err != nil {
			return err
		}
		signed, err := in.Seal()
		if err != nil {
			return err
		}
		if !witnessed {
			return in.Keep(signed)
		}
		_, err = in.Cosign(r.ctx, signed)
		return err
	}
	if err := forge(disk, held[:len(held)/2], true); err != nil {
		return 0, fmt.Errorf("the intruder failed: %w", err)
	}
	if err := errors.Join(intruder.Spread(disk, dirs), archive.Clone(disk, tampered), forge(tampered, held[len(held)/2:], false)); err != nil {
		return 0, fmt.Errorf("the intruder failed: %w", err)
	}
	return chain.Current().Number, r.starter(c.Replicas...)()
}

func (r *run) replicaDisks() (dirs []string) {
	for _, n := range r.cluster.Replicas {
		dirs = append(dirs, n.Dir)
	}
	return dirs
}

// lookAround finds the present epoch, and who holds what on the market.
func (r *run) lookAround() (*trust.Chain, []promises.Held, error) {
	spy, err := client.Open(r.cluster.Trust, client.Options{Dir: filepath.Join(r.scratch, "intruder")})
	if err != nil {
		return nil, nil, err
	}
	defer spy.Close()
	answer, err := spy.Lookup(r.ctx, promises.Query(r.load.Market()))
	if err != nil {
		return nil, nil, err
	}
	return spy.Chain(), promises.ViewOf(answer.Answer).Held, nil
}

// steal moves goods to one of the members, without their holders' signatures.
func (r *run) steal(in *intruder.Intruder, goods []promises.Held, registrar *sig.PrivateKey, witnessed bool) error {
	thief := r.load.Members()[r.random.IntN(len(r.load.Members()))]
	for _, h := range slices.DeleteFunc(slices.Clone(goods), func(h promises.Held) bool { return h.Holder == thief.ID }) {
		planted, err := in.Log(&entry.Transfer{From: h.Holder, To: thief.ID, Range: h.Range}, []*sig.PrivateKey{thief.Key, registrar})
		if err != nil {
			continue // It was sold while the intruder looked away.
		}
		if witnessed {
			r.firstForgery = cmp.Or(r.firstForgery, planted.Index)
			r.recorder.With(func(record *promises.Record) { record.Forged = append(record.Forged, planted.ID) })
		}
	}
	return nil
}
