package archive

import (
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// founded returns the trust file of every test's registry.
func founded(t *testing.T) *trust.Chain {
	t.Helper()
	return trusttest.Found(t, trusttest.Founding(4, 3, 1))
}

// cosigned returns a fully cosigned checkpoint of the chain's last epoch.
func cosigned(chain *trust.Chain, tree checkpoint.Tree) []byte {
	e := chain.Current()
	return trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), e.Config.Cosigners()...).Bytes()
}

// recovered returns the chain after a recovery that continues head, and gives up holes.
func recovered(t *testing.T, head checkpoint.Tree, holes ...merkle.Subtree) *trust.Chain {
	t.Helper()
	chain := founded(t)
	record := trusttest.Recovery(chain.Current(), head)
	for _, h := range holes {
		record.Lost = append(record.Lost, trust.Hole{First: h.First(), End: h.End(), Hash: h.Hash})
	}
	return trusttest.Extend(t, chain, record)
}

// inEpoch gives a seed the records and a checkpoint of epoch 1 or 2.
func inEpoch(t *testing.T, epoch uint64, s Seed) Seed {
	t.Helper()
	tree := checkpoint.Tree{Size: s.Size(), Root: s.Root()}
	head := s.Skeleton
	head.Tail = head.Tail[:len(head.Tail)-1]
	chain := recovered(t, checkpoint.Tree{Size: head.Size(), Root: head.Root()}, s.Holes...).UpTo(epoch)
	s.Records, s.Checkpoint = chain.Files(), cosigned(chain, tree)
	return s
}
