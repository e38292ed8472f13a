# A complete Prometheus configuration for one network. docs/monitoring.md shows how to write the two files it reads.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: pomona
    authorization:
      credentials_file: pomona.token
    file_sd_configs:
      - files: [pomona-targets.json]
    # A network on several hosts serves its APIs over TLS:
    # scheme: https
    # tls_config:
    #   ca_file: trusted.pem
