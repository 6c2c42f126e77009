# A recovery's `public.trust` lost the addresses of nodes that had moved

**Found by** a model acting as tester of the operator's tools, and by one of the recovery as `recovery-public-trust-drops-addresses`.

**How it showed.** After a move to TLS, newcomers reached no replica, and the monitor that `recover` prints reached no witness.

**Cause.** The file was written from the certificate's chain, which has no addresses.

**Fix.** It keeps the cosigners' addresses, and the replicas' unless the record names new ones. The printed replica commands go by them
too. `trust roster` lists only the moved replicas if there are as many as in the record. With fewer it lists old and new, since an
address does not say which replica it replaces.

**Test.** `TestThePublicTrustFileKeepsTheAddresses`.
