#pragma once

// How attempts and downlink slots end, and why they were refused.
#define RANPOOL_SLOTS_COUNTERS(X)                                                                   \
  X(acked, "site: attempts acknowledged")                                                           \
  X(failed, "site: attempts decoded in time that did not pass")                                     \
  X(unused_grants, "site: failed attempts that held only noise, as when no device used the grant")  \
  X(refused, "site: attempts refused")                                                              \
  X(missed, "site: attempts with no verdict by the deadline")                                       \
  X(missed_no_grant, "site: missed attempts that no server admitted or refused")                    \
  X(missed_unsent, "site: missed attempts whose samples the site did not send in time")             \
  X(missed_no_verdict, "site: missed attempts whose samples were sent")                             \
  X(slots_aired, "site: downlink slots transmitted")                                                \
  X(slots_unsupported, "site: downlink slots left blank because the radio cannot take their shape") \
  X(pair_changes, "site: changes of owner or standby")                                              \
  X(exams, "site: times that it compared servers, after results that were late or lost")            \
  X(servers_found_sick, "site: times that a server lost or delayed far more than the others")       \
  X(sick_server, "site: 1 plus the number of a server that it avoids as sick, or 0, now")           \
  X(refused_for_link, "site: attempts refused for the shared link")                                 \
  X(refused_for_site_link, "site: attempts refused for the site's own link")                        \
  X(refused_for_cores, "site: attempts refused for core time")                                      \
  X(refused_for_port, "site: attempts refused for a server's port")                                 \
  X(refused_for_memory, "site: attempts refused for a server's held memory")                        \
  X(refused_for_disk, "site: attempts refused since a server's disk lagged")                        \
  X(refused_for_alone, "site: attempts refused since no second server could hold a copy")           \
  X(refused_for_plan_limit, "site: attempts left out of a plan, since earlier ones were refused")   \
  X(refused_for_upper, "site: attempts refused since its upper node's thread was full")             \
  X(refused_for_no_answer, "site: attempts refused since no server had answered by the slot's end") \
  X(refused_for_joining, "site: attempts refused while it waited for its upper node")               \
  X(refused_for_warrant, "site: attempts refused since a server could not rule out its removal")    \
  X(refused_kept, "site: attempts refused because the kept memory was full")                        \
  X(code_blocks_in_flight, "server: code blocks it admitted, with samples and no result, now")      \
  X(code_blocks_decoded, "server: code blocks of finished decodings")                               \
  X(hedged_blocks, "server: blocks decoded in place of the partner")                                \
  X(hedged_downlink, "server: downlink slots encoded in place of the partner")                      \
  X(shared_blocks, "server: blocks admitted for a busy partner")                                    \
  X(link_cuts, "server: times it lowered the link's rate for a standing queue")                     \
  X(refused_link, "server: blocks refused for link bytes")                                          \
  X(refused_site_link, "server: blocks refused for their site's own link")                          \
  X(refused_port, "server: blocks refused for its port")                                            \
  X(refused_cores, "server: blocks refused for core time")                                          \
  X(refused_memory, "server: blocks refused for held memory")                                       \
  X(refused_disk, "server: blocks refused since its disk lagged, and an ACK waits for it")          \
  X(refused_alone, "server: blocks refused since no other server could hold a copy")                \
  X(refused_warrant, "server: blocks refused since their site may be removed or replaced")          \
  X(downlink_shed, "server or upper: downlink slots left blank at admission")                       \
  X(suspicions, "server: times a partner fell silent")                                              \
  X(downlink_rejected, "upper: downlink slots left blank because the application's blocks were wrong")
