"""A reader whose certificate names only some vehicles. It reads those, and asks for the others."""

import random
import re
import threading
import time
from functools import partial
from pathlib import Path
from time import time as now

from readers import Reader, follow, repeat
from world import Record, World, spawn

FOLDER = "credentials/acme.reader"
OWN = [0, 1, 2, 7, 13, 20]


def issue_a_limited_reader(stage):
    names = Path(stage.root, "acme.csv")
    names.write_text("name\n" + "".join(f"van{v}\n" for v in OWN))
    stage.insist("credential", "issue", "reader", "acme", "--vehicles", names)


class LimitedReader(Reader):
    def __init__(self, world, record, dice):
        super().__init__(world, partial(record, only=OWN), dice, FOLDER)

    def overhear(self, url, text):
        """Records each session and name that an answer has, in any field, and its request had not."""
        words = lambda text: set(re.findall(r"\b(?:[0-9a-f]{16}|van\d+)\b", text))
        self.record("text", url=url, words=sorted(words(text.decode()) - words(url)))

    def any_van(self):
        return self.world.get()["vans"][self.dice.choice(OWN)]

    def pry(self):
        van = self.dice.choice([van for van in self.world.get()["vans"] if van["v"] not in OWN])
        session = f"sessions/{van['session']}"
        t0, path = now(), self.dice.choice([session, f"{session}/reports", f"vehicles/{van['name']}"])
        self.record("pried", t0=t0, path=path, answer=self.call(path, facts={"pries": True}))


def limited_readers(root, seed):
    world, record = World(root), Record(f"{root}/record", "limited")
    while not world.get()["has_every_feature"]:
        time.sleep(0.1)
    jobs = [
        (LimitedReader.any_query, 0.3),
        (LimitedReader.pry, 0.3),
        (LimitedReader.listing, 5),
        (partial(follow, []), 0),
    ]
    for n, job in enumerate(jobs):
        spawn(record, repeat, *job, LimitedReader(world, record, random.Random(f"{seed} limited {n}")))
    threading.Event().wait()
