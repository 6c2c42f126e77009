// Package provenlog reads a registry's log from copies that cannot be trusted, and
// gives out only what is proven.
package provenlog
