#pragma once

// What a node sends and receives.
#define RANPOOL_TRANSPORT_COUNTERS(X)                                                     \
  X(datagrams_in, "datagrams received")                                                   \
  X(datagrams_out, "datagrams sent")                                                      \
  X(bytes_out, "bytes sent")                                                              \
  X(unsent_datagrams, "datagrams that the kernel refused to send, once for each address") \
  X(rejected_datagrams, "datagrams with a wrong keyed check, or meant for another node")  \
  X(mismatched_datagrams, "datagrams from a node with other settings or another version") \
  X(replayed_datagrams, "datagrams far older than the newest from their sender")          \
  X(bad_messages, "messages that were malformed or impossible")                           \
  X(rx_on_time, "sample datagrams that came in their window")                             \
  X(rx_early, "sample datagrams that came before their window")                           \
  X(rx_late, "sample datagrams that came after their window")
