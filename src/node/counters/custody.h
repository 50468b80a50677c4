#pragma once

// Acknowledged blocks, from their copies to the application.
#define RANPOOL_CUSTODY_COUNTERS(X)                                                                    \
  X(lives_raised, "times a peer had known its incarnation number before, and it took the next")        \
  X(replaced, "times it was told that a later process has taken its place, and stopped")               \
  X(joining, "site: 1 if it waits for its run to be in the ledger now")                                \
  X(kept_bytes, "site: memory that holds the third copy now")                                          \
  X(unsafe_users, "site: users with acknowledged blocks that the application has not synced, now")     \
  X(mac_gave_up, "site: blocks that its MAC gave up, once the application has synced their gaps")      \
  X(attempts_not_kept, "site: attempts not sent, for lack of room for their third copy")               \
  X(recalls_failed, "site: times an acknowledged block did not decode again from its samples")         \
  X(repair_bytes, "server: bytes of soft state sent to a partner")                                     \
  X(redecoded_blocks, "server: blocks decoded again from the samples that a site kept")                \
  X(held_blocks, "server or upper: blocks held now")                                                   \
  X(held_bytes, "server or upper: bytes held now")                                                     \
  X(held_limit_bytes, "server: pool.held_mb in bytes now")                                             \
  X(single_copy_blocks, "server: blocks held with no known second copy, now")                          \
  X(spooled_blocks, "server: blocks taken for the disk spool")                                         \
  X(spool_writes, "server: writes to the spool that were synced")                                      \
  X(spool_written_bytes, "server: bytes of those writes")                                              \
  X(spool_write_ns, "server: time that those writes took, with their syncs")                           \
  X(spool_errors, "server or upper: writes, syncs or removals that failed, and files that it lost")    \
  X(spool_bytes, "server: the size of its spool now")                                                  \
  X(spool_lag_ns, "server: how long a block has been due for the spool and not synced, now")           \
  X(spool_overdue_ns, "server: time in which a block older than the spool's bound was not synced")     \
  X(disk_sick, "server: 1 if ACKs wait for its disk, and that is slow, full or failing, now")          \
  X(spool_restored_blocks, "server: blocks read back from the spool at a start")                       \
  X(spool_torn_files, "server: spool files that ended in a torn or damaged record")                    \
  X(spool_foreign_files, "server: spool files that it cannot use and leaves alone, now")               \
  X(spool_unread, "server: 1 if it could not read all of its spool, so that gaps wait for it, now")    \
  X(delivered, "upper: blocks delivered")                                                              \
  X(delivered_bytes, "upper: bytes delivered")                                                         \
  X(delivered_in_doubt, "upper: blocks delivered whose ACK nobody can vouch for")                      \
  X(unsynced_blocks, "upper: blocks, gaps and ends that the application has not synced, now")          \
  X(gaps, "upper: gaps of known length named to the application")                                      \
  X(given_up_blocks, "upper: blocks named to the application as given up by their MAC")                \
  X(lost_blocks, "upper: acknowledged blocks in gaps, which no server has")                            \
  X(counting_since_ns, "upper: the Unix time when its counts began, as of now")                        \
  X(recovered_blocks, "upper: blocks that were handed over late, out of order")                        \
  X(missing_blocks, "upper: acknowledged blocks in gaps, which a silent server may have, now")         \
  X(earlier_blocks, "upper: blocks in gaps of a ledger that is behind, which need not be lost")        \
  X(runs_in_doubt, "upper: sites of which a loss cannot be ruled out now")                             \
  X(ledgers_behind, "upper: sites whose ledger has gone back or was adopted, now")                     \
  X(ledger_entries, "upper: entries in the ledgers of its sites, now")                                 \
  X(ledgers_half_full, "upper: sites whose ledger has over half of its most_entries, now")             \
  X(ledgers_stale, "upper: sites whose turn another ledger has taken, so that it stops now")           \
  X(awaits_turn, "upper: 1 if it waits for its ledgers or the map's store, and serves nobody now")     \
  X(awaits_init, "upper: sites in service that wait for `ranpool pool init`, now")                     \
  X(sites_serving, "upper: sites that it hears and that have not sealed their runs, now")              \
  X(stops_unsynced, "upper: 1 if it has stopped, and its application may lack blocks now")             \
  X(sites_held, "upper: sites whose blocks it takes, now")                                             \
  X(sites_covered, "upper: of those, sites that the map gives to another node in service, now")        \
  X(sites_declined, "upper: sites that it cannot take, for a fault of its application, now")           \
  X(sites_taken_over, "upper: sites that it took from a silent node")                                  \
  X(sites_moved_in, "upper: sites that it took from a running node, as the map said")                  \
  X(users_disowned, "upper: users that were ended since another run had used their numbers")           \
  X(stray_blocks, "site: acknowledged blocks of ended users that the application has not synced, now") \
  X(users_cut_short, "upper: users whose end was not settled, so that their last blocks may be lost")  \
  X(users_ended, "upper: users that the application has been told have ended")                         \
  X(users_awaiting_servers, "upper: orphans whose end has had to wait for silent servers")             \
  X(orphaned_users, "upper: users that have lost their site and not ended yet, now")
