# Scrapes skylease.service, or any cluster with --http-port 8470. api.token, beside this file, is a
# copy of its --read-token-file.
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
