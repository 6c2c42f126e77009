package consensus

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
)

const (
	streamPath = "/raft/stream"
	// A stream's reader sends a byte every pulse. Without one for silence and four round trips, the
	// writer redials: TCP can take minutes to recover from a healed partition.
	pulse       = 250 * time.Millisecond
	silence     = 2 * time.Second
	redialPause = 20 * time.Millisecond
	// streamRoundTrips is what opening a stream takes: TCP, TLS and the first pulse.
	streamRoundTrips = 3
	// outboxFrames is many times the appends that the library has under way to a peer.
	outboxFrames = 1024
	// maxRecord bounds a message, and a record of the write-ahead log.
	maxRecord = 256 << 20
)

// A frame is a Raft message and the incarnations that its sender had met.
type frame struct {
	names   []uint64
	message *pb.Message
}

func (f frame) writeTo(w io.Writer) error {
	body, err := proto.Marshal(f.message)
	if err != nil {
		return err
	}
	if err := binary.Write(w, binary.BigEndian, append(f.names, uint64(len(body)))); err != nil {
		return err
	}
	_, err = w.Write(body)
	return err
}

func readFrame(r io.Reader, replicas int) (frame, error) {
	head := make([]uint64, replicas+1)
	if err := binary.Read(r, binary.BigEndian, head); err != nil {
		return frame{}, err
	}
	if head[replicas] > maxRecord {
		return frame{}, fmt.Errorf("a Raft message of %d bytes is too long", head[replicas])
	}
	body := make([]byte, head[replicas])
	if _, err := io.ReadFull(r, body); err != nil {
		return frame{}, err
	}
	f := frame{names: head[:replicas], message: &pb.Message{}}
	return f, proto.Unmarshal(body, f.message)
}

// greeting opens every call: version, cluster, group size, the caller's and then its name.
func (s *session) greeting() []byte {
	return binary.BigEndian.AppendUint64(s.greetingPrefix(s.Group.Self()), s.name)
}

func (s *session) greetingPrefix(from uint64) []byte {
	return fmt.Appendf(nil, "v1 %x %d of %d\n", s.Cluster, from, s.Group.Size())
}

// greeted passes calls from members of this cluster to the present session.
func (n *Node) greeted(serve func(s *session, w http.ResponseWriter, r *http.Request, from, name uint64)) http.Handler {
	return n.cfg.Group.ForReplicas(func(w http.ResponseWriter, r *http.Request) {
		s := n.current.Load()
		from := n.cfg.Group.Caller(r)
		if s == nil || from == 0 {
			http.Error(w, "restarting", http.StatusServiceUnavailable)
			return
		}
		body, _ := io.ReadAll(io.LimitReader(r.Body, 256))
		name, ok := bytes.CutPrefix(body, s.greetingPrefix(from))
		if !ok || len(name) != 8 {
			if bytes.HasPrefix(body, fmt.Appendf(nil, "v1 %x ", s.Cluster)) {
				n.misplaced.Do(func() {
					s.Logger.Error("a replica has another place in its own list than here, and is refused: give every replica the same --peer flags in the same order",
						"its_key", peer.CallerKey(r), "its_place_here", from, "replicas_here", s.Group.Size())
				})
			}
			http.Error(w, "replicas differ in their registry, latest recovery or order of --peer flags", http.StatusConflict)
			return
		}
		serve(s, w, r, from, binary.BigEndian.Uint64(name))
	})
}

// send queues m for its peer, or drops it. The caller holds s.mu.
func (s *session) send(m *pb.Message) {
	if m.GetType() == pb.MsgApp && len(m.GetEntries()) > 0 && s.isProbing(m.GetTo()) {
		s.thinOutProbe(m)
	}
	// These come many times a second. Behind a backlog they would fill the outbox, and the library would then send all of it again.
	isRoutine := m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0
	if isRoutine && len(s.outbox[m.GetTo()]) >= outboxFrames/2 {
		return
	}
	status := raft.SnapshotFinish
	select {
	case s.outbox[m.GetTo()] <- frame{names: slices.Clone(s.names), message: m}:
	default:
		status = raft.SnapshotFailure
		s.raft.ReportUnreachable(m.GetTo())
	}
	if m.GetType() == pb.MsgSnap { // if it is lost later, the leader's next probe finds out
		s.raft.ReportSnapshot(m.GetTo(), status)
	}
}

// thinOutProbe keeps a probe's entries from crossing the link twice.
func (s *session) thinOutProbe(m *pb.Message) {
	at, outbox := position{Term: m.GetTerm(), Index: m.GetIndex()}, s.outbox[m.GetTo()]
	// The library probes at each heartbeat's reply. A stream keeps its order, so the answer to an empty probe comes after
	// that to the first one. If the peer dropped that one, this answer ends the probing, and the entries are sent again.
	if s.probed[m.GetTo()] == at {
		m.Entries = nil
		return
	}
	s.probed[m.GetTo()] = at
	// The peer would refuse the appends that still wait, since they follow the one that it has refused.
	var others []frame
	for range len(outbox) {
		select {
		case f := <-outbox:
			if f.message.GetType() != pb.MsgApp {
				others = append(others, f)
			}
		default:
		}
	}
	for _, f := range others {
		outbox <- f // Only the holder of s.mu adds any, so there is room.
	}
}

func (s *session) isProbing(id uint64) (is bool) {
	s.raft.WithProgress(func(peer uint64, _ raft.ProgressType, pr tracker.Progress) {
		is = is || peer == id && pr.State == tracker.StateProbe
	})
	return is
}

// streamEnded drops what waits for replica id, and tells the library that what was sent may be lost.
func (s *session) streamEnded(id uint64) {
	for len(s.outbox[id]) > 0 {
		<-s.outbox[id]
	}
	delete(s.probed, id)
	s.raft.ReportUnreachable(id)
}

// sendTo keeps a stream open to replica id.
func (s *session) sendTo(id uint64, outbox chan frame) {
	for pauses := retry.Doubling(redialPause, 5*redialPause); s.ctx.Err() == nil; {
		began, started := time.Now(), s.nextStartOf(id)
		err := s.stream(id, outbox)
		s.Logger.Debug("stream ended", "replica", id, "cause", err)
		lasted := time.Since(began) > silence
		s.do(func() { s.streamEnded(id) })
		if lasted {
			pauses.Reset()
			continue
		}
		select {
		case <-started:
		case <-time.After(pauses.Next()):
		case <-s.ctx.Done():
		}
	}
}

// open makes a call on a connection of its own, which closes when ctx ends.
func (s *session) open(ctx context.Context, client *peer.Client, path string) (net.Conn, error) {
	conn, err := client.Dial(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, client.URL(path), bytes.NewReader(s.greeting()))
	if err != nil {
		return nil, err
	}
	return conn, req.Write(conn)
}

func (s *session) stream(id uint64, outbox chan frame) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	client := s.Group.Client(id)
	conn, err := s.open(ctx, client, streamPath)
	if err != nil {
		return err
	}
	if err := s.awaitPulse(conn); err != nil {
		return err
	}
	go func() {
		for ctx.Err() == nil {
			if err := s.awaitPulse(conn); err != nil || s.Group.Client(id) != client {
				cancel(err)
			}
		}
	}()
	w := bufio.NewWriterSize(conn, 64<<10)
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case f := <-outbox:
			if err = f.writeTo(w); err == nil && len(outbox) == 0 {
				err = w.Flush()
			}
		}
	}
	return err
}

func (s *session) awaitPulse(conn net.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(s.Group.Patience(silence))) // if it fails, so does the read
	var b [1]byte
	if _, err := io.ReadFull(conn, b[:]); err != nil || b[0] == 0 {
		return err
	}
	return fmt.Errorf("replica at %s refused the stream", conn.RemoteAddr())
}

func (s *session) serveStream(w http.ResponseWriter, r *http.Request, from, name uint64) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Time{}) // if it fails, so does the next read
	s.mu.Lock()
	s.meet(from, name)
	if old := s.inbound[from]; old != nil {
		go old.Close()
	}
	s.inbound[from] = conn
	s.mu.Unlock()
	go func() {
		defer conn.Close()
		for s.Group.Caller(r) == from {
			if _, err := conn.Write([]byte{0}); err != nil || !sleep.For(s.ctx, pulse) {
				return
			}
		}
	}()
	for err == nil {
		var f frame
		f, err = readFrame(s.expect(from, buffered), len(s.names))
		s.do(func() {
			switch {
			case s.inbound[from] != conn || s.Group.Caller(r) != from:
			case err != nil:
				s.streamBroke(from)
			default:
				s.receive(from, f)
			}
		})
	}
}
