# Run `wrenfield credential issue scraper prometheus --out scraper`, and put that folder beside this file.
# Put the group's targets.json here too. `wrenfield init` writes it, and `add` and `remove` write it again.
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
    file_sd_configs:
      - files: [targets.json]
