package trust

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/rules"
)

// OldestWritableRules is the oldest version of the rules under which a registry takes changes.
const OldestWritableRules = rules.SetsVersion

// CheckMirrors refuses a new epoch's config that lists no mirror.
func (c *Config) CheckMirrors() error {
	if len(c.Mirrors.Members) > 0 {
		return nil
	}
	return errors.New("no mirror is listed, so root on the replicas could destroy saved updates: start mirrors, and give each a line " +
		"\"mirror NAME KEY URL\" in the roster. For an upkeep or a recovery, `cadastre trust roster` prints one for --roster")
}

// CheckWritable refuses changes in an epoch whose rules or rounds could lose them in a recovery, and
// names the upkeep that ends that. Such an epoch still serves reads, audits, upkeeps and recoveries.
func (r *Record) CheckWritable() error {
	const refused, adopt = "the registry takes no changes ", ", until its operator has run `cadastre operator upkeep --newest-rules`"
	switch {
	case len(r.Config.Mirrors.Members) == 0:
		return errors.New(refused + "with no mirrors, until its operator has started some and run `cadastre operator upkeep --roster FILE`")
	case r.Config.Rules < OldestWritableRules:
		return fmt.Errorf(refused+"under version %d of the rules"+adopt, r.Config.Rules)
	case !r.V2:
		return errors.New(refused + "in an epoch of the old kind" + adopt)
	}
	return nil
}
