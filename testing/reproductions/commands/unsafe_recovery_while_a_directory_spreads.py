"""Three of the control group's voters are lost, and its last directory has yet to reach one of the other servers.
`unsafe-recover` must wait for that, and not blame the network. A proxy has that server give the version before, the
first two times that it is asked."""

from api_proxy import behind_api_proxies
from group import verdict
from https import call
from restore_rig import Fleet, wait_for

LATE, STALE_ANSWERS = 5, 2
group = behind_api_proxies(Fleet([1] * 5), [LATE]).found()
group.power_off(1, 2, 3)


def version_at(server):
    status, directory = call(group, server, "admin", "GET", "/v1/directory")
    return status == 200 and directory["version"]


wait_for("the rest to agree", lambda: version_at(4) == version_at(LATE) is not False)
asked = []


def be_late(_, path, answer):
    if path == "/v1/directory":
        asked.append(path)
        answer["version"] -= len(asked) <= STALE_ANSWERS


group.alter = be_late
# Without --yes it stops at its question, which comes after that check.
done = group.run("unsafe-recover", 1, 2, 3, "--server", 4, input="")
said = done.stdout + done.stderr
print(said)
if "mend the network" not in said and "may have the only copies" not in said:
    raise SystemExit("set-up failed: it stopped for another reason")
verdict("mend the network" in said, f"it asked the late server {len(asked)} times")
