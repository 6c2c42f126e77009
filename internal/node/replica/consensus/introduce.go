package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A node that missed replacements may know no peer that is left. So the leader signs each
// replacement, and a new replica shows the list to any peer that refuses it. The peer takes
// a signed one as it would have taken the log from that leader: only while the signer has a place.

const (
	introducePath = "/raft/introduce"
	// introduceTimeout is long, since a peer that refuses this node gives it no round trip to go by.
	introduceTimeout = 10 * time.Second
)

// digest is what the leader signs.
func (r replacement) digest(cluster [32]byte) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "cadastre replacement v1\n%x\n%s\n%s\n", cluster, r.Old, r.New))
}

func (r replacement) isSigned(cluster [32]byte) bool {
	return sig.Verify(r.Leader, r.digest(cluster), r.Signature)
}

// isNewsTo reports whether the old key and the signer are among the members, and the new key is not.
func (r replacement) isNewsTo(members []sig.PublicKey) bool {
	return slices.Contains(members, r.Old) && slices.Contains(members, r.Leader) && !slices.Contains(members, r.New.Key)
}

func (n *Node) members() (keys []sig.PublicKey) {
	for id := range uint64(n.cfg.Group.Size()) {
		keys = append(keys, n.cfg.Group.Client(id+1).Key)
	}
	return keys
}

// introduce shows one peer how this node got its place, whenever that peer does not take its calls.
func (s *session) introduce(id uint64) {
	self := s.Group.Client(s.Group.Self()).Key
	for sleep.For(s.ctx, askReplacedEvery) {
		made := s.replacementsMade()
		if !slices.ContainsFunc(made.List, func(r replacement) bool { return r.New.Key == self }) {
			continue
		}
		if _, err := s.askReplacements(id); err == nil {
			continue
		}
		introduction, err := json.Marshal(made)
		if err == nil {
			ctx, cancel := context.WithTimeout(s.ctx, introduceTimeout)
			err = s.Group.Introduce(ctx, id, introducePath, introduction)
			cancel()
		}
		if err != nil { // it is down
			s.Logger.Debug("not introduced", "replica", id, "cause", err)
		}
	}
}

// proven returns the replacements in an introduction that are news here and are signed,
// each by a replica that has a place once the earlier ones are made. It reports whether they give key a place.
func (n *Node) proven(key sig.PublicKey, introduction []byte) (_ appliedReplacements, placed bool) {
	var shown appliedReplacements
	if json.Unmarshal(introduction, &shown) != nil {
		return shown, false
	}
	members := n.members()
	news := appliedReplacements{At: shown.At}
	for _, r := range shown.List {
		if !r.isNewsTo(members) {
			continue
		}
		if n.isLockedOut(r.Leader) || !r.isSigned(n.cfg.Cluster) {
			return news, false // so a stranger costs one check
		}
		members[slices.Index(members, r.Old)] = r.New.Key
		news.List = append(news.List, r)
	}
	return news, slices.Contains(members, key)
}

func (n *Node) serveIntroduction(w http.ResponseWriter, r *http.Request) {
	news, placed := n.proven(peer.CallerKey(r), peer.Introduction(r))
	s := n.current.Load()
	switch {
	case !placed:
		http.Error(w, "no signed replacement gives this key a place", http.StatusForbidden)
	case s == nil:
		http.Error(w, "restarting", http.StatusServiceUnavailable)
	default:
		if err := s.takeReplacements(news); err != nil {
			s.end(fatal{err})
		}
	}
}
