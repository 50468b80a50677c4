rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5s
tests:
  - name: a second loss of the same size pages, though a reboot has reset the counter
    interval: 5s
    input_series:
      - {series: 'ranpool_lost_blocks_total{node="upper-0"}', values: '9x240 stale 9x240'}
      - {series: 'ranpool_counting_since_seconds{node="upper-0"}', values: '1x240 stale 2x240'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS)', eval_time: 21m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: ALERTS, eval_time: 37m, exp_samples: []}
  - name: neither a plain restart nor a reboot pages for an old loss
    interval: 5s
    input_series:
      - {series: 'ranpool_lost_blocks_total{node="upper-0"}', values: '4x240 stale _x11 4x240'}
      - {series: 'ranpool_counting_since_seconds{node="upper-0"}', values: '1x240 stale _x11 1x240'}
      - {series: 'ranpool_lost_blocks_total{node="upper-1"}', values: '4x240 stale _x11 0x240'}
      - {series: 'ranpool_counting_since_seconds{node="upper-1"}', values: '1x240 stale _x11 2x240'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[24m])', eval_time: 40m, exp_samples: []}
  - name: a loss pages though its node was not scraped for an hour, with or without a reboot
    interval: 1m
    input_series:
      - {series: 'ranpool_lost_blocks_total{node="upper-0"}', values: '4x20 stale _x60 7x20'}
      - {series: 'ranpool_counting_since_seconds{node="upper-0"}', values: '1x20 stale _x60 1x20'}
      - {series: 'ranpool_lost_blocks_total{node="upper-1"}', values: '4x20 stale _x60 4x20'}
      - {series: 'ranpool_counting_since_seconds{node="upper-1"}', values: '1x20 stale _x60 2x20'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 83m, exp_samples: [{labels: '{}', value: 2}]}
