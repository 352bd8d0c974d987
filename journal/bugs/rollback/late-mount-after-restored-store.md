# A backup's directory record outlasted `rebuild-store`

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** After a disk change, a node ran on its bare mount point, or exited on its new disk.
- **Cause:** The restored record of the former mount took precedence over the metadata.
- **Fix:** The rebuild deletes the record of each node whose mount differs from that in the backup's metadata.
- **Tests:** The script of this name, and `restored_store_stops_node_on_new_disk`.
