# Put a copy of the group's reader/ folder beside this file, and list every server's API address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: wrenfield
    scheme: https
    tls_config:
      ca_file: reader/root.pem
      cert_file: reader/cert.pem
      key_file: reader/key.pem
      server_name: server.wrenfield
    static_configs:
      - targets: ["192.0.2.11:7102", "192.0.2.12:7102"]
