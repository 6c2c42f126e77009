package rehearsal

import (
	"context"
	"errors"
	"runtime"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/sig"
)

// A Kit is what the machines of the board's incident start with. All but the numbers are paths.
type Kit struct {
	// Trust has no addresses.
	Trust string `json:"trust"`
	// Cosigners are the witnesses and then the mirrors.
	Cosigners []PackedNode `json:"cosigners"`
	// Replica is the directory of any of the robbed registry's replicas, which sign with LogKey.
	Replica string `json:"replica"`
	LogKey  string `json:"log_key"`
	// RegistrarKey is one that the ruling does not name.
	RegistrarKey string   `json:"registrar_key"`
	TrusteeKeys  []string `json:"trustee_keys"`
	Ruling       string   `json:"ruling"`
	// Base is as in BoardResult.
	Base uint64 `json:"base"`
}

// A PackedNode is a witness or a mirror.
type PackedNode struct {
	Name string `json:"name"`
	Dir  string `json:"dir"`
	Key  string `json:"key"`
	// Down says that it takes no part in the incident.
	Down bool `json:"down,omitempty"`
}

// Pack holds so many of the board's sittings, and leaves a kit in the history's scratch directory. Its logs are links to the history's, and nothing runs afterwards.
func Pack(ctx context.Context, o Options, sittings int) (kit *Kit, err error) {
	sitter := Means{Computer: Computer{Cores: runtime.NumCPU(), Memory: memory.Allowed() / 2}, Link: link.Shape{Mbit: 1000}}
	in, err := newIncident(IncidentOptions{
		Dir: o.Dir, Log: o.Log, Binary: o.Binary, Replicas: 1, LinkCopies: true, Board: &BoardOptions{Sittings: sittings, Sitter: sitter, Updates: 1},
	})
	if err != nil {
		return nil, err
	}
	cores, _ := machine.Divide([]int{sitter.Cores})
	in.cores = map[string][]int{"sitter": cores[0]}
	err = in.stage(ctx, func(ctx context.Context) error {
		ctx, stop := context.WithCancel(ctx)
		defer in.background.Wait()
		defer stop()
		if err := in.board.holdSittings(ctx); err != nil {
			return err
		}
		if err := errors.Join(in.board.awaitSitting(), in.cluster.Down()); err != nil {
			return err
		}
		kit, err = in.writeKit()
		return err
	})
	return kit, err
}

func (in *incident) writeKit() (*Kit, error) {
	kit := &Kit{
		Trust: in.Dir.Trust(), Replica: in.scratch("data", "replica"), TrusteeKeys: in.cluster.Keys.Trustees, Base: in.board.result.Base,
		LogKey: in.scratch("keys", "stolen-log.key"), RegistrarKey: in.scratch("keys", "registrar.key"), Ruling: in.scratch("ruling.json"),
	}
	for _, n := range in.cluster.Cosigners() {
		kit.Cosigners = append(kit.Cosigners, PackedNode{Name: n.Name, Dir: n.Dir, Key: n.Key})
	}
	for _, n := range in.expected.Down {
		kit.Cosigners[n].Down = true
	}
	return kit, errors.Join(in.cloneRobbedReplica(kit.Replica), new(attempt).rule(kit.Ruling, in.expected.Ruling),
		sig.WriteKeyFile(kit.LogKey, in.expected.Key(history.LogKey)), sig.WriteKeyFile(kit.RegistrarKey, in.expected.Key(history.Name("registrar", 0))))
}
