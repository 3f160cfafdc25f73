"""Two calls that should be refused: a removed server asks for /v1/status after the guide's cure, and an
enroller sends HEAD to the list of vehicles. The length of that answer is enough to find each session id,
and so its name and when it last reported. Control: the enroller's GET is refused."""

from group import Group, verdict
from https import call, connect

group = Group([3, 2, 2]).found()
group.must("credential", "issue", "enroller", "factory")
enroller = "credentials/factory.enroller"
group.must("enroll", "not-the-factorys", "--home", "s1")
assert group.send("not-the-factorys", ["here"], via=1)
group.kill(7)
group.must("remove", "--now", 7, "--yes")
group.must("rekey", "--fresh")
status = call(group, 1, "servers/7", "GET", "/v1/status")[0]
assert call(group, 1, enroller, "GET", "/v1/vehicles?cursor=0")[0] == 403
link = connect(group, 1, enroller)


def lists_any(cursor):
    link.request("HEAD", f"/v1/vehicles?cursor={cursor}")
    answer = link.getresponse()
    answer.read()
    return answer.status == 200 and int(answer.getheader("Content-Length")) > 60


found = []
for shard in filter(lists_any, range(7)):
    low, high = shard << 48, (shard + 1 << 48) - 1
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if lists_any(f"{shard}-{middle:016x}") else (low, middle)
    found.append(call(group, 1, enroller, "GET", f"/v1/sessions/{high:016x}")[1])
verdict(
    status == 200 or found,
    f"the removed server's /v1/status is answered {status}; the enroller has found {found}",
)
