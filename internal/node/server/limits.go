package server

import (
	"cmp"
	"runtime"
	"time"
)

// Limits bound what clients can take. An address is one IPv4 address or one
// IPv6 /64. A zero field takes its default.
//
// One address may use a whole idle replica, so that one machine can drive the
// peak. What it cannot do is hold enough of any resource to keep others waiting.
type Limits struct {
	// Connections and ConnectionsPerAddress count open connections.
	Connections, ConnectionsPerAddress int
	// Rate is the work that an address may ask for each second, in lookups.
	Rate int
	// CoresPerAddress counts an address's bulk and paged lookups that run at
	// once, and DiskReadsPerAddress its reads of the log. The rest wait their turn.
	CoresPerAddress, DiskReadsPerAddress int
	// PendingPerAddress counts an address's changes that await their outcome.
	PendingPerAddress int
	// Memory and MemoryPerAddress count the bytes of request bodies and large
	// replies that are in transit.
	Memory, MemoryPerAddress int64
	// Transfer is the time allowed to send a request, or to read a reply.
	Transfer time.Duration
	// Idle is how long an unused connection stays open.
	Idle time.Duration
	// Submit is how long a write may take before it is reported as unknown.
	Submit time.Duration
}

// What calls cost, in lookups.
const (
	costLookup = 1
	costChange = 20  // signature checks
	costSlow   = 100 // a disk read
	// costSignature is for each signature of a change that was not saved, past
	// includedSignatures. Finding a bad one takes far longer than checking a good one.
	costSignature = 100
	// costRead is for each holding or record that the leader read, past includedReads.
	// It is more than the read's time, because all other writes wait meanwhile.
	costRead = 16
)

// What costChange pays for.
const includedSignatures, includedReads = 4, 16

// mostDebt is how many seconds of its rate an address can owe for work that was done.
const mostDebt = 5

const (
	// catchUpWait is how long a request waits for a checkpoint that its client
	// has already seen elsewhere. Followers trail the leader by far less.
	catchUpWait = 250 * time.Millisecond
	// turnWait is how long a call waits for its address's earlier ones.
	turnWait = 10 * time.Second
	// smallReply is the largest reply that is not counted against Memory.
	smallReply = 16 << 10
	// bulkReply is the size past which a bulk lookup leaves off answering.
	bulkReply = 2 << 20
)

func (l Limits) withDefaults() Limits {
	l.Connections = cmp.Or(l.Connections, min(65_536, spareDescriptors()))
	l.ConnectionsPerAddress = cmp.Or(l.ConnectionsPerAddress, min(8192, l.Connections/2))
	l.Rate = cmp.Or(l.Rate, 750_000)
	l.CoresPerAddress = cmp.Or(l.CoresPerAddress, max(1, runtime.GOMAXPROCS(0)*3/4))
	l.DiskReadsPerAddress = cmp.Or(l.DiskReadsPerAddress, 16)
	l.PendingPerAddress = cmp.Or(l.PendingPerAddress, 32_000)
	l.Memory = cmp.Or(l.Memory, 512<<20)
	l.MemoryPerAddress = cmp.Or(l.MemoryPerAddress, 96<<20)
	l.Transfer = cmp.Or(l.Transfer, 30*time.Second)
	l.Idle = cmp.Or(l.Idle, 2*time.Minute)
	l.Submit = cmp.Or(l.Submit, 10*time.Second)
	return l
}
