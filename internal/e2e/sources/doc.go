// Package sources tests what audits, recoveries and exports make of their sources:
// an earlier quarantine that is lost, and copies that are slow, failing or unread.
package sources
