"""Groups with a long past grow by themselves, gain sites and shrink, while servers old and new fail."""

import shutil
import time
from time import sleep

from group import shard_of, wait_until
from history import lose_and_read
from keys import PAST_THE_LIMIT_S
from pasts import with_a_past
from record import Fault
from splits import SYNC_S, Splitting

WINDOW_S = 5
LONGEST_WINDOW_S = 15  # a window is never shorter than a dozen of a leader's reports of its load
OPEN_SHARDS_A_SERVER = 4


def with_a_long_past(found, dice, **settings):
    """Most first servers have retired, a shard has split twice, and parents and children have moved again.

    Also gives the servers that left.
    """
    stage, retired = with_a_past(found, dice, can_lose_power=True, shimmed=True, **settings)
    stage.bound_backlogs()
    stage.leave_cursors(pages=1)
    for _ in range(2):
        Splitting(stage, stage.bulk_senders[0].session).finish("with nothing amiss")
    last = dice.choice([server for server in stage.group.servers if server.site == 1])
    stage.group.add(last.site)
    stage.retire(last)
    stage.recover()
    return stage, [*retired, last]


def hurt_old_and_new(stage, dice, retired, when):
    """The oldest server and the newest lose their disks, and those that left return, after a blackout."""
    faults, group = stage.faults, stage.group
    oldest, *_, newest = group.servers
    lose_and_read(stage, [oldest, newest], when)

    faults.back_up(*group.servers)
    stage.rekey()
    faults.black_out_and_read_disks()
    faults.roll_back(oldest, newest)
    faults.wipe(dice.choice(retired))
    faults.start(*retired, oldest, newest)
    group.former = retired
    sleep(3)
    stage.revive()
    sleep(PAST_THE_LIMIT_S - 3)
    group.former = []
    stage.recover()
    stage.renew_stragglers()
    for server in retired:
        server.kill()


def known_issue_1561(found, dice):
    """`autosplit`, with the added vehicles spread over their site's shards."""
    autosplit(found, dice, are_in_one_shard=False)


def autosplit(found, dice, are_in_one_shard=True):
    """One site's shards are hot and servers are added. Whoever plans a split fails as soon as it shows."""
    stage, retired = with_a_long_past(found, dice, bulk_senders=16, hoarders=6)
    faults, group = stage.faults, stage.group

    def shards():
        return set(stage.directory()["layout"]["shards"])

    def is_still():
        """A split or a move changes the layout."""
        before = stage.directory()["layout"]
        sleep(2 * LONGEST_WINDOW_S)
        return stage.directory()["layout"] == before

    stage.operate("autosplit", "off", "--min-reports-per-s", 20, "--window-s", WINDOW_S)
    known = shards()
    for site in (1, 1, 1, 1, 2, 3):
        group.add(site)
    stage.recover()
    sleep(LONGEST_WINDOW_S + 5)
    stage.tried("autosplit", shards() == known, "nothing splits after `autosplit off`")

    def black_out(_):
        faults.black_out_and_read_disks()

    stage.operate("autosplit", "on")
    for blow in dice.sample([faults.kill, black_out], 2):
        planner = group.leader_of_log("control")
        faults.slow("syncs", SYNC_S, *group.servers)
        wait_until("a shard to split by itself", lambda known=known: shards() - known, every_s=0.02)
        sleep(dice.uniform(0, 0.5))
        stage.record.add(Fault(time.monotonic(), "automatic split", []))
        blow(planner)
        faults.mend()
        sleep(2)
        stage.recover()
        known = shards()
        # A reason for another split. Spread evenly, they would raise the fair share as much as any shard's.
        picked = {"suits": lambda it: it >> 48 == 0 and it % 4 == 3} if are_in_one_shard else {}
        stage.take_on(bulk_senders=8, home="s1", **picked)

    is_settled = any(is_still() for _ in range(5))
    stage.tried("autosplit", is_settled, "under a steady load, shards stop splitting and moving")
    count = sum(shard["role"] == "open" for shard in wait_until("a status", group.status)["shards"])
    stage.tried("autosplit", count <= OPEN_SHARDS_A_SERVER * len(group.servers), f"{count} are not too many")
    stage.operate("autosplit", "off", "--window-s", 3600)  # no disk may be restored from before a move
    stage.recover()
    hurt_old_and_new(stage, dice, retired, "after automatic splits")


def new_sites(found, dice):
    """Sites are added while servers fail, one of them from a copy of the authority that knows of no other."""
    stage, retired = with_a_long_past(found, dice)
    faults, group = stage.faults, stage.group
    authority, old_authority = group.dir / "authority", group.scratch / "old-authority"
    shutil.copytree(authority, old_authority)
    roots = {shard_of(driver.session) for driver in stage.drivers}

    def forget_the_new_sites():
        shutil.rmtree(authority)
        shutil.copytree(old_authority, authority)

    blows = {
        4: lambda: faults.kill(group.leader_of_log("control")),
        5: faults.black_out_and_read_disks,
        6: forget_the_new_sites,
    }
    for site, blow in blows.items():
        if blow is forget_the_new_sites:
            blow()
        known = set(stage.directory()["layout"]["shards"])
        server = group.add(site)
        faults.slow("syncs", SYNC_S, *group.servers)
        resuming = group.spawn("add", "add", "--resume", server.id)
        wait_until(
            "a new root", lambda known=known: set(stage.directory()["layout"]["shards"]) - known, every_s=0.01
        )
        if blow is not forget_the_new_sites:
            sleep(dice.uniform(0, 0.5))
            blow()
            resuming.kill()
        faults.mend()
        stage.revive()
        stage.operate("add", "--resume", server.id)
        ours = expect_a_shard_of_its_own(stage, site)
        stage.tried("new site", not ours & roots, f"no other site's vehicles have the prefixes {ours}")
        roots |= ours
        stage.recover()

    Splitting(stage, stage.bulk_senders[-1].session).finish("of a new site's shard")
    stage.rekey(fresh=True)
    stage.revoke(stage.hoarders[-1])
    stage.recover()
    hurt_old_and_new(stage, dice, retired, "with new sites")


def expect_a_shard_of_its_own(stage, site):
    """Enrols some vehicles there, and gives their roots."""
    drivers = stage.take_on(bulk_senders=2, hoarders=2, home=f"s{site}")
    roots = {shard_of(driver.session) for driver in drivers}
    shards = wait_until("a status", stage.group.status)["shards"]
    homes = {shard["home"] for shard in shards if shard["id"]["shard"] in roots}
    stage.tried("new site", homes == {f"s{site}"}, f"site {site}'s vehicles have their shard there: {homes}")
    return roots


def shrink(found, dice):
    """The home of the busiest vehicles retires while servers fail. The vehicles live on."""
    stage, retired = with_a_long_past(found, dice, sites=[2, 2, 2, 1], retiring=4)
    faults, group = stage.faults, stage.group
    leaving = [server for server in group.servers if server.site == 1]

    def wipe_another():
        server = dice.choice([server for server in group.servers if server not in leaving])
        faults.kill(server)
        faults.wipe(server)

    for blow in dice.sample([faults.black_out_and_read_disks, wipe_another], 2):
        draining = group.spawn("drain", "drain", "--site", "s1")
        wait_until("replicas to start moving", lambda: is_draining(stage, leaving[0]), every_s=0.02)
        sleep(dice.uniform(0, 1))
        blow()
        draining.kill()
        stage.revive()
    stage.operate("remove", "--site", "s1")
    for server in leaving:
        group.forget(server)
        server.kill()
    faults.wipe(*leaving)  # as the guide says to, once `remove` has returned
    stage.recover()
    stage.take_on(bulk_senders=2, home="s1")

    homes = {shard["home"] for shard in wait_until("a status", group.status)["shards"]}
    stage.tried("shrinking", "s1" not in homes, f"no shard's home is the site that has gone: {homes}")
    last = dice.choice(group.servers)
    refusal = group.run_once(["remove", last.id], timeout_s=30)
    stage.tried("shrinking", refusal.returncode > 0, f"one of the last five is not removed: {refusal.stdout}")

    Splitting(stage, stage.bulk_senders[-1].session).finish("of a shard whose site has gone")
    stage.recover()
    hurt_old_and_new(stage, dice, retired + leaving, "after a site has retired")
    stage.tried("shrinking", True, "every vehicle of a site that has gone is served")


def is_draining(stage, server):
    return stage.directory()["layout"]["members"][str(server.id)]["draining"]
