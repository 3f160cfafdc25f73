"""What the servers' metrics say of their store."""

from https import call


def metric(group, name):
    """Every value of `wrenfield_NAME`, from all the running servers."""
    values = []
    for server in list(group.servers):
        status, text = call(group, server, "admin", "GET", "/metrics")
        lines = [it.rsplit(" ", 1) for it in text.splitlines()] if status == 200 else []
        values += [float(it[1]) for it in lines if it[0].split("{")[0] == f"wrenfield_{name}"]
    return values
