package reading

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// maxRecords is the most bytes that epoch records may add to every answer.
	// Past it they are left out, and a verifier's trust file must hold them.
	maxRecords  = 32 << 10
	maxUnpacked = 8 << 20
)

// A Head is the part of a proof that ties a state root to a cosigned checkpoint.
type Head struct {
	Registry string
	// Checkpoint and Cosigned are its number and time, as answers show them.
	Checkpoint, Cosigned string
	// Service is what the registry says of itself in that state.
	Service Service
	// Packed is the receipt for its seal and the proof of Service, compressed, in base64.
	Packed string
	// Warning is empty unless Packed also holds the order that fenced the checkpoint's epoch.
	Warning string
	// Alarm is empty unless Packed also holds a follower's word that it is held at an alarm.
	Alarm string
	// Originals is nil where there is no log, as in a verifier.
	Originals Originals

	tree checkpoint.Tree
	// hasSets says that the rules keep AS sets apart from records.
	hasSets bool
	// pool shows whether the registry has a custodian.
	pool *state.Holder
	// otherNames is nil in a verifier.
	otherNames *nameIndex
}

func newHead(registry string, n checkpoint.Number, cosigned time.Time, pool *state.Answer, packed string, fence *trust.Fence) *Head {
	h := &Head{
		Registry:   registry,
		Checkpoint: n.String(),
		Cosigned:   cosigned.UTC().Format(time.RFC3339),
		Service:    serviceOf(pool),
		Packed:     packed,
	}
	if pool != nil {
		h.pool = pool.Holder
	}
	if fence != nil {
		h.Warning = fence.Warning()
	}
	return h
}

// NewHead packs the receipt for a checkpoint's seal. The state must be the sealed one, and fence may be nil.
func NewHead(registry string, cosigned time.Time, seal receipt.Receipt, s *state.State, fence *trust.Fence) *Head {
	// Apart from the receipt, where they would be base64, the records compress well.
	records := trust.Bundle{Records: seal.Records, Fence: fence}.Marshal()
	seal.Records = nil
	pool, _ := s.Lookup(serviceQuery) // a malformed state fails the verifier too
	file := codec.AppendBytes(codec.AppendBytes(nil, seal.Marshal()), s.AppendProof(nil, serviceQuery))
	packed := pack(file, trust.Bundle{Fence: fence}.Marshal())
	if len(records) > 0 && len(records) < maxUnpacked/2 {
		if whole := pack(file, records); len(whole) <= len(packed)+maxRecords {
			packed = whole
		}
	}
	head := newHead(registry, trust.NumberOf(seal.Checkpoint.Checkpoint), cosigned, pool, packed, fence)
	head.hasSets, head.otherNames = s.Meta().HasSets(), new(nameIndex)
	head.tree = seal.Checkpoint.Tree
	return head
}

func pack(file, records []byte) string {
	b := bytes.NewBuffer([]byte{headVersion})
	w, _ := flate.NewWriter(b, flate.DefaultCompression) // the level is valid, and a Buffer takes every write
	_, _ = w.Write(file)
	_, _ = w.Write(records)
	_ = w.Close()
	return base64.StdEncoding.EncodeToString(b.Bytes())
}

// alarmPrefix is the length of what AddAlarm puts before a packed head: 9 bytes, which base64 does not pad.
const alarmPrefix = 12

// AddAlarm has answers say that they are held at the alarm with this index. It goes
// into Packed, because a verifier writes the answer again from that alone.
func (h *Head) AddAlarm(index uint64) {
	h.Alarm = api.AlarmWarning(index)
	h.Packed = base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64([]byte{alarmedHeadVersion}, index)) + h.Packed
}

func openHead(chain *trust.Chain, packed string) (*Head, [32]byte, error) {
	version, b, err := decode(packed, alarmedHeadVersion)
	if err != nil {
		return nil, [32]byte{}, err
	}
	if version != alarmedHeadVersion || len(b) < 8 {
		return openPlainHead(chain, packed)
	}
	head, root, err := openPlainHead(chain, packed[alarmPrefix:])
	if err == nil {
		head.AddAlarm(binary.BigEndian.Uint64(b))
	}
	return head, root, err
}

func openPlainHead(chain *trust.Chain, packed string) (_ *Head, root [32]byte, err error) {
	seal, serviceProof, fence, err := unpack(packed)
	if err != nil {
		return nil, root, err
	}
	proven, err := seal.Verify(chain)
	if errors.Is(err, trust.ErrUnknownOrigin) {
		err = fmt.Errorf(`%w; if this is the right trust file, bring it up to date with "cadastre trust add" and a replica's /v1/epochs?after=1`, err)
	}
	if err != nil {
		return nil, root, err
	}
	if root, err = receipt.StateRoot(seal.Checkpoint.Tree, seal.Entry, seal.Proof); err != nil {
		return nil, root, err
	}
	epoch, err := epochOf(chain, seal)
	if err == nil && fence != nil {
		err = epoch.CheckFence(fence)
	}
	if err != nil {
		return nil, root, err
	}
	pool, err := state.Verify(root, serviceQuery, serviceProof)
	head := newHead(proven.Registry, proven.Checkpoint, proven.Cosigned, pool, packed, fence)
	head.tree, head.hasSets = seal.Checkpoint.Tree, epoch.Config.Rules >= rules.SetsVersion
	return head, root, err
}

// epochOf returns the epoch of a verified seal.
func epochOf(chain *trust.Chain, seal *receipt.Receipt) (*trust.Epoch, error) {
	chain, err := chain.Extend(seal.Records...)
	if err != nil {
		return nil, err
	}
	return chain.EpochOf(seal.Checkpoint.Origin)
}

func unpack(packed string) (seal *receipt.Receipt, serviceProof []byte, fence *trust.Fence, err error) {
	_, b, err := decode(packed, headVersion)
	if err != nil {
		return nil, nil, nil, err
	}
	if b, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(b)), maxUnpacked)); err != nil {
		return nil, nil, nil, fmt.Errorf("its proof is damaged: %w", err)
	}
	r := codec.NewReader(b)
	seal, err = receipt.Parse(r.Bytes())
	serviceProof = r.Bytes()
	if err != nil || r.Len() == 0 {
		return seal, serviceProof, nil, err
	}
	bundle, err := trust.ParseBundle(r.Rest())
	seal.Records = bundle.Records
	return seal, serviceProof, bundle.Fence, err
}
