"""The files in deploy/ agree with the program."""

import json
import re
import shutil
import subprocess

import pytest

from harness.program import GENPIN, ROOT, genpin, wait_until

MONITORING = ROOT / "deploy/monitoring"
METRIC = r"\bgenpin_[a-z_]+[a-z]\b"


def run_tool(name, *args):
    if not shutil.which(name):
        pytest.skip(f"needs {name} on PATH")
    return subprocess.run([name, *args], check=True, stderr=subprocess.PIPE, text=True)


def dashboard_queries():
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    return [
        target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]
    ]


def test_alerts_fire_when_they_should():
    run_tool("promtool", "check", "rules", MONITORING / "alerts.yml")
    run_tool("promtool", "test", "rules", MONITORING / "alerts_test.yml")


def test_dashboard_queries_parse(tmp_path):
    rules = [{"record": f"query{n}", "expr": query} for n, query in enumerate(dashboard_queries())]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_tool("promtool", "check", "rules", tmp_path / "rules.yml")


def test_every_alert_has_a_remedy():
    alerts = re.findall(r"alert: (\w+)", (MONITORING / "alerts.yml").read_text())
    assert (
        re.findall(r"^\| `(Genpin\w+)`", (ROOT / "docs/tasks/monitor.md").read_text(), re.MULTILINE) == alerts
    )


def test_every_metric_named_is_exported(start_cluster, exports):
    sources = [MONITORING / "alerts.yml", MONITORING / "dashboard.json", ROOT / "docs/tasks/monitor.md"]
    sources.append(ROOT / "docs/reference/metrics.md")
    text = "".join(source.read_text() for source in sources)
    cluster = start_cluster(2, 1, "--tls")
    cluster.publish(exports[0])
    assert cluster.query({"item_ids": [1], "weights": [1, 1]})[0] == 400
    load = cluster.start_load(exports[0], 200, 120)
    wait_until(lambda: cluster.nodes("gateway")[0].total("genpin_audited_total"), "the first audit")
    load.process.terminate()

    nodes = [cluster.nodes(role)[0] for role in ("gateway", "replica", "controller")]
    samples = [sample for node in nodes for sample in node.metrics()]
    exported = {sample.partition("{")[0] for sample in samples}
    exported |= {name.removesuffix("_bucket") for name in exported}
    assert set(re.findall(METRIC, text)) - exported == set()
    for name, label in re.findall(rf'({METRIC})\{{(\w+="\w+")\}}', text.replace('\\"', '"')):
        assert any(sample.startswith(name + "{") and label in sample for sample in samples), (name, label)


@pytest.mark.parametrize("role", ["controller", "gateway", "replica"])
def test_units_and_manifests_pass_flags_that_exist(role):
    files = ["systemd/genpin@.service", f"systemd/{role}.env", f"kubernetes/{role}.yaml"]
    text = "".join((ROOT / "deploy" / name).read_text() for name in files)
    flag = r"--[a-z][a-z-]+"
    assert set(re.findall(flag, text)) <= set(re.findall(flag, genpin(role, "--help").stdout))


def test_the_systemd_unit_verifies(tmp_path):
    unit = (ROOT / "deploy/systemd/genpin@.service").read_text()
    (tmp_path / "genpin@replica.service").write_text(unit.replace("/opt/genpin/bin/genpin", str(GENPIN)))
    assert "genpin" not in run_tool("systemd-analyze", "verify", tmp_path / "genpin@replica.service").stderr


def test_the_systemd_unit_may_write_the_directory_store_that_the_guide_names():
    unit = (ROOT / "deploy/systemd/genpin@.service").read_text()
    (writable,) = re.findall(r"^ReadWritePaths=-?(\S+)", unit, re.MULTILINE)
    assert f"STORE={writable}" in (ROOT / "docs/tasks/deploy.md").read_text()


@pytest.mark.xfail(strict=True, reason="conda-forge has no later build than 3.4.16")
def test_the_package_has_a_supported_etcd():
    assert re.search(r"- etcd=3\.[6-9]\.", (ROOT / "environment.yml").read_text())


def test_applying_the_manifests_takes_no_etcd_member_away():
    manifest = (ROOT / "deploy/kubernetes/etcd.yaml").read_text()
    assert re.search(r"^  updateStrategy: \{type: OnDelete\}$", manifest, re.MULTILINE)


def test_the_manifests_name_a_supported_etcd():
    images = (ROOT / "deploy/kubernetes/kustomization.yaml").read_text()
    assert re.search(r"name: etcd\n.*/etcd\n *newTag: v3\.[6-9]\.", images)
