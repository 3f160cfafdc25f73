"""`--also settings` and `xdp`: each start of a server draws its settings anew."""

import random
import re
from pathlib import Path
from typing import Any

import wan
from group import BINARY

# `None` leaves a setting out. The previous release gets none of them.
TUNING = {
    "fetch_to_compact": [None, "true"],
    "tail_after_s": [2, 5],
    "stop_within_s": [None, 2, 5],
    "handshake_threads": [None, 1],
}
SHARE_ON_XDP = 0.8


def before_a_start(stage: Any, dice: random.Random, server: int) -> None:
    g, also, host = stage.g, stage.options.also, stage.host(server)
    is_new, top, tuning = g.installed.get(server, g.binary) == BINARY, "", ""
    if "xdp" in also:
        interface = wan.link_to(host)
        top = f'xdp_interface = "{interface}"\n' * (is_new and dice.random() < SHARE_ON_XDP)
    if "settings" in also and is_new:
        drawn = {name: dice.choice(values) for name, values in TUNING.items()}
        tuning = "".join(f"{name} = {value}\n" for name, value in drawn.items() if value)
    if {"xdp", "settings"} & set(also):
        path = Path(g.config(server))
        rest = re.sub(rf"(?m)^(xdp_interface|{'|'.join(TUNING)}) = .*\n", "", path.read_text())
        rest = rest.replace("0.0.0.0:", f"{host}:")  # Or servers off loopback would share a port.
        path.write_text(top + rest.replace("[tuning]\n", f"[tuning]\n{tuning}"))
    stage.record("starting", host=host, settings=top + tuning)
