"""Does what a newcomer would on the page of `wrenfield up`, and checks what it shows of each."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_S = 120
wrenfield, output_of_up, *screenshot = sys.argv[1:]


def open_browser():
    options = webdriver.ChromeOptions()
    for flag in ["--headless", "--no-proxy-server", "--window-size=1180,1480"]:
        options.add_argument(flag)
    if os.geteuid() == 0:  # Chromium will not start as root with its sandbox on.
        options.add_argument("--no-sandbox")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


def text(element_id):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText", element_id)


def until(what, found):
    return WebDriverWait(browser, PATIENCE_S, poll_frequency=0.1).until(
        lambda _: found(), f"never saw {what}"
    )


def see(element_id, pattern):
    return until(f"{pattern!r} in #{element_id}", lambda: re.search(pattern, text(element_id)))


def press(button, outcome):
    browser.find_element("id", button).click()
    return see("outcome", outcome)


def rates_by_site():
    return [sum(map(int, re.findall(r"(\d+)/s", site))) for site in text("sites").split("Site ")[1:]]


def steps_in(selector):
    script = "return document.querySelector(arguments[0])?.getAttribute('d') ?? ''"
    return browser.execute_script(script, selector).count("H")


def the_page_shows_a_working_group():
    see("condition", "healthy")
    see("now", r"[1-9]\d* acked/s")
    see("vehicle-status", r"through server \d in site \d")
    see("reports", '"lat"')
    until("traffic at every site", lambda: len(rates_by_site()) == 3 and all(rates_by_site()))


def a_flap_moves_the_traffic():
    press("flap", "reach site 3")
    until("most traffic at site 3", lambda: (rates := rates_by_site())[2] > rates[0] + rates[1])


def a_sprayed_packet_is_saved_once():
    servers, now, already = press("spray", r'(\d+) servers? answered: (\d+) "saved now", (\d+)').groups()
    assert int(servers) > 1 and int(now) == 1 and int(already) > 0, text("outcome")
    assert subprocess.check_output([wrenfield, "query", "demo-victim"]).count(b"\n") == 1


def a_killed_server_is_missed_and_comes_back():
    server = press("kill", r"Killed server (\d)")[1]
    see("sites", f"Server {server} down")
    see("shards", "degraded")
    until("its absence from the charts", lambda: browser.find_elements("css selector", "#rates rect"))
    see("sites", f"Server {server} healthy")
    see("condition", "healthy")


def a_rekey_changes_the_epoch():
    before = see("facts", "epoch [^;]+")[0]
    press("rekey", "new key")
    until("a new epoch", lambda: see("facts", "epoch [^;]+")[0] != before)


def a_report_is_never_taken_for_markup():
    subprocess.run([wrenfield, "enroll", "van"], check=True)
    subprocess.run([wrenfield, "send", "van"], input=b"<b>bold</b>", check=True)
    name = browser.find_element("id", "name")
    name.send_keys(webdriver.Keys.CONTROL, "a", webdriver.Keys.NULL, "van")
    see("reports", "<b>bold</b>")


def away_from_up_there_are_rates_and_waits_but_no_buttons():
    with subprocess.Popen([wrenfield, "page"], stdout=subprocess.PIPE, text=True) as page:
        try:
            browser.get(page.stdout.readline().split()[-1])
            see("headline", "6 servers")
            assert not browser.find_elements("tag name", "button")
            see("rates-now", r"now [1-9]\d* saved")
            see("acks-now", r"p50 within [\d.,]+ ms, p99 \w+ [\d.,]+ ms")
            until("a history", lambda: steps_in("#rates .p50") >= 8 and steps_in("#acks .p99") >= 8)
            browser.refresh()
            assert until("the history again", lambda: steps_in("#rates .p50")) >= 8
        finally:
            browser.get("about:blank")
            page.terminate()


with open_browser() as browser:
    browser.get(until("its address", lambda: re.search(r"http://\S+", Path(output_of_up).read_text()))[0])
    # For a screenshot, the pauses spread the presses over the chart's minute.
    for step, pause_s in [
        (the_page_shows_a_working_group, 14),
        (a_killed_server_is_missed_and_comes_back, 8),
        (a_rekey_changes_the_epoch, 11),
        (a_flap_moves_the_traffic, 4),
        (a_sprayed_packet_is_saved_once, 5),
    ]:
        step()
        time.sleep(pause_s if screenshot else 0)
    for file in screenshot:
        browser.find_element("tag name", "body").screenshot(file)
    a_report_is_never_taken_for_markup()
    away_from_up_there_are_rates_and_waits_but_no_buttons()
    errors = [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
    assert not errors, errors
print("the status page showed a kill, a rekey, a flap and a spray")
