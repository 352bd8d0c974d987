# A wrong etcd password caused a storm of logins

- **Found by:** A model's reading of the code in pass 1.
- **Symptom:** One client logged in 19 times in 2 s. Each login costs etcd a password hash.
- **Cause:** Every health check without a valid token logged in.
- **Fix:** A refused password is repeated after 1 s, doubling up to 16 s. A changed `password_file` is tried at once.
- **Test:** `etcd::refused_password_is_repeated_rarely_and_a_new_one_at_once`.
- **Cost:** If the password is corrected in etcd instead of the file, a node needs up to 16 s to log in.
