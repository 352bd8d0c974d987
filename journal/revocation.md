# Revoking a certificate

Withdrawing one certificate needed a new CA, and even then its open connections continued.

| Option | Verdict |
|---|---|
| A list in the cluster metadata | Not built. Witness processes and relays do not read it, and a revoked operator or node could edit it. |
| A CRL in a file of its own | Not built. The first revocation would need a new setting, and so a restart of every process. |
| A CRL in the CA file (chosen) | Every process already reloads that file. 0.2.0 still reads it, and `openssl verify -crl_check` agrees with it. |

rustls checks the list in a handshake. A reload verifies the chain of each open connection again, as of the time of its handshake,
so that an expiry neither ends a connection nor hides its revocation. It also replaces the ticket keys, so no session is resumed past it.

- webpki uses only the first list of an issuer, so a file with two is refused.
- A process whose own certificate file was unusable would have ignored the new CA file too. It now adopts that file alone.
- The command line first reported "inactive stream" to a revoked caller, because the client's write failed before it read the alert.
