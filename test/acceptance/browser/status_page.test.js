// Drives the status page in Chromium, against the two clusters that TestStatusPage starts.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { chromium } from "playwright-core";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
/** @typedef {{nodes: {address: string, http_address: string, pid: number}[], ca_cert?: string, token_file?: string}} Manifest */

const TIMEOUT_MS = 60_000;

/** @param {string} name */
function getVariable(name) {
  return process.env[name] ?? assert.fail(`${name} is not set; run: go test -tags acceptance ./test/acceptance`);
}

/** @param {string} manifestVariable */
function loadCluster(manifestVariable) {
  /** @type {Manifest} */
  const { nodes, ca_cert = "", token_file = "" } = JSON.parse(readFileSync(getVariable(manifestVariable), "utf8"));
  const env = { WEIR_SERVERS: nodes.map((node) => node.address).join(), WEIR_CA_CERT: ca_cert, WEIR_TOKEN_FILE: token_file };
  return {
    nodes,
    url: `${ca_cert ? "https" : "http"}://${nodes[0]?.http_address}/`,
    /** @type {(command: string, input?: string | Buffer) => string} */
    runCommand: (command, input = "") => execFileSync(getVariable("BINARY_PATH"), command.split(" "), { env, input, encoding: "utf8" }).trim(),
    /** @param {string} command */
    startCommand: (command) => spawn(getVariable("BINARY_PATH"), command.split(" "), { env, stdio: "ignore" }),
  };
}

const plainCluster = loadCluster("PLAIN_MANIFEST_PATH");
const secureCluster = loadCluster("SECURE_MANIFEST_PATH");
const browser = await chromium.launch({ executablePath: getVariable("CHROMIUM_PATH"), args: ["--disable-gpu", "--disable-quic"] });
after(() => browser.close());

/**
 * Returns a new page, which fails the test on a script error, a policy violation, or any request but a GET to url's origin.
 * @param {TestContext} context
 * @param {string} url
 */
async function createPage(context, url) {
  const page = await browser.newPage({ baseURL: url, ignoreHTTPSErrors: true, viewport: { width: 1360, height: 900 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const violations = [];
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && violations.push(message.text()));
  page.on("request", (request) => (request.url().startsWith(url) && request.method() === "GET") || violations.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(violations, []);
  });
  return page;
}

/** @type {(page: Page, selector: string, expected: string | RegExp) => Promise<void>} */
const waitForText = (page, selector, expected) => page.locator(selector, { hasText: expected }).first().waitFor();

/** @type {(page: Page, name: string) => Promise<void>} */
async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
  }
}

test("a secured cluster shows nothing without a monitor token", async (context) => {
  const monitorToken = secureCluster.runCommand("token create dashboard --grant monitor");
  const appendToken = secureCluster.runCommand("token create publisher --grant append");
  const page = await createPage(context, secureCluster.url);
  /** @param {string} token */
  const submitToken = async (token) => {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  await page.goto("/");
  await submitToken("wrong");
  await waitForText(page, "#error", "unknown or revoked");
  await submitToken(appendToken);
  await waitForText(page, "#error", "monitor");
  assert.equal(await page.locator("#nodes td").count(), 0);
  await saveScreenshot(page, "token");

  await submitToken(` ${monitorToken} `);
  await waitForText(page, "#nodes td", "n3");
  await page.reload();
  await waitForText(page, "#nodes td", "n3");
  assert.equal(page.url(), secureCluster.url);
  await waitForText(page, "#append-p99", "no data");
  assert.equal(await page.locator("#nodes td", { hasText: /^0 ms$/ }).count(), 0);

  secureCluster.runCommand("log create payments refunds");
  await page.getByLabel("Find a log").fill("Refund");
  await waitForText(page, "#logs tr", /^refundshealthy/);
  assert.equal(await page.locator("#logs tr").count(), 2);

  secureCluster.runCommand("token revoke dashboard");
  await waitForText(page, "#health", "token required");
  assert.equal(await page.locator("#report").isVisible(), false);
});

test("a log's row opens its replicas, cursors and newest records for a token with the right", async (context) => {
  const markup = "<img/src=x><b>bold</b>";
  secureCluster.runCommand("log create orders invoices --protected");
  const values = [...Array.from({ length: 30 }, (_, index) => `{"order":${index}}`), markup, "\x1b\xff", "x".repeat(5000)];
  secureCluster.runCommand("append orders", Buffer.from(values.join("\n"), "latin1"));
  secureCluster.runCommand("append invoices", "first\nsecond");
  secureCluster.runCommand("cursor set orders ledger 3");
  secureCluster.runCommand("cursor set invoices ledger 0");
  secureCluster.runCommand(`cursor set orders ${markup} 33`);
  const page = await createPage(context, secureCluster.url);
  /** @param {string} grant */
  const openLogWithGrant = async (grant) => {
    await page.getByLabel("Token").fill(secureCluster.runCommand(`token create viewer --grant ${grant}`));
    await page.getByRole("button", { name: "Sign in" }).click();
    await waitForText(page, "#consumers tr", /^ledger23230orders$/);
    await waitForText(page, "#consumers td", markup);
    await saveScreenshot(page, "usage");
    await page.locator("#largest-logs tr", { hasText: /^orders5.* KiB33$/ }).locator("td").last().click();
  };
  await page.goto("/");
  await openLogWithGrant("monitor");
  await waitForText(page, "#details-records", "Not shown: token");
  await waitForText(page, "#details-cursors", "lacks the read right");
  assert.equal(await page.locator("dialog td").count(), 0);
  secureCluster.runCommand("token revoke viewer");

  await openLogWithGrant("read");
  await waitForText(page, "#details-summary", "next offset 33 · protected");
  await waitForText(page, "#details-replicas tr", "leaderreplicating");
  await waitForText(page, "#details-cursors tr", /^ledger330$/);
  await waitForText(page, "#details-records tr", /^23.*{"order":23}$/);
  const shownValues = await page.locator("#details-records td:last-child").allTextContents();
  assert.deepEqual(shownValues.slice(0, 4), [`${"x".repeat(256)}… (4.88 KiB)`, "0x1bff", markup, `{"order":29}`]);
  assert.equal(shownValues.length, 10);
  assert.equal(await page.locator("img, b").count(), 0);
  await saveScreenshot(page, "log-details");
  secureCluster.runCommand("append orders", "later");
  await page.getByRole("button", { name: "Reload" }).click();
  await waitForText(page, "#details-records tr", /^33.*later$/);

  secureCluster.runCommand("token revoke viewer");
  await waitForText(page, "#health", "token required");
  assert.equal(await page.locator("dialog td").count(), 0);
});

test("text from the cluster stays text", async (context) => {
  const markup = "<img src=x><b>bold</b>";
  const page = await createPage(context, plainCluster.url);
  await page.route("/v1/status", async (route) => {
    const status = await (await route.fetch()).json();
    Object.assign(status, { clusterId: markup, catalogLeader: markup });
    Object.assign(status.nodes[0].node, { name: markup, zone: markup });
    status.problems = [{ severity: "warning", cause: markup, node: markup, message: markup, logs: [markup], logCount: 1 }];
    status.recoveries = [{ log: markup, node: markup, sourceNode: markup, remainingBytes: "1", bytesPerSecond: 1, remainingSeconds: 1 }];
    status.logs = [{ name: markup, health: "failing", missedPerSecond: 1, leader: markup, nodes: [markup], lagBytes: "1", problem: markup }];
    await route.fulfill({ json: status });
  });
  await page.goto("/");
  for (const selector of ["#summary", "#problems", "#logs", "#legend", "#nodes", "#recoveries"]) {
    await waitForText(page, selector, markup);
  }
  assert.equal(await page.locator("img, b").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the page is marked stale within 3 s when its node hangs", async (context) => {
  const page = await createPage(context, plainCluster.url);
  await page.goto("/");
  await waitForText(page, "#health", "healthy");
  const { pid } = plainCluster.nodes[0] ?? assert.fail("the cluster has no node");
  process.kill(pid, "SIGSTOP");
  try {
    await page.waitForFunction(() => document.querySelector("#health")?.textContent === "stale", null, { timeout: 3000 });
    await saveScreenshot(page, "stale");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForText(page, "#health", "healthy");
});

test("the page follows a slow node, its recovery and the loss of a majority", async (context) => {
  plainCluster.runCommand("log create bench-0 bench-1 bench-2 bench-3");
  const load = plainCluster.startCommand("bench --logs 4 --rate 1500 --duration 5m");
  context.after(() => load.kill("SIGKILL"));
  const page = await createPage(context, plainCluster.url);
  await page.goto("/");
  await waitForText(page, "#health", "healthy");
  // Each sample after the first adds one line segment.
  await page.waitForFunction(() => /(L.*){4}/.test(document.querySelector("#plots path")?.getAttribute("d") ?? ""));
  assert.equal(await page.locator("#plots figure").first().locator("path").count(), 3);
  await saveScreenshot(page, "healthy");

  plainCluster.runCommand("fault set --node n3 --fsync-delay 300ms --disk-rate 500KiB");
  await waitForText(page, "#problems tr", /n3fsync.*bench-0/);
  await waitForText(page, "#recoveries tr", /bench-\dn3/);
  await page.getByRole("img", { name: /^Lag: peak .* MiB/ }).waitFor();
  await page.getByRole("img", { name: /^Backlog: peak .* MiB/ }).waitFor();
  await waitForText(page, "#health", "degraded");
  await saveScreenshot(page, "degraded");
  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 400, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 400);
  await saveScreenshot(page, "degraded-narrow");
  await page.setViewportSize({ width: 1360, height: 900 });

  plainCluster.runCommand("fault set --node n2 --fsync-delay 3s");
  await waitForText(page, "#miss-rate.critical", /[1-9]/);
  await waitForText(page, "#problems tr", /missed-appends.*bench-0/);
  await saveScreenshot(page, "failing");

  plainCluster.runCommand("fault clear --node n2");
  plainCluster.runCommand("fault clear --node n3");
  await waitForText(page, "#health", "healthy");
  load.kill("SIGKILL");

  plainCluster.nodes.slice(1).forEach((node) => process.kill(node.pid, "SIGKILL"));
  await waitForText(page, "#health", "unavailable");
  await waitForText(page, "#nodes tr", /n2-unreachable/);
  await saveScreenshot(page, "unavailable");

  plainCluster.nodes.slice(0, 1).forEach((node) => process.kill(node.pid, "SIGKILL"));
  await waitForText(page, "#health", "unknown");
  await waitForText(page, "#error", "No status from");
  assert.doesNotMatch(await page.locator("body").innerText(), /undefined|NaN/);
});
