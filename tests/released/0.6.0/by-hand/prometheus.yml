global: {scrape_interval: 1s, evaluation_interval: 5s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ranpool
    static_configs:
      - {targets: ["127.0.0.1:23400"], labels: {member: server-0}}
      - {targets: ["127.0.0.1:23401"], labels: {member: server-1}}
      - {targets: ["127.0.0.1:23402"], labels: {member: server-2}}
      - {targets: ["127.0.0.1:23403"], labels: {member: site-0}}
      - {targets: ["127.0.0.1:23404"], labels: {member: site-1}}
      - {targets: ["127.0.0.1:23405"], labels: {member: upper-0}}
