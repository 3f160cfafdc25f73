"""Vans publish only two different messages, while the servers under their bridge are killed, so that its answers are lost.
Each session must be just what its van published."""

import random
import threading
import time

from group import Group, verdict
from mqtt import Broker

group, dice = Group([1] * 5).found(), random.Random(1)
published = {f"van{nth}": [] for nth in range(8)}
broker = Broker(group, *published)
bridge = broker.bridge()


def hurt_servers(dice):
    for _ in range(6):
        time.sleep(2)
        group.kill(*(victims := dice.sample(range(1, 6), dice.choice([1, 2, 5]))))
        group.start(*victims)


def publish(name, text):
    broker.publish(f"fleet/{name}/reports", text)
    published[name].append(text)


(faults := threading.Thread(target=hurt_servers, args=[random.Random(2)])).start()
while faults.is_alive() and len(published["van0"]) < 800:
    publish(dice.choice(list(published)), dice.choice("aaab"))
    time.sleep(0.003)
faults.join()
for name in published:
    publish(name, "end")
wrong = []
for name, texts in published.items():
    tries = (broker.await_reports(name, "end") for _ in range(6) if bridge.poll() is None)
    wrong += [name] * (next((it for it in tries if "end" in it), None) != texts)
verdict(bool(wrong), f"of {sum(map(len, published.values()))} messages, those of {wrong} are wrong")
