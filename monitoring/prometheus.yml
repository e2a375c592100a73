# Scrapes a cluster that was started with --http-port 8470 --read-token-file monitoring/api.token.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: skylease
    authorization:
      credentials_file: api.token
    static_configs:
      - targets: ["127.0.0.1:8470"]
