# The baseline

The baseline is commit f0f8fe5: the first on which the demo told the whole story and
`cadastre-drill generate` and `bench recover` both worked. It already had batched signature checks
with the vector path, replay on all cores and the segment format, so it is not a naive version.

```sh
make build
bin/cadastre-drill generate --dir D --changes 6000000
bin/cadastre-drill bench recover --dir D
```

On an idle 32-core Zen 3 virtual machine without AVX-512, three runs took 5.36 s (5.36 to 5.44) from
the command to the first saved update: **1.12 million changes a second**, and 3.07 times
`crypto/ed25519.Verify` on all cores in the same runs.

`docs/figures.md` compares later versions with it.
