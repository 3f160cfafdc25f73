"""What the scripts share in which servers 4 and 5 miss something, and 1 to 3 are then lost."""

import os
import re
import shlex
import shutil

from group import need
from https import call
from restore_rig import wait_for
from sources_rig import Group, begin_unsafe_recovery, say

LOST, SURVIVORS = (1, 2, 3), (4, 5)


class Survivors(Group):
    def __init__(self, **options):
        super().__init__([1] * 5, **options)
        self.found()
        self.van = self.enroll("van")
        need(self.report("van", ["private"], patience=60), "an ack")

    def stop_the_survivors(self):
        """Returns once the others serve without them."""
        self.kill(*SURVIVORS)
        wait_for("new leaders", lambda: self.run("vehicles", "--server", 1, timeout=20).returncode == 0)

    def archive_from_another_folder(self):
        """The folder that sets a store notes it, and would keep an unsafe recovery from forgetting it."""
        own, self.dir = self.dir, self.copy_folder("other")
        self.with_archive()
        self.dir = own

    def revoke_from_another_machine(self, name):
        """So that the authority's folder has no record of it."""
        os.mkdir(elsewhere := f"{self.root}/admins-machine")
        shutil.copy(f"{self.dir}/revocations.json", elsewhere)
        admin = "--credentials", f"{self.dir}/admin", "--api", self.addresses(1)[2]
        self.run_from(elsewhere, "credential", "revoke", name, *admin).check_returncode()

    def lose_the_others(self):
        """Their disks are kept, in case they turn up."""
        self.power_off(*LOST)
        self.start_and_await(*SURVIVORS)

    def start_and_await(self, *servers):
        self.start(*servers)
        for it in servers:
            wait_for(f"server {it}", lambda it=it: self.directory_at(it))

    def directory_at(self, server):
        status, directory = call(self, server, "admin", "GET", "/v1/directory")
        return directory if status == 200 else {}

    def term(self):
        """Shard 0's."""
        found = []

        def is_told():
            code, status = call(self, min(self.servers), "admin", "GET", "/v1/status")
            logs = status["logs"] if code == 200 else []
            found.extend(it["replica"]["term"] for name, it in logs if it and name == {"shard": 0})
            return found

        wait_for("shard 0's term", is_told)
        return found[0]

    def elect_beyond(self, term):
        """Of two forks, a restore keeps the one with the later term."""
        while self.term() <= term:
            self.stop()
            self.start(*self.copied)
            self.await_health()

    def outrank_the_next_fork(self):
        """A fork from the cold copy needs one election, or two if the votes are split. This holds far more."""
        self.elect_beyond(self.term() + 8)

    def recover_unsafely(self, store):
        """Does as `unsafe-recover` and `status` say, until the group is healthy. `store` is the one that the group last used."""
        self.finish_recovery(*self.begin_recovery(), store)

    def begin_recovery(self):
        print(refusal := self.run("unsafe-recover", *LOST, input="").stderr)
        if advice := re.search(r"First run `wrenfield (.*?)`", refusal):
            say(self, *shlex.split(advice[1]), "--yes")
        return begin_unsafe_recovery(self, LOST)

    def finish_recovery(self, recovery, log, store):
        for site in "s1", "s2", "s3":
            self.add(site)

        def follow(step):
            done = say(self, *shlex.split(step))
            other = re.search(r"so run `wrenfield (archive .*?)` instead", done.stderr)
            return follow(other[1]) if other else done.returncode == 0

        followed = set()

        def is_done():
            has_ended, status = recovery.poll() is not None, self.status()
            advice = " ".join(status.get("advice", []))
            if step := re.search(r"so run `wrenfield (archive .*?)` again", advice):
                # A shard goes on saying so until its next look.
                if step[1] not in followed and follow(step[1]):
                    followed.add(step[1])
            elif has_ended and "paused until" in advice:
                say(self, "archive", "set", store)
            else:
                return has_ended and status.get("condition") == "healthy"

        wait_for("repair", is_done, 300)
        print(open(log).read())

    def restore_and_tidy(self, *options, **sources):
        """A purge in the new group would wait for the old one's folder."""
        old, self.await_health = self.id, lambda: None
        self.must_restore("--plan", f"{self.root}/plan.toml", "--revoked", os.devnull, *options, **sources)
        del self.await_health
        shutil.rmtree(f"{self.lake}/group-{old}", ignore_errors=True)
        self.await_health()
