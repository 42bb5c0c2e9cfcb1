import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.server.dashboard.harness import Viewer, run_proxy


@pytest.fixture(scope="module")
def browser():
    """Playwright keeps an event loop running in this thread, so it must not outlive the module."""
    if not (executable := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        arguments = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        yield playwright.chromium.launch(executable_path=executable, args=arguments)


@pytest.fixture
def page(browser):
    with browser.new_page() as page:
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []
        assert not re.search("NaN|undefined|Infinity|https?://|Error", page.content())


@pytest.fixture
def viewer(page):
    viewer = Viewer(page)
    with run_proxy(viewer.get_dashboard, lambda: viewer.suspects) as proxy:
        viewer.proxy = proxy
        page.clock.install(time=0)
        page.clock.pause_at(10_000)
        page.goto(proxy.url.removesuffix("/"))
        viewer.expect_states("Training")
        expect(page.locator("#device-faults")).to_have_text("Silent: cellar and 11 more")
        yield viewer
        viewer.may_respond.set()
