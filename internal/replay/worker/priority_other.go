//go:build !linux

package worker

func giveWay() {}
