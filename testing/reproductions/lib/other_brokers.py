"""RabbitMQ and NATS in Mosquitto's place. Neither keeps a message's packet id as Mosquitto does."""

import atexit
import os
import shutil
import socket
import subprocess as sp
import sys
from pathlib import Path

from group import Group, cannot_tell, wait_for
from mqtt import PORT, Broker


def enter_a_namespace() -> None:
    """Erlang's own ports are fixed, so call it before anything else if RabbitMQ is to run."""
    if "IN_NAMESPACE" not in os.environ:
        if sp.run(["unshare", "--net", "true"], capture_output=True).returncode:
            cannot_tell("it needs network namespaces")
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"IN_NAMESPACE": "1"})
    sp.run(["ip", "link", "set", "lo", "up"], check=True)


class OtherBroker(Broker):
    """It gives `vehicles` to the gateway `depot`."""

    def __init__(self, group: Group, *vehicles: str) -> None:
        self.group, self.host, self.rejects = group, f"{group.net}.1", Path(f"{group.root}/rejects.jsonl")
        self.home = Path(group.root, "broker")
        self.home.mkdir()
        self.start()
        group.must("credential", "issue", "gateway", "depot")
        for name in vehicles:
            group.must("enroll", name, "--gateway", "depot")
        wait_for("the broker", self.connect, 300)

    def launch(self, *command: str, **settings: str) -> None:
        if not shutil.which(command[0]):
            cannot_tell(f"{command[0]} is not installed")
        with open(self.home / "log", "a") as log:
            it = sp.Popen(command, env=os.environ | settings, stdout=log, stderr=log, start_new_session=True)
        atexit.register(it.wait)
        atexit.register(os.killpg, it.pid, 9)

    def connect(self) -> bool:
        try:
            self.link = socket.create_connection((self.host, PORT))
            self.ask(0x10, b"\0\4MQTT\4\2\0\0\0\1p")
        except (OSError, AssertionError):
            return False
        return True


class RabbitMq(OtherBroker):
    def start(self) -> None:
        (self.home / "plugins").write_text("[rabbitmq_mqtt].")
        listeners = f"listeners.tcp = none\nmqtt.listeners.tcp.default = {self.host}:{PORT}\n"
        (self.home / "rabbitmq.conf").write_text(f"{listeners}loopback_users = none\n")
        self.launch("epmd", "-address", "127.0.0.1")
        self.launch(
            "rabbitmq-server",
            HOME=str(self.home),
            RABBITMQ_NODENAME="broker@localhost",
            RABBITMQ_CONFIG_FILE=f"{self.home}/rabbitmq.conf",
            RABBITMQ_ENABLED_PLUGINS_FILE=f"{self.home}/plugins",
            RABBITMQ_MNESIA_BASE=f"{self.home}/data",
            RABBITMQ_LOG_BASE=f"{self.home}/logs",
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2 -start_epmd false",
        )


class Nats(OtherBroker):
    def start(self) -> None:
        """It sends a message again after 2 s with no acknowledgement, and not after the usual 30."""
        (config := self.home / "nats.conf").write_text(
            f'server_name: broker\nlisten: "{self.host}:{PORT + 1}"\njetstream {{ store_dir: "{self.home}" }}\n'
            f'mqtt {{ listen: "{self.host}:{PORT}", ack_wait: "2s", max_ack_pending: 100 }}\n'
        )
        self.launch("nats-server", "-c", str(config))
