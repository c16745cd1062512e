"""The dashboard, in headless Chromium."""

import os
import shutil
import tempfile

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import wait_until


@pytest.fixture
def browser(monkeypatch, exit_stack):
    # Chromium leaves files in TMPDIR.
    monkeypatch.setenv("TMPDIR", exit_stack.enter_context(tempfile.TemporaryDirectory()))
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                     "--disable-background-networking", "--disable-component-update", "--no-proxy-server"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def wait_for_text(browser, element_id, expected_text):
    script = "return document.getElementById(arguments[0]).innerText"
    wait_until(lambda: expected_text in browser.execute_script(script, element_id),
               f"#{element_id} contains {expected_text!r}")


def test_dashboard_follows_freeze(browser, cluster, start_load):
    volumes = cluster.create_attached_volumes(2, get_servers=lambda index: [f"server{index}", "server2"])
    url = cluster.run_json("cluster", "up")["dashboard_url"]
    browser.get(url)
    wait_for_text(browser, "health", "ok")
    start_load(volumes, rate=200)
    wait_for_text(browser, "latency", "ms")

    cluster.run("fault", "freeze", "server0")
    wait_for_text(browser, "checks", "VOLUME_DEGRADED")
    wait_until(lambda: [len(browser.find_elements("css selector", f".disk.{state}"))
                        for state in ("stalled", "up")] == [2, 4])
    wait_for_text(browser, "volumes-title", "not healthy (1)")
    wait_for_text(browser, "volumes", "remaining")
    wait_for_text(browser, "events", "replica_ejected")

    browser.execute_script("""document.querySelector('a[href="#state=healthy"]').click()""")
    wait_for_text(browser, "volumes", "vol1")
    cluster.run("fault", "clear", "server0")
    wait_for_text(browser, "volumes-title", "healthy (2)")
    assert browser.get_log("browser") == []
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((e) => e.name)")
    assert resources and all(resource.startswith(url) for resource in resources)

    cluster.run("cluster", "kill", "controller0")
    wait_for_text(browser, "error", "The update failed")


def test_dashboard_shows_markup_as_text(browser, cluster):
    browser.get(cluster.run_json("cluster", "up")["dashboard_url"] + "#state=<i>text</i>")
    wait_for_text(browser, "error", "<i>text</i>")
