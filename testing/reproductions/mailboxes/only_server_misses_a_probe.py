"""A sender knows one server, which leaves its first connection unanswered, as a busy one may. `command send` must try again."""

import asyncio
import contextlib

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
host, port = group.addresses(1)[2].split(":")
connections = []


async def relay(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
    writer.close()


async def serve(reader, writer):
    connections.append(writer)
    if len(connections) > 1:
        answers, calls = await asyncio.open_connection(host, port)
        await asyncio.gather(relay(reader, calls), relay(answers, writer))


async def send():
    proxy = await asyncio.start_server(serve, host, 0)
    address = f"{host}:{proxy.sockets[0].getsockname()[1]}"
    words = group.command("command", "send", "van", "--payload", "unlock", "--api", address)
    return await (await asyncio.create_subprocess_exec(*words)).wait()


code = asyncio.run(send())
verdict(code != 0, f"it exited {code}, after {len(connections)} connections")
