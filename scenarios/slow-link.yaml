# The fronthaul drops to a third of its rate, under the traffic that it carries. The pool finds the new rate from
# the queue that builds up, refuses what no longer fits, and takes the rate back afterwards.
duration_s: 1.5
sites: 48
pool: {servers: 4, cores_per_server: 8}
fronthaul: {gbps: 20}
events:
  - {at_s: 0.2, do: impair, gbps: 7, for_s: 0.6}
