"""The dashboard in headless Chromium, behind a proxy with a path prefix."""

import shutil
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

import reorder as ro
from reorder.dashboard.page import render_page
from tests.dashboard_support import HOSTILE_TEXT, build_large_summary, open_url

PREFIX = "/user/ada/proxy/1"
BROWSER_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@pytest.fixture
def page():
    playwright = pytest.importorskip("playwright.sync_api")
    if (executable := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=executable, args=BROWSER_ARGUMENTS)
        yield browser.new_page()
        browser.close()


@pytest.fixture
def proxy_link(client):
    link = urlsplit(client.dashboard_link)

    class ProxyHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            with open_url(f"http://{link.netloc}{self.path.removeprefix(PREFIX)}") as response:
                self.send_response(response.status)
                self.send_header("Content-Type", response.headers["Content-Type"])
                self.end_headers()
                self.wfile.write(response.read())

    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}{PREFIX}{link.path}"
        server.shutdown()


def raise_hostile_error(item):
    raise type("<img src=x>", (Exception,), {})(HOSTILE_TEXT)


@pytest.mark.long
def test_live_page_and_report(client, shared_cluster, proxy_link, page, tmp_path):
    urls, errors = set(), []
    page.on("request", lambda request: urls.add(request.url))
    page.on("pageerror", errors.append)
    page.goto(proxy_link)
    page.locator("#nodes", has_text="node-2").wait_for()

    client.publish("<img src=y>", ro.ones(10) + 1)
    with pytest.raises(Exception, match="script"):
        exec(compile("ro.map(raise_hostile_error, [1])", "<img src=z>", "exec"))
    page.locator("#faults", has_text="</script><img src=x onerror").wait_for()
    assert "<img src=z>:1" in page.inner_text("#faults") and "item 0" in page.inner_text("#faults")
    assert "published as '<img src=y>'" in page.inner_text("#variables")
    assert page.locator("img").count() == 0
    client.unpublish("<img src=y>")
    page.click("summary")

    def run_launch():
        with pytest.raises(ro.LaunchCancelledError):
            ro.map(time.sleep, [0, 0, 0, 100])

    (thread := threading.Thread(target=run_launch)).start()
    try:
        page.locator("#window", has_text="3 / 4 items").wait_for()
        assert page.title().startswith("75% test_dashboard_browser.py:")
        assert page.locator("#faults pre").is_visible()
        large_summary = build_large_summary(client, shared_cluster, 600)
    finally:
        client.cancel()
        thread.join()
    client.close()
    page.locator("#state", has_text="disconnected").wait_for()
    assert urls == {proxy_link, proxy_link + "summary.json"}

    urls.clear()
    (report := tmp_path / "report.html").write_text(render_page(large_summary))
    page.goto(report.as_uri())
    assert page.locator("#nodes .grid > i").count() == 600
    assert "silent for 4 s" in page.inner_text("#nodes") and "1 node lost" in page.inner_text("#events")
    assert "12 serving, 1 queued" in page.inner_text("#jobs")
    assert "</script><img" in page.inner_text("#faults") and page.locator("img").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    assert (urls, errors) == ({report.as_uri()}, [])
