"""A sender, and a reader of the feed of commands that keeps its cursors."""

import json
import os
import shutil
from base64 import b64decode
from pathlib import Path


class Results:
    """Each command's result is its key."""

    def __init__(self, group):
        self.group, self.out = group, Path(group.root, "results.jsonl")
        self.out.touch()
        self.sender = f"{group.root}/dispatch"
        group.must("credential", "issue", "sender", "dispatch", "--out", self.sender)
        self.feed = "command", "feed", "--cursors", f"{group.root}/cursors", "--exec", f"cat >> {self.out}"

    def carry_out(self, *keys, van="van", via=1):
        for key in keys:
            # This folder may have sent nothing before a loss began.
            words = "--key", key, "--payload", key, "--new", "--credentials", self.sender
            self.group.must("command", "send", van, *words)
        self.group.must(
            "receive", van, "--to", self.group.addresses(via)[0], "--exec", "cat", "--patience", 60
        )

    def copy_disks(self):
        group = self.group
        group.kill(*(servers := list(group.servers)))
        copies = [shutil.copytree(group.data(it), f"{group.root}/copy{it}") for it in servers]
        group.start(*servers)
        group.await_health()
        return copies

    def restore(self, copies, **sources):
        self.group.must_restore("--revoked", os.devnull, disks=copies, **sources)
        shutil.copy(f"{self.group.dir}/admin/group.id", self.sender)

    def given(self):
        lines = map(json.loads, self.out.read_text().split("\n")[:-1])
        return {b64decode(it["result"]).decode().strip() for it in lines if it.get("result")}
