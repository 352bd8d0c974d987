# Revoking a certificate

Withdrawing one certificate needed a new CA.

| Option | Result |
|---|---|
| A list in the cluster metadata | Not built. Witness processes and relays do not read it, and a revoked operator or node could edit it. |
| A CRL in a file of its own | Not built. The first revocation would need a new setting, and so a restart of every process. |
| A CRL in the CA file (chosen) | Every process already reloads that file, and then verifies its open connections again. |

The price is that the operator distributes the file. The gauge `revoked_certificates` shows a process that lacks it.

- A reload was rejected if the new CA file did not verify the process's own certificate. A revoked node would thus have ignored all other revocations. It now adopts the CA file alone.
- `revoke` and `issue` check that the key belongs to the CA's certificate.

## Who checks the lists

Release 0.5 passed the lists to webpki. That selects the first list with the issuer's name and a matching scope, skips the others, and checks no trust
anchor. Four bugs followed, three of which left a revoked certificate valid while the gauge counted it.

| Option | Result |
|---|---|
| One webpki verifier per CA, with only that CA's list | Not built. It still skips a list whose scope it does not match. |
| Leave revoked CAs out of the trust anchors | Not built. A node below such a CA would find its own certificate unverifiable, and keep the previous file. |
| Reject every list whose signer is not in the file | Not built. A root in the file with the list of an intermediate is a usual setup, and worked. |
| Compare each chain with the entries after webpki has verified it (chosen) | No entry can be skipped. A signature is checked only when a serial number or a revoked CA's name matches. |

A self-signed certificate is never revoked, because a root's own serial number can equal one that it has issued.

## Which path counts

| Option | Result |
|---|---|
| Refuse a chain with any revoked certificate | Built first. It refused a chain with a superseded intermediate, and protected nothing: the sender can omit that certificate. |
| Revoke a CA of the file once all its certificates are listed | Built first. An expired certificate is never listed, and webpki ignores the validity of an anchor. |
| Revoke it once any is listed | Not built. Revoking a superseded certificate would stop the renewed CA. |
| Require a path of unrevoked certificates (chosen) | An expired certificate of the file counts as revoked if its issuer has a list there, and never keeps a revoked CA trusted. |
