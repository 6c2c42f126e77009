//go:build !js

package main

import "log"

func main() { log.Fatal("this program runs only in a browser: `make build` puts it in cadastre") }
