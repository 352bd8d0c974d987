# Scrapes the nodes and the CAS service with a read-only certificate, and loads the alert rules.
# Give each cluster its own value of the label `cluster`: the alerts and the dashboard aggregate by it.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: twinlog
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/twinlog/ca.pem
      cert_file: /etc/prometheus/twinlog/monitor.pem
      key_file: /etc/prometheus/twinlog/monitor-key.pem
      server_name: node.twinlog.internal
    static_configs:
      - targets: ["node-0.example.net:7402", "node-1.example.net:7402"]
        labels: {cluster: payments}

  - job_name: twinlog-witness
    scrape_interval: 15s
    scheme: https
    tls_config: &witness_tls
      ca_file: /etc/prometheus/twinlog/ca.pem
      cert_file: /etc/prometheus/twinlog/monitor.pem
      key_file: /etc/prometheus/twinlog/monitor-key.pem
      server_name: witness.twinlog.internal
    static_configs:
      - targets: ["witness-0.example.net:7502", "witness-1.example.net:7502", "witness-2.example.net:7502"]
        labels: {cluster: payments}

  - job_name: twinlog-witness-relay
    scrape_interval: 15s
    scheme: https
    tls_config: *witness_tls
    static_configs:
      - targets: []  # Such as relay-0.example.net:7512, if the cluster has relays.
        labels: {cluster: payments}

  - job_name: twinlog-backup
    scrape_interval: 15s
    static_configs:
      - targets: []  # The --metrics-address of `twinlog backup run`.
        labels: {cluster: payments}
