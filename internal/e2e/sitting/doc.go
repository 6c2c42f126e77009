// Package sitting tests an incident as people go through it: finding what a key did,
// drafting the ruling, the trustees' check, and the commands that recover prints.
package sitting
