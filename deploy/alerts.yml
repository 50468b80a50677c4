# Prometheus alert rules. Each one's description says what to do.
#
# They work at any scrape interval up to a minute. A short window may then hold too few samples for a rate, so
# `rate(x[30s]) or irate(x[3m])` falls back on the last two.
groups:
  - name: ranpool
    rules:
      # A loss often comes just after a start, before any scrape has seen the counter at zero. So a count also
      # pages unless it was there 15 minutes ago, and has not begun anew since. A node may have been down then.
      - alert: RanpoolDataLost
        expr: >-
          increase(ranpool_lost_blocks_total[15m]) > 0
          or (ranpool_lost_blocks_total > 0 unless ranpool_lost_blocks_total == last_over_time(ranpool_lost_blocks_total[1d] offset 15m))
          or (ranpool_lost_blocks_total > 0 and ranpool_counting_since_seconds != last_over_time(ranpool_counting_since_seconds[1d] offset 15m))
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has named acknowledged blocks to its application as lost"
          description: "A site lost its memory together with other copies: look for shared power or a shared host. The application has been told, and streams go on."
      - alert: RanpoolBlocksMissing
        expr: ranpool_missing_blocks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value }} acknowledged blocks, which a silent server may have"
          description: "Bring the silent servers back with their spools, and the blocks are handed over late. If one is gone for good, `ranpool salvage` its spool, and then remove it."
      - alert: RanpoolLossNotRuledOut
        expr: ranpool_runs_in_doubt > 0
        labels: {severity: page}
        annotations:
          summary: "A loss cannot be ruled out at {{ $value }} sites of {{ $labels.node }}"
          description: "The upper node's log names who is awaited and who has restarted. It clears when they answer. If that cannot happen, run `ranpool pool accept`."
      # This too often comes just after a start.
      - alert: RanpoolSiteVouchesAlone
        expr: >-
          increase(ranpool_vouched_by_site_alone_total[15m]) > 0
          or (ranpool_vouched_by_site_alone_total > 0 unless ranpool_vouched_by_site_alone_total == last_over_time(ranpool_vouched_by_site_alone_total[1d] offset 15m))
          or (ranpool_vouched_by_site_alone_total > 0 and ranpool_counting_since_seconds != last_over_time(ranpool_counting_since_seconds[1d] offset 15m))
        labels: {severity: ticket}
        annotations:
          summary: "A site of {{ $labels.node }} has paused or restarted, and too few servers can vouch for that time"
          description: "The upper node's log names it. Nothing is lost, unless its host was put back from a snapshot of its memory. This clears by itself."
      - alert: RanpoolLedgerBehind
        expr: ranpool_ledgers_behind > 0
        labels: {severity: page}
        annotations:
          summary: "The application of {{ $labels.node }} has gone back, or was adopted, for {{ $value }} sites"
          description: "Blocks that it had synced may be gone, or come again. Recover them from its other storage if you can, and then run `ranpool pool accept`."
      - alert: RanpoolAwaitsInit
        expr: ranpool_awaits_init > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} finds no trace of {{ $value }} sites, and does not serve them"
          description: "If they are new, run `ranpool pool init`. Otherwise the application's storage and the pool map's store have both been lost."
      - alert: RanpoolUpperAwaitsTurn
        expr: ranpool_awaits_turn > 0 unless ranpool_awaits_init > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} serves nobody until it has its ledgers and the pool map's store"
          description: "Its log says why the store is away. Otherwise its application has not answered or synced."
      - alert: RanpoolSitesFailedOver
        expr: ranpool_sites_covered > 0 or increase(ranpool_sites_taken_over_total[5m]) > 0
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has taken sites from an upper node that fell silent"
          description: "Its log names that node. Start it, and the sites go back by themselves, or remove it from the pool map."
      - alert: RanpoolSitesCannotMove
        expr: ranpool_sites_declined > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot take {{ $value }} sites, since it cannot read their latest ledgers"
          description: "They have no service if their last upper node is down. Its log has the cause. Give it the storage that the others have. If it has that, and that was restored, run `ranpool pool adopt` for this node. Add --empty only if a ledger is gone for good."
      - alert: RanpoolLedgerHalfFull
        expr: ranpool_ledgers_half_full > 0
        labels: {severity: ticket}
        annotations:
          summary: "The ledgers of {{ $value }} sites of {{ $labels.node }} have over half of their room"
          description: "Raise the application's most_entries, and restart the node. It stops when a ledger is full, and loses nothing."
      - alert: RanpoolNodeReplaced
        # A start that was refused during a restore is counted too, and the count outlives it.
        expr: increase(ranpool_replaced_total[5m]) > 0 unless ranpool_sites_serving > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} runs at {{ $labels.instance }}, though another has taken its place"
          description: "It hands over its blocks, and exits with 4. Keep that host from starting it again."
      - alert: RanpoolUsersWaiting
        expr: ranpool_orphaned_users > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Users of {{ $labels.node }} have lost their site, and cannot be ended yet"
          description: "Silent servers may hold their last copies. Bring those back with their spools, or `ranpool pool remove --force` them."
      - alert: RanpoolSiteJoining
        expr: ranpool_joining > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} carries no uplink until its upper node answers"
          description: "Bring back the site's upper node, or mend the path to it."
      - alert: RanpoolKeptMemoryFull
        expr: >-
          (rate(ranpool_refused_kept_total[30s]) or irate(ranpool_refused_kept_total[3m])) > 0
          or (rate(ranpool_attempts_not_kept_total[30s]) or irate(ranpool_attempts_not_kept_total[3m])) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no room for the third copy of new blocks"
          description: "The application is away, or slow to sync. Bring it back, and restart no site's host meanwhile. A larger `radio.kept_mb` bridges longer."
      - alert: RanpoolThirdCopyDoesNotDecode
        expr: (rate(ranpool_recalls_failed_total[30s]) or irate(ranpool_recalls_failed_total[3m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has the last copy of a block that no server decodes"
          description: "Its user waits. Start a server with the decoder and `decoder.max_iterations` that passed it. Removing the site with `--force` gives the block up."
      # A node with an older map may still take a member for a spare.
      - record: ranpool:spare:latest
        expr: >-
          group by (member, address) (label_replace(
            (ranpool_spare or ranpool_spare_address > 0)
            unless on (member, instance) ranpool_map_version < scalar(max(ranpool_map_version)),
            "member", "$1", "spare", "(.+)"))
      # A target without the label `member` is known by its address, or by the nodes that answered there last.
      - record: ranpool:member:last
        expr: >-
          group by (instance, member) (label_replace(ranpool_build_info{member=""}, "member", "$1", "node", "(.+)"))
          or (ranpool:member:last and on (instance) up{job="ranpool"} == 0)
      - alert: RanpoolNodeDown
        expr: >-
          up{job="ranpool"} == 0 unless on (member) ranpool:spare:latest{member!=""}
          unless on (instance) label_replace(ranpool:spare:latest{address!=""}, "instance", "$1", "address", "(.+)")
          unless on (instance) (ranpool:member:last and on (member) ranpool:spare:latest)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ or $labels.member \"The run\" }} does not answer at {{ $labels.instance }}"
          description: "Restart or replace it. A `drained` or `out` node raises none."
      - alert: RanpoolNetworkFault
        expr: ranpool_link_down + ranpool_hears_nobody + ranpool_narrow_paths + ranpool_multicast_gaps > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no link, hears nobody, or loses full packets or multicast: its log says which"
          description: "The node's log names the path and the likely cause."
      # A block has one copy for microseconds in the ordinary way, so a single scrape proves nothing.
      - record: ranpool:single_copy_blocks:least
        expr: >-
          min_over_time(ranpool_single_copy_blocks[15s]) and count_over_time(ranpool_single_copy_blocks[15s]) > 1
          or min_over_time(ranpool_single_copy_blocks[3m])
      - alert: RanpoolSingleCopy
        expr: >-
          ranpool:single_copy_blocks:least > 100
          or ranpool:single_copy_blocks:least > 0 and (rate(ranpool_code_blocks_decoded_total[15s]) or irate(ranpool_code_blocks_decoded_total[3m])) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} holds blocks that no other server is known to hold"
          description: "The server reaches no partner. Do not stop it. Bring back a server in another failure domain, or mend its link."
      - alert: RanpoolMissingDeadlines
        expr: >-
          sum(rate(ranpool_missed_total[1m]) or irate(ranpool_missed_total[3m]))
          / sum((rate(ranpool_missed_total[1m]) or irate(ranpool_missed_total[3m]))
          + (rate(ranpool_acked_total[1m]) or irate(ranpool_acked_total[3m]))
          + (rate(ranpool_failed_total[1m]) or irate(ranpool_failed_total[3m]))) > 0.001
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of admitted attempts miss their deadline"
          description: "Look at the cause. `no_grant`: servers, links or clocks. `unsent`: the site's host. `no_verdict`: loss, or a server's stalls."
      - alert: RanpoolPlansUnanswered
        expr: >-
          sum(rate(ranpool_refused_for_no_answer_total[1m]) or irate(ranpool_refused_for_no_answer_total[3m]))
          / sum((rate(ranpool_refused_for_no_answer_total[1m]) or irate(ranpool_refused_for_no_answer_total[3m]))
          + (rate(ranpool_acked_total[1m]) or irate(ranpool_acked_total[3m]))
          + (rate(ranpool_failed_total[1m]) or irate(ranpool_failed_total[3m]))) > 0.001
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Sites refuse {{ $value | humanizePercentage }} of attempts because no server answers in time"
          description: "Servers are down or swamped, a link is cut or slow, or a site's clock is wrong."
      - alert: RanpoolSiteUnserved
        expr: >-
          (rate(ranpool_missed_total[30s]) or irate(ranpool_missed_total[3m]))
          + (rate(ranpool_refused_total[30s]) or irate(ranpool_refused_total[3m])) > 0
          and (rate(ranpool_acked_total[30s]) or irate(ranpool_acked_total[3m])) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has traffic, and none of it is acknowledged"
          description: "If its blocks are refused, its `refused_for_*` counters say why. Otherwise check the site's link, key, settings and clock."
      - alert: RanpoolServerSick
        expr: label_replace(count_values("server", (ranpool_sick_server > 0) - 1), "server", "server-$1", "server", "(.+)")
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} sites avoid {{ $labels.server }}, which loses or delays far more than other servers"
          description: "Check its cable, port and host, or drain it. Sites take it back by themselves once it is well."
      - alert: RanpoolCellDecodesNothing
        # The gauge finds one carrier beside others that work. The rates find a site with too little traffic for it,
        # unless most of its failures are grants that nobody used.
        expr: >-
          (rate(ranpool_failed_total[1m]) or irate(ranpool_failed_total[3m])) > 0
          and (ranpool_failing_carriers > 0 or (
          (rate(ranpool_acked_total[1m]) or irate(ranpool_acked_total[3m])) == 0
          unless (rate(ranpool_unused_grants_total[1m]) or irate(ranpool_unused_grants_total[3m]))
          >= 0.5 * (rate(ranpool_failed_total[1m]) or irate(ranpool_failed_total[3m]))))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Every block of a carrier of {{ $labels.node }} fails its check"
          description: "Its samples arrive in time, and do not decode. Check the antenna, the radio's timing and interference, and that the MAC's RNTI, scrambling and MCS are the devices'."
      - alert: RanpoolDeliveryStalled
        expr: >-
          sum(rate(ranpool_delivered_total[1m]) or irate(ranpool_delivered_total[3m]))
          < 0.5 * sum(rate(ranpool_acked_total[1m]) or irate(ranpool_acked_total[3m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Under half of the acknowledged blocks reach the application"
          description: "Blocks wait for an earlier one, or for an upper node that is away or behind. Look at `held_blocks` of each server and upper node, and at the upper nodes' logs."
      - alert: RanpoolDownlinkBlank
        # Against one upper node's share of what airs, so that a large pool does not hide one site.
        expr: >-
          (rate(ranpool_downlink_blank_total[1m]) or irate(ranpool_downlink_blank_total[3m])) > 0.001
          * scalar(sum(rate(ranpool_slots_aired_total[1m]) or irate(ranpool_slots_aired_total[3m])) or vector(0))
          / scalar(count(ranpool_downlink_blank_total))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} downlink slots a second of {{ $labels.node }}'s sites have data, and do not air"
          description: "`downlink_shed` means too few cores or too little link, and `downlink_rejected` the application. Otherwise look for a site that is down, or whose `rx_late` rises or `slots_aired` falls, and check its link and clock."
      - alert: RanpoolDownlinkNotSubmitted
        # A thousandth of one carrier's slots.
        expr: (rate(ranpool_downlink_not_submitted_total[1m]) or irate(ranpool_downlink_not_submitted_total[3m])) > 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The upper node of {{ $labels.node }} does not hand its downlink slots in"
          description: "Bring back the site's upper node or mend the path to it. If it runs, look at its `stalls`: the application may take too long."
      - alert: RanpoolUpperLayersBehind
        expr: >-
          (rate(ranpool_refused_memory_total[30s]) or irate(ranpool_refused_memory_total[3m])) > 0
          and ranpool_held_bytes
          unless (min_over_time(ranpool_held_bytes[30s]) or ranpool_held_bytes) <= ranpool_held_limit_bytes / 16
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} refuses blocks because those it holds are not being confirmed"
          description: "Bring back the upper node. Stop no server until `held_bytes` has fallen."
      - alert: RanpoolDiskSick
        expr: ranpool_disk_sick > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} acknowledges nothing, since its disk is slow, full or failing"
          description: "ACKs wait for this disk (`pool.ack_after: disk`). Its sites use other servers if there are any. Check the disk. If `spool_bytes` is near `spool.mb`, bring back the upper node."
      - alert: RanpoolSpoolBehind
        expr: (rate(ranpool_spool_overdue_seconds_total[30s]) or irate(ranpool_spool_overdue_seconds_total[3m])) > 0.01
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "A power cut would lose more of {{ $labels.node }}'s blocks than the spool's bound allows"
          description: "The spool is full (`spool_bytes` near `spool.mb`), or its disk is slow or failing, so old blocks are in memory only. Bring back the upper node."
      - alert: RanpoolSpoolTrouble
        expr: rate(ranpool_spool_errors_total[5m]) > 0 or ranpool_spool_foreign_files > 0 or ranpool_spool_unread > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot write its spool, or cannot use files that are in it"
          description: "Check the disk. Unusable files may hold blocks of an earlier configuration: go back to it, or delete them."
      - alert: RanpoolSettingsDisagree
        expr: (rate(ranpool_mismatched_datagrams_total[1m]) or irate(ranpool_mismatched_datagrams_total[3m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} hears a node with other settings; its log says which and how"
          description: "The node's log names the other node and the setting. Copy the configuration again."
      - alert: RanpoolRefusing
        expr: sum(rate(ranpool_refused_total[5m])) / sum(rate(ranpool_refused_total[5m]) + rate(ranpool_acked_total[5m]) + rate(ranpool_failed_total[5m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The pool refuses {{ $value | humanizePercentage }} of attempts"
          description: "The sites' `refused_for_*` counters say what the pool is short of."
      - alert: RanpoolOutsideWindow
        expr: >-
          ((rate(ranpool_rx_early_total[1m]) or irate(ranpool_rx_early_total[3m]))
          + (rate(ranpool_rx_late_total[1m]) or irate(ranpool_rx_late_total[3m])))
          / (rate(ranpool_rx_on_time_total[1m]) or irate(ranpool_rx_on_time_total[3m])) > 0.01
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Samples reach {{ $labels.node }} outside their window"
          description: "Early means clocks. Late means clocks, or a queue on the link."
      - alert: RanpoolHostStalls
        expr: rate(ranpool_stalled_seconds_total[5m]) > 0.001
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is behind its schedule {{ $value | humanizePercentage }} of the time"
          description: "Stop the node and run `ranpool doctor` on its CPUs."
      - alert: RanpoolBadDatagrams
        expr: >-
          (rate(ranpool_rejected_datagrams_total[1m]) or irate(ranpool_rejected_datagrams_total[3m]))
          + (rate(ranpool_replayed_datagrams_total[1m]) or irate(ranpool_replayed_datagrams_total[3m])) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops forged, damaged or replayed datagrams"
          description: "A wrong key, a damaged link or an attack. Capture on the node's port to see the source."
      - alert: RanpoolKeysBehind
        expr: ranpool_key_version{kind!="site"} < on (job) group_left max by (job) (ranpool_key_version)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has older keys than other nodes"
          description: "It may accept a revoked key, or be cut off. Copy the newest `master` to its host."
      - alert: RanpoolKeyFileRefused
        expr: ranpool_key_file_refused > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} refuses its key file"
          description: "Its log says why. Copy the newest file to its host before it restarts."
      - alert: RanpoolOutOfMemory
        expr: (rate(ranpool_out_of_memory_total[1m]) or irate(ranpool_out_of_memory_total[3m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops work for lack of memory"
          description: "The node's arena is full. Lower the load or `pool.held_mb`."
      - alert: RanpoolClockOffset
        # The only site measures itself against the servers' hosts, and all others against it.
        expr: >-
          abs(ranpool_clock_offset_seconds{kind="site"} or ranpool_clock_offset_seconds{kind!="site"} + scalar(
            sum(ranpool_clock_offset_seconds{kind="site"}) and count(ranpool_clock_offset_seconds{kind="site"}) == 1
            or vector(0))) > 0.0001
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }}'s clock is {{ $value | humanizeDuration }} ahead of its peers'"
          description: "Check PTP on that host. A correction only bridges the time until then."
      - alert: RanpoolMapUnreachable
        expr: ranpool_map_unreachable > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot follow the pool map"
          description: "The log says why. Traffic is unaffected, but `ranpool pool` does not reach that node, and an upper node cannot restart."
      - alert: RanpoolStateUnsaved
        expr: ranpool_state_unsaved > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} found its state folder full, so its next crash is as a reboot"
          description: "Make room in the `--state` folder. Then drain the node and restart it."
      - alert: RanpoolHistoryDropped
        expr: rate(ranpool_history_dropped_bytes_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps no history: its disk is nearly full, or failing"
          description: "Make room on the disk, lower `spool.mb`, or turn `history.mb` off. Traffic is unaffected."
