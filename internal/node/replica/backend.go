package replica

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

func (r *Replica) servePublic(ctx context.Context, srv *server.Server) error {
	srv.HandleArchive(r.archive.Dir, r.archiveHandler(r.knowsErasures, r.newestCheckpoint))
	srv.HandleDisk(certificates.Path, certificates.Handler(r.cfg.Dir, r.knownChain))
	return srv.Serve(ctx, r.cfg.Public)
}

// newestCheckpoint is the checkpoint that readers are shown, which is stored only later.
// Whoever copies the log needs its chain to check it.
func (r *Replica) newestCheckpoint() ([]byte, *trust.Chain) {
	if v := r.View(); v != nil {
		return v.Checkpoint, v.Chain
	}
	return r.archive.Stored()
}

// knowsErasures reports whether the replica would have heard of an erasure, or of a retired key, from while it was away.
func (r *Replica) knowsErasures() bool {
	return r.readiness.serving.Load() && !r.readiness.isAlone() && !r.lag.withholdsDocuments()
}

// archiveHandler serves the archive, but no document until current says so. Only
// the state knows which were erased while this replica was away.
func (r *Replica) archiveHandler(current func() bool, newest archive.Newest) http.HandlerFunc {
	files := r.archive.HandlerAt(r.mayReadDocuments, newest)
	return func(w http.ResponseWriter, req *http.Request) {
		if strings.HasPrefix(req.URL.Path, archive.DocumentsPath) && !current() {
			http.Error(w, "this replica is still catching up: ask another, or try again", http.StatusServiceUnavailable)
			return
		}
		files.ServeHTTP(w, req)
	}
}

// View implements server.Backend.
func (r *Replica) View() *server.View {
	if !r.readiness.serving.Load() || r.lag.withholdsReads() || r.archive.Log.Unloaded() {
		return nil
	}
	return r.view.Load()
}

// Stalled implements server.Backend.
func (r *Replica) Stalled() bool { return r.health().Stalled }

// ReadHashes implements server.Backend.
func (r *Replica) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	return server.LogReader{Log: r.archive.Log}.ReadHashes(indexes)
}

// Entries implements server.Backend.
func (r *Replica) Entries(first int64, n int) ([][]byte, error) {
	return server.LogReader{Log: r.archive.Log}.Entries(first, n)
}

// Document implements server.Backend.
func (r *Replica) Document(index int64, hash [32]byte) ([]byte, error) {
	// The state decides. The archive's list of erasures lags after a wipe or a
	// catch-up, and a mirror keeps what only the holder has erased.
	key := document.Key{Index: uint64(index), Hash: hash}
	logged, err := r.archive.Log.Entry(key.Index)
	if err != nil {
		return nil, server.NotHeld(err)
	}
	if !r.knowsErasures() || r.archive.Erasures().Withholds(key, logged) {
		return nil, server.ErrNotHeld
	}
	data, err := r.archive.Document(key)
	return data, server.NotHeld(err)
}

func name(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprint("replica-", id)
}

// Status implements server.Backend.
func (r *Replica) Status() api.Status {
	s := r.briefStatus()
	if l := r.leader.Load(); l != nil {
		l.describeCosigners(&s)
	}
	return s
}

func (r *Replica) briefStatus() api.Status {
	raft := r.raftStatus()
	s := api.Status{
		Groups:  true,
		Name:    name(r.group.Self()),
		Leader:  name(raft.Leader),
		Role:    raft.Role,
		Term:    raft.Term,
		LogSize: int64(r.archive.Log.Size()),
	}
	if raft.Role == "joining" {
		s.Role = "catching up"
	}
	if known := r.known.Load(); r.View() != nil {
		s.Serving = true
		s.Checkpoint = known.number()
		s.Cosigned = known.chain.Current().ClaimedTime(known.note)
		s.Paused, s.Holds = r.holdsCopy.Load().In(s.Checkpoint.Epoch).Pause, r.holdsShown()
	}
	verdict, l := r.health(), r.leader.Load()
	s.Writes = s.Serving && !verdict.Stalled
	if trouble := r.trouble.Load(); trouble != nil {
		s.Problem = *trouble
	} else if raft.Leader == 0 {
		s.Problem = errNoLeader.Error()
	} else if verdict.Refused != nil && l == nil {
		s.Problem = verdict.Refused.Error()
	}
	if l != nil {
		s.Pending = l.pending()
		if _, problem := l.standing(); problem != nil {
			s.Problem = problem.Error()
		}
	}
	if r.readiness.superseded.Load() {
		s.Problem = errSuperseded.Error()
	}
	return s
}

func (l *leader) describeCosigners(s *api.Status) {
	if a := l.asking.Load(); a != nil {
		// Until a new leader has tried its cosigners, none would seem to be signing.
		ctx, cancel := context.WithDeadline(l.ctx, l.began.Add(newestTimeout))
		defer cancel()
		a.AwaitTries(ctx)
		for _, signer := range a.Signers() {
			list := &s.Witnesses
			if signer.Mirror {
				list = &s.Mirrors
			}
			*list = append(*list, api.Cosigner{Name: signer.Name, Signing: signer.Signing, Size: int64(signer.Size), Error: signer.Error})
		}
		l.copies.markUnproven(s.Mirrors)
	}
}
