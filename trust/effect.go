package trust

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Effect returns what opening e does to the state.
func (e *Epoch) Effect() rules.Epoch {
	effect := e.Record.Effect()
	effect.Context = e.Context
	return effect
}

// CheckRules refuses an epoch whose rules this program does not know. Whoever reads
// entries or a state must ask. Cosigners read neither, so they need no upgrade for new rules.
func (e *Epoch) CheckRules() error { return rules.CheckVersion(uint64(e.Config.Rules)) }

// Effects returns the effect of every epoch, oldest first.
func (c *Chain) Effects() []rules.Epoch {
	effects := make([]rules.Epoch, len(c.epochs))
	for i, e := range c.epochs {
		effects[i] = e.Effect()
	}
	return effects
}

// Effect is for a founding or a recovery that is being drafted: it leads to the
// state root that the record still lacks. For upkeep, only Epoch.Effect knows
// the context.
func (r *Record) Effect() rules.Epoch {
	effect := rules.Epoch{
		Index: r.Head.Size, Version: uint64(r.Config.Rules), Import: r.Import, Ruling: r.Ruling,
		Trustees: entry.Trustees{Threshold: r.Config.TrusteeQuorum},
	}
	for _, t := range r.Config.Trustees {
		effect.Trustees.Keys = append(effect.Trustees.Keys, t.Key)
	}
	if r.Kind != Upkeep {
		pool := r.Pool
		effect.Context = r.Context()
		effect.Pool = &pool
	}
	return effect
}

// Registrars returns the pool's contacts and thresholds as the trustees last set
// them, at the founding or a recovery. Changes in the log may have altered them since.
func (c *Chain) Registrars() entry.Setup {
	last := len(c.epochs) - 1
	for c.epochs[last].Record.Kind == Upkeep {
		last--
	}
	return c.epochs[last].Record.Pool
}
