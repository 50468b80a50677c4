# Kestrel's quiet hour with every site sending on the slot boundary. The switch's queue overflows.
duration_s: 0.2
fronthaul: {pacing: false}
