// Package provenlog reads a registry's log from copies that cannot be trusted, and
// gives out only what is proven. Audits, recoveries, upkeep, exports, the monitor
// and verify all read it this way.
//
// [Sources] names the copies, and opens them as [Copies] (copies.go). Given a head
// that the witnesses vouch for, those yield a [Log], whose readers return entries that
// hash into that head, pieced together by package stitch, and nil for holes (log.go).
// Three things are decided here, so that no caller decides them for itself:
//
//   - What the trustees gave up stays out, even if a copy turns up (log.go).
//   - A read that failed is unread, and not absent or different (unread.go).
//   - An earlier recovery's quarantine counts only by its root (quarantine.go).
package provenlog
