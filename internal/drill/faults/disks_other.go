//go:build !linux

package faults

func fillDisk(int) (func() error, error) { return nil, skipped("it needs Linux") }

func failSyncs(int) (func() error, error) { return nil, skipped("it needs Linux") }

func slowSyncs(int) (func() error, error) { return nil, skipped("it needs Linux") }
