"""A repeated `root roll` called any --next file the next successor, though it was not, or was missing. An
operator who kept only that could never have replaced the root again."""

from group import verdict
from restore_rig import Fleet

group, other = Fleet([1] * 5).found(), Fleet([1] * 5)
roll = ("root", "roll", f"{group.dir}/successor/root-1.key", "--next")
first, missing, wrong = (
    f"{group.root}/first.key",
    f"{group.root}/none.key",
    f"{other.dir}/successor/root-1.key",
)
said = {key: group.run_from(group.dir, *roll, key) for key in (first, missing, wrong)}
named = [key for key, done in said.items() if f"move {key} offline" in done.stdout]
assert f"move {first} offline" in group.must(*roll, first)
exits = [done.returncode for done in said.values()]
verdict(named != [first] or exits != [0, 0, 1], f"it named {named}, and exited {exits}")
