# Prometheus alert rules. Each one's description says what to do.
#
# A page is for data that is lost, in doubt or short of a copy, or for service that users lack. A cause is a ticket,
# since its symptom pages if it has one.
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
          description: "Find the blocks in the upper node's log. Then look for power or a host that the site shares with its servers, since it lost its memory together with the other copies. The application has been told, and traffic goes on."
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
          description: "Bring back the nodes that the upper node's log names, and this clears when they answer. If they cannot, or the log awaits none, run `ranpool pool accept`."
      # This too often comes just after a start.
      - alert: RanpoolSiteVouchesAlone
        expr: >-
          increase(ranpool_vouched_by_site_alone_total[15m]) > 0
          or (ranpool_vouched_by_site_alone_total > 0 unless ranpool_vouched_by_site_alone_total == last_over_time(ranpool_vouched_by_site_alone_total[1d] offset 15m))
          or (ranpool_vouched_by_site_alone_total > 0 and ranpool_counting_since_seconds != last_over_time(ranpool_counting_since_seconds[1d] offset 15m))
        labels: {severity: ticket}
        annotations:
          summary: "A site of {{ $labels.node }} has paused or restarted, and too few servers can vouch for that time"
          description: "Find the site in the upper node's log. Nothing is lost, unless its host was put back from a snapshot of its memory. This clears after 15 minutes."
      - alert: RanpoolLedgerBehind
        expr: ranpool_ledgers_behind > 0
        labels: {severity: page}
        annotations:
          summary: "The application of {{ $labels.node }} has gone back, or was adopted, for {{ $value }} sites"
          description: "Recover the blocks that it had synced from other storage if you can, since they may be gone or come again. Then run `ranpool pool accept`. This can come back when a server restarts with spooled blocks from after the backup."
      - alert: RanpoolAwaitsInit
        expr: ranpool_awaits_init > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} finds no trace of {{ $value }} sites, and does not serve them"
          description: "If they are new, run `ranpool pool init`. Otherwise the application's storage and the pool map's store have both been lost: mount or restore the storage, and restart the node. If it is gone for good, so are its blocks, and `ranpool pool init` begins anew."
      - alert: RanpoolUpperAwaitsTurn
        expr: ranpool_awaits_turn > 0 unless ranpool_awaits_init > 0
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} serves nobody until it has its ledgers and the pool map's store"
          description: "Read its log, and bring back the map's store if that is away. Otherwise find out why its application has not answered or synced."
      - alert: RanpoolSitesFailedOver
        expr: ranpool_sites_covered > 0 or increase(ranpool_sites_taken_over_total[5m]) > 0
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has taken sites from an upper node that fell silent"
          description: "Start the node that its log names, and the sites go back by themselves. If that is gone for good, remove it from the pool map."
      - alert: RanpoolSitesCannotMove
        expr: ranpool_sites_declined > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot take {{ $value }} sites, since it cannot read their latest ledgers"
          description: "Read the cause in its log, and give it the storage that the others have. If that was restored, run `ranpool pool adopt` for this node, with --empty only if a ledger is gone for good. If a log is damaged, mend it, and restart the node so that it tries again at once. The sites have no service if their last upper node is down."
      - alert: RanpoolLedgerHalfFull
        expr: ranpool_ledgers_half_full > 0
        labels: {severity: ticket}
        annotations:
          summary: "The ledgers of {{ $value }} sites of {{ $labels.node }} have over half of their room"
          description: "Raise the application's most_entries, and restart the node. It stops when a ledger is full, and loses nothing."
      - alert: RanpoolNodeReplaced
        expr: increase(ranpool_replaced_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} runs at {{ $labels.instance }}, though another has taken its place"
          description: "Let it hand over its blocks and exit with 4. Then keep that host from starting it again."
      - alert: RanpoolUsersWaiting
        expr: ranpool_orphaned_users > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Users of {{ $labels.node }} have lost their site, and cannot be ended yet"
          description: "Bring back the silent servers with their spools, since they may hold those users' last blocks. If you cannot, `ranpool pool remove --force` them."
      - alert: RanpoolSiteJoining
        expr: ranpool_joining > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} carries no uplink until its upper node answers"
          description: "Bring back the site's upper node. If that runs, mend the path to it, and see that it reaches the map's store."
      - alert: RanpoolKeptMemoryFull
        expr: >-
          (rate(ranpool_refused_kept_total[30s]) or irate(ranpool_refused_kept_total[3m])) > 0
          or (rate(ranpool_attempts_not_kept_total[30s]) or irate(ranpool_attempts_not_kept_total[3m])) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no room for the third copy of new blocks"
          description: "Bring back the application, which is away or slow to sync, and reboot no site's host meanwhile. A larger `radio.kept_mb` bridges longer."
      - alert: RanpoolThirdCopyDoesNotDecode
        expr: (rate(ranpool_recalls_failed_total[30s]) or irate(ranpool_recalls_failed_total[3m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has the last copy of a block that no server decodes"
          description: "Start a server with the decoder and `decoder.max_iterations` that passed the block. Its user waits until then. Removing the site with `--force` gives the block up."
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
        # Other servers do a server's work. A DU that is down has no node left to tell of its cells.
        labels: {severity: '{{ if match "^server-" $labels.member }}ticket{{ else }}page{{ end }}'}
        annotations:
          summary: "{{ or $labels.member \"The run\" }} does not answer at {{ $labels.instance }}"
          description: "Restart it, or replace its host if that is dead. A `drained` or `out` node raises none."
      - alert: RanpoolNetworkFault
        expr: ranpool_link_down + ranpool_hears_nobody + ranpool_narrow_paths + ranpool_multicast_gaps > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has no link, hears nobody, or loses full packets or multicast: its log says which"
          description: "Read the node's log, which names the path and the likely cause. Check that path's cable, MTU and IGMP querier."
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
          description: "Do not stop this server. It reaches no partner, so mend its link, or bring back a server in another failure domain."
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
          description: "Read `missed_by_cause_total`. For `no_grant`, check the servers, links and clocks. For `unsent`, check the site's host. For `no_verdict`, look for packet loss or a server that stalls."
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
          description: "Find the sites by `refused_for_no_answer_total`. Check that their servers run and are not swamped, and then their links and clocks."
      - alert: RanpoolSiteUnserved
        expr: >-
          (rate(ranpool_missed_total[30s]) or irate(ranpool_missed_total[3m]))
          + (rate(ranpool_refused_total[30s]) or irate(ranpool_refused_total[3m])) > 0
          and (rate(ranpool_acked_total[30s]) or irate(ranpool_acked_total[3m])) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has traffic, and none of it is acknowledged"
          description: "Read its `refused_for_*` counters and the open tickets. If its blocks are missed, or refused for `no_answer`, check the site's servers, link, key, settings and clock."
      - alert: RanpoolServerSick
        expr: label_replace(count_values("server", (ranpool_sick_server > 0) - 1), "server", "server-$1", "server", "(.+)")
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} sites avoid {{ $labels.server }}, which loses or delays far more than other servers"
          description: "Check its cable, port and host, or drain it. Sites take it back by themselves once it is well."
      - alert: RanpoolPairsInOneOffice
        expr: sum(ranpool_pairs_in_one_office) > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} pairs of servers share an office, whose loss would take both copies of their blocks"
          description: "Another office is down, cut off or drained. `ranpool pool status` names the sites. Pairs span offices again once its servers are back. If it stays away, remove them with `ranpool pool remove --force`."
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
          description: "Check the antenna, the radio's timing and interference, since the samples arrive in time. Then check that the MAC and the phones agree on RNTI, scrambling and MCS."
      - alert: RanpoolDeliveryStalled
        expr: >-
          sum(rate(ranpool_delivered_total[1m]) or irate(ranpool_delivered_total[3m]))
          < 0.5 * sum(rate(ranpool_acked_total[1m]) or irate(ranpool_acked_total[3m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Under half of the acknowledged blocks reach the application"
          description: "Read `held_blocks` of each server and upper node, to see where they wait. Then look in the upper nodes' logs for one that is away or behind."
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
          description: "If `downlink_shed` rises, add cores or link. If `downlink_rejected` does, mend the application's blocks. Otherwise find the site that is down, or whose `rx_late` or `slots_refused_by_radio` rises or `slots_aired` falls, and check its link and clock."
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
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} refuses blocks because those it holds are not being confirmed"
          description: "Bring back the upper node. Stop no server until `held_bytes` has fallen."
      - alert: RanpoolDiskSick
        expr: ranpool_disk_sick > 0
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} acknowledges nothing, since its disk is slow, full or failing"
          description: "Check the disk, for which ACKs wait (`pool.ack_after: disk`). If `spool_bytes` is near `spool.mb`, bring back the upper node. Its sites use other servers meanwhile, if there are any."
      - alert: RanpoolSpoolBehind
        expr: (rate(ranpool_spool_overdue_seconds_total[30s]) or irate(ranpool_spool_overdue_seconds_total[3m])) > 0.01
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "A power cut would lose more of {{ $labels.node }}'s blocks than the spool's bound allows"
          description: "Bring back the upper node, since old blocks are in memory only. If `spool_bytes` is near `spool.mb`, the spool is full. Otherwise its disk is slow or failing."
      - alert: RanpoolSpoolTrouble
        expr: rate(ranpool_spool_errors_total[5m]) > 0 or ranpool_spool_foreign_files > 0 or ranpool_spool_unread > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot write its spool, or cannot use files that are in it"
          description: "Read the server's log, mend the cause, and restart it. Put back a disk that is missing, and add any newer files to it. Move files from under an earlier --spool with `mv -n`, and renumber any whose number is taken. Mend or delete a damaged file. Delete files of another `epoch_ns` once that pool is gone. If a spool is gone for good, remove the server's `NODE.spools`."
      - alert: RanpoolSettingsDisagree
        expr: (rate(ranpool_mismatched_datagrams_total[1m]) or irate(ranpool_mismatched_datagrams_total[3m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} hears a node with other settings; its log says which and how"
          description: "Read the node's log, which names the other node and the setting. Copy the configuration again, and restart the node that had it wrong."
      - alert: RanpoolRefusing
        expr: sum(rate(ranpool_refused_total[5m])) / sum(rate(ranpool_refused_total[5m]) + rate(ranpool_acked_total[5m]) + rate(ranpool_failed_total[5m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The pool refuses {{ $value | humanizePercentage }} of attempts"
          description: "Read the sites' `refused_for_*` counters, and add the resource that they name."
      - alert: RanpoolOutsideWindow
        expr: >-
          ((rate(ranpool_rx_early_total[1m]) or irate(ranpool_rx_early_total[3m]))
          + (rate(ranpool_rx_late_total[1m]) or irate(ranpool_rx_late_total[3m])))
          / (rate(ranpool_rx_on_time_total[1m]) or irate(ranpool_rx_on_time_total[3m])) > 0.01
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Samples reach {{ $labels.node }} outside their window"
          description: "Check the clocks. If the samples are late, also look for a queue on the link."
      - alert: RanpoolHostStalls
        expr: rate(ranpool_stalled_seconds_total[5m]) > 0.001
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is behind its schedule {{ $value | humanizePercentage }} of the time"
          description: "Drain and stop the node, and run `ranpool doctor` on its CPUs."
      - alert: RanpoolBadDatagrams
        expr: >-
          (rate(ranpool_rejected_datagrams_total[1m]) or irate(ranpool_rejected_datagrams_total[3m]))
          + (rate(ranpool_replayed_datagrams_total[1m]) or irate(ranpool_replayed_datagrams_total[3m])) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops forged, damaged or replayed datagrams"
          description: "Capture on the node's port to find the source. Look for a wrong key, a damaged link or an attack."
      - alert: RanpoolKeysBehind
        expr: ranpool_key_version{kind!="site"} < on (job) group_left max by (job) (ranpool_key_version)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has older keys than other nodes"
          description: "Copy the newest `master` to its host. Until then it may accept a revoked key, or be cut off."
      - alert: RanpoolKeyFileRefused
        expr: ranpool_key_file_refused > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} refuses its key file"
          description: "Read the cause in its log, and copy the newest file to its host before it restarts. If your `master` lacks an earlier revocation, repeat that `ranpool keys revoke`. If the map's store names a wrong key, stop the pool and run `ranpool keys enter`."
      - alert: RanpoolOutOfMemory
        expr: (rate(ranpool_out_of_memory_total[1m]) or irate(ranpool_out_of_memory_total[3m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops work for lack of memory"
          description: "Lower the load or `pool.held_mb`, since the node's arena is full."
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
          description: "Mend the cause that its log names, and restart no site or upper node until then. Traffic goes on, but `ranpool pool` does not reach that node."
      - alert: RanpoolStateUnsaved
        expr: ranpool_state_unsaved > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found its state folder full, so its next crash is as a reboot"
          description: "Make room in the `--state` folder. Then drain the node, restart it, and add it again."
      - alert: RanpoolHistoryDropped
        expr: rate(ranpool_history_dropped_bytes_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps no history: its disk is nearly full, or failing"
          description: "Make room on the disk, lower `spool.mb`, or turn `history.mb` off. Traffic is unaffected."
