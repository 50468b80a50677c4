#pragma once

// What a node sends and receives.
#define RANPOOL_TRANSPORT_COUNTERS(X)                                                            \
  X(datagrams_in, "datagrams received")                                                          \
  X(fresh_datagrams, "datagrams received that were their senders' newest, and so signs of life") \
  X(datagrams_out, "datagrams sent")                                                             \
  X(bytes_out, "bytes sent")                                                                     \
  X(unsent_datagrams, "datagrams that the kernel refused to send, once for each address")        \
  X(rejected_datagrams, "datagrams with a wrong keyed check, or meant for another node")         \
  X(missteered_datagrams, "datagrams dropped since they came to another shard's queue")          \
  X(mismatched_datagrams, "datagrams from a node with other settings or another version")        \
  X(replayed_datagrams, "datagrams that came long after newer ones from their sender")           \
  X(bad_messages, "messages that were malformed or impossible")                                  \
  X(rx_on_time, "sample datagrams that came in their window")                                    \
  X(rx_early, "sample datagrams that came before their window")                                  \
  X(rx_late, "sample datagrams that came after their window")                                    \
  X(plans_skipped, "site: slots that began before it had sent their plan")                       \
  X(slots_refused_by_radio, "site: downlink slots that its radio refused as late")               \
  X(queue_overflows, "packets that found a socket's buffer, or a ring between shards, full")     \
  X(other_vlan_frames, "frames for this node that were dropped for their VLAN")                  \
  X(card_drops, "packets that the network card dropped, for lack of room or buffers")            \
  X(card_errors, "packets that the network card found damaged or too long, or could not send")   \
  X(link_down, "1 if the network card has no link now")                                          \
  X(probes_out, "datagrams sent to probe paths")                                                 \
  X(narrow_paths, "peers whose small packets arrive, and whose full ones do not, now")           \
  X(multicast_gaps, "peers whose unicast arrives, and whose multicast does not, now")            \
  X(hears_nobody, "1 if no other node has been heard for some seconds now")
