global: {scrape_interval: 1s, evaluation_interval: 5s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ranpool
    static_configs:
      - targets:
          - "127.0.0.1:27100"
          - "127.0.0.1:27102"
          - "127.0.0.1:27103"
          - "127.0.0.1:27104"
          - "127.0.0.1:27105"
          - "127.0.0.1:27106"
          - "127.0.0.1:27107"
