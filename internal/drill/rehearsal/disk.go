package rehearsal

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
)

// New replicas copy the log from the suspect disks as soon as they start, and five
// copies of a large one would fill the disk. So a rehearsal stops them once it has
// its answers, and needs room only for what they can copy until then.
const (
	roomToCopy = 8 << 30
	// lastReserve is the free space at which a rehearsal gives up.
	lastReserve = 512 << 20
)

// checkRoom refuses a disk that has no room for the seed, the replicas' states
// and their first copying.
func (r *run) checkRoom() error {
	if r.UntilWhole {
		return r.checkRoomForWhole()
	}
	log, err := machine.DiskUsed(archive.LogDir(r.Dir.Copy(history.Name("mirror", 0))))
	if err != nil {
		return err
	}
	const bytesPerRecord = 250
	state, replicas := uint64(r.expected.Census.Records)*bytesPerRecord, uint64(cmp.Or(r.nodes.Replicas, history.Replicas))
	needed := min(log*replicas, roomToCopy) + state*(replicas+1) + lastReserve
	if r.Machines.replicasAreRemote() || r.copiesNothing {
		needed = state + lastReserve
	}
	if free, err := durable.Free(string(r.Dir)); err == nil && free < needed {
		return fmt.Errorf("recovering this history needs about %.1f GB, and %s has %.1f GB free: make room", float64(needed)/1e9, r.Dir, float64(free)/1e9)
	}
	return nil
}

func (r *run) stopReplicas() error { return r.cluster.Stop(r.cluster.Replicas...) }

// watchDisk cancels the rehearsal before its disk is full.
func (r *run) watchDisk(ctx context.Context, cancel context.CancelCauseFunc) {
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if free, err := durable.Free(string(r.Dir)); err == nil && free < lastReserve {
			cancel(fmt.Errorf("the disk of %s is nearly full, so the rehearsal was stopped: make room, starting with %s", r.Dir, r.Dir.Scratch()))
		}
	}
}
