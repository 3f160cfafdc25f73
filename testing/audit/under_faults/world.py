"""What the recorder's processes share: the reports' bytes, the record, and the operator's word."""

import hashlib
import json
import os
import threading
import traceback
from time import time as now

ALIKE = "REPORTS_ARE_ALIKE"  # in the environment, which every process of a run inherits


def repeats_itself(van: int) -> bool:
    return van % 2 == 1


def first_alike(van: int, n: int) -> int:
    """With `--also alike`, the report whose bytes the n-th has. Half of the vehicles have only two."""
    return n.bit_count() % 2 if repeats_itself(van) else n


def payload(van, n):
    """The n-th report that a vehicle makes. It cannot be compressed, so it can be searched for on disks."""
    return payload_of(van, first_alike(van, n) if os.environ.get(ALIKE) else n)


def payload_of(van: int, n: int) -> bytes:
    head = van.to_bytes(2, "big") + n.to_bytes(4, "big")
    return head + hashlib.shake_128(head).digest(30 + (n * 7919 + van * 31) % 330)


def number_of(van, data):
    """Which of that vehicle's reports this is, or -1 if it never made it."""
    n = int.from_bytes(data[2:6], "big")
    return n if data == payload(van, n) else -1


class Record:
    def __init__(self, folder, name):
        self.file, self.lock = open(f"{folder}/{name}.jsonl", "a"), threading.Lock()

    def __call__(self, e, **fields):
        line = json.dumps({"e": e, "t1": now(), **fields}, separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)


class World:
    """What the operator tells the other processes: servers, vehicles, and whether to make reports."""

    def __init__(self, root):
        self.path, self.read_at, self.lock = f"{root}/world.json", 0, threading.RLock()

    def get(self):
        if now() - self.read_at > 0.1:
            self.value, self.read_at = json.load(open(self.path)), now()
        return self.value

    def set(self, **changes):
        with self.lock:
            self.value = {**getattr(self, "value", {}), **changes}
            with open(self.path + ".new", "w") as file:
                json.dump(self.value, file)
            os.rename(self.path + ".new", self.path)
            self.read_at = float("inf")

    def stores(self):
        """The group's folder in each region's store."""
        return [folder for folder in (self.get()["store"], self.get()["far_store"]) if folder]

    def vans(self):
        return {van["session"]: van for van in self.get()["vans"]}


def spawn(record, work, *args):
    def guarded():
        try:
            work(*args)
        except Exception:
            record("own_error", text=traceback.format_exc())
            traceback.print_exc()

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread
