package site

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// No leader takes changes in an outdated epoch, and yet recoveries must deal with what earlier releases
// logged there. So a site that is founded with one writes its disks by itself, while their nodes are stopped.

// An earlierLeader answers at the address of such a site's only replica. It logs the changes
// of the founding epoch, and passes every call on, so that the replica gives their receipts.
type earlierLeader struct {
	site   *Site
	behind string // where the replica listens

	mu   sync.Mutex
	seen map[string]bool // a client that waits sends its changes again
}

func newEarlierLeader(o *cluster.Options) *earlierLeader {
	l, prepare := &earlierLeader{behind: Must(cluster.FreePorts(1))[0], seen: map[string]bool{}}, o.Prepare
	o.Prepare = func(n *cluster.Node, cmd *exec.Cmd) {
		if n.Role == cluster.Replica {
			cmd.Args[slices.Index(cmd.Args, "--listen")+1] = l.behind
		}
		if prepare != nil {
			prepare(n, cmd)
		}
	}
	return l
}

func (l *earlierLeader) serve(s *Site) {
	l.site, s.patience = s, 5*time.Minute // each change restarts nodes, perhaps on a starved machine
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.behind})
	proxy.FlushInterval = -1
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	s.Mock(s.Replicas[0].Address(), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathEnquire { // the earlier leader would take the changes
			_ = json.NewEncoder(w).Encode(api.SubmitReply{})
			return
		}
		if r.URL.Path == api.PathSubmit {
			body, _ := io.ReadAll(r.Body) // the replica refuses one that is cut short
			r.Body = io.NopCloser(bytes.NewReader(body))
			l.log(body)
		} else if r.URL.Path != api.PathHealth && r.URL.Path != api.PathStatus {
			l.log(nil) // so that no client learns of its change, and lets the test go on, while nodes are being started
		}
		proxy.ServeHTTP(w, r)
	})
}

func (l *earlierLeader) log(body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var request api.SubmitRequest
	s := l.site
	_ = json.Unmarshal(body, &request) // the replica refuses what does not parse
	fresh := slices.DeleteFunc(request.Changes, func(sent api.Submission) bool { return l.seen[string(sent.Entry)] })
	if len(fresh) == 0 {
		return
	}
	if status, err := s.Replicas[0].Status(s.Context()); err != nil || status.Checkpoint.Epoch != 1 {
		return
	}
	s.StopReplicas()
	s.Forge(s.Replicas[0].Dir, true, func(in *intruder.Intruder) {
		for _, sent := range fresh {
			l.seen[string(sent.Entry)] = true
			if err := in.Admit(Must(entry.ParseChange(sent.Entry)), sent.Documents); err != nil {
				s.Logf("an earlier leader would refuse a change: %v", err)
			}
		}
	})
	s.StartReplicas()
}

// cosignedEarlier leaves some witnesses as if they had cosigned a checkpoint of an epoch
// that does not escrow. It returns the checkpoint with their cosignatures.
func (s *Site) cosignedEarlier(prove func(old, size uint64) ([]checkpoint.Hash, error), signed *checkpoint.Signed, witnesses ...*cluster.Node) *checkpoint.Signed {
	running := slices.DeleteFunc(slices.Clone(witnesses), func(n *cluster.Node) bool { return !s.Running(n) })
	s.Check(s.Stop(running...))
	cosigned := signed
	for _, n := range witnesses {
		store := Must(witness.OpenSimulated(n.Dir, Must(sig.ReadKeyFile(n.Key)), s.Founding))
		g := store.State()
		request := gate.Request{Old: g.Last.Size, Proof: Must(prove(g.Last.Size, signed.Size)), Signed: signed}
		request.Term = gate.NewTerm(g.Term()+1, signed.Origin, g.Key, s.LogKey)
		cosigned = cosigned.With(Must(store.Add(request, time.Now())))
		s.Check(store.Close())
	}
	s.Check(s.Start(s.Context(), running...))
	s.Check(s.Wait(s.Context(), running...))
	return cosigned
}

func (s *Site) withEveryVote(signed *checkpoint.Signed) *checkpoint.Signed {
	for _, n := range s.Witnesses {
		signed = signed.With(trust.SignVote(signed.Checkpoint, n.Name, Must(sig.ReadKeyFile(n.Key))))
	}
	return signed
}

// rosterWithAMirror returns the roster for the recovery of a site that was founded with no mirrors, and starts its mirror.
func (s *Site) rosterWithAMirror() (path string) {
	if len(s.Mirrors) == 0 {
		s.Check(s.AddMirror(s.Context()))
	}
	public := func(file string) sig.PublicKey { return Must(sig.ReadKeyFile(file)).Public() }
	roster := strings.Replace(found.PresentRoster(s.Founding), s.LogKey.Public().String(), public(s.NewLogKey).String(), 1) +
		fmt.Sprintf("registrar %s\nmirror %s %s %s\n", public(s.NewPoolKey), s.Mirrors[0].Name, public(s.Mirrors[0].Key), s.Mirrors[0].URL)
	path = filepath.Join(s.TempDir(), "roster")
	s.Check(os.WriteFile(path, []byte(roster), 0o644))
	return path
}
