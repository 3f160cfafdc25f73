"""Adds to group.py what the scripts about history share."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from group import Group, noise, pieces_in


def new_group(capacity_mib=None, sites=[1] * 5, **options):
    group = Group(sites, **options)
    for server in range(1, group.count + 1):
        text = f'runtime_dir = "{group.root}/run{server}"\n' + open(group.config(server)).read()
        text = text.replace("[tuning]", f"[tuning]\ncapacity_mib = {capacity_mib}") if capacity_mib else text
        open(group.config(server), "w").write(text)
    group.found().must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
    return group


def enroll(group, name):
    """Returns the part that its reports go to. All are in the shard of site s1."""
    session = re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", name, "--home", "s1")).group()
    return int(session[4:], 16) * 3 >> 48


def one_van_a_part(group):
    vans = {}
    for n in range(99):
        vans.setdefault(enroll(group, f"van{n}"), f"van{n}")
        if len(vans) == 3:
            return [vans[part] for part in range(3)]


def send_all(group, vans, count, via=1, patience=6):
    with ThreadPoolExecutor() as pool:
        return all(list(pool.map(lambda van: group.send(van, noise(count), via, patience), vans)))


def pieces(group, server, shard=0):
    return pieces_in(f"{group.data(server)}/shards/{shard}")


def mib(paths):
    return round(sum(os.path.getsize(path) for path in paths if os.path.isfile(path)) / 2**20)
