"""A site is added after the cold copy and after the backup of authority/, and there is no archive. After
`restore --disk` nothing knows of its prefix, so the next new site is given it, and its vehicles."""

import shutil

from group import verdict
from restore_rig import Fleet, wait_for


def add_site(name):
    group.count += 1
    listen = ",".join(group.addresses(group.count))
    said = group.must("add", "--site", name, "--location", f"{group.count},0", "--listen", listen)
    server = int(said.split("added server ")[1].split()[0].strip(",:;."))
    group.tune(group.count)
    group.start(group.count)
    wait_for("a shard", lambda: group.run("add", "--resume", server).returncode == 0)


group = Fleet([1] * 5).found()
group.take_cold_copy()
shutil.copytree(f"{group.dir}/authority", f"{group.root}/backup")
add_site("paris")
group.enroll("van", "paris")
group.return_to_cold_copy()
for folder in "authority", "servers/6":
    shutil.rmtree(f"{group.dir}/{folder}")
shutil.copytree(f"{group.root}/backup", f"{group.dir}/authority")
group.must_restore("--revoked", "/dev/null")
add_site("dallas")
is_saved = group.report("van", ["a"], patience=90)
verdict(is_saved, f"the shard of Dallas saved a report of the van from Paris: {is_saved}")
