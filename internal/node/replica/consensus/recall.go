package consensus

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"meridian.example/cadastre/sig"
)

// A majority can go on without what the log committed, and a replaced key must stay out even then. So the
// machine leaves the signed replacements with parties outside the group, and a node recalls them from there.
// Those parties show them to anyone. So each is sealed under its old key, which only the group's lists name.

func sealerFor(cluster [32]byte, old sig.PublicKey) cipher.AEAD {
	key := sha256.Sum256(fmt.Appendf(nil, "cadastre sealed replacement v1\n%x\n%s\n", cluster, old))
	block, _ := aes.NewCipher(key[:]) // the key has a right length
	sealer, _ := cipher.NewGCM(block) // and so has the block
	return sealer
}

// seal gives the same bytes each time, so that a machine can tell which replacements it has left already.
func (n *Node) seal(r replacement) []byte {
	plain, _ := json.Marshal(r) // none of its types can fail
	sealer, sum := sealerFor(n.cfg.Cluster, r.Old), sha256.Sum256(plain)
	nonce := sum[:sealer.NonceSize()]
	return sealer.Seal(slices.Clone(nonce), nonce, plain, nil)
}

// unseal returns a replacement of one of the members.
func unseal(cluster [32]byte, sealed []byte, members []sig.PublicKey) (r replacement, ok bool) {
	for _, old := range members {
		sealer := sealerFor(cluster, old)
		if len(sealed) < sealer.NonceSize() {
			break
		}
		if plain, err := sealer.Open(nil, sealed[:sealer.NonceSize()], sealed[sealer.NonceSize():], nil); err == nil {
			err = json.Unmarshal(plain, &r)
			return r, err == nil
		}
	}
	return r, false
}

// Recall makes those of the sealed replacements that are news here, by the rule for an introduction.
// It must follow the node's own replacements, as in Machine.Apply. The error wraps peer.ErrReplaced, or is nil.
func (n *Node) Recall(sealed [][]byte) error {
	n.recalling.Lock()
	defer n.recalling.Unlock()
	for _, b := range sealed {
		members := n.members()
		if err := n.lockOutIfFormer(b, members); err != nil {
			return err
		}
		r, ok := unseal(n.cfg.Cluster, b, members)
		if !ok || !r.isNewsTo(members) || !r.isSigned(n.cfg.Cluster) {
			continue
		}
		n.cfg.Logger.Warn("this replica had forgotten a replacement: put it in every --peer list", "old", r.Old, "new", r.New)
		if err := n.cfg.Group.Replace(r.Old, r.New); err != nil {
			return err
		}
		n.recalled = append(n.recalled, r)
	}
	return nil
}

// lockOutIfFormer takes half of a replacement from before a recovery. The intruder may have made it, so its new key gets
// no place. It counts only if a member signed it, so a group whose keys are all new is beyond the intruder's reach.
func (n *Node) lockOutIfFormer(sealed []byte, members []sig.PublicKey) error {
	const remedy = "give its place to a new key, in every --peer list"
	for _, cluster := range n.cfg.Former {
		r, ok := unseal(cluster, sealed, members)
		if !ok || n.cfg.Group.Admitted(r.Old) == 0 || !slices.Contains(members, r.Leader) || !r.isSigned(cluster) {
			continue
		}
		if err := n.cfg.Group.LockOut(r.Old); err != nil {
			return fmt.Errorf("%w (that was before the recovery: %s)", err, remedy)
		}
		n.cfg.Logger.Warn("a peer's key was replaced before the recovery, and stays locked out: "+remedy, "key", r.Old)
	}
	return nil
}

func (n *Node) isLockedOut(key sig.PublicKey) bool {
	return n.cfg.Group.Number(key) != 0 && n.cfg.Group.Admitted(key) == 0
}

// recall does not leave the asking to the leader, which may be the very replica that was replaced.
func (s *session) recall() {
	if s.Replacements == nil {
		return
	}
	if err := s.node.Recall(s.Replacements(s.ctx)); err != nil {
		s.end(fatal{err})
	}
}

// SealedReplacements returns all replacements, in order and for Recall. It first commits again those that the log has lost.
func (l *Leadership) SealedReplacements() (sealed [][]byte, _ error) {
	n := l.s.node
	n.recalling.Lock()
	recalled := slices.Clone(n.recalled)
	n.recalling.Unlock()
	for _, r := range recalled {
		if slices.ContainsFunc(l.s.replacementsMade().List, func(made replacement) bool { return made.Old == r.Old }) {
			continue
		}
		if err := l.proposeReplacement(r); err != nil {
			return nil, err
		}
	}
	for _, r := range l.s.replacementsMade().List {
		sealed = append(sealed, n.seal(r))
	}
	return sealed, nil
}
