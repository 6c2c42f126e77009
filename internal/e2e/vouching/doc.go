// Package vouching tests the trustees' sittings, and the way of their bases to the mirrors, on the real commands.
package vouching
