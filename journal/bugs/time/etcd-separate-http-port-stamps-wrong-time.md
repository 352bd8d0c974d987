# With a separate HTTP port of etcd, a rebooted solo leader stamped records three days early

- **Cause:** With `--listen-client-http-urls`, the client port serves only gRPC, which has no time. etcd does not advertise the HTTP port.
- **Fix:** The node then asks the advertised peer ports, which answer `GET /version` too. With TLS it tries both HTTP versions.
- **Rejected:** A lease ID contains only the start time of its member, which would make timestamps early. A lease's remaining time restarts with a new leader.
- **Remains:** Peer ports behind a firewall or with their own CA need the setting `etcd_http_urls`. Without it the node warns, and stamps as before.
- **Tests:** `etcd_with_a_separate_http_port_reports_its_time`, and the script of this name.
