"""The dashboard, in headless Chromium."""

import json
import os
import shutil
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import connect_nbd, wait_until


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


def open_dashboard(browser, cluster, fragment=""):
    browser.get(cluster.run_json("cluster", "up")["dashboard_url"] + fragment)
    wait_for_text(browser, "health", "ok")


def test_resync_bar_shows_the_copied_share_of_each_resync(browser, start_cluster):
    def get_bar_position():
        return browser.execute_script("return document.querySelector('#volumes progress')?.position ?? -1")

    cluster = start_cluster(servers=2, server_bandwidth="20M")
    uri = cluster.create_attached_volumes(1, "50G")["vol0"]
    open_dashboard(browser, cluster)
    for _ in range(2):
        cluster.run("fault", "freeze", "server0")
        with connect_nbd(uri) as handle:
            handle.pwrite(os.urandom(24 << 20), 0)
        wait_until(lambda: get_bar_position() == 0, "the bar is empty")
        cluster.run("fault", "clear", "server0")
        wait_until(lambda: 0.1 < get_bar_position() < 0.9, "the bar is partly full")
        wait_for_text(browser, "volumes-title", "not healthy (0)")


def test_dashboard_pages_searches_and_opens_a_volume(browser, cluster):
    with ThreadPoolExecutor(max_workers=8) as executor:
        list(executor.map(lambda index: cluster.create_volume(f"disk{index:03}", "1M"), range(105)))
    cluster.attach_volume("disk042")
    open_dashboard(browser, cluster, "#state=all")
    wait_for_text(browser, "pages", "1–100 of 105")
    browser.find_element("link text", "Next").click()
    wait_for_text(browser, "pages", "101–105 of 105")
    wait_for_text(browser, "volumes", "disk104")
    browser.find_element("name", "search").send_keys("k04")
    wait_for_text(browser, "pages", "1–10 of 10")
    browser.find_element("name", "host").send_keys("host0")
    wait_for_text(browser, "volumes-title", "(1)")
    browser.find_element("css selector", "#volumes a").click()
    wait_for_text(browser, "volume-title", "disk042")
    wait_for_text(browser, "volume", "0 IOPS")
    kinds = [cell.text for cell in browser.find_elements("css selector", "#events [data-label=Kind]")]
    assert kinds == ["volume_attached", "volume_created"]


def test_server_filter_takes_a_disk_and_invalid_text_keeps_the_health(browser, cluster):
    cluster.create_volume("vol0", "1M", ["server0", "server1"])
    disk = next(replica["disk"] for replica in cluster.get_volume("vol0")["replicas"]
                if replica["server"] == "server0")
    open_dashboard(browser, cluster)
    field = browser.find_element("name", "server")
    field.send_keys(f"server0/{1 - disk}")
    wait_for_text(browser, "volumes-title", "on server0: all (0)")
    field.send_keys(webdriver.Keys.BACKSPACE, str(disk))
    wait_for_text(browser, "volumes-title", "on server0: all (1)")
    field.send_keys("!")
    wait_for_text(browser, "error", "The filter is invalid")
    assert browser.title == "Sidewinder: ok"
    assert "out-of-date" not in browser.execute_script("return document.body.className")
    assert "vol0" not in browser.find_element("id", "volumes").text
    field.send_keys(webdriver.Keys.BACKSPACE)
    wait_for_text(browser, "volumes", "vol0")
    assert not browser.find_element("id", "error").is_displayed()


def test_idle_volumes_of_a_dead_server_are_listed_until_the_page_empties(browser, cluster):
    with ThreadPoolExecutor(max_workers=8) as executor:
        list(executor.map(lambda index: cluster.create_volume(f"vol{index}", "1M", ["server0", "server1"]),
                          range(101)))
    cluster.attach_volume("vol0")
    open_dashboard(browser, cluster)
    cluster.run("cluster", "kill", "server0")
    wait_for_text(browser, "pages", "1–100 of 101")
    wait_for_text(browser, "checks", "VOLUME_DEGRADED")
    browser.find_element("link text", "Next").click()
    wait_for_text(browser, "pages", "101–101 of 101")
    cluster.run("volume", "delete", "vol1", "--yes")
    wait_for_text(browser, "pages", "1–100 of 100")


def test_volume_with_an_unreadable_sector_is_listed_as_not_healthy(browser, start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="64M")
    marker = b"a sector that is damaged twice..".ljust(512, b"m")
    with connect_nbd(cluster.create_attached_volumes(1, "32M")["vol0"]) as client:
        client.pwrite(marker, 0)
        for index in range(512):  # Several times the journal's size.
            client.pwrite(b"f" * 65536, (1 + index % 256) * 65536)
    open_dashboard(browser, cluster)
    for server in ("server0", "server1"):
        offset = (cluster.directory / server / "data/disk0.img").read_bytes().rindex(marker)
        cluster.run("fault", "flip", server, "--offset", offset)
    cluster.run("volume", "scrub", "vol0", check=False)
    wait_for_text(browser, "volumes-title", "not healthy (1)")
    browser.execute_script("location.hash = 'volume=vol0'")
    wait_for_text(browser, "volume", "degraded")
    wait_for_text(browser, "volume", "unreadable on every replica")


def test_dashboard_shows_settings_and_moves_and_filters_by_a_disk(browser, start_cluster):
    cluster = start_cluster(servers=3, hosts=2)
    uri = cluster.create_attached_volumes(1, "1G", lambda index: ["server0", "server1"])["vol0"]
    with connect_nbd(uri) as client:
        client.pwrite(b"d" * 32 * 2**20, 0)  # Its move outlasts several refreshes of the page.
    cluster.run("volume", "limit", "vol0", "--iops", 1500)
    cluster.run("volume", "attach", "vol0", "--host", "host1", "--standby")
    open_dashboard(browser, cluster)
    wait_for_text(browser, "servers", "server1")
    browser.find_element("css selector", "#servers .disk").click()
    assert "server=server0&disk=0" in browser.current_url
    browser.execute_script("location.hash = 'volume=vol0'")
    for text in ("1,500 IOPS", "standby", "host1", "fencing"):
        wait_for_text(browser, "volume", text)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    cluster.run("fault", "slow", "server2", "--median", "300ms", "--p99", "300ms")
    browser.execute_script("location.hash = ''")
    cluster.run("server", "drain", "server0")
    wait_for_text(browser, "moves", "vol0")


def test_page_stays_current_after_a_restart_that_waits_for_a_silent_server(browser, cluster):
    open_dashboard(browser, cluster)
    cluster.run("cluster", "kill", "controller0", "server0")
    wait_for_text(browser, "health", "unknown")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run, "cluster", "start", "controller0")
        wait_for_text(browser, "health", "warning")
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        assert browser.title == "Sidewinder: warning"
        time.sleep(0.2)


def test_restarted_controller_never_shows_a_silent_server_as_up(cluster):
    def fetch_snapshot():
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url))
        except OSError:
            return None

    url = cluster.run_json("cluster", "up")["dashboard_url"].rstrip("/") + "/snapshot"
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "pause", "server0", "server1")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.run, "cluster", "start", "controller0")
        snapshot = wait_until(fetch_snapshot, "the dashboard answers")
        start.result()
    assert [server["state"] for server in snapshot["servers"]][:2] == ["down", "down"]


def test_dashboard_notes_hosts_that_do_not_answer(browser, cluster):
    cluster.create_attached_volumes(2)
    open_dashboard(browser, cluster, "#state=all&sort=latency")
    cluster.run("cluster", "pause", "host0")
    wait_for_text(browser, "list-note", "their host did not answer: 2")


def test_dashboard_redraw_keeps_focus_selection_and_clicks(browser, cluster, start_load):
    start_load(cluster.create_attached_volumes(1), rate=200)
    open_dashboard(browser, cluster, "#state=all")
    link = browser.find_element("css selector", "#volumes a")
    browser.execute_script("arguments[0].focus(); getSelection().selectAllChildren(arguments[0])", link)
    cluster.create_volume("earlier")
    wait_for_text(browser, "volumes", "earlier")
    assert browser.switch_to.active_element == link
    assert browser.execute_script("return String(getSelection())") == "vol0"

    webdriver.ActionChains(browser).click_and_hold(link).perform()
    cluster.create_volume("another")
    time.sleep(2.5)  # Two updates, which would move the link.
    webdriver.ActionChains(browser).release().perform()
    wait_for_text(browser, "volume-title", "vol0")


def test_dashboard_fits_a_phone_and_marks_old_data(browser, cluster):
    name = "v" * 63
    cluster.create_volume(name)
    cluster.attach_volume(name)
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True})
    find_overflow = """return [...document.querySelectorAll('main *')]
        .filter((element) => element.getBoundingClientRect().right > 360).map((e) => e.outerHTML)"""
    for fragment, element_id in (("#state=all", "volumes"), (f"#volume={name}", "volume-title")):
        open_dashboard(browser, cluster, fragment)
        wait_for_text(browser, element_id, name)
        assert browser.execute_script(find_overflow) == []

    cluster.run("cluster", "pause", "controller0")
    wait_for_text(browser, "error", "out of date")
    assert browser.title == "Sidewinder: unknown"
    assert browser.find_element("id", "volume-view").value_of_css_property("filter") == "grayscale(1)"
    cluster.run("cluster", "resume", "controller0")
    wait_for_text(browser, "health", "ok")
