package audit

// A Purpose is why an audit is made. It decides what the audit may leave out, or take from an earlier one.
type Purpose int

// The purposes.
const (
	// InFull hashes every entry again, looks again for every document, and checks the seals unless they are many.
	InFull Purpose = iota
	// ForOperator is InFull, but only a trial (trial.go) if the ruling has changed since the last audit in Dir.
	ForOperator
	// ForQuestion shows what a ruling would do. It may be a trial, and checks no seals.
	ForQuestion
	// BeforeFence tries a recovery's ruling while the registry still runs. It checks no seals.
	BeforeFence
	// ForRecovery examines the head of a fenced registry, and ForTrustee that of a record. Both leave out only the seals.
	ForRecovery
	ForTrustee
	// ForMonitor is one of a monitor's turns. It only probes the entries that an earlier turn has read.
	ForMonitor
	// ForOldSeals runs beside a monitor, as its turns do, and checks the seals however many there are.
	ForOldSeals
)

func (p Purpose) mayBeTrial() bool { return p == ForOperator || p == ForQuestion }

// isQuick reports whether somebody waits to hear only what a ruling does.
func (p Purpose) isQuick() bool { return p == ForQuestion || p == BeforeFence }

func (p Purpose) isMonitors() bool { return p == ForMonitor || p == ForOldSeals }
