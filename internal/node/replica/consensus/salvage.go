package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// msgGivenUp marks a former log in the applier's queue, where the library puts no message of this type.
	msgGivenUp = pb.MsgProp
	// salvagePatience keeps a machine whose disk has hung from taking the node out of the group.
	salvagePatience = 5 * stalled
)

// giveUpLog comes before a snapshot or stand-ins replace commands that may never have been applied here.
// The peers may have had no room for all that those brought, so this log may have the last copy.
//
// The machine may lack room too, or not yet know which commands count. So the result is
// for the applier's queue, to show it the log again once the file is gone and the snapshot is restored.
func (s *session) giveUpLog() *pb.Message {
	old := s.store.unblanked()
	done := make(chan struct{})
	s.wg.Go(func() {
		defer close(done)
		s.salvage(old)
	})
	select {
	case <-done:
	case <-time.After(salvagePatience):
	}
	return &pb.Message{Type: new(msgGivenUp), Snapshot: old.snapshot, Entries: old.entries}
}

// needsBlanking reports whether a rewrite would put a stand-in anywhere in w.
func (w wholeLog) needsBlanking(b Blanker) bool {
	return blank(b, w.snapshot.GetData()) != nil || slices.ContainsFunc(w.entries, func(e *pb.Entry) bool { return blank(b, e.GetData()) != nil })
}

func (s *session) salvage(old wholeLog) {
	if s.Salvage == nil {
		return
	}
	_, _, body := openEnvelope(old.snapshot.GetData())
	_, snapshot, _ := cutBlock(body)
	var commands [][]byte
	for _, e := range old.entries {
		if kind, _, command := openEnvelope(e.GetData()); kind == kindCommand {
			commands = append(commands, command)
		}
	}
	s.Salvage(snapshot, commands)
}
