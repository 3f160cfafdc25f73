"""`--upgrade`: a group of the previous release goes forward, back and forward again, and is finalised. A group
that 0.1.0 or 0.2.0 has founded is first upgraded to 0.3.0."""

import random
import time

import light
from group import BINARY
from previous_release import BESIDE_TODAYS, previous
from world import spawn

# A server counts under these whatever a peer sent that it cannot read.
UNREAD = "bad_frame", "invalid_directory", "invalid_entry"


def roll(stage):
    """Amid the faults and the operator's other work."""
    founder = stage.options.upgrade
    old, new = previous(release=founder if founder in BESIDE_TODAYS else BESIDE_TODAYS[0]), BINARY
    spawn(stage.record, watch, stage)
    # A removed server's frames count as bad too, so removals wait for the last pass.
    stage.may_remove = False
    if stage.g.binary != old:
        give_the_operator(stage, old)
        pass_to(stage, old)
        finalise(stage)
        stage.use_every_feature()
    give_the_operator(stage, new)
    pass_to(stage, new)
    pass_to(stage, old)
    give_the_operator(stage, old)
    stage.settle()
    give_the_operator(stage, new)
    stage.may_remove = True
    pass_to(stage, new)


def pass_to(stage, binary):
    """Halfway through, the mixed group must heal."""
    installing(binary, share=0.25)(stage)
    stage.storm(stage.options.seconds, beside=[installing(binary, share=0.55)])
    stage.heal()
    lose_leaders(stage)
    stage.quieten()
    stage.world.set(loaded=True)
    installing(binary, share=1)(stage)
    stage.heal()


def give_the_operator(stage, binary):
    """It runs the commands, exports, the table's keeper and the feed, and any server that is added."""
    g = stage.g
    g.installed = {server: g.installed.get(server, g.binary) for server in stage.members}
    g.binary = binary
    stage.world.set(binary=binary)
    stage.run_followers(restart=True)


def installing(binary, share):
    """On that share of the servers, one at a time."""

    def install(stage):
        g, dice = stage.g, random.Random(stage.dice.random())
        while True:
            note_unread(stage)
            with stage.lock:
                left = {it for it in stage.members if g.installed.get(it, g.binary) != binary}
                if len(left) <= len(stage.members) * (1 - share):
                    return
                chosen = dice.sample(sorted(left - stage.busy), bool(left - stage.busy))
                stage.busy |= set(chosen)
            for server in chosen:
                stage.record("fault", kind="install", servers=[server], length=0)
                stage.say(f"  server {server} gets the {'new' if binary == BINARY else 'previous'} release")
                stage.terminate(server)
                g.installed[server] = binary
                g.start(server)
            time.sleep(0.5)
            with stage.lock:
                stage.busy -= set(chosen)

    return install


def finalise(stage):
    with stage.enrolling:
        stage.insist("upgrade", "--finalise", "--unprotected")
    if stage.g.binary == BINARY:
        stage.is_finalised = True
        light.turn_on(stage)
    lose_leaders(stage)


def lose_leaders(stage):
    """With `--also aimed`, it kills the leader of the fullest shard, and later that one's successor."""
    for _ in range(2 * ("aimed" in stage.options.also)):
        fullest = max(stage.shards(), key=lambda it: it["sessions"] or 0, default={})
        with stage.taking("leader killed", stage.dice, 1, [fullest.get("leader")]) as victims:
            for server in victims:
                is_new = stage.g.installed.get(server, stage.g.binary) == BINARY
                stage.say(f"  it ran {'the new' if is_new else 'an earlier'} release")
                stage.kill(server)
                time.sleep(2)
                stage.g.start(server)


def watch(stage):
    """Counters end with their process, so they are read all the time."""
    while stage.g.servers or stage.busy:
        note_unread(stage)
        time.sleep(0.5)


def note_unread(stage):
    for server in stage.g.status().get("servers", []):
        if server["counters"]:
            dropped, reasons = server["counters"]["server"]["dropped"], UNREAD[bool(stage.told_to_leave) :]
            stage.record("unread", server=server["id"], counts={it: dropped.get(it, 0) for it in reasons})
