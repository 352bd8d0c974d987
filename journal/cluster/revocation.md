# Revoking a certificate

Withdrawing one certificate needed a new CA.

| Option | Result |
|---|---|
| A list in the cluster metadata | Not built. Witness processes and relays do not read it, and a revoked operator or node could edit it. |
| A CRL in a file of its own | Not built. The first revocation would need a new setting, and so a restart of every process. |
| A CRL in the CA file (chosen) | Every process already reloads that file, and then verifies its open connections again. |

The price is that the operator distributes the file. The gauge `revoked_certificates` shows a process that lacks it.

- webpki uses only the first list of an issuer (`RevocationOptions::check`), so a file with two is rejected.
- A reload was rejected if the new CA file did not verify the process's own certificate. A revoked node would thus have ignored all other revocations. It now adopts the CA file alone.
- A list with a wrong signature makes webpki reject every certificate of that CA. So `revoke` and `issue` check that the key belongs to the CA's certificate.
