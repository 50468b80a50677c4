rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5s
tests:
  - name: a second loss of the same size pages, though a reboot has reset the counter
    interval: 5s
    input_series:
      - {series: 'ranpool_users_cut_short_total{node="upper-0"}', values: '4x240 stale 4x240'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 21m, exp_samples: [{labels: '{}', value: 1}]}
