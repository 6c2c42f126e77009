// Package incidents tests the recoveries that do not go smoothly: each refusal,
// the ruling that gets past it, and a flood of junk. Every node and command is a
// process of the real program.
package incidents
