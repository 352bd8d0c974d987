# A copy of a site with a wrong endpoint revokes the store of its original

- **Found by:** a model tester of pass 3, who attacked [the revocation of former identities](backup-before-rebuild-stays-valid.md).
- **Symptom:** During a witness cut of 12 s, a staging node revoked the production store.
- **Cause:** Two periods without a record were the only sign that nobody used that identity.
- **Fix:** The store's metadata must also list this node at its own peer address. Pass 4 [relaxed that](../membership/moved-node-leaves-former-identity-valid.md).
- **Test:** The reproduction of this name.
