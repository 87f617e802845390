# Scrape every node. They speak for the registry's members and the store's servers too.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: torpor
    scrape_interval: 15s
    scheme: https # http, if the nodes have no --tls-cert
    # tls_config: {ca_file: /etc/prometheus/torpor-ca.pem}
    authorization:
      # From `torpor token create --read`. It can call no actor, and read no actor's output.
      credentials_file: /etc/prometheus/torpor-token
    static_configs:
      - targets: [a.example.com:7420, b.example.com:7420, c.example.com:7420]
