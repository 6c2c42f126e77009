package rehearsal

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/liar"
)

// strike starts the members' updates, and the faults. Those go by the progress of the slowest trustee, so
// that they come at the same point at any size: the mirror dies at a third, and that trustee's check at a half.
func (b *board) strike(ctx context.Context) {
	in, began := b.in, time.Now()
	b.serving.sendEdits(ctx, &in.background, b.Updates)
	victim := b.slowest()
	needed, _ := b.needs(victim)
	reach := func(bytes uint64) error {
		check := victim.waiting
		return check.await(ctx, "pulled its part", func() bool { return victim.link.Pulled() >= bytes || check.hasSaid.Load() })
	}
	in.background.Go(func() {
		defer close(b.struck)
		err := reach(needed / 3)
		if err == nil {
			in.Log.Printf("fault: the lying mirror dies")
			b.result.MirrorDied = time.Since(began).Seconds()
			err = errors.Join(in.cluster.Kill(b.liar.node), b.liar.relay.Close(), reach(needed/2))
		}
		if err != nil {
			in.abort(err)
			return
		}
		in.Log.Printf("fault: the check of %s is killed, and started again", victim.name)
		b.result.CheckKilled = time.Since(began).Seconds()
		victim.waiting.kill()
		if err := in.procedure.start(ctx, victim); err != nil {
			in.abort(err)
		}
	})
}

// spoilWitnesses takes away those that are down in the incident, and with BareQuorum all others that can be spared.
func (b *board) spoilWitnesses(ctx context.Context, down []*cluster.Node) error {
	in := b.in
	if !b.BareQuorum {
		return in.cluster.Kill(down...)
	}
	chain, err := in.cluster.Chain()
	if err != nil {
		return err
	}
	var up []int
	for n := range in.cluster.Witnesses {
		if !slices.Contains(in.expected.Down, n) {
			up = append(up, n)
		}
	}
	frozen, killed, liars := down[:len(down)/2], down[len(down)/2:], up[chain.Current().Config.Witnesses.Quorum:]
	in.Log.Printf("%d witnesses are killed, %d are frozen and %d lie", len(killed), len(frozen), len(liars))
	if err := errors.Join(in.cluster.Pause(frozen...), in.cluster.Kill(slices.Concat(killed, in.witnesses(liars))...)); err != nil {
		return err
	}
	return in.serveLiars(ctx, liars, []liar.Mode{liar.Forked, liar.Phantom, liar.Stale, liar.BadSignature}, nil)
}

// callSpare has the first trustee vanish, and another start with nothing but a key and the trust file.
func (in *incident) callSpare(ctx context.Context) error {
	gone := in.trustees[0]
	in.Log.Printf("fault: %s vanishes, and a spare starts", gone.name)
	gone.waiting.kill()
	gone.waiting = nil
	return errors.Join(in.procedure.shareRuling(ctx, in.spare), in.procedure.start(ctx, in.spare))
}

// slowest is the last trustee among those with the narrowest link.
func (b *board) slowest() *party {
	slowest := b.in.trustees[0]
	for _, p := range b.in.trustees {
		if p.shape.Mbit <= slowest.shape.Mbit {
			slowest = p
		}
	}
	return slowest
}

// awaitFaultsOf returns once nothing more will befall a trustee, or the incident has failed.
func (b *board) awaitFaultsOf(p *party) {
	if p == b.slowest() {
		<-b.struck
	}
}

// A lyingMirror is honest with the replicas. To the parties it sends short replies as they are, so
// that it is asked for more, and long ones with a few bytes changed.
type lyingMirror struct {
	node    *cluster.Node
	relay   *http.Server
	replies atomic.Int64
}

// The offsets of the false bytes in a reply.
const firstFalseByte, falseByteEvery = 6000, 100_000

// startLyingMirror makes the first mirror lie to the parties that are made from now on.
func (r *run) startLyingMirror() (_ *lyingMirror, err error) {
	m := &lyingMirror{node: r.cluster.Mirrors[0]}
	m.relay, err = r.startRelay(m.node.URL, func(reply *http.Response) error {
		reply.Body = &falsified{ReadCloser: reply.Body, mirror: m, next: firstFalseByte}
		return nil
	})
	if err != nil {
		return nil, err
	}
	r.fronts = map[*cluster.Node]string{m.node: m.relay.Addr}
	r.expected.Sources = r.expected.Sources[1:] // it is dead when the findings are made
	return m, nil
}

type falsified struct {
	io.ReadCloser
	mirror     *lyingMirror
	read, next int
}

func (f *falsified) Read(b []byte) (int, error) {
	n, err := f.ReadCloser.Read(b)
	for ; f.next < f.read+n; f.next += falseByteEvery {
		if b[f.next-f.read] ^= 1; f.next == firstFalseByte {
			f.mirror.replies.Add(1)
		}
	}
	f.read += n
	return n, err
}
