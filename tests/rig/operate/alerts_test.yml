rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5s
tests:
  - name: a busy, healthy pool raises nothing
    interval: 5s
    input_series:
      - {series: 'ranpool_acked_total{node="site-0"}', values: 0+100000x200}
      - {series: 'ranpool_failed_total{node="site-0"}', values: 0+10000x200}
      - {series: 'ranpool_missed_total{node="site-0"}', values: 0+10x200}
      - {series: 'ranpool_refused_total{node="site-0"}', values: 0+100x200}
      - {series: 'ranpool_single_copy_blocks{node="server-0"}', values: 3+0x200}
      - {series: 'ranpool_code_blocks_decoded_total{node="server-0"}', values: 0+100000x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
  - name: a last server, and a site that nobody answers
    interval: 5s
    input_series:
      - {series: 'ranpool_acked_total{node="site-0"}', values: 500+0x50}
      - {series: 'ranpool_failed_total{node="site-0"}', values: 50+0x50}
      - {series: 'ranpool_missed_total{node="site-0"}', values: 0+1000x50}
      - {series: 'ranpool_refused_total{node="site-0"}', values: 0+0x50}
      - {series: 'ranpool_single_copy_blocks{node="server-0"}', values: 3+0x50}
      - {series: 'ranpool_code_blocks_decoded_total{node="server-0"}', values: 900+0x50}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolMissingDeadlines"}', value: 1}
          - {labels: '{alertname="RanpoolSingleCopy"}', value: 1}
          - {labels: '{alertname="RanpoolSiteUnserved"}', value: 1}
  - name: a spool that stays behind its bound, and one with another epoch's files
    interval: 5s
    input_series:
      - {series: 'ranpool_spool_overdue_seconds_total{node="server-0"}', values: 0+5x50}
      - {series: 'ranpool_spool_overdue_seconds_total{node="server-1"}', values: 7+0x50}
      - {series: 'ranpool_spool_foreign_files{node="server-1"}', values: 2+0x50}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolSpoolBehind", node="server-0"}', value: 1}
          - {labels: '{alertname="RanpoolSpoolTrouble", node="server-1"}', value: 1}
  - name: a spare that is not installed, a server that is down, and a full disk
    interval: 5s
    input_series:
      - {series: 'up{job="ranpool", member="server-0"}', values: 1+0x50}
      - {series: 'up{job="ranpool", member="server-1"}', values: 0+0x50}
      - {series: 'up{job="ranpool", member="server-2"}', values: 0+0x50}
      - {series: 'ranpool_spare{member="server-0", spare="server-2"}', values: 1+0x50}
      - {series: 'ranpool_state_unsaved{member="server-0"}', values: 1+0x50}
      - {series: 'ranpool_history_dropped_bytes_total{member="server-0"}', values: 0+500x50}
    promql_expr_test:
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolNodeDown", member="server-1"}', value: 1}
          - {labels: '{alertname="RanpoolStateUnsaved", member="server-0"}', value: 1}
          - {labels: '{alertname="RanpoolHistoryDropped", member="server-0"}', value: 1}
  - name: a server that is down, and that only a stale map still has as a spare
    interval: 5s
    input_series:
      - {series: 'up{job="ranpool", member="server-2"}', values: 0+0x50}
      - {series: 'up{job="ranpool", member="server-3"}', values: 0+0x50}
      - {series: 'ranpool_map_version{member="server-0"}', values: 2+0x50}
      - {series: 'ranpool_spare{member="server-0", spare="server-3"}', values: 1+0x50}
      - {series: 'ranpool_map_version{member="server-1"}', values: 1+0x50}
      - {series: 'ranpool_spare{member="server-1", spare="server-2"}', values: 1+0x50}
      - {series: 'ranpool_spare{member="server-1", spare="server-3"}', values: 1+0x50}
    promql_expr_test:
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolNodeDown", member="server-2"}', value: 1}
  - name: targets without the label member, of which two have drained and one has died
    interval: 5s
    input_series:
      - {series: 'up{job="ranpool", instance="a"}', values: 1+0x5 0+0x200}
      - {series: 'up{job="ranpool", instance="b"}', values: 1+0x5 0+0x200}
      - {series: 'up{job="ranpool", instance="10.0.0.5:21000"}', values: 0+0x205}
      - {series: 'ranpool_spare_address{member="server-0", address="10.0.0.5:21000"}', values: 1+0x205}
      - {series: 'ranpool_build_info{instance="a", node="server-3"}', values: 1+0x5 stale}
      - {series: 'ranpool_build_info{instance="b", node="server-4"}', values: 1+0x5 stale}
      - {series: 'ranpool_spare{member="server-0", spare="server-3"}', values: 1+0x205}
    promql_expr_test:
      - expr: group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RanpoolNodeDown", instance="b"}', value: 1}
  - name: the only site's clock is wrong, and one server's with it
    interval: 5s
    input_series:
      - {series: 'ranpool_clock_offset_seconds{kind="site", node="site-0"}', values: 0.0004+0x50}
      - {series: 'ranpool_clock_offset_seconds{kind="server", node="server-0"}', values: -0.0004+0x50}
      - {series: 'ranpool_clock_offset_seconds{kind="server", node="server-1"}', values: -0.0004+0x50}
      - {series: 'ranpool_clock_offset_seconds{kind="server", node="server-2"}', values: 0+0x50}
      - {series: 'ranpool_clock_offset_seconds{kind="upper", node="upper-0"}', values: -0.0004+0x50}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolClockOffset", node="site-0"}', value: 1}
          - {labels: '{alertname="RanpoolClockOffset", node="server-2"}', value: 1}
  - name: a loss in service, one before the first scrape, and waits that stay
    interval: 5s
    input_series:
      - {series: 'ranpool_lost_blocks_total{node="upper-0"}', values: 0+0x10 1+0x400}
      - {series: 'ranpool_lost_blocks_total{node="upper-1"}', values: 4+0x400}
      - {series: 'ranpool_missing_blocks{node="upper-3"}', values: 2+0x50 0+0x350}
      - {series: 'ranpool_runs_in_doubt{node="upper-3"}', values: 2+0x50 0+0x350}
      - {series: 'ranpool_ledgers_behind{node="upper-3"}', values: 2+0x50 0+0x350}
      - {series: 'ranpool_awaits_turn{node="upper-3"}', values: 2+0x50 0+0x350}
      - {series: 'ranpool_replaced_total{node="server-1"}', values: 0+0x10 1+0x400}
      - {series: 'ranpool_lost_blocks_total{node="upper-2"}', values: 0+0x400}
      - {series: 'ranpool_orphaned_users{node="upper-2"}', values: 9+0x50 0+0x350}
      - {series: 'ranpool_joining{node="site-0"}', values: 1+0x50 0+0x350}
      - {series: 'ranpool_refused_kept_total{node="site-1"}', values: 0+10x50}
      - {series: 'ranpool_attempts_not_kept_total{node="site-1"}', values: 0+0x50}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolDataLost", node="upper-0"}', value: 1}
          - {labels: '{alertname="RanpoolDataLost", node="upper-1"}', value: 1}
          - {labels: '{alertname="RanpoolBlocksMissing", node="upper-3"}', value: 1}
          - {labels: '{alertname="RanpoolLossNotRuledOut", node="upper-3"}', value: 1}
          - {labels: '{alertname="RanpoolLedgerBehind", node="upper-3"}', value: 1}
          - {labels: '{alertname="RanpoolUpperAwaitsTurn", node="upper-3"}', value: 1}
          - {labels: '{alertname="RanpoolNodeReplaced", node="server-1"}', value: 1}
          - {labels: '{alertname="RanpoolUsersWaiting", node="upper-2"}', value: 1}
          - {labels: '{alertname="RanpoolSiteJoining", node="site-0"}', value: 1}
          - {labels: '{alertname="RanpoolKeptMemoryFull", node="site-1"}', value: 1}
      - {expr: ALERTS, eval_time: 25m, exp_samples: []}
  - name: a start that is refused during a restore, before the one that serves
    interval: 5s
    input_series:
      - {series: 'ranpool_replaced_total{node="upper-0"}', values: 0+0x10 stale _x5 1+0x100}
      - {series: 'ranpool_sites_serving{node="upper-0"}', values: 2+0x10 stale _x5 2+0x100}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
  - name: a path that drops full packets
    interval: 5s
    input_series:
      - {series: 'ranpool_link_down{node="server-1"}', values: 0+0x50}
      - {series: 'ranpool_hears_nobody{node="server-1"}', values: 0+0x50}
      - {series: 'ranpool_multicast_gaps{node="server-1"}', values: 0+0x50}
      - {series: 'ranpool_narrow_paths{node="server-1"}', values: 0+0x12 3+0x38}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RanpoolNetworkFault", node="server-1"}', value: 1}
  - name: a server that missed a revocation, which other sites need not have
    interval: 5s
    input_series:
      - {series: 'ranpool_key_version{node="server-0", kind="server", digest="a"}', values: 4+0x100}
      - {series: 'ranpool_key_version{node="server-1", kind="server", digest="b"}', values: 3+0x100}
      - {series: 'ranpool_key_version{node="site-0", kind="site", digest="c"}', values: 3+0x100}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RanpoolKeysBehind", node="server-1"}', value: 1}
