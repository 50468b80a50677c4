"""What one UE or site cannot get rid of does not get the others refused (P20, P21)."""

from harness import FaultTest, Node, Pool, stretched

# No server fails here. By default one whose only partner waits 2 ms for a CPU refuses blocks, and rightly.
PATIENT = {"pool.silence_us": 10_000}


def is_hardly_refused(site: Node, first_place: int, since: int) -> bool:
    records = site.records("pass", "fail", "refused")[since:]
    outcomes = [record.kind for record in records if record.place >= first_place]
    return len(outcomes) > 400 and outcomes[-400:].count("refused") < 20


class SharedMemoryLimits(FaultTest):
    @stretched(30)
    def test_faded_ues_leave_room_for_the_others(self) -> None:
        settings = {"carrier.prbs": 273, "carrier.users": 8, "radio.kept_mb": 2}
        pool = self.use(Pool(servers=2, settings={**PATIENT, **settings}))
        pool.site.turn(faded=0b1111, prbs=24, processes=8, load=0.1)
        pool.start()
        pool.serve()
        pool.allow(0.5)
        since = pool.site.count("pass", "fail", "refused")
        pool.expect("the healthy UEs are served", lambda: is_hardly_refused(pool.site, 4, since))

    @stretched(30)
    def test_dead_sites_backlog_leaves_room_for_the_others(self) -> None:
        pool = self.use(Pool(servers=2, sites=2, settings={**PATIENT, "pool.held_mb": 0.1}))
        heavy, light = pool.sites
        heavy.turn(prbs=12, mcs=22, snr_db=35, load=1)
        pool.start()
        pool.serve()
        light.turn(load=0)
        pool.until("the light site's blocks are safe", lambda: not light.metric("unsafe_users"))
        pool.kill(pool.upper)
        pool.until("the servers are full", lambda: heavy.metric("refused_for_memory_total") > 200)
        pool.power_off(heavy)
        pool.start(pool.upper)
        light.turn(load=0.5)
        since = light.count("pass", "fail", "refused")
        pool.expect("the other site is served", lambda: is_hardly_refused(light, 0, since))
