package faults

import (
	"encoding/json"
	"errors"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/relay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A fork extends the true log with the seal of a state in which a thief holds
// everything. All of its proofs hold. It is signed with the log key and cosigned
// by every suspect, so it lacks nothing but a quorum.
type fork struct {
	state     *state.State
	logKey    *sig.PrivateKey
	cosigners []*checkpoint.Signer
	branches  sync.Map // by size, in decimal
}

type branch struct {
	head        api.Head
	consistency api.Consistency
}

func (r *run) newFork() (*fork, error) {
	keys, err := cluster.ReadKeys(r.cluster.Keys.Log)
	if err != nil {
		return nil, err
	}
	f := &fork{logKey: keys[0]}
	for _, n := range r.suspects {
		if keys, err = cluster.ReadKeys(n.Key); err != nil {
			return nil, err
		}
		f.cosigners = append(f.cosigners, checkpoint.NewSigner(n.Name, keys[0]))
	}
	thief := entry.ImportedHolder("THIEF")
	b := state.NewBuilder()
	b.PutHolder(thief, rules.Holder{})
	b.PutHolding(rules.Holding{Range: number.IPv6.All(), Holder: thief})
	f.state, err = b.Build()
	return f, err
}

// grow branches off the replica's true head.
func (f *fork) grow(honest honestly) (*branch, error) {
	var base api.Head
	if err := getJSON(honest, api.PathHead, &base); err != nil || base.Checkpoint == nil {
		return nil, errors.New("the replica has no head")
	}
	// The true tree's complete subtrees, smallest first, prove the next leaf.
	size := base.Checkpoint.Size
	edge := append([]tlog.Hash{tlog.RecordHash(base.Seal)}, base.SealProof...)
	for range bits.TrailingZeros64(size) {
		edge = append([]tlog.Hash{tlog.NodeHash(edge[1], edge[0])}, edge[2:]...)
	}
	seal := entry.Seal(f.state.Root())
	root := tlog.RecordHash(seal)
	for _, left := range edge {
		root = tlog.NodeHash(left, root)
	}
	signed := checkpoint.NewSigner(base.Checkpoint.Origin, f.logKey).Sign(checkpoint.Tree{Size: size + 1, Root: root})
	for _, cosigner := range f.cosigners {
		// Each line comes three times, for a client that counts lines.
		signed.Signatures = append(signed.Signatures, slices.Repeat([]checkpoint.Signature{cosigner.Cosign(signed.Checkpoint, time.Now())}, 3)...)
	}
	proof := slices.Insert(slices.Clone(edge), 1, tlog.RecordHash(seal))
	if len(edge) == 1 {
		proof = proof[1:]
	}
	b := &branch{api.Head{Checkpoint: signed, Seal: seal, SealProof: edge}, api.Consistency{Root: base.Checkpoint.Root, Proof: proof}}
	f.branches.Store(strconv.FormatUint(size+1, 10), b)
	return b, nil
}

func (f *fork) reply(call *relay.Call, honest honestly) *relay.Reply {
	arguments := call.URL.Query()
	at, _ := checkpoint.ParseNumber(arguments.Get("at")) // Most calls have none.
	if b, known := f.branches.Load(strconv.FormatUint(at.Size, 10)); known && call.URL.Path == api.PathHead {
		return okJSON(b.(*branch).head)
	}
	if b, known := f.branches.Load(arguments.Get("to")); known && call.URL.Path == api.PathConsistency {
		return okJSON(b.(*branch).consistency)
	}
	query, err := state.ParseQuery(arguments.Get("q"))
	if err != nil || call.URL.Path != api.PathLookup {
		return honest(call)
	}
	b, err := f.grow(honest)
	if err != nil {
		body, _ := json.Marshal(api.Error{Code: api.CodeBehind})
		return &relay.Reply{Status: http.StatusServiceUnavailable, Body: body}
	}
	body, start := api.BeginProof(api.AppendAnswerHeader(nil, trust.NumberOf(b.head.Checkpoint.Checkpoint), time.Now().Unix()))
	body = f.state.AppendProof(body, query)
	api.EndProof(body, start)
	return ok(body)
}
