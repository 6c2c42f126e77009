package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// A diskDamage is done to the data directory of a dead node, of which old is an earlier copy.
type diskDamage func(random *rand.Rand, dir, old string) (detail string, err error)

// damage kills a few nodes, harms their disks, and starts them again.
func damage(do diskDamage) func(*run) (activeFault, error) {
	return func(r *run) (activeFault, error) {
		nodes := r.take(r.suspects, 1+r.random.IntN(3))
		// A majority must keep what it was given, and one must if a minority is gone.
		room := (len(r.cluster.Replicas)-1)/2 - len(r.wounded)
		if len(r.gone) > 0 {
			room = min(room, 1-len(r.wounded))
		}
		var replicas []*cluster.Node
		if room > 0 && r.random.IntN(2) == 0 {
			replicas = r.take(r.leader(), 1)
		}
		replicas = append(replicas, r.take(r.cluster.Replicas, min(room, 1+r.random.IntN(2))-len(replicas))...)
		r.wounded = append(r.wounded, replicas...)
		return r.harmDisks(append(replicas, nodes...), do)
	}
}

func (r *run) harmDisks(nodes []*cluster.Node, do diskDamage) (activeFault, error) {
	if len(nodes) == 0 {
		return activeFault{}, noVictim
	}
	if err := r.crash(nodes...); err != nil {
		return activeFault{}, err
	}
	var details []string
	for _, n := range nodes {
		detail, err := r.harmDisk(n, do)
		if err != nil {
			return activeFault{}, fmt.Errorf("%s: %w", n.Name, err)
		}
		details = append(details, n.Name+detail)
	}
	b := activeFault{strings.Join(details, ", "), r.starter(nodes...)}
	if r.random.IntN(2) == 0 {
		return activeFault{detail: b.detail}, b.lift() // back amid the episode's other faults
	}
	return b, nil
}

// harmDisk keeps the disk as it is now, to be the old one next time.
func (r *run) harmDisk(n *cluster.Node, do diskDamage) (detail string, _ error) {
	old := r.oldDisk(n)
	if r.Script != nil {
		return do(r.random, n.Dir, old)
	}
	next := old + ".next"
	if err := os.CopyFS(next, os.DirFS(n.Dir)); err != nil {
		return "", err
	}
	detail, err := do(r.random, n.Dir, old)
	return detail, errors.Join(err, os.RemoveAll(old), os.Rename(next, old))
}

// roundsEnd is the time that the last requests of dead replicas get to land.
const roundsEnd = 300 * time.Millisecond

// mostDisksLost empties or rolls back a majority of the replicas, or all of them.
// Writes are owed only if the mirrors hold all that witnesses were shown.
func (r *run) mostDisksLost() (activeFault, error) {
	c := r.cluster
	if err := errors.Join(r.bringBack(), r.heal(), r.crash(c.Replicas...)); err != nil {
		return activeFault{}, err
	}
	r.sleep(roundsEnd)
	if !r.mirrorsHoldAll() {
		return activeFault{}, errors.Join(skipped("a round was open"), r.starter(c.Replicas...)())
	}
	var details []string
	for _, n := range r.some(c.Replicas, len(c.Replicas)-r.random.IntN((len(c.Replicas)+1)/2)) {
		do, how := emptyDisk, " empty"
		if r.random.IntN(2) == 0 {
			do, how = oldDisk, " old"
		}
		if _, err := do(r.random, n.Dir, r.oldDisk(n)); err != nil {
			return activeFault{}, err
		}
		details = append(details, n.Name+how)
	}
	return activeFault{strings.Join(details, ", "), func() error {
		if err := errors.Join(r.starter(c.Replicas...)(), r.heal()); err != nil {
			return err
		}
		return r.keepOldDisks()
	}}, nil
}

func (r *run) mirrorsHoldAll() bool {
	var asked uint64
	r.network.alter(func() { asked = r.network.asked })
	return len(r.cluster.Mirrors) > 0 && !slices.ContainsFunc(r.cluster.Mirrors, func(n *cluster.Node) bool {
		log, err := tiles.Dial(r.ctx, n.URL+"/log", &http.Client{Timeout: 2 * time.Second})
		return err != nil || log.Size() < asked
	})
}

func (r *run) oldDisk(n *cluster.Node) string {
	return filepath.Join(r.scratch, "old-"+filepath.Base(n.Dir))
}

// keepOldDisks copies the disks that may be harmed, as a snapshot of a running machine would.
func (r *run) keepOldDisks() error {
	if r.Script != nil {
		return nil
	}
	for _, n := range slices.Concat(r.free(r.cluster.Replicas), r.suspects, r.cluster.Followers) {
		if _, err := os.Stat(r.oldDisk(n)); err == nil {
			continue
		}
		err := r.cluster.Pause(n)
		time.Sleep(20 * time.Millisecond)
		if err := errors.Join(err, os.CopyFS(r.oldDisk(n), os.DirFS(n.Dir)), r.cluster.Resume(n)); err != nil {
			return err
		}
	}
	return nil
}

func emptyDisk(_ *rand.Rand, dir, _ string) (string, error) { return "", os.RemoveAll(dir) }

func oldDisk(_ *rand.Rand, dir, old string) (string, error) {
	if _, err := os.Stat(old); errors.Is(err, fs.ErrNotExist) {
		return " (older than its first start)", os.RemoveAll(dir)
	}
	return "", errors.Join(os.RemoveAll(dir), os.Rename(old, dir))
}

// tornWrite spoils the end of one of the files that were written last.
func tornWrite(random *rand.Rand, dir, _ string) (string, error) {
	paths, err := filesByAge(dir)
	if err != nil || len(paths) == 0 {
		return "", err
	}
	return rewrite(dir, paths[random.IntN(min(3, len(paths)))], func(b []byte) ([]byte, string) {
		end := len(b) - 1 - random.IntN(min(len(b), 4096))
		switch random.IntN(3) {
		case 0:
			return b[:end], fmt.Sprintf("cut from %d to %d", len(b), end)
		case 1:
			clear(b[end:])
			return b, fmt.Sprintf("zeros from %d of %d", end, len(b))
		}
		return append(b, b[end:]...), fmt.Sprintf("its last %d bytes again", len(b)-end)
	})
}

func flippedBit(random *rand.Rand, dir, _ string) (string, error) {
	paths, err := filesByAge(dir)
	if err != nil || len(paths) == 0 {
		return "", err
	}
	slices.Sort(paths)
	return rewrite(dir, paths[random.IntN(len(paths))], func(b []byte) ([]byte, string) {
		at, bit := random.IntN(len(b)), random.IntN(8)
		b[at] ^= 1 << bit
		return b, fmt.Sprintf("bit %d of byte %d", bit, at)
	})
}

// filesByAge lists the files that have data, the newest first. A reserve has only zeros.
func filesByAge(dir string) (paths []string, _ error) {
	written := map[string]time.Time{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		info, err := d.Info()
		if err == nil && info.Size() > 0 && filepath.Ext(path) != ".reserve" {
			paths = append(paths, path)
			written[path] = info.ModTime()
		}
		return err
	})
	slices.SortFunc(paths, func(a, b string) int { return written[b].Compare(written[a]) })
	return paths, err
}

// rewrite replaces a file, since other nodes may share it through a hard link.
func rewrite(dir, name string, edit func([]byte) ([]byte, string)) (string, error) {
	path := filepath.Join(dir, name)
	b, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	b, how := edit(b)
	return fmt.Sprintf(" (%s: %s)", name, how), errors.Join(os.Remove(path), os.WriteFile(path, b, 0o600))
}

// failingDisk makes the disks of running nodes fail. A node may exit then, and is
// started again once its disk works. Nothing that it had stored is lost.
func failingDisk(fail func(pid int) (mend func() error, err error)) func(*run) (activeFault, error) {
	return func(r *run) (activeFault, error) {
		nodes := r.victims()
		nodes = nodes[:min(len(nodes), 5)]
		r.checkAlive(nodes)
		var mends []func() error
		lift := func() (err error) {
			r.network.alter(func() { clear(r.network.diskless) })
			for _, mend := range mends {
				err = errors.Join(err, mend())
			}
			r.sleep(300 * time.Millisecond) // for a node that has met the failure to exit
			return errors.Join(err, r.starter(nodes...)())
		}
		for _, n := range nodes {
			if !r.cluster.Running(n) {
				continue
			}
			mend, err := fail(n.PID)
			if err != nil {
				return activeFault{}, errors.Join(err, lift())
			}
			mends = append(mends, mend)
			if n.Role != cluster.Replica {
				r.network.alter(func() { r.network.diskless[n] = r.network.asked })
			}
		}
		return activeFault{names(nodes), lift}, nil
	}
}
