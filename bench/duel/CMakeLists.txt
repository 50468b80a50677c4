ranpool_benchmark(duel ranpool::server_bench)
# live::read_clocks and live::sleep_for, which main.cpp stands in for.
target_link_options(bench_duel PRIVATE LINKER:--wrap=_ZN7ranpool4live11read_clocksEv
                    LINKER:--wrap=_ZN7ranpool4live9sleep_forEl)
