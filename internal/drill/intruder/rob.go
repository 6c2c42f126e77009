package intruder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A Robbery steals from whatever holders a registry has.
type Robbery struct {
	Chain *trust.Chain
	// Disks are the directories of stopped replicas. All end up with the forged log.
	Disks []string
	// LogKeys include the current epoch's.
	LogKeys, RegistrarKeys []*sig.PrivateKey
	// Victims is how many holders to rob, and Blocks the most to take from each.
	Victims, Blocks int
	// Seed picks the victims.
	Seed uint64
	// Remote allows witnesses and mirrors on other machines.
	Remote bool
}

// Run forges a contact for each victim, has that contact transfer its blocks to
// a new holder, and gets the witnesses to cosign. It calls note before they do,
// so that no forgery is ever saved without its record.
func (r Robbery) Run(ctx context.Context, note func(*Loot) error) (err error) {
	disk, err := Longest(ctx, r.Disks)
	if err != nil {
		return err
	}
	chain, logKey, err := r.epochOf(disk)
	if err != nil {
		return err
	}
	in, err := Break(disk, chain, logKey)
	if err != nil {
		return fmt.Errorf("opening %s, whose replica must be stopped: %w", disk, err)
	}
	loot, err := r.steal(in)
	if err == nil {
		err = note(loot)
	}
	if err == nil {
		err = in.save(ctx)
	}
	if err := errors.Join(err, in.Close()); err != nil {
		return err
	}
	return Spread(disk, r.Disks)
}

func (in *Intruder) save(ctx context.Context) error {
	signed, err := in.Seal()
	if err == nil {
		_, err = in.Cosign(ctx, signed)
	}
	return err
}

// epochOf returns the chain as a disk has it, and the stolen key of its last epoch.
func (r Robbery) epochOf(disk string) (*trust.Chain, *sig.PrivateKey, error) {
	chain := r.Chain
	for _, file := range archive.ReadRecords(disk) {
		record, err := trust.ParseRecord(file)
		if err == nil {
			chain, err = chain.Extend(record)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s is not of the trust file's registry: %w", disk, err)
		}
	}
	e := chain.Current()
	for _, c := range e.Config.Cosigners() {
		if !r.Remote && !onLoopback(c.URL) {
			return nil, nil, fmt.Errorf("%s is at %s, on another machine, so this may be a registry in real use, where only a recovery undoes a robbery. "+
				"If it is one for rehearsals, add --rehearsal %s", c.Name, c.URL, chain.Name())
		}
	}
	i := slices.IndexFunc(r.LogKeys, func(k *sig.PrivateKey) bool { return k.Public() == e.Config.LogKey })
	if i < 0 {
		return nil, nil, fmt.Errorf("the log key of epoch %d is %s: give its file with --log-key", e.Number, e.Config.LogKey)
	}
	return chain, r.LogKeys[i], nil
}

func onLoopback(address string) bool {
	u, err := url.Parse(address)
	return err == nil && direct.IsLoopbackHost(u.Hostname())
}

func (r Robbery) steal(in *Intruder) (*Loot, error) {
	s := in.txn.Commit()
	registrar := slices.DeleteFunc(slices.Clone(r.RegistrarKeys), func(k *sig.PrivateKey) bool {
		return !s.Contact(entry.Pool, k.Public()).Live
	})
	if len(registrar) == 0 {
		return nil, errors.New("none of these keys is now the registrar's: give one with --registrar-key")
	}
	victims, err := r.pick(s, registrar)
	if err != nil {
		return nil, err
	}
	thief := seeded.KeyAt(r.Disks[0])
	loot := &Loot{Format: lootFormat, Registry: in.chain.ID(), Epoch: in.chain.Current().Number, Thief: fmt.Sprint("THIEF-", in.Size())}
	// The enrolment is properly signed, so it stands unless the trustees rule on it.
	enrolled, err := in.Log(&entry.Enrol{
		Fields: entry.NewFields(map[string]string{entry.FieldHandle: loot.Thief}), LastResort: true,
		Setup: entry.Setup{
			Contacts:          []entry.Contact{{Key: thief.Public(), Roles: entry.AllRoles}},
			TransferThreshold: 1,
			ManageThreshold:   1,
		},
	}, append([]*sig.PrivateKey{thief}, registrar...))
	if err != nil {
		return nil, err
	}
	for _, holdings := range victims {
		mole := seeded.KeyAt(r.Disks[0])
		contact := in.AddMole(holdings[0].Holder, mole.Public(), registrar)
		loot.expect(contact, verdict.Unauthorized)
		for _, h := range holdings {
			evidence := entry.NewDocument([]byte("Bill of sale for " + h.Range.String()))
			op := &entry.Transfer{From: h.Holder, To: enrolled.ID, Range: h.Range, Evidence: []entry.Hash{evidence.Hash()}}
			transfer, err := in.Log(op, append([]*sig.PrivateKey{mole, thief}, registrar...), evidence)
			if err != nil {
				return nil, err
			}
			loot.expect(transfer, verdict.Dependent, contact.Index)
			loot.Stolen = append(loot.Stolen, Stolen{h.Range, h.Holder, s.ShowHolding(h).Handle})
		}
	}
	return loot, nil
}

// pick returns the holdings to take, by victim. A victim is a holder for which
// one key can transfer, and for which the stolen keys cannot sign.
func (r Robbery) pick(s *state.State, registrar []*sig.PrivateKey) ([][]rules.Holding, error) {
	var victims [][]rules.Holding
	place := map[entry.HolderID]int{}
	for _, family := range []number.Family{number.IPv4, number.IPv6, number.ASN} {
		for _, h := range s.Holdings(number.Prefix(family, number.Number{}, 0), nil) {
			holder, _ := s.Holder(h.Holder)
			signsFor := slices.ContainsFunc(registrar, func(k *sig.PrivateKey) bool { return s.Contact(h.Holder, k.Public()).Live })
			if signsFor || holder.Need(entry.RoleTransfer) != 1 {
				continue
			}
			if _, seen := place[h.Holder]; !seen {
				place[h.Holder] = len(victims)
				victims = append(victims, nil)
			}
			if i := place[h.Holder]; len(victims[i]) < r.Blocks {
				victims[i] = append(victims[i], h)
			}
		}
	}
	if len(victims) == 0 {
		return nil, errors.New("no holder has numbers that one key can transfer, so there is nothing to steal: import or allocate some first")
	}
	rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	return victims[:min(r.Victims, len(victims))], nil
}
