# Run `wrenfield credential issue scraper prometheus --out scraper`, put that folder beside this file,
# and list every server's API address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: wrenfield
    scheme: https
    tls_config:
      ca_file: scraper/root.pem
      cert_file: scraper/cert.pem
      key_file: scraper/key.pem
      server_name: server.wrenfield
    static_configs:
      - targets: ["192.0.2.11:7102", "192.0.2.12:7102"]
