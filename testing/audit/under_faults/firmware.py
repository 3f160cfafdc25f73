"""`--also copies`: a fleet of mixed firmware. Today's vehicles copy their packets, and the rest run 0.3.0's code, which never does."""

import importlib
import sys
from pathlib import Path

from previous_release import previous


def is_old(van: int) -> bool:
    return van % 5 in (1, 3)


def fleets() -> list[tuple]:
    """The work of each fleet's process, and its arguments."""
    return [(new_fleet,), (old_fleet, Path(previous("source", "0.3.0"), "examples/python"))]


def new_fleet(root: str, seed: int) -> None:
    importlib.import_module("vehicles").fleet(root, seed, drives=lambda van: not is_old(van), copies=True)


def old_fleet(root: str, seed: int, folder: Path) -> None:
    for name in ["vehicles", "inboxes", *(it.stem for it in folder.glob("*.py"))]:
        sys.modules.pop(name, None)
    sys.path.insert(0, str(folder))
    vehicles = importlib.import_module("vehicles")
    assert Path(sys.modules["vehicle"].__file__).parent == folder
    vehicles.fleet(root, seed, name="old-fleet", drives=is_old)
