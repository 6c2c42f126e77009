package runbook

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestAKeyThatAQuarantinedChangeGaveTheRegistrarIsNoNewKey(t *testing.T) {
	r := small(t)
	r.StopReplicas()
	moleFile := r.path("mole.key")
	r.JSON(0, "key", "new", moleFile)
	mole, bound := site.Must(sig.ReadKeyFile(moleFile)), sig.GenerateKey()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		in.AddMole(entry.Pool, mole.Public(), site.Keys{mole})
		order := entry.Change{Context: r.Founding.Current().Context, Op: &entry.BindKeys{Bindings: []entry.Binding{{Holder: entry.Pool, Key: bound.Public()}}}}
		order.Sign(mole)
		r.Check(in.Raw(order.Bytes()))
	})
	const refusal = "a quarantined change"
	for _, key := range (site.Keys{mole, bound}) {
		r.says(1, refusal, r.RecoverArgs("--source", r.Disk, "--pool-key", key.Public().String())...)
	}
	r.says(1, refusal, r.RecoverArgs("--source", r.Disk, "--log-key", moleFile)...)
	r.Recover(0, "--source", r.Disk)

	// The quarantine stands, and so does the refusal.
	r.NewAttempt("second")
	r.says(1, refusal, r.RecoverArgs("--pool-key", mole.Public().String())...)
}
