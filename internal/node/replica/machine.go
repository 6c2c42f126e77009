package replica

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/lead"
)

// machine is the replica as package consensus sees it. A mark is a log size.
type machine struct{ *Replica }

// retryPause separates tries at something that a disk or a peer must first allow.
const retryPause = 200 * time.Millisecond

var errUnknownCommand = errors.New("a command from the leader is in an unknown format: upgrade this replica")

// Apply keeps trying until the command is carried out, since skipping one is not an option.
func (m machine) Apply(ctx context.Context, command []byte) error {
	defer m.trouble.Store(nil)
	for {
		err := m.advancer.apply(ctx, command)
		if err == nil || isFinal(err) {
			return err
		}
		if m.trouble.Swap(new(err.Error())) == nil {
			m.log.Warn("cannot apply the leader's command yet", "cause", err)
		}
		if !sleep.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// isFinal reports whether err must stop the replica.
func isFinal(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, errUnknownCommand) || errors.Is(err, errRecovered) || errors.Is(err, peer.ErrReplaced)
}

func (r *Replica) momentOf(term uint64) lead.Moment {
	m := lead.Moment{Term: term}
	if node := r.node.Load(); node != nil {
		m.Starts = node.Starts()
	}
	return m
}

// Snapshot is the commands that rebuild the line: its checkpoint, its open rounds and the holds.
// The saved entries themselves are the archive's to keep from here on.
func (m machine) Snapshot() ([]byte, error) {
	l := *m.line.Load()
	if m.advancer.trail.isNeeded(l) {
		return nil, errors.New("this replica has yet to pass the rounds that an upkeep dropped, and will try again")
	}
	var commands [][]byte
	if note := l.base().note; note != nil {
		commands = append(commands, cosignedCommand(note))
	}
	for i, open := range l[1:] {
		rounds, err := roundCommands(m.archive.Log, l[i], open)
		if err != nil {
			return nil, err
		}
		commands = append(commands, rounds...)
	}
	if c := m.holdsCopy.Load(); c != nil {
		commands = append(commands, holdsCommand(c))
	}
	return appendList(nil, commands), m.persister.persist(l.base())
}

func (m machine) Restore(ctx context.Context, snapshot []byte) error {
	in := codec.NewReader(snapshot)
	commands := readList(&in)
	if in.Finish() != nil {
		return errUnknownCommand
	}
	m.holdsCopy.Store(nil)
	for _, command := range commands {
		if err := m.Apply(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

func (m machine) Lead(ctx context.Context, raft *consensus.Leadership) {
	heard := &senders{lost: map[uint64]uint64{}}
	for ctx.Err() == nil {
		if err := m.lead(ctx, raft, heard); ctx.Err() == nil {
			m.log.Warn("leading interrupted", "cause", err)
			sleep.For(ctx, retryPause)
		}
	}
}

func (m machine) Held() uint64 { return m.line.Load().base().size() }
