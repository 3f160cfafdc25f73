"""`--also light`."""

from typing import Any


def turn_on(stage: Any) -> None:
    if "light" in stage.options.also:
        stage.insist("redundancy", "light")
